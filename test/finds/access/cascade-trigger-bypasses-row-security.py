#!/usr/bin/python3
"""The child of a key between stores has FORCE ROW LEVEL SECURITY and an ordinary owner. In a cascade its trigger runs as that
owner, under other owners' row security, or the delete is refused. The control leaves out FORCE."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from roles import PASSWORD, everywhere, outcome
from rig import CONTROL, cluster, plain, verdict

with cluster("shared,s1", nodes=1) as c, plain() as reference:
    sides = [c.routers()[0], reference]
    everywhere(sides, f"""
        CREATE ROLE ann LOGIN PASSWORD '{PASSWORD}';
        GRANT CREATE ON SCHEMA public TO ann;
        CREATE TABLE notes (reader text PRIMARY KEY, note text);
        INSERT INTO notes VALUES ('ann', 'for ann'), ('boss', 'hidden marker');
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (reader = current_user);
        GRANT SELECT ON notes TO ann""")
    everywhere(sides, f"""
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE SET NULL, changed_by text, seen text);
        INSERT INTO parent VALUES (1);
        INSERT INTO child VALUES (1, 1);
        ALTER TABLE child ENABLE ROW LEVEL SECURITY {"" if CONTROL else ", FORCE ROW LEVEL SECURITY"};
        CREATE POLICY every ON child USING (true);
        CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN
            NEW.changed_by := current_user;
            NEW.seen := (SELECT string_agg(note, ', ' ORDER BY note) FROM notes);
            RETURN NEW;
        END $$;
        CREATE TRIGGER stamp BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION stamp()""", "ann")
    c.split("g", "child,notes", "s1")

    deleted = [outcome(dsn, "ann", "DELETE FROM parent") for dsn in sides]
    if deleted[0] == "ERROR 0A000":
        verdict(True, "the delete was refused")
    got, expected = (outcome(dsn, "ann", "SELECT changed_by, seen FROM child") for dsn in sides)
    verdict(got == expected and deleted[0] == deleted[1], f"expected {expected}, got {got}")
