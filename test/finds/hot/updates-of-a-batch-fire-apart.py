#!/usr/bin/python3
"""The orders of a batch each give the triggers their own time, settings and place, and fail alone."""
from concurrent.futures import ThreadPoolExecutor

from crowd import deferred, heat, run
from rig import cluster, connect, verdict
from turns import until

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, sold int DEFAULT 0, who int, note text, at timestamptz); INSERT INTO stock SELECT generate_series(0, 25);
CREATE TABLE sales (who int, at timestamptz DEFAULT now());
CREATE TABLE ledger (id serial PRIMARY KEY, product int, was int, who int, note text, till text, stamped timestamptz, at timestamptz DEFAULT now());
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.at := now(); RETURN NEW; END $$;
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO ledger (product, was, who, note, till, stamped) VALUES (NEW.id, OLD.sold, NEW.who * NEW.who / NEW.who, NEW.note, current_setting('app.till', true), NEW.at);
    RETURN NULL; END $$;
CREATE TRIGGER stamp BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION stamp();
CREATE TRIGGER "Audit" AFTER UPDATE OF sold ON stock FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION log()"""
AMISS = """SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY product ORDER BY id) - 1 AS nth, lag(product) OVER (PARTITION BY who ORDER BY id) AS prior,
    count(*) OVER (PARTITION BY who) AS lines FROM ledger) l FULL JOIN sales s USING (who)
    WHERE (l.at, stamped, was, lines, till, note) IS DISTINCT FROM (s.at, s.at, nth, 2, (who % 12 / 9)::text, CASE WHEN prior IS NOT NULL THEN who::text END)
    OR prior <> product + 1"""

with cluster("shared", nodes=1, routers=1) as c:
    router, numbers, failed = c.routers()[0], iter(range(1, 40000)), []
    connect(router).execute(SCHEMA)

    def order(who: int, signed: int) -> None:
        sell, row = f"UPDATE stock SET sold = sold + 1, who = {signed}", 2 + who % 12 * 2
        said = run(router, ["BEGIN", f"SET LOCAL app.till = {who % 12 // 9}", f"INSERT INTO sales VALUES ({who})", f"{sell} WHERE id = {row}",
                            f"{sell}, note = '{who}' WHERE id = {row - 1}", "COMMIT"])
        if (said[-1] == "COMMIT") != (signed != 0):
            failed.append(said)

    def crowd(bad: bool = False) -> float:
        heat(router, "UPDATE stock SET sold = sold + 1 WHERE id = 0")
        batch = [next(numbers) for _ in range(24)]
        with ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda who: order(who, 0 if bad and who == batch[-4] else who), batch))
        return deferred(c)

    until(lambda: crowd() > 400, "nothing was deferred")
    crowd(bad=True)
    amiss = connect(router).execute(AMISS).fetchall()
    verdict(not amiss and not failed, f"{len(amiss)} of the ledger's rows are amiss: {amiss[:3]}; orders that ended wrongly: {failed[:3]}")
