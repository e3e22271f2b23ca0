#!/usr/bin/python3
"""What an abort has left in a store that was down is tidied up when that is back, though the group has moved elsewhere since. CONTROL=1
brings it back before the second move.
"""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import run
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1,s2", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE users (id int PRIMARY KEY, country text); INSERT INTO users VALUES (1, NULL)")
    c("group", "create", "g", "--owner", "g", "--tables", "users")
    c("move", "g", "--to", "s1")
    c.kill("s1-1")
    run(c, "abort", "g")
    if CONTROL:
        c.start("s1-1")
        time.sleep(20)
    for command in (["move", "g", "--to", "s2"], ["flip", "g"], ["finish", "g", "--yes"]):
        c(*command)
    if not CONTROL:
        c.start("s1-1")
        time.sleep(20)
    print("bytes of users in s1:", answer(connect(c.primary("s1")["dsn"]), "SELECT pg_relation_size('users')"))
    db.execute("UPDATE users SET country = 'NZ'")
    got = answer(db, "ALTER TABLE users ALTER country SET NOT NULL")
    verdict(got == "ALTER TABLE", f"no row has a null, so expected ALTER TABLE; got {got}")
