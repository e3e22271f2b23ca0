#!/usr/bin/python3
"""The repository is replaced by an empty one, as after the loss of the backup disk. The stanza is made again and the primary takes a new
backup. But no restore point is ever confirmed, until each store happens to fail over.

Breaks docs/recovery.md ("a primary fills any gap from the other nodes, or else takes a new backup"), and so the recovery that P1 rests on.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import repository, say, start_archive, try_point, until, whole
from rig import CONTROL, cluster, connect, verdict

with repository() as conf, cluster("shared", routers=1) as c:
    connect(c.routers()[0]).execute("CREATE TABLE parcels (id int PRIMARY KEY)")
    start_archive(c, conf)
    whole(c)
    say("first point", until(lambda: try_point(c)))
    if not CONTROL:
        conf.write_text(conf.read_text().replace("/files", "/new-disk"))
        c("pgbackrest", c.primary("shared")["name"], "--", "stanza-create")
        until(lambda: list(conf.parent.glob("new-disk/backup/*/*F/backup.manifest")), 100)
        say("the new repository has a backup")
    connect(c.routers()[0]).execute("INSERT INTO parcels VALUES (1)")
    point = until(lambda: try_point(c, 30), 25, must=False)
    verdict(bool(point), f"expected a restore point within 30 s of a whole backup, got {point}")
