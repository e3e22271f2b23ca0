#!/usr/bin/python3
"""A READ ONLY transaction commits in several stores, whether its plans only show writes or it wrote before it took that mode.
Its session's advisory lock still protects such a write.
"""
import threading

from common import until
from rig import answer, cluster, connect, verdict

MAYBE = "CREATE FUNCTION maybe_{0}() RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF false THEN INSERT INTO {0} VALUES (0); END IF; RETURN 1; END $$"
WRITES = ["BEGIN", "INSERT INTO near VALUES (1)", "INSERT INTO far VALUES (1)"]
CASES = [
    ["BEGIN READ ONLY", "SELECT maybe_near()", "SELECT maybe_far()", "COMMIT"],
    ["BEGIN READ ONLY", "NOTIFY news", "SELECT maybe_far()", "COMMIT"],
    ["BEGIN READ ONLY", "SELECT pg_advisory_xact_lock(2)", "SELECT maybe_far()", "COMMIT"],
    ["BEGIN READ ONLY", "SELECT txid_current()", "SELECT maybe_far()", "COMMIT"],
    ["SET default_transaction_read_only = on", "SELECT maybe_near(); SELECT maybe_far()", "SELECT pg_advisory_lock(3)", "SELECT maybe_far()", "DISCARD ALL"],
    [*WRITES, "SET TRANSACTION READ ONLY", "COMMIT"],
    [*WRITES, "SET LOCAL transaction_read_only = on", "COMMIT"],
    [*WRITES, "SELECT set_config('transaction_read_only', 'on', true)", "COMMIT"],
]

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn, rival = (connect(c.routers()[0], prepare_threshold=None) for _ in range(2))
    conn.execute(f"""CREATE TABLE near (n int); CREATE TABLE far (n int); {MAYBE.format("near")}; {MAYBE.format("far")}; CREATE TABLE jobs (n int);
        CREATE FUNCTION knock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM far; RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER knock AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION knock()""")
    c.split("g", "far,jobs", "s1")
    wrong = [case for case in CASES if "ERROR" in str([answer(conn, sql) for sql in case])]
    if (rows := answer(conn, "SELECT (SELECT count(*) FROM near), (SELECT count(*) FROM far)")) != [(3, 3)]:
        wrong.append([f"the rows are {rows}"])

    first, second, keeper = (connect(c.primary(store)["dsn"]) for store in ("shared", "s1", "s1"))
    for sql in ("SELECT pg_advisory_lock(1)", "BEGIN", "INSERT INTO jobs VALUES (1)", "SET TRANSACTION READ ONLY"):
        conn.execute(sql)
    keeper.execute("BEGIN; LOCK far")
    commit = threading.Thread(target=answer, args=(conn, "COMMIT"))
    commit.start()
    until(lambda: second.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'relation'").rowcount, 30, "the commit did not begin")
    first.execute("SELECT pg_terminate_backend(pid, 10000) FROM pg_locks WHERE locktype = 'advisory' AND (classid, objid) = (0, 1)")
    taken = answer(rival, "SET LOCAL lock_timeout = 500; SELECT pg_advisory_lock(1)") != "ERROR 55P03"
    keeper.execute("ROLLBACK")
    commit.join()
    if taken and answer(rival, "TABLE jobs"):
        wrong.append(["a write was committed after another session had got its lock"])
    verdict(not wrong, f"these went wrong: {wrong}")
