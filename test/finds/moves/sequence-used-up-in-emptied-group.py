#!/usr/bin/python3
"""A table that is born in a moved group can draw from its new sequence, also if the group's only table was dropped before. CONTROL=1
drops the old table last.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE mail_queue (id int PRIMARY KEY)")
    c.split("mail", "mail_*", "s1")
    if not CONTROL:
        db.execute("DROP TABLE mail_queue")
    db.execute("CREATE SEQUENCE message_ids")
    db.execute("CREATE TABLE mail_messages (id bigint PRIMARY KEY DEFAULT nextval('message_ids'), body text)")
    db.execute("DROP TABLE IF EXISTS mail_queue")
    got = answer(db, "INSERT INTO mail_messages (body) VALUES ('hello') RETURNING id")
    verdict(got == [(1,)], f"expected [(1,)], got {got}")
