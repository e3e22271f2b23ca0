#!/usr/bin/python3
# Expected to fail.
"""After a reversal, queries by primary key miss rows and the key admits duplicates, if a migration ran ALTER TABLE ... CLUSTER ON in a backlog, and was still open
when the backlog's deletes ended. It is at READ COMMITTED, and takes no fault. Breaks T1, P4 and V8.

Cause: cleave.suspend_new_indexes (store/catalogedit/schema/42_indexes.sql) takes any index whose catalog row the transaction wrote for a new one, and suspends it because the
table has a load. It does not lock that load, and this DDL's lock does not exclude session.finishTable (move/replicate/backfill.go). So the load ends, nothing
builds the index, and cleave.is_proved does not look at cleave.suspended. CONTROL=1 commits the migration before the relay goes on.
"""
import os
import pathlib
import signal
import sys
import tempfile

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import group, run, until
from rig import CONTROL, answer, cluster, connect, verdict

with tempfile.TemporaryDirectory() as points:
    os.environ["CLEAVE_CRASHPOINTS"] = points
    with cluster("shared,s1", nodes=1, routers=1) as c:
        db, migration, follower = connect(c.routers()[0]), connect(c.routers()[0]), connect(c.primary("shared")["dsn"])
        db.execute("CREATE TABLE users (id int PRIMARY KEY, email text, about text)")
        db.execute("INSERT INTO users SELECT n, n || '@example.com', repeat('x', 200) FROM generate_series(1, 60000) n; ANALYZE users")
        c.split("g", "users", "s1", finish=False)

        # A batch that a lock has held up for a second becomes a backlog.
        c("pause", "g")
        assert until(lambda: "paused;" in group(c)["detail"], 60)
        db.execute("UPDATE users SET about = 'y' WHERE id <= 3000")
        pathlib.Path(points, "backlog.slice").write_text("wait")
        db.execute("BEGIN; LOCK users")
        c("resume", "g")
        assert until(lambda: answer(follower, "SELECT 1 FROM cleave.loads"), 60)
        db.execute("COMMIT")
        assert until(lambda: list(pathlib.Path(points).glob("backlog.slice.*")), 60)

        print(answer(migration, f"BEGIN; ALTER TABLE users CLUSTER ON users_pkey; {'COMMIT' * CONTROL}"))
        os.kill(int(next(pathlib.Path(points).glob("backlog.slice.*")).suffix[1:]), signal.SIGCONT)
        until(lambda: not answer(follower, "SELECT 1 FROM cleave.loads"), 20)
        answer(migration, "COMMIT")
        run(c, "reverse", "g")
        db.execute("INSERT INTO users VALUES (60001, 'new@example.com')")
        found = answer(db, "SELECT email FROM users WHERE id = 60001")
        again = answer(db, "INSERT INTO users VALUES (7, 'twin@example.com')")
        verdict(found == [("new@example.com",)] and again == "ERROR 23505",
                f"expected the new user by id, and ERROR 23505 for a second user 7; got {found} and {again}")
