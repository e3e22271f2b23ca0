#!/usr/bin/python3
"""A function that routers cannot parse runs in its caller's store. So the move of a table that it names is blocked, unless it is a
trigger's and all its tables move together."""
# Needs the newer PostgreSQL.
import json
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import answer, cluster, connect, verdict

BUMP = "UPDATE {} SET n = n + 1 RETURNING WITH (OLD AS was) was.n"
TRIGGER = """CREATE FUNCTION {0}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {1} INTO NEW.n; RETURN NEW; END $$;
    CREATE TRIGGER {0} BEFORE INSERT ON {2} FOR EACH ROW EXECUTE FUNCTION {0}();"""
SCHEMA = f"""CREATE TABLE a_counts (n int); INSERT INTO a_counts VALUES (1); CREATE TABLE a_rows (n int); CREATE TABLE "a_Odd" (n int);
    CREATE TABLE counts (n int); CREATE TABLE others (n int); CREATE VIEW through AS TABLE a_counts;
    CREATE FUNCTION stays() RETURNS int LANGUAGE sql AS $$ {BUMP.format("counts")} $$;
    {TRIGGER.format("moves_along", BUMP.format("a_counts"), "a_rows")}"""
BLOCKING = f"""CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS $$ {BUMP.format('public."a_Odd"')} $$;
    CREATE FUNCTION in_plpgsql(OUT r int) LANGUAGE plpgsql AS $$ BEGIN {BUMP.format("THROUGH")} INTO r; END $$;
    {TRIGGER.format("reaches_in", BUMP.format("a_counts"), "others")} {TRIGGER.format("reaches_out", BUMP.format("counts"), "a_rows")}"""
NAMES = ["in_plpgsql", "in_sql", "reaches_in", "reaches_out"]

with cluster(nodes=1, routers=1) as c:
    db = connect(c.routers()[0])
    db.execute(SCHEMA + BLOCKING)
    c("group", "create", "a", "--owner", "a", "--tables", "a_*")
    findings = json.loads(c("check", "a", "--to", "s1", "--json", check=False).stdout)["findings"]
    blocked = sorted(f["subject"].split("(")[0].removeprefix("public.") for f in findings if "cannot parse" in f["detail"])
    if blocked != NAMES or c("move", "a", "--to", "s1", check=False).returncode == 0:
        verdict(False, f"these block the move: {blocked}")
    db.execute(f"DROP FUNCTION {', '.join(NAMES)} CASCADE")
    c("move", "a", "--to", "s1")
    c("flip", "a")
    got = answer(db, "INSERT INTO a_rows VALUES (0) RETURNING n"), answer(db, "SELECT stays()")
    verdict(got == ([(1,)], [(None,)]), f"the functions that did not block it give {got}")
