#!/usr/bin/python3
"""A partitioned table has CHECK (day <= CURRENT_DATE), and a table of the first store the usual trigger NEW.updated_at := CURRENT_TIMESTAMP. The routers have
seen the checkout that writes both. `check` and `flip` pass, and from then on EVERY checkout gets 0A000, "would see one now() in store ... and another".

Promise: T2 and K2 (check blocks for schema objects and recorded traffic that would be refused), B3. And sessions.md#time lists the keywords that still see their
own store's time: a moved table's check is not among them.
Cause: cleave.time_readers (26_time_keywords.sql) leaves out the checks of partitioned and inherited tables, so Clock.ReadIn (router/clock/now.go) refuses the
transaction. Nothing in internal/move/check looks at the need for a store's own clock.
CONTROL=1 does not partition the table."""
import time
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from rig import CONTROL, answer, cluster, connect, verdict

SCHEMA = """CREATE TABLE customers (id int PRIMARY KEY, orders int, updated_at timestamptz); INSERT INTO customers VALUES (1, 0);
    CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := CURRENT_TIMESTAMP; RETURN NEW; END';
    CREATE TRIGGER touch BEFORE UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION touch();
    CREATE TABLE orders (id serial, day date CHECK (day <= CURRENT_DATE), PRIMARY KEY (id, day))"""


def checkout():
    conn.execute("BEGIN")
    answer(conn, "UPDATE customers SET orders = orders + 1 WHERE id = 1")
    answer(conn, "INSERT INTO orders (day) VALUES ('2020-01-01')")
    return answer(conn, "COMMIT")


with cluster("shared,s1", nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(SCHEMA + ("" if CONTROL else " PARTITION BY RANGE (day); CREATE TABLE orders_all PARTITION OF orders DEFAULT"))
    c("group", "create", "g", "--owner", "g", "--tables", "orders")
    for command in ("check", "g", "--to", "s1"), ("move", "g", "--to", "s1"), ("flip", "g"):
        assert {checkout() for _ in range(5)} == {"COMMIT"}
        time.sleep(2.5)
        if (done := c(*command, check=False)).returncode:
            verdict("now()" in done.stdout + done.stderr, f"{command[0]} is refused: {done.stdout}{done.stderr}")
        print(done.stdout)
    got = [checkout() for _ in range(5)]
    verdict(got[1:] == ["COMMIT"] * 4, f"after a flip that check let through, the checkouts end in {got}")
