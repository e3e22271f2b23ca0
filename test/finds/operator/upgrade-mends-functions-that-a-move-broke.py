#!/usr/bin/python3
"""The upgrade from format 6 mends a moved function that did not compile, and one that read its store's own time."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(sys.path[0]))
import rig
from rig import answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE near (n int); CREATE TABLE far (at timestamptz);
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int; current_date date; BEGIN SELECT INTO NEW.at CURRENT_TIMESTAMP; RETURN NEW; END $$;
    CREATE TRIGGER stamp BEFORE INSERT ON far FOR EACH ROW EXECUTE FUNCTION stamp()"""
INSERT = "INSERT INTO far DEFAULT VALUES RETURNING at = now()"

new, rig.CLEAVE = rig.CLEAVE, os.environ["CLEAVE_OF_FORMAT_6"]
with cluster("shared,s1", nodes=1, routers=1) as c:
    dsn = c.routers()[0]
    connect(dsn).execute(SCHEMA)
    c.split("g", "far", "s1")
    assert answer(connect(dsn), INSERT) == "ERROR 42601"
    c.upgrade(new)
    conn = connect(dsn)
    got = [answer(conn, sql) for sql in ("BEGIN", "SELECT now() FROM near", INSERT)][-1]
    verdict(got == [(True,)], f"the insert gave {got}")
