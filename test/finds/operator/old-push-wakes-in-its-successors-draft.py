#!/usr/bin/python3
"""A primary is lost just as it begins to push a segment. That push wakes while its successor is writing the same segment, encrypted, to two repositories.
Both write one file. The segment must be whole in each repository once a point has been confirmed, and the point must restore."""
import os
import signal
import time
from pathlib import Path
from shutil import which

from archive_kit import repository, restore, start_archive, try_point, until, whole
from rig import answer, cluster, connect, having_title, send, verdict

# The same program, which stops before it starts for the first push of a segment that is named by a file.
HELD = """#!/bin/sh
for last; do :; done
[ "$1" = archive-push ] && mv {0}/"${{last##*/}}" {0}/held.$$ 2>/dev/null && kill -STOP $$
exec {1} "$@"
"""


def held_push():
    note = until(lambda: next(folder.glob("held.*")), 120)
    note.unlink()
    pid = int(note.suffix[1:])
    c.paused.append(pid)
    until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text())
    return [pid]


def begun():
    return any(draft.stat().st_size for draft in folder.glob(f"second/archive/*/*/*/{segment}-*.tmp"))


with repository() as conf, cluster("shared", routers=1) as c:
    dsn, folder = c.routers()[0], conf.parent
    conf.write_text(f"{conf.read_text()}repo2-path={folder}/second\n" + "".join(f"repo{n}-cipher-type=aes-256-cbc\nrepo{n}-cipher-pass=example\n" for n in (1, 2))
                    + "[global:archive-push]\ncompress-type=bz2\ncompress-level=1\nbuffer-size=16KiB\n")
    (folder / "pgbackrest").write_text(HELD.format(folder, which("pgbackrest")))
    (folder / "pgbackrest").chmod(0o755)
    c.env["PATH"] = f"{folder}:{c.env['PATH']}"
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id int); CREATE TABLE filler (id uuid)")
    until(lambda: try_point(c), 200)
    whole(c)
    old = c.primary("shared")
    conn = connect(old["dsn"])
    conn.execute("INSERT INTO filler SELECT gen_random_uuid() FROM generate_series(1, 200000)")
    [(segment,)] = answer(conn, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    (folder / segment).touch()
    conn.execute("SELECT pg_switch_wal(); INSERT INTO filler VALUES (NULL)")
    late = held_push()
    (folder / segment).touch()
    c.pause(old["name"])
    successors = held_push()
    cores = os.sched_getaffinity(0)
    for pid in 0, *successors:  # so that the push cannot run on while this script waits for a core
        os.sched_setaffinity(pid, {max(cores)})
    while not begun():
        send(successors, signal.SIGCONT)
        time.sleep(0.005)
        send(successors, signal.SIGSTOP)
        assert Path(f"/proc/{successors[0]}").exists()
    os.sched_setaffinity(0, cores)
    send(late, signal.SIGCONT)
    until(lambda: not having_title(late, "archive-push"))
    send(successors, signal.SIGCONT)
    until(lambda: connect(dsn).execute("INSERT INTO orders VALUES (1)"))
    point = until(lambda: try_point(c), 200)
    c.resume()
    whole(c)
    for n in 1, 2:
        if (got := c("pgbackrest", old["name"], "--", "archive-get", f"--repo={n}", segment, folder / f"got{n}", check=False)).returncode:
            verdict(False, f"repository {n} has a spoiled segment: {got.stderr[-400:]!r}")
    got = restore(c, conf, point) or answer(connect(dsn), "TABLE orders")
    verdict(got == [(1,)], f"expected the order from the confirmed point, got {got}")
