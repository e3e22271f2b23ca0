#!/usr/bin/python3
"""pgBackRest's file names two repositories, as for a copy on another site. cleave makes its stanzas in both, and both get all the log and every restore point's file.
But the second never gets a backup, so nothing there ever expires, and once the first is lost no confirmed point can be restored. `config`, `status` and `list` say nothing.

Breaks P1 for a restored cluster, if two repositories are allowed; docs/recovery.md neither allows nor refuses them, and the code has branches for them.
"""
import pathlib
import shutil
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from archive_kit import name_archive, repository, restore, say, try_point, until, whole
from rig import CONTROL, answer, cluster, connect, verdict

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    local, distant = conf.parent / "files", conf.parent / "distant"
    conf.write_text(f"{conf.read_text()}repo2-path={distant}\nrepo2-retention-full=2\nrepo2-bundle=y\n")
    connect(c.routers()[0]).execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000) id")
    name_archive(c, conf, "live")
    if c("config", check=False).returncode or c("dev", "up", "--dir", c.dir, check=False).returncode:
        verdict(True, "the configuration is refused")
    whole(c)
    until(lambda: try_point(c), 40, must=False)
    until(lambda: list(distant.glob("backup/*/*F/backup.manifest")), 65, must=False)  # a primary looks once a minute
    point, status = try_point(c, 20), c.status()
    if status["warnings"] or status["problems"]:
        verdict(True, f"status says {status['warnings'] + status['problems']}")
    say(point, "; the second repository has", len(list(distant.glob("archive/*/*/*/*"))), "files of the log and", len(list(distant.glob("backup/*/*F"))), "backups")
    c("dev", "down", "--dir", c.dir)
    if not CONTROL:
        shutil.rmtree(local)
        conf.write_text(conf.read_text().replace(f"repo1-path={local}", f"repo1-path={distant}").split("repo2-")[0])
    got = restore(c, conf, point) or answer(connect(c.routers()[0]), "SELECT count(*) FROM parcels")
    verdict(got == [(1000,)], f"expected 1000 rows from the repository that is left, got {got}")
