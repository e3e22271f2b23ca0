#!/usr/bin/python3
# Expected to fail.
"""After a flip, queries miss rows and a unique index admits duplicates, if a REPEATABLE READ migration made that index, and took its snapshot
before the table's copy had ended. No fault is needed. Breaks T1, P4 and V8.

Cause: cleave.suspend_new_indexes (store/catalogedit/schema/42_indexes.sql) reads cleave.loads under the migration's snapshot, and so suspends the
index for a load that has ended. Nothing builds it again. It stays valid, so the planner uses it, but no write keeps it up. The doubt that it leaves is
not pressing, so Stream.Prove (move/replicate/proof.go) skips it for a table over 8 MB, and cleave.is_proved does not look at cleave.suspended.
CONTROL=1 runs the migration at READ COMMITTED.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from movekit import begin, group, run, until
from rig import CONTROL, answer, cluster, connect, verdict

with cluster("shared,s1", nodes=1, routers=1) as c:
    db, migration = connect(c.routers()[0]), connect(c.routers()[0])
    db.execute("CREATE TABLE users (id int PRIMARY KEY, email text, about text)")
    db.execute("INSERT INTO users SELECT n, n || '@example.com', repeat('x', 200) FROM generate_series(1, 60000) n; ANALYZE users")
    db.execute("CREATE TABLE migrations (version int); CREATE TABLE earlier (k int PRIMARY KEY)")
    c.split("earlier", "earlier", "s1")
    c("group", "create", "g", "--owner", "g", "--tables", "users")
    move = begin(c, "move", "g", "--to", "s1", "--rows-per-second", 1000)
    assert until(lambda: group(c)["rows_copied"], 60)
    migration.execute(f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if CONTROL else 'REPEATABLE READ'}")
    migration.execute("SELECT max(version) FROM migrations")
    c("throttle", "g", 0)
    print(move.communicate(timeout=120)[0].splitlines()[-1])
    if answer(migration, "CREATE UNIQUE INDEX ON users (email); INSERT INTO migrations VALUES (1); COMMIT") != "CREATE INDEX":
        migration.execute("ROLLBACK")
        migration.execute("CREATE UNIQUE INDEX ON users (email)")  # an error is allowed, and the migration is run again
    run(c, "flip", "g")
    db.execute("INSERT INTO users VALUES (60001, 'new@example.com')")
    found = answer(db, "SELECT id FROM users WHERE email = 'new@example.com'")
    again = answer(db, "INSERT INTO users VALUES (60002, '7@example.com')")
    verdict(found == [(60001,)] and again == "ERROR 23505",
            f"expected the new user [(60001,)] by e-mail, and ERROR 23505 for a second user with an old one; got {found} and {again}")
