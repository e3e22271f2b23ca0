#!/usr/bin/python3
"""After DDL that reached an owner alone, cleave backup is refused, and does not write a script that lacks rows or does not restore.
A table that only the first store has is no reason. CONTROL=1 sends the DDL through a router.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from ops import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

with cluster(nodes=1, routers=1) as c, plain() as other, connect(other) as admin, connect(c.routers()[0]) as db:
    db.execute("""CREATE TABLE events (id int, month int) PARTITION BY LIST (month); CREATE TABLE january PARTITION OF events FOR VALUES IN (1);
        INSERT INTO events VALUES (1, 1)""")
    c.split("g", "events", "s1")
    job = connect(c.routers()[0] if CONTROL else c.primary("s1")["dsn"])

    def restored(name: str) -> object:
        if c("backup", c.dir / "backup.sql", check=False).returncode:
            return "refused"
        admin.execute(f"CREATE DATABASE {name}")
        done = restore(other.removesuffix("app") + name, c.dir / "backup.sql")
        if done.returncode:
            return done.stderr.partition("ERROR:")[2].splitlines()[0].strip()
        with connect(other.removesuffix("app") + name) as copy:
            return answer(copy, "SELECT count(*) FROM events")

    connect(c.routers()[0] if CONTROL else c.primary("shared")["dsn"]).execute("CREATE TABLE notes (body text)")
    harmless = restored("harmless")
    job.execute("CREATE TABLE february PARTITION OF events FOR VALUES IN (2)")
    db.execute("INSERT INTO events SELECT g, 2 FROM generate_series(2, 100) g")
    got = [restored("first")]
    job.execute("DROP TABLE february; ALTER TABLE events ADD note text")
    got.append(restored("second"))
    verdict(harmless == [(1,)] and got == ([[(100,)], [(1,)]] if CONTROL else ["refused"] * 2),
            f"with a table in the first store alone a restore gives {harmless}; after a new partition, and then a new column, {got}")
