#!/usr/bin/python3
"""An external store's standby hears nothing, and a parent's commit gets SIGINT. As on any PostgreSQL, the row then shows. But no write in
another store may be acknowledged on the strength of it until the standby has it: neither a new child, nor the delete of a parent
whose last child has gone in that way. CONTROL=1 sends no signal.
"""
import contextlib
import signal
import subprocess
import tempfile
import time

from helpers import Background, add_external, busy, until
from rig import CONTROL, PG_BIN, cluster, connect, plain, send, verdict

with cluster("shared", nodes=1, routers=1) as c, plain(settings="-c max_prepared_transactions=20") as external, contextlib.ExitStack() as stack:
    direct = connect(external)
    logs = stack.enter_context(tempfile.TemporaryDirectory())
    standby = subprocess.Popen([f"{PG_BIN}/pg_receivewal", "-d", external, "-D", logs, "--synchronous"], stderr=subprocess.DEVNULL)
    stack.callback(standby.kill)
    direct.execute("ALTER SYSTEM SET synchronous_standby_names = '*'")
    direct.execute("SELECT pg_reload_conf()")
    until(lambda: direct.execute("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'").rowcount, 30, "no standby")
    add_external(c, "outside", external, "not asked for")
    dsn = c.routers()[0]
    connect(dsn).execute("""CREATE TABLE top (id int PRIMARY KEY); CREATE TABLE middle (id int PRIMARY KEY, top int REFERENCES top);
        CREATE TABLE bottom (middle int REFERENCES middle); CREATE TABLE other (n int); CREATE TABLE copies (n int);
        INSERT INTO top VALUES (1), (2); INSERT INTO middle VALUES (1, NULL), (2, 1), (3, 2)""")
    c("group", "create", "g", "--owner", "g", "--tables", "middle,other")
    c("move", "g", "--to", "outside")
    c("flip", "g")
    writer, client, early = connect(dsn), connect(dsn), []
    cases = {
        "an old parent": ("INSERT INTO other VALUES (1)", "INSERT INTO bottom VALUES (1)"),
        "a new parent": ("INSERT INTO middle VALUES (7)", "INSERT INTO bottom VALUES (7)"),
        "a new parent, in one snapshot": ("INSERT INTO middle VALUES (8)", "BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO bottom VALUES (8); COMMIT"),
        "a row that was read": ("INSERT INTO other VALUES (5)", "BEGIN; SELECT max(n) FROM other; INSERT INTO top VALUES (5); COMMIT"),
        "a row that was copied": ("INSERT INTO other VALUES (6)", "INSERT INTO copies SELECT max(n) FROM other"),
        "a changed key": ("UPDATE middle SET top = NULL WHERE id = 2", "DELETE FROM top WHERE id = 1"),
    }
    with busy(dsn, "SELECT count(*) FROM middle", "SELECT count(*) FROM bottom"):
        for _ in range(3):  # so that no first use waits for the standby
            client.execute(cases["an old parent"][1])
            client.execute(cases["a row that was copied"][1])
            client.execute(cases["a new parent, in one snapshot"][1].replace("8", "1"))
        for name, (first, second) in cases.items():
            time.sleep(0.3)
            send([standby.pid], signal.SIGSTOP)
            commit = Background(lambda: writer.execute(f"BEGIN; {first}; COMMIT"))
            end, hit = time.monotonic() + 0.2, []
            while not CONTROL and time.monotonic() < end and not hit:
                hit = direct.execute("SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ '^COMMIT'").fetchall()
            send([pid for pid, in hit], signal.SIGINT)
            time.sleep(0.02)
            write = Background(lambda: client.execute(second).statusmessage)
            write.join(0.25)
            answered = write.result
            send([standby.pid], signal.SIGCONT)
            write.join(30)
            commit.join(30)
            print(f"{name}: signalled {len(hit)}; with no standby: {answered}; then: {write.result}")
            if name != "an old parent" and answered and not answered.startswith("ERROR"):
                early.append(name)
            client.execute("ROLLBACK")
    verdict(not early, f"acknowledged before the standby had what they depend on: {early}")
