#!/usr/bin/python3
"""A release drops no domain's check and no materialized view that only uses a row type of the group's. Another cluster with the same secret, as after
a rehearsed restore, cannot release the store."""
import re

from opskit import entry, release
from rig import PORT, answer, cluster, connect, verdict


def release_by(whose):
    file = whose.dir / "cluster.yaml"
    before = file.read_text()
    file.write_text(before.replace(entry(text, "s1"), ""))
    try:
        return bool(release(whose, theirs))
    finally:
        file.write_text(before)


with cluster("shared,s1", nodes=1, routers=1) as c:
    app, text, theirs = connect(c.routers()[0]), (c.dir / "cluster.yaml").read_text(), c.dir / "team.yaml"
    theirs.touch(0o600)
    theirs.write_text(text.split("stores:")[0] + "stores:\n" + entry(text, "s1"))
    app.execute("CREATE TABLE mail AS SELECT 1 AS id; CREATE TABLE other (n int)")
    c.split("mail", "mail", "s1")
    with cluster("shared", nodes=1, routers=1, port=PORT + 100) as other:
        other("dev", "down", "--dir", other.dir)
        (other.dir / "data").rename(other.dir / "unused")
        file = other.dir / "cluster.yaml"
        file.write_text(re.sub(r"(?m)^secret: .*", re.search(r"(?m)^secret: .*", text)[0], file.read_text()))
        other("dev", "up", "--dir", other.dir)
        if not release_by(other):
            verdict(False, "another cluster has released the store")
    for make, drop in (("CREATE DOMAIN positive int CHECK (VALUE > coalesce((NULL::mail).id, 0)); CREATE TABLE stays (n positive)", "DROP TABLE stays; DROP DOMAIN positive"),
                       ("CREATE MATERIALIZED VIEW kept AS SELECT (json_populate_record(NULL::mail, '{}')).id FROM other", "DROP MATERIALIZED VIEW kept")):
        app.execute(make)
        if not release_by(c):
            verdict(False, "it was released after " + make)
        app.execute(drop)
    verdict(not release_by(c) and answer(app, "TABLE mail") == "ERROR 42P01", "the last release should pass")
