#!/usr/bin/python3
# Expected to fail.
"""In a sale, an insert that PostgreSQL accepts fails on every try, with a false 23503 or with 40001, once its checkout has been shown an id.
It takes a policy that PostgreSQL does not evaluate for that insert, or the expression of a partial unique index that the row is not in.
No second client is needed. Breaks T1, C3 and H35.

The rehearsal evaluates more than PostgreSQL does: every permissive policy and those for SELECT (combine in hot/shape/policy.go), and an
index's expression ahead of its predicate (uniqueProbes in insert.go). sendRehearsal (router/deferral/defer.go) takes any error of class 22
for the statement's own if the transaction has a ticket. runDoomed then runs the insert without the deferred order that it refers to.

CONTROL=1 sends no crowd, so no table is hot.
"""
from typing import Any

from crowd import SELL, STOCK, heat
from rig import CONTROL, answer, cluster, connect, plain, verdict

SCHEMA = STOCK + """CREATE ROLE clerk; CREATE TABLE orders (id serial PRIMARY KEY);
    CREATE TABLE payments (order_id int REFERENCES orders, kind text, ref jsonb);
    CREATE UNIQUE INDEX ON payments ((ref::bigint)) WHERE kind = 'card';
    CREATE TABLE notes (order_id int REFERENCES orders, tenant int); ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY staff ON notes USING (current_setting('app.staff', true) = 'on');
    CREATE POLICY own ON notes USING (tenant = current_setting('app.tenant')::int);
    CREATE TABLE events (order_id int, tenant int); ALTER TABLE events ENABLE ROW LEVEL SECURITY;
    CREATE POLICY anyone ON events FOR INSERT WITH CHECK (true);
    CREATE POLICY own ON events FOR SELECT USING (tenant = current_setting('app.tenant')::int);
    GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk"""
CASES = {
    "a row outside a partial index": "INSERT INTO payments VALUES ({}, 'voucher', to_jsonb('XMAS'::text))",
    "staff with no tenant": "INSERT INTO notes VALUES ({}, 1)",
    "a policy for SELECT": "INSERT INTO events VALUES ({}, 1)",
}
TRIES = 5


def checkout(dsn: str, insert: str) -> list[Any]:
    with connect(dsn) as conn:
        # A pooled connection that has once served a tenant has that setting empty.
        for sql in ("SET ROLE clerk", "BEGIN", "SET LOCAL app.tenant = 1", "COMMIT", "BEGIN", "SET LOCAL app.staff = on", SELL):
            conn.execute(sql)
        order, = conn.execute("INSERT INTO orders DEFAULT VALUES RETURNING id").fetchone()
        return [answer(conn, insert.format(order)), answer(conn, "COMMIT")]


def with_retries(dsn: str, insert: str) -> list[Any]:
    for _ in range(TRIES):
        if "ERROR 40001" not in (answers := checkout(dsn, insert)):
            break
    return answers


with cluster("shared", nodes=1, routers=1) as c, plain() as reference:
    router, wrong = c.routers()[0], []
    for dsn in (router, reference):
        connect(dsn).execute(SCHEMA)
    for name, insert in CASES.items():
        expected = checkout(reference, insert)
        if not CONTROL:
            heat(router)
        if (got := with_retries(router, insert)) != expected:
            wrong.append(f"{name}: expected {expected}, got {got}")
    verdict(not wrong, "; ".join(wrong) or "each checkout got PostgreSQL's answers")
