#!/usr/bin/python3
"""Work that the router cannot foresee, or that others interrupt, leaves a commit whole. Each case prints what it expected and got.
"""
import pathlib
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from common import until
from rig import answer, cluster, connect, verdict

wrong = []


def check(what: str, got: object, *right: object) -> None:
    print(f"{what}: expected {' or '.join(map(str, right))}, got {got}", flush=True)
    if got not in right:
        wrong.append(what)


with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    conn, other, first, s1 = connect(dsn), connect(dsn), connect(c.primary("shared")["dsn"]), connect(c.primary("s1")["dsn"])
    conn.execute("""CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (parent int REFERENCES parents);
        CREATE TABLE jobs (n int); CREATE TABLE prices (n int); CREATE TABLE quotes (n int); INSERT INTO prices VALUES (5);
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(2); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON jobs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow();
        CREATE FUNCTION orphan() RETURNS int LANGUAGE sql AS 'INSERT INTO children VALUES (404) RETURNING parent';
        CREATE FUNCTION late_orphan() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM orphan(); RETURN NULL; END $$""")
    c.split("g", "parents,jobs", "s1")

    # A session's advisory lock goes to a waiter only once the write that it protected is whole.
    other.execute("SELECT pg_advisory_lock(2), pg_advisory_unlock(2); CREATE TEMP TABLE keeps_its_connection ()")
    conn.execute("SELECT pg_advisory_lock(1)")
    seen = []
    waiter = threading.Thread(target=lambda: seen.append((answer(other, "SELECT FROM pg_advisory_lock(1)"), answer(other, "SELECT count(*) FROM jobs"))[1]))
    waiter.start()
    until(lambda: first.execute("SELECT FROM pg_locks WHERE locktype = 'advisory' AND NOT granted").rowcount, 30, "nobody waits for the lock")
    conn.execute("BEGIN; INSERT INTO jobs VALUES (1); NOTIFY makes_s1_decide")
    commit = threading.Thread(target=answer, args=(conn, "COMMIT"))
    commit.start()
    until(lambda: s1.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount, 30, "the decider did not begin to commit")
    first.execute("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted AND classid = 0 AND objid = 1")
    waiter.join()
    commit.join()
    conn = connect(dsn)
    check("what the lock's next holder sees", seen[0], answer(conn, "SELECT count(*) FROM jobs"))

    # A write that also reads a group runs again if a flip of that group overtakes it.
    c("group", "create", "prices", "--owner", "prices", "--tables", "prices")
    c("move", "prices", "--to", "s1")
    got = []
    conn.execute("BEGIN; INSERT INTO children VALUES (NULL)")
    first.execute("BEGIN; LOCK quotes IN SHARE MODE")
    write = threading.Thread(target=lambda: got.append(answer(conn, "INSERT INTO quotes SELECT n FROM prices RETURNING n")))
    write.start()
    until(lambda: first.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30, "the write does not wait")
    c("flip", "prices")
    first.execute("COMMIT")
    write.join()
    check("a write that a flip overtakes", (got[0], answer(conn, "COMMIT")), ([(5,)], "COMMIT"))

    relaxed = "DO $$ BEGIN EXECUTE 'SET LOCAL synchronous_commit = off'; COMMIT; END $$"
    check("a commit that would not wait for the standbys", answer(conn, relaxed), "ERROR 0A000")

    # Orphans by roads that no plan shows.
    conn.execute("CREATE TEMP TABLE staged (n int); CREATE TEMP VIEW hidden AS SELECT orphan()")
    conn.execute("CREATE CONSTRAINT TRIGGER late AFTER INSERT ON staged INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late_orphan()")
    check("a temporary table's deferred trigger", answer(conn, "INSERT INTO staged VALUES (1)"), "ERROR 23503")
    check("a held cursor", answer(conn, "DECLARE h CURSOR WITH HOLD FOR TABLE hidden"), "ERROR 0A000", "ERROR 23503")
    conn.execute("CREATE DOMAIN sly AS int CHECK (orphan() > VALUE)")
    check("a domain's check", answer(conn, "SELECT 1::sly"), "ERROR 23503")
    check("orphans", answer(conn, "SELECT count(parent) FROM children"), [(0,)])
    verdict(not wrong, f"these went wrong: {wrong}")
