#!/usr/bin/python3
"""Tries, on one plain PostgreSQL, each way to have a store notice a LOCK of a placeholder, or a read of its statistics, whose text no router sees.

    CLEAVE=unused PORT=6000 experiments/hidden-text/try.py

journal/dynamic-reads.md has the outcomes. `shell` stands for a placeholder.
"""
import concurrent.futures
import pathlib
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "test" / "finds"))
import psycopg
from rig import PG_BIN, connect, plain

SCHEMA = """CREATE TABLE shell (id int PRIMARY KEY); CREATE VIEW over AS TABLE shell; CREATE VIEW sizes AS SELECT relname, reltuples AS n FROM pg_class;
    CREATE FUNCTION run(text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; END $$;
    CREATE FUNCTION guard() RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE stack text;
        BEGIN GET DIAGNOSTICS stack = PG_CONTEXT; IF stack ~ 'reltuples|"LOCK' THEN RAISE 'guarded'; END IF; RETURN false; END $$"""
COUNT = "SELECT run('SELECT reltuples FROM pg_class WHERE relname = ''shell''')"


def show(conn, *statements):
    for sql in statements:
        try:
            cursor = conn.execute(sql)
            got = cursor.fetchall() if cursor.description else cursor.statusmessage
        except psycopg.Error as error:
            got = f"{error.sqlstate} {str(error).splitlines()[0]}"
        print(f"  {' '.join(sql.split())[:110]} -> {str(got)[:300]}", flush=True)


def best(conn, sql, runs):
    times = []
    for _ in range(runs):
        start = time.perf_counter()
        conn.pgconn.exec_(sql.encode())
        times.append(time.perf_counter() - start)
    print(f"  {sql[:80]}: {min(times) * 1000:.3f} ms", flush=True)


def what_a_statement_leaves(new):
    left = """SELECT relation::regclass::text, mode FROM pg_locks WHERE pid = pg_backend_pid() AND relation IN ('shell'::regclass, 'pg_class'::regclass)"""
    for text in "SELECT reltuples FROM pg_class", "SELECT relkind FROM pg_class", "LOCK shell IN ACCESS SHARE MODE", "SELECT pg_get_viewdef(''over'')", \
            "WITH unused AS (TABLE shell) SELECT 1":
        conn = new()
        conn.execute("BEGIN")
        show(conn, f"SELECT run('{text}')", left)
        conn.execute("ROLLBACK")
    conn.execute("CREATE PROCEDURE step(text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE $1; COMMIT; END $$")
    show(conn, "CALL step('LOCK shell')", left, "SELECT pg_stat_get_xact_numscans('shell'::regclass), pg_stat_get_xact_blocks_fetched('shell'::regclass)")


def a_trigger_at_each_commit(new):
    conn = new()
    conn.execute("""CREATE TABLE armed (); CREATE SEQUENCE fired;
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('fired'); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER t AFTER INSERT ON armed INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION fire();
        CREATE PROCEDURE steps() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..5 LOOP EXECUTE 'LOCK shell'; COMMIT; END LOOP; END $$""")
    show(conn, "DO $$ BEGIN INSERT INTO armed DEFAULT VALUES; CALL steps(); END $$", "SELECT last_value FROM fired")


def another_kind_of_relation(new):
    for kind in "fmc":
        conn = new()
        conn.execute(f"UPDATE pg_class SET relkind = '{kind}' WHERE relname = 'shell'")
        show(conn, "SELECT run('LOCK shell')", "CREATE TABLE child (id int REFERENCES shell)", "SELECT count(*) FROM pg_tables WHERE tablename = 'shell'",
             "DO $$ BEGIN EXECUTE 'LOCK shell'; EXCEPTION WHEN OTHERS THEN NULL; END $$")
        conn.execute("UPDATE pg_class SET relkind = 'r' WHERE relname = 'shell'")


def a_standing_lock(new):
    holder, conn = new(), new()
    holder.execute("BEGIN; LOCK shell")
    conn.execute("SET lock_timeout = 200")
    show(conn, "SELECT pg_get_viewdef('over')", "ALTER TABLE shell ADD n int")
    holder.execute("ROLLBACK")


def privileges(new):
    conn = new()
    conn.execute("CREATE ROLE plain; REVOKE SELECT ON pg_class FROM PUBLIC; GRANT SELECT (oid, relname) ON pg_class TO PUBLIC")
    show(conn, COUNT, "SET ROLE plain", COUNT, "SELECT count(n) > 0 FROM (SELECT reltuples AS n FROM pg_class WHERE relname = 'pg_am') c", "RESET ROLE")


def true_rows(new):
    copier, conn = new(), new()
    copier.execute("BEGIN; UPDATE pg_class SET reltuples = 1000 WHERE relname = 'shell'")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        granted = pool.submit(show, conn, "GRANT SELECT ON shell TO PUBLIC")
        concurrent.futures.wait([granted], 1)
        copier.execute("COMMIT")
    show(conn, "VACUUM shell", "SELECT reltuples FROM pg_class WHERE relname = 'shell'")


def a_read_guard(new):
    early, conn = new(), new()
    early.execute("SELECT count(*) FROM pg_class")
    conn.execute("SET allow_system_table_mods = on; CREATE STATISTICS public.seal ON (public.guard()) FROM pg_class")
    late = new()
    show(early, COUNT)
    show(late, COUNT, "SELECT run('TABLE sizes')")
    conn.execute("DROP STATISTICS seal")
    show(late, "SELECT count(*) > 0 FROM pg_class", "DISCARD ALL", "SELECT count(*) > 0 FROM pg_class")


def a_child_of_the_catalog(new):
    conn = new()
    conn.execute("DO $$ BEGIN FOR i IN 1..1000 LOOP EXECUTE format('CREATE TABLE t%s (id int PRIMARY KEY)', i); END LOOP; END $$; ANALYZE")
    queries = "SELECT relkind FROM pg_class WHERE oid = 1259", "SELECT count(*) FROM information_schema.key_column_usage"
    for sql in queries:
        best(conn, sql, 20)
    conn.execute("SET allow_system_table_mods = on; CREATE TABLE heir (CHECK (public.guard())) INHERITS (pg_class)")
    for sql in queries:
        best(conn, sql, 20)
    show(conn, COUNT, "SELECT run('TABLE sizes')", "SELECT run('SELECT reltuples FROM ONLY pg_class')", "SELECT run('SELECT * FROM pg_class')",
         "SELECT run('SELECT relname FROM pg_class WHERE relname = ''reltuples_history''')", "SELECT count(*) FROM pg_inherits")


def a_wrapper_of_texts_output(new):
    conn = new()
    conn.execute("CREATE TABLE words (id int PRIMARY KEY, word text)")
    conn.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
    conn.execute("INSERT INTO words SELECT n, md5(n::text) FROM generate_series(1, 10000) n")
    queries = "SELECT word FROM words WHERE id = 1", "SELECT word FROM words"
    for sql in queries:
        best(conn, sql, 20)
    conn.execute("""CREATE TYPE raw; -- only a function in C can return a cstring
        CREATE FUNCTION raw_in(cstring) RETURNS raw LANGUAGE internal STRICT IMMUTABLE AS 'cstring_in';
        CREATE FUNCTION raw_out(raw) RETURNS cstring LANGUAGE internal STRICT IMMUTABLE AS 'cstring_out';
        CREATE TYPE raw (INPUT = raw_in, OUTPUT = raw_out, LIKE = cstring);
        CREATE FUNCTION original(text) RETURNS raw LANGUAGE internal STRICT IMMUTABLE AS 'textout';
        CREATE FUNCTION wrapper(text) RETURNS raw LANGUAGE plpgsql STABLE STRICT AS $$ DECLARE stack text;
            BEGIN
                IF strpos($1, 'reltuples') > 0 OR $1 ^@ 'LOCK' THEN GET DIAGNOSTICS stack = PG_CONTEXT; IF stack ~ 'at EXECUTE' THEN RAISE 'guarded'; END IF; END IF;
                RETURN public.original($1);
            END $$;
        UPDATE pg_type SET typoutput = 'wrapper'::regproc WHERE oid = 'text'::regtype""")
    show(conn, COUNT, "SELECT run('LOCK shell')", "SELECT run('TABLE sizes')", "SELECT run('SELECT 1')")
    for sql in queries:
        best(conn, sql, 20)
    conn.execute("INSERT INTO words VALUES (0, 'later')")
    show(new(), "SELECT count(*) FROM pg_logical_slot_peek_changes('s', NULL, NULL)")
    reader = subprocess.run([f"{PG_BIN}/pg_recvlogical", "-d", conn.info.dsn, "-S", "s", "--start", "--no-loop", "-f", "-",
                             "-E", conn.execute("SELECT pg_current_wal_lsn()::text").fetchone()[0]], capture_output=True, text=True, timeout=60)
    print(f"  pg_recvlogical: {len(reader.stdout.splitlines())} lines {reader.stderr[:300]}")
    show(conn, "SET default_transaction_isolation = 'repeatable read'", "BEGIN", "SHOW work_mem", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "ROLLBACK")


with plain(settings="-c wal_level=logical -c fsync=off") as dsn:
    for experiment in (what_a_statement_leaves, a_trigger_at_each_commit, another_kind_of_relation, a_standing_lock, privileges, true_rows, a_read_guard,
                       a_child_of_the_catalog, a_wrapper_of_texts_output):
        print(experiment.__name__.replace("_", " "), flush=True)
        connect(dsn).execute(f"CREATE DATABASE {experiment.__name__}")
        own = f"{dsn.rpartition('/')[0]}/{experiment.__name__}"
        connect(own).execute(SCHEMA)
        experiment(lambda: connect(own, prepare_threshold=None))
