#!/usr/bin/python3
"""What PostgreSQL's own failover slots do, on two ordinary servers. See journal/feeds.md.

Run it from the project's root, on PostgreSQL 17 or later: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/limits/failover_slots.py
"""
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, "test/finds/moves")
from common import until
from rig import AS_SERVER, PG_BIN, PORT, answer, connect, plain


def run(program: str, *argv: str) -> None:
    subprocess.run([f"{PG_BIN}/{program}", *argv], check=True, stdout=subprocess.DEVNULL, **AS_SERVER)


def synchronized() -> bool:
    for sql in "CREATE TABLE work (); DROP TABLE work", "CHECKPOINT", "SELECT FROM pg_logical_slot_get_changes('dropped', NULL, NULL)":
        db.execute(sql)
    until(lambda: answer(standby, "SELECT pg_last_wal_replay_lsn()") == answer(db, "SELECT pg_current_wal_lsn()"), 5)
    standby.execute("SELECT pg_sync_replication_slots()")
    return bool(answer(standby, "SELECT 1 FROM pg_replication_slots WHERE slot_name = 'dropped' AND NOT temporary"))


with plain(settings="-c wal_level=logical") as dsn:
    db = connect(dsn)
    data = answer(db, "SHOW data_directory")[0][0] + "-standby"
    run("pg_basebackup", "-d", f"host=127.0.0.1 port={PORT + 199} user=app dbname=app", "-D", data, "-R", "-C", "-S", "standby", "-c", "fast")
    run("pg_ctl", "start", "-D", data, "-l", f"{data}/log", "-o", f"-p {PORT} -k {data} -c wal_level=logical -c hot_standby_feedback=on")
    try:
        standby = connect(dsn, port=PORT)
        db.execute("SELECT pg_create_logical_replication_slot('dropped', 'test_decoding', failover => true)")
        assert until(synchronized, 20)
        db.execute("SELECT pg_drop_replication_slot('dropped')")
        standby.execute("SELECT pg_promote()")
        print("slots after a drop and a failover:", answer(standby, "SELECT slot_name FROM pg_replication_slots"))
    finally:
        run("pg_ctl", "stop", "-D", data, "-m", "immediate")

    db.execute("ALTER SYSTEM SET synchronized_standby_slots = standby")
    db.execute("SELECT pg_reload_conf(), pg_create_logical_replication_slot('original', 'test_decoding', failover => true)")
    assert until(lambda: answer(db, "SHOW synchronized_standby_slots") == [("standby",)], 60)
    db.execute("SELECT pg_copy_logical_replication_slot('original', 'copy')")
    db.execute("CREATE TABLE t AS SELECT 'on no standby'::text v; SET statement_timeout = '3s'")
    for slot in "original", "copy":
        print(f"with the standby down, the {slot} gives:", answer(db, f"SELECT data FROM pg_logical_slot_get_changes('{slot}', NULL, NULL)"))
