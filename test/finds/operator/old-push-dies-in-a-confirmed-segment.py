#!/usr/bin/python3
"""A lost primary's push opens its draft just before its successor's does, and is paused again. Once a point has been confirmed, it writes a part of
its own ciphertext into what is by now the archived segment, and dies. The point must restore."""
import os
import signal
import time
from pathlib import Path

from archive_kit import repository, restore, start_archive, try_point, until, whole, wrap_pgbackrest
from rig import answer, cluster, connect, send, verdict


def held_push():
    note = until(lambda: next(folder.glob("held.*")), 120)
    note.unlink()
    pid = int(note.suffix[1:])
    c.paused.append(pid)
    until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text())
    return pid


def step(pid, done):
    cores = os.sched_getaffinity(0)
    for each in 0, pid:  # so that the push cannot run on while this script waits for a core
        os.sched_setaffinity(each, {max(cores)})
    while not done():
        send([pid], signal.SIGCONT)
        time.sleep(0.005)
        send([pid], signal.SIGSTOP)
        assert Path(f"/proc/{pid}").exists()
    os.sched_setaffinity(0, cores)


def files():
    return list(folder.glob(f"files/archive/*/*/*/{segment}-*"))


with repository("repo1-cipher-type=aes-256-cbc\nrepo1-cipher-pass=example\n[global:archive-push]\ncompress-type=bz2\ncompress-level=1\nbuffer-size=16KiB\n") as conf, cluster("shared", routers=1) as c:
    dsn, folder = c.routers()[0], conf.parent
    wrap_pgbackrest(c, folder, f'for last; do :; done; [ "$1" = archive-push ] && mv {folder}/"${{last##*/}}" {folder}/held.$$ 2>/dev/null && kill -STOP $$')
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id uuid)")
    until(lambda: try_point(c), 200)
    whole(c)
    old = c.primary("shared")
    conn = connect(old["dsn"])
    conn.execute("INSERT INTO orders SELECT gen_random_uuid() FROM generate_series(1, 50000)")
    [(segment,)] = answer(conn, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    (folder / segment).touch()
    conn.execute("SELECT pg_switch_wal(); INSERT INTO orders VALUES (NULL)")
    late = held_push()
    (folder / segment).touch()
    c.pause(old["name"])
    successors = held_push()
    step(late, files)
    send([successors], signal.SIGCONT)
    point = until(lambda: try_point(c), 200)
    [archived] = files()
    confirmed = archived.read_bytes()
    step(late, lambda: archived.read_bytes() != confirmed)
    send([late], signal.SIGKILL)
    c.resume()
    got = restore(c, conf, point) or answer(connect(dsn), "SELECT count(*) FROM orders")
    verdict(got == [(50001,)], f"expected 50001 orders from the confirmed point, got {got}")
