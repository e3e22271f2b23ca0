#!/usr/bin/python3
"""A backup restores a materialized view that groups by a primary key and has an index, and such a schema can be seeded."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from kit import restore
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""
CREATE TABLE customers (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE orders (id int PRIMARY KEY, customer int NOT NULL REFERENCES customers, cents int NOT NULL);
CREATE TABLE notes (id int PRIMARY KEY);
INSERT INTO customers VALUES (1, 'a'), (2, 'b');
INSERT INTO orders VALUES (1, 1, 10), (2, 1, 20), (3, 2, 5);
CREATE MATERIALIZED VIEW totals AS
    SELECT c.id, c.name, sum(cents) FROM customers c JOIN orders o ON o.customer = c.id GROUP BY c.id{", c.name" if CONTROL else ""};
CREATE UNIQUE INDEX ON totals (id);
"""
STATE = "SELECT count(*) FROM pg_constraint WHERE connamespace = 'public'::regnamespace AND contype IN ('p', 'f')"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as target:
    ours = connect(c.routers()[0])
    ours.execute(SCHEMA)
    script = c.dir.parent / "backup.sql"
    print(c("backup", script).stdout.strip())
    done = restore(target, script)
    print("restore: exit", done.returncode, done.stderr.strip())
    keys = answer(ours, STATE), answer(connect(target), STATE)
    c("group", "create", "notes", "--owner", "notes", "--tables", "notes")
    check, move = c("check", "notes", "--to", "s1", check=False), c("move", "notes", "--to", "s1", check=False)
    print("check: exit", check.returncode, "; move of an unrelated table: exit", move.returncode, move.stderr.strip())
    verdict(done.returncode == 0 and keys[0] == keys[1] and (move.returncode == 0 or check.returncode != 0),
            f"expected a restore with {keys[0]} keys and a move; got exit {done.returncode} with {keys[1]} keys, and exit {move.returncode} from the move")
