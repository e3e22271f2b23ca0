#!/usr/bin/python3
"""In stores whose rows and tables are over 2^31 transactions old, none of those is taken for one that the running transaction has made.

CONTROL=1 lets only 1.3 billion transactions pass.
"""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from aging import age
from ops import adopted, server
from rig import CONTROL, PORT, answer, connect, verdict

SCHEMA = """CREATE ROLE team; CREATE ROLE staff; CREATE ROLE alice LOGIN PASSWORD 'pw' IN ROLE staff;
CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
CREATE TABLE invoices (of_order int REFERENCES orders); INSERT INTO invoices VALUES (1);
CREATE TABLE products (id int PRIMARY KEY); INSERT INTO products VALUES (1);
CREATE TABLE reviews (product int REFERENCES products ON DELETE CASCADE); INSERT INTO reviews VALUES (1), (1);
CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE mail_queue (payment int); ALTER TABLE mail_queue OWNER TO team;
CREATE FUNCTION mail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO mail_queue (payment) VALUES (NEW.id); RETURN NULL; END';
CREATE TRIGGER mail AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION mail();
CREATE TABLE staging (n int);
CREATE FUNCTION reset(t regclass) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN EXECUTE 'TRUNCATE ' || t; CREATE TEMP TABLE work (n int) ON COMMIT DROP; RETURN 1; END $$"""

CASES = {
    "a reload with triggers off keeps the children": (
        ["BEGIN", "ALTER TABLE products DISABLE TRIGGER ALL", "ALTER TABLE reviews DISABLE TRIGGER ALL", "DELETE FROM products",
         "INSERT INTO products VALUES (1)", "SELECT count(*) FROM reviews"], [(2,)]),
    "an altered table stays in its store": (["ALTER TABLE mail_queue ADD subject text", "INSERT INTO payments VALUES (1)"], "INSERT 0 1"),
    "roles can be changed": (["ALTER ROLE alice PASSWORD 'new'", "REVOKE staff FROM alice", "CREATE ROLE bob"], "CREATE ROLE"),
    "a function truncates": (["SELECT reset('staging')"], [(1,)]),
    "a parent is deleted after its child": (["BEGIN ISOLATION LEVEL REPEATABLE READ", "DELETE FROM invoices", "DELETE FROM orders"], "DELETE 1"),
    "a table made under a savepoint is new": (
        ["BEGIN", "SELECT pg_current_xact_id()", "SAVEPOINT s", "CREATE TABLE refunds (of_order int REFERENCES orders)", "RELEASE s", "COMMIT",
         "INSERT INTO orders VALUES (5)", "INSERT INTO refunds VALUES (5)", "INSERT INTO refunds VALUES (6)"], "ERROR 23503"),
}

with server(PORT + 190) as first, server(PORT + 191) as target, adopted() as c:
    with connect(first) as conn:
        conn.execute(SCHEMA)
    for url in first, target:
        age(url, (1200 << 20,) if CONTROL else (1200 << 20, 2400 << 20))
    c.init(first, external={"s2": target})
    c.run()
    c("group", "create", "orders", "--owner", "orders", "--role", "team", "--tables", "orders")
    for command in (("move", "orders", "--to", "s2"), ("flip", "orders"), ("finish", "orders", "--yes")):
        c(*command)
    wrong = {}
    for case, (statements, expected) in CASES.items():
        with connect(c.router()) as conn:
            *steps, last = [answer(conn, s) for s in statements]
            if last != expected or "ERROR" in str(steps):
                wrong[case] = [*steps, last]
    verdict(not wrong, f"these went wrong: {wrong}")
