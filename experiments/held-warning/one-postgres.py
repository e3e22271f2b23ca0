#!/usr/bin/python3
"""On one PostgreSQL with a synchronous standby, a signalled commit is read and then lost in a failover. It exits 0 if that is so.

Run it from the project's root: CLEAVE=unused PORT=20000 /usr/bin/python3 experiments/held-warning/one-postgres.py
"""
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

sys.dont_write_bytecode = True
sys.path[:0] = ["test/finds", "test/finds/stores"]
from helpers import Background, until
from rig import AS_SERVER, PG_BIN, PORT, answer, connect, plain, verdict


def run(program: str, *argv: str) -> None:
    subprocess.run([f"{PG_BIN}/{program}", *argv], check=True, stdout=subprocess.DEVNULL, **AS_SERVER)


folder = pathlib.Path(tempfile.mkdtemp())
folder.chmod(0o777)
standby = str(folder / "standby")
try:
    with plain() as dsn:
        reader, writer = connect(dsn), connect(dsn)
        reader.execute("CREATE TABLE t (id int)")
        run("pg_basebackup", "-d", dsn, "-D", standby, "-R", "-c", "fast", "-N")
        run("pg_ctl", "start", "-D", standby, "-l", f"{standby}/log", "-o", f"-p {PORT} -k {folder} -c listen_addresses=127.0.0.1")
        reader.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
        reader.execute("SELECT pg_reload_conf()")
        sender, = until(lambda: reader.execute("SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'").fetchone(), 30, "no standby")
        time.sleep(0.5)
        os.kill(sender, signal.SIGSTOP)
        insert = Background(lambda: writer.execute("INSERT INTO t VALUES (7)"))
        until(lambda: reader.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'").rowcount, 30, "no wait")
        os.kill(writer.info.backend_pid, signal.SIGINT)
        insert.join()
        read = answer(reader, "TABLE t")
        run("pg_ctl", "promote", "-D", standby)
        os.kill(sender, signal.SIGKILL)
    after = answer(connect(f"postgres://app@127.0.0.1:{PORT}/app"), "TABLE t")
finally:
    run("pg_ctl", "stop", "-D", standby, "-m", "immediate")
    shutil.rmtree(folder)
verdict(read == [(7,)] and after == [], f"read {read}; after the failover {after}")
