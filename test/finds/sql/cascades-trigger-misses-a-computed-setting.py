#!/usr/bin/python3
"""A cascade's trigger reads a setting by a name that it computes, or one that the parent's trigger sets. It gets PostgreSQL's value, or the delete is refused. Breaks T1 and P7."""
from pair import pair
from rig import answer

SCHEMA = """CREATE TABLE parent (k int PRIMARY KEY); CREATE TABLE a_child (k int REFERENCES parent ON DELETE CASCADE, name text); CREATE TABLE a_audit (k int, value text);
    INSERT INTO parent SELECT generate_series(1, 7); INSERT INTO a_child SELECT k, 'app.n' || k FROM parent;
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO a_audit VALUES (OLD.k, current_setting(OLD.name, true)); RETURN NULL; END$$;
    CREATE TRIGGER audit AFTER DELETE ON a_child FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE FUNCTION remove(id int, name text) RETURNS void LANGUAGE plpgsql AS
    $$BEGIN PERFORM set_config(name, 'during', true); DELETE FROM parent WHERE k = id; PERFORM set_config(name, 'after', true); END$$;
    CREATE FUNCTION remove_under_clause() RETURNS void LANGUAGE plpgsql SET app.n3 = 'during' AS $$BEGIN DELETE FROM parent WHERE k = 3; END$$;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('app.n7', 'noted', true); RETURN NULL; END$$"""

with pair(SCHEMA, s2="") as p:
    answer(p.ours, "SELECT current_setting(name, true) FROM a_child")  # a router's first such read may get 40001
    for sql, may_refuse in [
        ("SET LOCAL app.n1 = 'local'; DELETE FROM parent WHERE k = 1", False),
        ("SELECT remove(2, 'app.n2')", True),
        ("SELECT remove_under_clause()", False),
        ("SELECT remove(4, 'app' || '.n' || 4)", True),
        ("SELECT set_config('app' || '.n' || 5, 'computed', true); DELETE FROM parent WHERE k = 5", False),
        ("DO $$BEGIN SET LOCAL app.n6 = 'during'; DELETE FROM parent WHERE k = 6; SET LOCAL app.n6 = 'after'; END$$", False),
        ("CREATE TRIGGER note AFTER DELETE ON parent FOR EACH ROW EXECUTE FUNCTION note()", False),
        ("DO $$BEGIN DELETE FROM parent WHERE k = 7; END$$", True),
    ]:
        p.ours, p.theirs = p.connect()
        p.compare(sql, may_refuse)
        p.compare("DELETE FROM a_audit RETURNING *", may_refuse=False)
    p.finish()
