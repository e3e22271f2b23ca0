#!/usr/bin/python3
"""What one PostgreSQL with a synchronous standby does at the limits of cleave's stores. It exits 0 if that is as the names below say.

Run it from the project's root: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/limits/one_postgres.py
"""
import os
import signal
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path[:0] = ["test/finds/teams", "test/finds/clients"]
from feedkit import poll
from kit import Background, expect, finish, server, until
from rig import PG_BIN, PORT, answer, connect, plain

with plain(settings="-c wal_level=logical -c archive_mode=on -c archive_command=false -c max_wal_size=32MB -c min_wal_size=32MB") as dsn:
    app = connect(dsn)

    app.execute("""CREATE SCHEMA ext; CREATE EXTENSION citext SCHEMA ext; SET search_path = public, ext;
        CREATE FUNCTION is_ann(citext) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN $1 = 'ann'; END $$;
        CREATE TABLE person (name citext, ann boolean GENERATED ALWAYS AS (is_ann(name)) STORED); INSERT INTO person VALUES ('ANN')""")
    app.execute("CREATE DATABASE restored")
    dump = subprocess.run([f"{PG_BIN}/pg_dump", dsn], check=True, capture_output=True).stdout
    subprocess.run([f"{PG_BIN}/psql", "-v", "ON_ERROR_STOP=1", dsn + "?dbname=restored"], input=dump, check=True, capture_output=True)
    expect("a restored function compares otherwise", [[(True,)], [(False,)]], [answer(conn, "SELECT ann FROM person") for conn in (app, connect(dsn, dbname="restored"))])

    app.execute("CREATE TABLE t (id int); CREATE PUBLICATION p FOR TABLE t")
    app.execute("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    for sql in "INSERT INTO t VALUES (1)", "ALTER PUBLICATION p DROP TABLE t", "INSERT INTO t VALUES (2)", "DELETE FROM t":
        app.execute(sql)
    expect("a table's feed ends with no error", [("I", "1")], poll(dsn, "reader", "p"))

    for _ in range(8):
        app.execute("SELECT pg_switch_wal(); CHECKPOINT")
    expect("the log gathers while the archive fails", [(True,)], answer(app, "SELECT count(*) > 8 FROM pg_ls_waldir()"))

    with server(PORT, lambda data: [f"{PG_BIN}/pg_basebackup", "-d", dsn, "-D", data, "-R", "-c", "fast", "-N"]) as standby:
        app.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        app.execute("SELECT pg_reload_conf()")
        sender, = until(lambda: app.execute("SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'").fetchone())
        app.execute("CHECKPOINT")  # whose process tells the others of that setting
        quiet = connect(dsn, options="-c log_min_messages=error")
        os.kill(sender, signal.SIGSTOP)
        insert = Background(lambda: quiet.execute("INSERT INTO t VALUES (7)"))
        until(lambda: answer(app, "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        insert.join()
        read, successor = answer(app, "TABLE t"), connect(standby)
        successor.execute("SELECT pg_promote()")
        expect("a cancelled commit is read and then lost", ([(7,)], []), (read, answer(successor, "TABLE t")))
        successor.execute("INSERT INTO t VALUES (8)")
        expect("the old primary misses an acknowledged write", [], answer(app, "SELECT id FROM t WHERE id = 8"))
        os.kill(sender, signal.SIGCONT)
finish()
