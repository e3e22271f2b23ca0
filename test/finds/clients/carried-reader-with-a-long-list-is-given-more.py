#!/usr/bin/python3
"""A reader is given no publication that it does not take: not if its command has white space before it or a semicolon after, and not if pg_stat_activity cuts its list off."""
import subprocess

from feedkit import Command, advised_slots, logical, until
from rig import PG_BIN, answer, connect, verdict

with logical("shared,s1", nodes=1) as c:
    dsn = c.routers()[0]
    app = connect(dsn)
    app.execute("""CREATE TABLE posts (note text PRIMARY KEY); CREATE PUBLICATION open_posts FOR TABLE posts WHERE (note <> 'private');
        CREATE PUBLICATION "Open_posts" FOR TABLE posts; CREATE PUBLICATION other""")
    c("group", "create", "g", "--owner", "g", "--tables", "posts")
    c("move", "g", "--to", "s1")
    app.execute("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    streams = lambda: answer(app, "SELECT active FROM pg_replication_slots WHERE slot_name = 'search'") == [(True,)]
    long = subprocess.Popen([f"{PG_BIN}/pg_recvlogical", "-d", dsn, "-S", "search", "--start", "-n", "-s", "1", "-F", "1", "-f", c.dir / "events",
                             "-o", "proto_version=1", "-o", "publication_names=open_posts" + ",other" * 200])
    try:
        assert until(streams)
        flip = c("flip", "g", "--carry-feeds", check=False)
    finally:
        long.kill()
    if not flip.returncode or "track_activity_query_size" not in flip.stderr:
        verdict(False, f"a reader with a long list was given {advised_slots(flip.stdout)} {flip.stderr}")
    assert until(lambda: not streams())
    reader = connect(dsn, replication="database")
    reader.pgconn.send_query(b"\n START_REPLICATION SLOT search LOGICAL 0/0 (PUBLICATION_NAMES 'OPEN_POSTS', proto_version '1');")
    assert until(streams)
    flip = Command(c, "flip", "g", "--carry-feeds")
    assert until(lambda: answer(app, "SELECT count(*) FROM pg_publication_rel") == [(0,)])
    reader.close()
    assert until(lambda: isinstance(answer(app, "SELECT pg_replication_slot_advance('search', pg_current_wal_lsn())"), list) and flip.done)
    got = advised_slots(flip.done.stdout)
    verdict(got == [("search_g1e1", "open_posts_g1e1")], f"the reader is given {got} {flip.done.stderr}")
