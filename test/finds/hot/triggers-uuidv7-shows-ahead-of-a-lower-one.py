#!/usr/bin/python3
# Needs the newer PostgreSQL.
"""In a sale, uuidv7 ids that were made under one row's update become visible out of order, so a reader that pages an outbox by id misses an event for good.

One order updates the row and is shown its event's id. A price change of the same row, whose trigger logs an event, does not wait for it, and commits a
higher id first. The order then commits too. On one PostgreSQL the second update waits. Breaks contract 3 (C7). Needs PostgreSQL 18 in CLEAVE_NEWER_PG_BIN.

Cause: a rehearsal's uuidv7 takes a turn at sortedIn(table) (deferral/made_ids.go). A trigger's sets only the scratch writer's SortedIDs (shape/firing.go),
so Firing.Draws and Request.Fires lack it, and the batch passes the open ticket without failing it. CONTROL=1 gives the outbox a bigserial id.
"""
import os

os.environ["CLEAVE_PG_BIN"] = os.environ["CLEAVE_NEWER_PG_BIN"]
from crowd import CONTROL, SELL, STOCK, Client, cluster, connect, heat, plain, run, verdict

SCHEMA = STOCK + f"""ALTER TABLE stock ADD price int;
    CREATE TABLE events (id {'bigserial' if CONTROL else 'uuid DEFAULT uuidv7()'} PRIMARY KEY, what text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events (what) VALUES ('price'); RETURN NEW; END $$;
    CREATE TRIGGER note AFTER UPDATE OF price ON stock FOR EACH ROW EXECUTE FUNCTION note()"""
ORDER = ["BEGIN", SELL, "INSERT INTO events (what) VALUES ('order') RETURNING id"]
REPRICE = ["BEGIN", "UPDATE stock SET price = 5 WHERE id = 1", "COMMIT"]


def missed(dsn: str) -> int:
    reader, shopper, clerk, misses = connect(dsn), Client(dsn), Client(dsn), 0
    reader.execute(SCHEMA)
    heat(dsn)
    run(dsn, (ORDER + ["COMMIT"] + REPRICE) * 2)
    for _ in range(5):
        before = reader.execute("SELECT id FROM events ORDER BY id").fetchall()
        seen = list(before)
        for sql in ORDER:
            shopper(sql).result()
        repriced = [clerk(sql, 0.1) for sql in REPRICE][-1]
        seen += reader.execute("SELECT id FROM events WHERE id > %s ORDER BY id", seen[-1]).fetchall()
        ends = shopper("COMMIT").result(), repriced.result()
        seen += reader.execute("SELECT id FROM events WHERE id > %s ORDER BY id", seen[-1]).fetchall()
        stored = reader.execute("SELECT count(*) FROM events").fetchone()[0]
        print(f"  {ends}: the reader saw {len(seen) - len(before)} of {stored - len(before)} new events")
        misses += stored - len(seen)
    return misses


with cluster("shared", nodes=1) as c, plain() as reference:
    assert not missed(reference)
    n = missed(c.routers()[0])
    verdict(not n, f"the reader missed {n} events in 5 rounds")
