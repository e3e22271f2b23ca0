#!/usr/bin/python3
"""A subscriber and pg_recvlogical, reading through a router, get every committed event in order and no other, over a switchover and two lost primaries.
The first of those has a commit that no standby has. The second is followed by a node that was cloned while the subscriber was away, and so lacked the log that it needs.
A slot that is read directly is lost, with a warning beforehand. CONTROL=1 leaves the faults out."""
import contextlib
import pathlib
import re
import shutil
import signal
import subprocess
import threading

import psycopg
from kit import HEARS, expect, finish, helpers, until
from rig import CONTROL, PG_BIN, answer, cluster, connect, having_title, plain, send

TABLE = "CREATE TABLE item (id int PRIMARY KEY, note text)"
written, done = [0], threading.Event()


def write():
    while not done.wait(0.02):
        with contextlib.suppress(psycopg.Error), connect(dsn) as conn:
            while not done.wait(0.02):
                conn.execute("BEGIN")
                (n,), = conn.execute("UPDATE counter SET n = n + 1 RETURNING n")
                conn.execute(f"INSERT INTO item VALUES ({n}, '<I{n}>'); UPDATE item SET note = '<U{n}>' WHERE id = {n}; DELETE FROM item WHERE id = {n}; COMMIT")
                written[0] = n


def go_on():
    before = written[0]
    until(lambda: written[0] > before + 10)


def heard():
    so_far = written[0]
    until(lambda: answer(subscriber, f"SELECT 1 FROM heard WHERE what = 'D{so_far}'"))


def ready():
    helpers.whole(c)
    until(lambda: all(n["role"] == "primary" or n.get("keeps_slots") for n in c.nodes("shared")))
    helpers.whole(c)


def on_primary(sql):
    return answer(connect(c.primary("shared")["dsn"]), sql)


with plain(settings="-c wal_retrieve_retry_interval=200ms") as copy, cluster("shared", routers=1) as c:
    file, subscriber, dsn = c.dir / "cluster.yaml", connect(copy), c.routers()[0]
    c("dev", "down", "--dir", c.dir)
    file.write_text(re.sub(r"( +)nodes:", r"\1settings: {wal_level: logical, wal_keep_size: '0'}\n\1nodes:", file.read_text()))
    c("dev", "up", "--dir", c.dir)
    ready()
    connect(dsn).execute(f"{TABLE}; CREATE TABLE counter AS SELECT 0 n; CREATE PUBLICATION changes FOR TABLE item")
    subscriber.execute(f"{TABLE}; {HEARS}")
    subscriber.execute(f"CREATE SUBSCRIPTION copy CONNECTION '{dsn}' PUBLICATION changes")
    until(lambda: answer(subscriber, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate = 'r'"))
    output = pathlib.Path(c.dir, "received")
    tool = [f"{PG_BIN}/pg_recvlogical", "-d", dsn, "-S", "tool"]
    subprocess.run([*tool, "--create-slot", "-P", "test_decoding"], check=True)
    on_primary("SELECT pg_create_logical_replication_slot('direct', 'test_decoding')")
    reader = subprocess.Popen([*tool, "--start", "-F", "1", "-s", "1", "-f", output], stderr=subprocess.DEVNULL)
    try:
        writer = threading.Thread(target=write, daemon=True)
        writer.start()
        until(lambda: on_primary("SELECT count(*) FROM pg_logical_slot_get_changes('direct', NULL, NULL)") and any("slot direct " in w for w in c.status()["warnings"]))
        if not CONTROL:
            old = c.primary("shared")
            pids, direct, watch = c.pids(old["name"]), connect(old["dsn"]), connect(old["dsn"])
            senders = [pid for pid, in watch.execute("SELECT pid FROM pg_stat_replication WHERE sync_state = 'quorum'")]
            send(having_title(senders, "walsender"), signal.SIGSTOP)
            answer(direct, "SET synchronous_commit = local; INSERT INTO item SELECT -n, '<I0>' FROM generate_series(1, 2000) n")
            answer(watch, "SELECT pg_sleep(0.3)")  # in which a direct reader would get it
            send(pids, signal.SIGKILL)
            go_on()
            expect("the slot that was read directly", [], on_primary("SELECT 1 FROM pg_replication_slots WHERE slot_name = 'direct'"))
            c("dev", "stop", old["name"], "--dir", c.dir)
            heard()

            subscriber.execute("ALTER SUBSCRIPTION copy DISABLE")
            for sql in "ALTER TABLE item ADD gone int", "ALTER TABLE item DROP gone":
                subscriber.execute("ALTER TABLE item ADD IF NOT EXISTS gone int")
                connect(dsn).execute(sql)
                go_on()
                on_primary("SELECT pg_switch_wal()")
            on_primary("VACUUM pg_attribute")
            shutil.rmtree(re.search(rf"dir: (.*{old['name']})", file.read_text())[1])
            c.start(old["name"])
            ready()
            c("switchover", "shared", "--to", old["name"])
            subscriber.execute("ALTER SUBSCRIPTION copy ENABLE")
            go_on()
            heard()
            ready()
            c.kill(c.primary("shared")["name"])
            go_on()
        done.set()
        writer.join()
        (last,), = answer(connect(dsn), "TABLE counter")
        events = [f"{kind}{n}" for n in range(1, last + 1) for kind in "IUD"]
        until(lambda: answer(subscriber, f"SELECT 1 FROM heard WHERE what = 'D{last}'") and f"<U{last}>" in output.read_text(errors="replace"))
    finally:
        reader.kill()
    expect(f"the subscriber has the {len(events)} events", True, events == [what for what, in answer(subscriber, "SELECT what FROM heard ORDER BY n")])
    expect("so has pg_recvlogical", True, [e for e in events if e[0] != "D"] == list(dict.fromkeys(re.findall(r"<([IU]\d+)>", output.read_text(errors="replace")))))
    finish()
