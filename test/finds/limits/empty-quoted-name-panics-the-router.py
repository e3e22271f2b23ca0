#!/usr/bin/python3
# Expected to fail.
"""A table has a trigger that uses two stores, and a second AFTER trigger that never fires, whose body has the typo "" for ''.
Every insert then ends its session by a panic in the router, and `cleave crossings` panics too. One PostgreSQL runs the insert.

The body gets in with check_function_bodies off, which every pg_dump script sets. The control has no typo. Breaks T1: a clear error passes.

Cause: Tokens in internal/sql/analyze/handed.go takes the first part of catalog.SplitName's result, which has none for an empty name.
"""
from memory import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = f"""
SET check_function_bodies = off;
CREATE TABLE item (name text);
CREATE TABLE log (name text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.name); RETURN NULL; END $$;
CREATE FUNCTION rare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES ({"''" if CONTROL else '""'}); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT ON item FOR EACH ROW EXECUTE FUNCTION note();
"""
RARE = "CREATE TRIGGER rare AFTER INSERT ON item FOR EACH ROW WHEN (NEW.name IS NULL) EXECUTE FUNCTION rare()"

with cluster("shared,s1", nodes=1, routers=1) as c, plain() as reference:
    ours, theirs = connect(c.routers()[0]), connect(reference)
    for conn in (ours, theirs):
        conn.execute(SCHEMA)
    c.split("g", "item", "s1")
    for conn in (ours, theirs):
        conn.execute(RARE)
    got, expected = answer(ours, "INSERT INTO item VALUES ('x')"), answer(theirs, "INSERT INTO item VALUES ('x')")
    panicked = "panic:" in c("crossings", "g", check=False).stderr
    verdict(not ours.closed and not panicked, f"expected {expected} or a clear error, got {got}; session ended: {ours.closed}; `cleave crossings` panicked: {panicked}")
