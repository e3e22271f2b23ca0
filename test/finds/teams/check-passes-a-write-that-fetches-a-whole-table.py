#!/usr/bin/python3
"""A one-row UPDATE reads a tiny table of another store, and takes its key from a writing CTE. If that key is the CTE's own condition, the router fetches
one row. If not it fetches the whole target, and `cleave check` says so in spite of a `<>`. `cleave crossings` lists both, and notices a new one."""
import json
import re
import urllib.request

from kit import expect, finish, until
from rig import answer, cluster, connect

KEYED = """WITH seen AS (UPDATE driver SET seen = now() WHERE id = %s RETURNING id)
    UPDATE permit SET state = 'void' WHERE driver = (SELECT id FROM seen) AND state <> 'void' AND zone IN (SELECT zone FROM closure) RETURNING driver"""
UNKEYED = KEYED.replace("seen = now()", "id = id + 1000")

with cluster("shared,s1", nodes=1, routers=1) as c:
    app, batch, baseline = connect(c.routers()[0]), connect(c.routers()[0], application_name="batch"), c.dir / "crossings.txt"
    app.execute("""CREATE TABLE driver (id int PRIMARY KEY, seen timestamptz); INSERT INTO driver SELECT generate_series(1, 100);
        CREATE TABLE closure (zone int PRIMARY KEY); INSERT INTO closure VALUES (1); CREATE TYPE standing AS ENUM ('good', 'void');
        CREATE TABLE permit (driver int, zone int, state standing, PRIMARY KEY (driver, zone)); CREATE TABLE sign (zone int REFERENCES closure);
        INSERT INTO permit SELECT i, 1, 'good' FROM generate_series(1, 30000) i; ANALYZE""")
    for i in range(1, 11):
        app.execute(KEYED, [i])
        batch.execute(UNKEYED, [i])
    c("group", "create", "g", "--owner", "g", "--tables", "closure")
    until(lambda: answer(connect(c.primary("shared")["dsn"]), "SELECT sum(count) FROM cleave.traffic WHERE pattern ->> 'shape' ~ 'seen'") == [(20,)])
    findings = json.loads(c("check", "g", "--to", "s1", "--json", check=False).stdout)["findings"]
    expect("what blocks", ["batch"], [f["application"] for f in findings if f["verdict"] == "blocks the flip"])

    crossings = json.loads(c("crossings", "g", "--baseline", baseline, "--save", "--json").stdout)
    expect("the costliest", "batch", crossings[0]["application"])
    expect("their kinds", {"statement", "transaction", "foreign key"}, {crossing["kind"] for crossing in crossings})
    c("move", "g", "--to", "s1")
    c("flip", "g", "--force")
    expect("the baseline after the move", 0, c("crossings", "g", "--baseline", baseline, check=False).returncode)

    def fetched():
        return float(re.search(r"^cleave_join_fetched_rows_total (\S+)", urllib.request.urlopen(metrics).read().decode(), re.M)[1])

    metrics = f"http://{c.status()['routers'][0]['http']}/metrics"
    before = fetched()
    expect("by its key", ([(50,)], True), (answer(app, KEYED, [50]), fetched() - before < 100))
    expect("by a key that it changes", [(1051,)], answer(app, UNKEYED, [51]))
    app.execute("""CREATE FUNCTION shift() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := NEW.id + 2000; RETURN NEW; END';
        CREATE TRIGGER shift BEFORE UPDATE ON driver FOR EACH ROW EXECUTE FUNCTION shift()""")
    expect("or a trigger does", [(2052,)], answer(app, KEYED, [52]))

    app.execute("SELECT FROM closure, driver")
    until(lambda: "FROM closure, driver" in c("crossings", "g", "--baseline", baseline, check=False).stdout)
    expect("a new one", 1, c("crossings", "g", "--baseline", baseline, check=False).returncode)
    finish()
