#!/usr/bin/python3
# Expected to fail.
"""Once a failover has ended a transaction, its session's currval and lastval show an id that the new primary gives again. Breaks T15 and E4.

The transaction inserts with no RETURNING, so the router reads the id back for currval and does not make the draw durable. The primary is then lost
with the draw. sequences.Tracker.End (internal/router/sequences/draws.go) forgets that the values which it keeps were never made safe, even when
rollBackKeepingIDs has just found that they are not, and Tracker.get answers from them. While the transaction is open, the same calls get 40001.
CONTROL=1 lets the log reach the standbys.
"""
import pathlib
import signal
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, having_title, send, verdict

CASES = {"open": ["SELECT currval('open_id_seq')"], "last": ["SELECT lastval()"], "undone": ["ROLLBACK TO s", "SELECT currval('undone_id_seq')"],
         "ended": ["ROLLBACK", "SELECT currval('ended_id_seq')"], "failed": ["COMMIT", "SELECT lastval()"]}

with cluster("shared,s1", routers=1) as c:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("CREATE TABLE notes (id bigint);" + "".join(f"CREATE TABLE {t} (id bigserial PRIMARY KEY);" for t in CASES))
    c.split("g", ",".join(CASES), "s1")
    answer(app, "SELECT nextval('open_id_seq'), lastval()")
    conns = {table: connect(dsn) for table in CASES}
    for table, conn in conns.items():
        conn.execute("BEGIN; INSERT INTO notes VALUES (0); SAVEPOINT s")
        conn.execute(f"SELECT FROM {table}")
    pids = c.pids(c.primary("s1")["name"])
    if not CONTROL:
        send(having_title(pids, "walsender"), signal.SIGSTOP)
    for table, conn in conns.items():
        answer(conn, f"INSERT INTO {table} SELECT FROM generate_series(1, 50)")
    if CONTROL:
        app.execute("INSERT INTO open VALUES (0)")
    send(pids, signal.SIGKILL)
    while answer(app, "SELECT 1 FROM open LIMIT 0") != []:
        time.sleep(0.2)
    wrong = []
    for table, steps in CASES.items():
        shown = [answer(conns[table], sql) for sql in steps][-1]
        given = answer(app, f"INSERT INTO {table} SELECT FROM generate_series(1, 100) RETURNING id")
        print(f"  {'; '.join(steps)}: {shown}, and another client then gets {given[0]} to {given[-1]}")
        if isinstance(shown, list) and shown[0] in given:
            wrong.append(f"{'; '.join(steps)} showed {shown[0][0]}")
    verdict(not wrong, f"expected an error or an id that nobody else gets, got these given again: {wrong}")
