#!/usr/bin/python3
"""A primary's machine is paused while its `expire` runs. Its successor takes a full backup, which is the only one kept, and confirms a point. The machine wakes,
and the removal goes on before its supervisor can end it. The point must stay, and the old backups must still go.

pgBackRest removes each backup that was not in backup.info when it read that, and a repository has nothing to fence it with. CONTROL=1 ends it unwoken.
"""
import fcntl
import os
import re
import signal
from pathlib import Path

from archive_kit import listed, repository, start_archive, try_point, until, whole, wrap_pgbackrest
from rig import CONTROL, cluster, connect, send, verdict


def state():
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


with repository() as conf, cluster("shared", routers=1) as c:
    folder = conf.parent
    conf.write_text(conf.read_text().replace("retention-full=2", "retention-full=1"))
    (folder / "hold-expire").touch()
    (folder / "hold-repo-rm").touch()
    wrap_pgbackrest(c, folder, f'mv {folder}/hold-$1 {folder}/held-$1.$$ 2>/dev/null && kill -STOP $$')
    start_archive(c, conf)
    pid = int(until(lambda: next(folder.glob("held-expire.*")), 200).suffix[1:])
    c.paused.append(pid)
    until(lambda: state() == "T")
    whole(c)
    old = c.primary("shared")["name"]
    machine = c.pids(old)

    backups = folder / "files/backup/live-shared"
    (backups / "20200101-000000F").mkdir()  # so that there is something to remove
    os.chown(backups / "20200101-000000F", backups.stat().st_uid, -1)

    # It is held between its reading and its first change: by a lease on the draft of backup.info, or as it starts to remove.
    draft = backups / "backup.info.pgbackrest.tmp"
    draft.touch()
    os.chown(draft, draft.parent.stat().st_uid, -1)
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    with draft.open() as lease:
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        send([pid], signal.SIGCONT)
        until(lambda: fcntl.fcntl(lease, fcntl.F_GETLEASE) == fcntl.F_UNLCK or next(folder.glob("held-repo-rm.*")))
        for held in folder.glob("held-repo-rm.*"):
            pid = int(held.suffix[1:])
            c.paused.append(pid)
        c.paused += machine
        send([pid, *machine], signal.SIGSTOP)
        until(lambda: state() == "T")

    new = until(lambda: next(n for n in c.nodes("shared") if n["role"] == "primary" and n["name"] != old), 120)
    until(lambda: try_point(c), 200)
    connect(new["dsn"]).execute("CHECKPOINT")  # pgBackRest wants one on the new timeline
    c("pgbackrest", new["name"], "--", "backup", "--type=full", "--start-fast")
    point = until(lambda: try_point(c), 200)
    send([pid], signal.SIGKILL if CONTROL else signal.SIGCONT)
    until(lambda: state() == "Z")
    got, left = listed(c), [path.name for path in backups.glob("*F")]
    dry = c("pgbackrest", new["name"], "--", "expire", "--dry-run", "--log-level-console=info")
    left += re.findall(r"remove (?:archive|expired|history).*", dry.stdout + dry.stderr)
    verdict(point in got and len(left) == 1, f"expected the confirmed point {point} in the list and one backup, got {got} and {left}")
