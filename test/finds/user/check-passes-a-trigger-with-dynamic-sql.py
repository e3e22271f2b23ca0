#!/usr/bin/python3
"""`cleave check` passes a group whose every insert fails after the flip, though the routers have carried that very insert. Its trigger
keeps a count in another table through a helper with EXECUTE. Breaks the rule that `check` finds what cannot be kept, and
docs/sql.md, which says that it blocks a move for what is refused "in the traffic that it has seen"."""
import pathlib
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

BODY = "UPDATE authors SET uses = uses + 1 WHERE id = k" if CONTROL else "EXECUTE format('UPDATE %I SET uses = uses + 1 WHERE id = $1', t) USING k"
INSERT = "INSERT INTO songs (author) VALUES (1)"

with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(f"""
        CREATE TABLE authors (id int PRIMARY KEY, uses int NOT NULL);
        CREATE TABLE songs (id serial PRIMARY KEY, author int);
        INSERT INTO authors VALUES (1, 0);
        CREATE FUNCTION count_use(t text, k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {BODY}; END $$;
        CREATE FUNCTION added() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM count_use('authors', NEW.author); RETURN NULL; END $$;
        CREATE TRIGGER added AFTER INSERT ON songs FOR EACH ROW EXECUTE FUNCTION added()""")
    c("group", "create", "songs", "--owner", "songs", "--tables", "songs")
    for step in (("check", "songs", "--to", "s1"), ("move", "songs", "--to", "s1"), ("flip", "songs")):
        for _ in range(30):
            before = answer(conn, INSERT)
            time.sleep(0.2)
        if c(*step, check=False).returncode:
            verdict(True, f"{step[0]} is blocked")
    after = answer(conn, INSERT)
    verdict(after == before, f"expected {before} or a blocked move, got {after} after check, move and flip had passed")
