#!/usr/bin/python3
"""A store that has been released has an archive of its own, and no restore points. Its backups must expire all the same."""
from archivekit import backups, full_backup, repository, say, stop, until
from opskit import own_file, release
from rig import cluster, connect, verdict

with repository(fulls=1) as conf, cluster(nodes=1, routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE mail (id int PRIMARY KEY)")
    c.split("mail", "mail", "s1")
    with own_file(c, "s1") as theirs:
        assert release(c, theirs) is None
        file = c.dir / "cluster.yaml"
        rest = file.read_text()
        file.write_text(theirs.read_text() + f"archive: {{name: team, pgbackrest: {conf}}}\n")
        stop(c, "s1-1")
        c("dev", "start", "s1-1", "--dir", c.dir, check=False)
        until(lambda: list(conf.parent.glob("files/backup/team-s1/latest")))
        say(full_backup(c, "s1-1"))
        got = backups(conf, "team-s1")
        file.write_text(rest)
        verdict(len(got) == 1, f"expected one backup, got {got}")
