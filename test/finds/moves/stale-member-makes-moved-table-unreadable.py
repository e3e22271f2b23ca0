#!/usr/bin/python3
"""DDL through a router leaves a moved table usable (T1), and an aborted move leaves nothing behind.

A group's move to s1 is aborted, and a table is later taken out of that group. That (empty) table is then made an heir of a table that lives in s1.
Another draws from a moved sequence, and a sequence that was taken out is given to a moved table. All must be usable, and a backup must be taken.
CONTROL=1 leaves the aborted move out.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE events (i int); INSERT INTO events VALUES (1); CREATE TABLE other (i int); CREATE TABLE spare (i int)")
    db.execute("CREATE TABLE tags (id serial); CREATE TABLE labels (id int); CREATE SEQUENCE numbers")
    c.split("events", "events,tags", "s1")
    c("group", "create", "old", "--owner", "old", "--tables", "other,spare,labels,numbers")
    if not CONTROL:
        c("move", "old", "--to", "s1")
        c("abort", "old")
    c("group", "create", "old", "--owner", "old", "--tables", "other", "--replace")
    if answer(db, "ALTER TABLE spare INHERIT events") == "ERROR 0A000":
        db.execute("CREATE TABLE heir () INHERITS (events); DROP TABLE spare; ALTER TABLE heir RENAME TO spare")
    got = [answer(db, "INSERT INTO spare VALUES (2)"), answer(db, "SELECT i FROM events ORDER BY i")]
    got += [answer(db, sql) for sql in (
        "ALTER TABLE labels ALTER id SET DEFAULT nextval('tags_id_seq'); INSERT INTO labels DEFAULT VALUES", "TABLE labels",
        "ALTER TABLE tags ADD n int, ALTER n SET DEFAULT nextval('numbers')", "INSERT INTO tags DEFAULT VALUES RETURNING *")][1::2]
    backup = c("backup", c.dir / "b.sql", check=False)
    verdict(got == ["INSERT 0 1", [(1,), (2,)], [(1,)], [(2, 1)]] and backup.returncode == 0, f"got {got}; backup: {backup.returncode} {backup.stderr[:250]}")
