#!/usr/bin/python3
# Judges time.
"""Every node of two stores takes 200 ms for an fsync. Transfers between them must go on through both routers, and each audit must balance."""
import pathlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict
from slow_disk import preloaded, require_loaded


def transfer(dsn, account, seconds):
    """Returns how many were acknowledged, and the audits that were wrong."""
    client, done, wrong, end = connect(dsn), 0, [], time.monotonic() + seconds
    while time.monotonic() < end:
        done += answer(client, f"UPDATE payers SET n = n - 1 WHERE id = {account}; UPDATE payees SET n = n + 1 WHERE id = {account}") == "UPDATE 1"
        audit = answer(client, f"SELECT (SELECT sum(n) FROM payers) + sum(n), sum(n) FILTER (WHERE id = {account}) FROM payees")
        if audit not in ([(0, done)], "ERROR 40001"):
            wrong.append((done, audit))
    return done, wrong


with preloaded(200), cluster() as c, ThreadPoolExecutor() as threads:
    routers = c.routers()
    connect(routers[0]).execute("CREATE TABLE payers (id int PRIMARY KEY, n int); INSERT INTO payers SELECT generate_series(0, 3), 0;"
                                "CREATE TABLE payees (LIKE payers INCLUDING ALL); INSERT INTO payees TABLE payers")
    c.split("payees", "payees", "s1")
    require_loaded(c.primary("shared"))
    flags = [c.dir / "data" / n["name"] / "slow-syncs" for store in ("shared", "s1") for n in c.nodes(store)]
    for flag in flags:
        flag.touch()
    results = list(threads.map(lambda account: transfer(routers[account % 2], account, 25), range(4)))
    for flag in flags:
        flag.unlink()
    verdict(all(done >= 3 and not wrong for done, wrong in results), f"expected three transfers each and no wrong audit, got {results}")
