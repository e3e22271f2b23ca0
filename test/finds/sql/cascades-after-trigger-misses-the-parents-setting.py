#!/usr/bin/python3
"""A parent's AFTER DELETE trigger puts its tenant in a setting, and the child's AFTER trigger stores that. After the split it silently stores none, or
with several parents the one before. Breaks T1 and P7. The build before 0e6ecbc9 stores what PostgreSQL does.

Cause: the whole action runs under the settings recorded at the parent's removal. PostgreSQL fires a cascade's AFTER triggers only after all of the
parent's own, row and statement. CONTROL=1 makes the parent's a BEFORE trigger.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = """CREATE TABLE parent (k int PRIMARY KEY, tenant text); CREATE TABLE child (k int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE audit (k int PRIMARY KEY, tenant text); INSERT INTO parent VALUES (1, 'acme'); INSERT INTO child VALUES (1);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.tenant', OLD.tenant, true); RETURN OLD; END$$;
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
    $$BEGIN INSERT INTO audit VALUES (OLD.k, current_setting('app.tenant', true)); RETURN NULL; END$$;
    CREATE TRIGGER audit AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION audit()"""
STATEMENTS = [f"CREATE TRIGGER note {'BEFORE' if CONTROL else 'AFTER'} DELETE ON parent FOR EACH ROW EXECUTE FUNCTION note()",
              "DELETE FROM parent", "TABLE audit"]

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for db in (ours, theirs):
        db.execute(SCHEMA)
    c.split("g", "child,audit", "s1")
    got, expected = ([answer(db, sql) for sql in STATEMENTS] for db in (ours, theirs))
    verdict(got == expected, f"expected {expected}, got {got}")
