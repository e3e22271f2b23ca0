"""A nightly `pgbackrest expire`, past cleave, between a full backup and the next restore point. One full backup is kept."""
import subprocess

from archivekit import full_backup, listed, repository, say, start_archive, try_point, until
from rig import AS_SERVER, CONTROL, cluster, verdict


def judge(options):
    with repository(fulls=1) as conf, cluster("shared", nodes=1, routers=1) as c:
        start_archive(c, conf)
        point = until(lambda: try_point(c))
        until(lambda: "expired backups and log" in (c.dir / "logs/shared-1.log").read_text())
        full_backup(c, "shared-1", "--no-expire-auto")
        if not CONTROL:
            done = subprocess.run(["pgbackrest", f"--config={conf}", "--stanza=live-shared", "--log-level-file=off", *options(conf.parent), "expire"],
                                  text=True, capture_output=True, **AS_SERVER)
            say("exit", done.returncode, done.stdout, done.stderr)
        verdict(point in listed(c), f"expected the last point {point} to stay, got {listed(c)}")
