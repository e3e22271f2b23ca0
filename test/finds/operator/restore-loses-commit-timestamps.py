#!/usr/bin/python3
"""With track_commit_timestamp in a store's settings, a restored cluster answers NULL for every pg_xact_commit_timestamp(xmin). OTHER=1 tries a plain restart instead. Breaks T1 and R1.

Server.singleIn runs PostgreSQL without the store's settings, and one that starts with this setting off deletes pg_commit_ts.
CONTROL=1 sets it by ALTER SYSTEM too, which that run does read.
"""
import os
import re
import sys

sys.dont_write_bytecode = True
from archive_kit import repository, restore, start_archive, try_point, until
from rig import CONTROL, answer, cluster, connect, verdict

QUERY = "SELECT pg_xact_commit_timestamp(xmin)::text FROM a"

with repository() as conf, cluster("shared", nodes=1, routers=1) as c:
    file = c.dir / "cluster.yaml"
    text = file.read_text()
    file.write_text(re.sub(r"settings:\n( +)", r"\g<0>track_commit_timestamp: 'on'\n\1", text) if "settings:" in text
                    else re.sub(r"(?m)^( *)- name: shared\n", r"\g<0>\1  settings: {track_commit_timestamp: 'on'}\n", text))
    if CONTROL:
        connect(c.primary("shared")["dsn"]).execute("ALTER SYSTEM SET track_commit_timestamp = on")
    start_archive(c, conf)
    connect(c.routers()[0]).execute("CREATE TABLE a AS SELECT 1 id")
    was = answer(connect(c.routers()[0]), QUERY)
    if os.environ.get("OTHER"):
        start_archive(c, conf)
    else:
        assert restore(c, conf, until(lambda: try_point(c))) is None
    got = answer(connect(c.routers()[0]), QUERY)
    verdict(was == got, f"it was {was}, and is {got}")
