#!/usr/bin/python3
"""A backend runs its statement to the end, also when its client has gone. On a busy machine a stopped coordinator's last one can thus give tables their
triggers after the removal has looked for those. Dropping the schema then locked all these tables at once, and deadlocked with checkouts.

A session of the script's stands for that backend, and commits once the removal waits for it. CONTROL=1 commits before the removal."""
import concurrent.futures
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from backup_kit import adopted, removal
from rig import CONTROL, answer, connect, plain, verdict

with plain() as database, concurrent.futures.ThreadPoolExecutor() as pool:
    admin = connect(database)
    admin.execute("ALTER ROLE app PASSWORD 'pw'; CREATE TABLE stock (id serial PRIMARY KEY); CREATE TABLE orders (id serial PRIMARY KEY)")
    with adopted(database.replace("app@", "app:pw@")):
        pass
    remover, late, buyer = (connect(database) for _ in range(3))

    def await_block(holder):
        pids = holder.info.backend_pid, remover.info.backend_pid
        while not removed.done() and not admin.execute("SELECT %s::int = ANY (pg_blocking_pids(%s))", pids).fetchone()[0]:
            time.sleep(0.005)

    late.execute("BEGIN; SELECT cleave.watch_inserts('{public.stock, public.orders}')")
    if CONTROL:
        late.execute("COMMIT")
    buyer.execute("BEGIN; INSERT INTO stock DEFAULT VALUES")
    removed = pool.submit(answer, remover, removal())
    if not CONTROL:
        await_block(late)
        late.execute("COMMIT")
    await_block(buyer)
    bought = [answer(buyer, sql) for sql in ("INSERT INTO orders DEFAULT VALUES", "COMMIT")]
    got = bought, removed.result(120), answer(admin, "SELECT to_regnamespace('cleave')")
    expected = ["INSERT 0 1", "COMMIT"], "DO", [(None,)]
    verdict(got == expected, f"expected {expected}, got {got}")
