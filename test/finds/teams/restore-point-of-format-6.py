#!/usr/bin/python3
"""A restore point that the release of store format 6 took is listed and restored, and its stores are then upgraded."""
import os
import shutil

from kit import expect, finish, repository, until

import rig
from rig import answer, cluster, connect

present, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_6"]
with repository() as conf, cluster(nodes=1, routers=1) as c:
    file, dsn = c.dir / "cluster.yaml", c.routers()[0]
    c("dev", "down", "--dir", c.dir)
    file.write_text(file.read_text() + f"archive: {{name: live, pgbackrest: {conf}}}\n")
    c("dev", "up", "--dir", c.dir)
    connect(dsn).execute("CREATE TABLE here AS SELECT 1 AS n; CREATE TABLE there AS SELECT 1 AS n")
    c.split("g", "there", "s1")
    point = until(lambda: c("restore-point", "create", check=False).stdout).split()[2]
    connect(dsn).execute("DELETE FROM here; DELETE FROM there")
    c("dev", "down", "--dir", c.dir)

    rig.CLEAVE = present
    expect("it is listed", True, point in c("restore-point", "list").stdout)
    for member in (c.dir / "data").iterdir():
        shutil.rmtree(member)
    file.write_text(file.read_text().replace("{name: live", "{name: restored"))
    c("restore", "--from", "live", "--to", point, timeout=400)
    c("dev", "up", "--dir", c.dir)
    expect("both stores", [(1,)], answer(connect(dsn), "SELECT n FROM here JOIN there USING (n)"))
    expect("upgraded", "t\n", c("psql", "s1", "--", "-Atc", "SELECT format > 6 FROM cleave.meta").stdout)
    finish()
