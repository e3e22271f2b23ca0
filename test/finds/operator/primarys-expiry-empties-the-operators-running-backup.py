#!/usr/bin/python3
# Expected to fail.
"""The operator starts `cleave pgbackrest PRIMARY -- backup --type=full` just after the primary's own backup has ended, and before its expiry. The expiry removes the
running backup's files. That backup ends well all the same, and then expires the last whole one, so nothing can be restored. No fault is needed, only that moment,
which a wrapper of pgBackRest holds open. One full backup is kept. CONTROL=1 lets the expiry end first.

Breaks R2 and R16. Cause: ops/recovery/expire.go, keeper.expire, runs with held.options, which lack the lock-path that postgres.Archiver gives to backups, so its dry
run takes another lock, and names the running backup's folder. holder.go, Run, then expires without seeing that the new backup is whole.
"""
import subprocess

from archivekit import backups, repository, say, start_archive, try_point, until, wrap_pgbackrest
from rig import CLEAVE, CONTROL, cluster, connect, verdict

with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
    folder = conf.parent
    connect(c.routers()[0]).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    (folder / "hold-expire").touch()
    # A small store's backup is made to last: PostgreSQL's pushes wait while the file "slow" exists and the new backup has copied its files.
    wrap_pgbackrest(c, folder, f'''case "$1 $2" in
        expire*) if mv {folder}/hold-expire {folder}/held-expire 2>/dev/null; then while test -e {folder}/held-expire; do sleep 0.1; done; fi;;
        "archive-push pg_wal/"*) while test -e {folder}/slow && test $(ls {folder}/files/backup/*/2*/bundle/1 | wc -l) -gt 1; do sleep 0.1; done
    esac''')
    start_archive(c, conf)
    until((folder / "held-expire").exists)
    until(lambda: try_point(c))
    [first] = backups(conf, "live-shared")
    log = c.dir / "logs/shared-1.log"

    def let_expire():
        (folder / "held-expire").unlink()
        until(lambda: "expired backups and log" in log.read_text(), 15, must=False)

    if CONTROL:
        let_expire()
    (folder / "slow").touch()
    with subprocess.Popen([CLEAVE, "pgbackrest", "shared-1", "--", "backup", "--type=full", "--start-fast"], env=c.env) as extra:
        until(lambda: extra.poll() is not None or len(list(folder.glob("files/backup/*/2*/bundle/1"))) > 1)
        if not CONTROL:
            let_expire()
        (folder / "slow").unlink()
    left = {label: any(folder.glob(f"files/backup/*/{label}/bundle/1")) for label in backups(conf, "live-shared")}
    say("the first backup was", first, "; the operator's exits", extra.returncode, "; these are left, with or without their files:", left)
    say(c("restore-point", "list").stderr)
    verdict(any(left.values()) and (extra.returncode != 0 or all(left.values())), f"expected a whole backup, got exit {extra.returncode} and {left}")
