#!/usr/bin/python3
"""A store is in use for a while and is taken out, and its stanza is deleted. `restore-point list` still showed the points of that while."""
import json
import re
import shutil

from archive_kit import repository, start_archive, try_point, until
from rig import cluster, connect, verdict

with repository() as conf, cluster("shared,s1", nodes=1, routers=1) as c:
    dsn, file = c.routers()[0], c.dir / "cluster.yaml"
    start_archive(c, conf)
    connect(dsn).execute("CREATE TABLE orders (id int PRIMARY KEY)")
    before = until(lambda: try_point(c), 200)
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    c("move", "g", "--to", "s1")
    during = until(lambda: try_point(c), 200)
    c("abort", "g")
    c("dev", "stop", "s1-1", "--dir", c.dir)
    file.write_text(re.sub(r"(?m)^( *)- name: s1\n(\1 .*\n)+", "", file.read_text()))
    c("reconcile")
    after = until(lambda: try_point(c), 200)
    for kind in "archive", "backup":
        shutil.rmtree(conf.parent / "files" / kind / "live-s1")
    listed = [p["name"] for p in json.loads(c("restore-point", "list", "--json").stdout)]
    verdict([p in listed for p in (before, during, after)] == [True, False, True], f"{during} needs the deleted stanza, and these are listed: {listed}")
