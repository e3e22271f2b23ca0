#!/usr/bin/python3
"""An index whose router dies during CREATE UNIQUE INDEX CONCURRENTLY on a moved table ends up in every store or in none.
The control kills the router after the statement has ended."""
import threading
import time

from pair import pair
from rig import CONTROL, answer, connect, verdict

SCHEMA = """
CREATE TABLE a_users (id int PRIMARY KEY, email text);
INSERT INTO a_users VALUES (1, 'ann');
CREATE FUNCTION slowly(t text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN PERFORM pg_sleep(3) WHERE t = 'ann'; RETURN t; END $$;
"""
BUILD = "CREATE UNIQUE INDEX CONCURRENTLY one_email ON a_users (slowly(email))"  # takes as long as on a large table

with pair(SCHEMA, s2="") as p:
    building = threading.Thread(target=lambda: print("the build was told", answer(p.ours, BUILD)))
    building.start()
    building.join(None if CONTROL else 1.5)
    p.cluster.kill("router-1")
    building.join()
    time.sleep(3)
    p.cluster.start("router-1")
    time.sleep(15)
    conn = connect(p.dsns[0])
    shown = answer(conn, "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass('one_email')")
    rejects = answer(conn, "INSERT INTO a_users VALUES (2, 'bob'), (3, 'bob')") == "ERROR 23505"
    drift = p.cluster("reconcile", check=False)
    print(f"the catalog shows {shown}; duplicates are rejected: {rejects}; reconcile says: {drift.stderr[:300]}")
    verdict((bool(shown) or not rejects) and not drift.returncode, "expected the index in every store or in none")
