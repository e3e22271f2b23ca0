#!/usr/bin/python3
"""A primary is lost while its push of a segment is paused. Its successor pushes that segment, a point is confirmed, and the old push wakes. The point still restores."""
import pathlib
import signal
import time

from archive_kit import repository, restore, start_archive, try_point, until, whole
from rig import answer, cluster, connect, family, having_title, send, verdict


def caught_in_mid_push(node):
    """Lets a push go on by moments, until it has written a part of a segment."""
    conn = connect(node["dsn"])
    conn.execute("INSERT INTO filler SELECT gen_random_uuid() FROM generate_series(1, 40000); SELECT pg_switch_wal()")
    conn.execute("INSERT INTO filler VALUES (NULL)")
    while pushers := having_title(family(node["postgres_pid"]), "archive-push"):
        send(pushers, signal.SIGSTOP)
        time.sleep(0.05)
        if any(str(fd.resolve()).endswith(".pgbackrest.tmp") and 0 < fd.stat().st_size < 300000 for pid in pushers for fd in pathlib.Path(f"/proc/{pid}/fd").glob("*")):
            c.paused += pushers
            return pushers
        send(pushers, signal.SIGCONT)


with repository("repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n[global:archive-push]\ncompress-type=bz2\ncompress-level=1\nbuffer-size=16KiB\n") as conf, cluster("shared", routers=1) as c:
    dsn = c.routers()[0]
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id int); CREATE TABLE filler (id uuid)")
    until(lambda: try_point(c), 200)
    whole(c)
    old = c.primary("shared")
    pushers = until(lambda: caught_in_mid_push(old), 200)
    c.pause(old["name"])
    until(lambda: any(n["role"] == "primary" and n["name"] != old["name"] for n in c.nodes("shared")))
    until(lambda: connect(dsn).execute("INSERT INTO orders VALUES (1)"))
    point = until(lambda: try_point(c), 200)
    send(pushers, signal.SIGCONT)
    until(lambda: not having_title(pushers, "archive-push"))
    c.resume()
    got = restore(c, conf, point) or answer(connect(dsn), "TABLE orders")
    verdict(got == [(1,)], f"expected the order from the confirmed point, got {got}")
