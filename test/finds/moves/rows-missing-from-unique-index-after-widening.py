#!/usr/bin/python3
"""A unique index has every row after a flip, if its column is widened while the copy is building indexes. CONTROL=1 widens it once the
move follows.
"""
import pathlib
import subprocess
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from common import group, run, shown, until
from rig import CLEAVE, CONTROL, answer, cluster, connect, verdict

ROWS = 1_500_000

with cluster("shared,s1", nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute("CREATE TABLE users (id int, email varchar(100) NOT NULL)")
    db.execute(f"INSERT INTO users SELECT n, md5(n::text) || '@example.com' FROM generate_series(1, {ROWS}) n")
    db.execute("ALTER TABLE users ADD PRIMARY KEY (id), ADD UNIQUE (email)")
    db.execute("ANALYZE users")
    email = answer(db, "SELECT email FROM users WHERE id = 7")[0][0]
    c("group", "create", "g", "--owner", "g", "--tables", "users")
    move = subprocess.Popen([CLEAVE, "move", "g", "--to", "s1"], env=c.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if CONTROL:
        move.wait(200)
    elif not until(lambda: "building indexes" in shown(group(c, "g").get("detail") or group(c, "g")), 120):
        raise RuntimeError("the status never said that indexes were being built")
    print("ALTER:", answer(db, "ALTER TABLE users ALTER email TYPE varchar(255)"))
    print("move exits with", move.wait(200))
    run(c, "verify", "g")
    if run(c, "flip", "g"):
        run(c, "finish", "g", "--yes")
    found = answer(db, "SELECT id FROM users WHERE email = %s", [email])
    again = answer(db, "INSERT INTO users VALUES (0, %s)", [email])
    verdict(found == [(7,)] and again == "ERROR 23505",
            f"expected user [(7,)] by e-mail and ERROR 23505 for a second user with it; got {found} and {again}")
