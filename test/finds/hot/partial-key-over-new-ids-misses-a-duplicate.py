#!/usr/bin/python3
"""In a sale, a duplicate is answered INSERT 0 1 if its unique index spares old rows by their id (WHERE id > N). COMMIT then gets 40001, at each retry.

That is the usual way to add a key to a table that has duplicates. PostgreSQL gives 23505 at the INSERT, or INSERT 0 0 under
ON CONFLICT DO NOTHING, so an application that charges a card after INSERT 0 1 charges it again at each retry. Breaks contract 1 (C3).

Cause: RehearseInsert (shape/insert.go) leaves an id to the batch unless `dependent` names it. That has the checks, parents and generated
columns, but no index's predicate or expression. The probe sees a NULL id, finds that the index does not apply, and claims nothing.
CONTROL=1 leaves the table cold.
"""
from crowd import SELL, STOCK, compare

SCHEMA = STOCK + """CREATE TABLE payments (id serial PRIMARY KEY, token text NOT NULL);
    INSERT INTO payments (token) VALUES ('old'), ('old'), ('paid');
    CREATE UNIQUE INDEX ON payments (token) WHERE id > 2"""
PAY = "INSERT INTO payments (token) VALUES ('paid')"
compare(SCHEMA, {
    "a duplicate, three times": ["BEGIN", SELL, PAY, "COMMIT"] * 3,
    "ON CONFLICT DO NOTHING, three times": ["BEGIN", SELL, PAY + " ON CONFLICT DO NOTHING", "COMMIT"] * 3,
})
