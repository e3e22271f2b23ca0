#!/usr/bin/python3
"""One store runs stored code while it owns all its tables, and a router once a flip has parted them. A statement that meets a flip or a reversal
must run exactly once, one way or the other, and never be refused. Only a flip that has stopped waiting for it may give it 40001. CONTROL=1 does not flip.
"""
import collections
import pathlib
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from rig import CONTROL, cluster, connect, verdict

SCHEMA = """
CREATE TABLE prices (sku int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5); CREATE TABLE sales (price int); CREATE TABLE log (price int); CREATE TABLE lines (price int);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log VALUES (NEW.price); RETURN NULL; END $$;
CREATE TRIGGER note AFTER INSERT ON sales FOR EACH ROW EXECUTE FUNCTION note();
CREATE FUNCTION price() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT p.price INTO NEW.price FROM prices p; RETURN NEW; END $$;
CREATE TRIGGER price BEFORE INSERT ON lines FOR EACH ROW EXECUTE FUNCTION price();
CREATE FUNCTION bill(item int) RETURNS void LANGUAGE plpgsql AS $$ DECLARE p int; BEGIN SELECT price INTO p FROM prices WHERE sku = item; INSERT INTO lines VALUES (p); END $$;
CREATE FUNCTION quote(item int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM FROM log LIMIT 1; RETURN (SELECT price FROM prices WHERE sku = item); END $$"""
WORK = {"INSERT INTO sales VALUES (5 * %s)": "log", "INSERT INTO lines VALUES (%s)": "lines", "SELECT bill(%s)": "lines", "SELECT quote(%s)": "none", "EXECUTE sell": "log"}

with cluster("shared,s1", nodes=1, routers=1) as c:
    admin = connect(c.routers()[0])
    admin.execute(SCHEMA)
    c("group", "create", "g", "--owner", "g", "--tables", "sales,prices")
    c("move", "g", "--to", "s1")
    stop, done, errors = threading.Event(), [], collections.Counter()

    def work(sql: str, inside: bool) -> None:
        conn = connect(c.routers()[0])
        conn.execute("PREPARE sell AS INSERT INTO sales VALUES (5)")
        while not stop.wait(0.005):
            try:
                if inside:
                    conn.execute("BEGIN; SELECT FROM log LIMIT 1")
                conn.execute(sql, (1,) if "%s" in sql else None)
                if inside:
                    conn.execute("COMMIT")
                done.append(WORK[sql])
            except psycopg.Error as e:
                errors[e.sqlstate, sql, inside, e.diag.message_primary] += 1
                conn.pgconn.exec_(b"ROLLBACK")

    clients = [threading.Thread(target=work, args=(sql, inside)) for sql in WORK for inside in (False, True)]
    for client in clients:
        client.start()
    try:
        for step in ["flip", "reverse"] * 4:
            wanted, deadline = len(done) + 100, time.monotonic() + 60
            while len(done) < wanted and time.monotonic() < deadline:
                time.sleep(0.01)
            if not CONTROL:
                c(step, "g")
    finally:
        stop.set()
        for client in clients:
            client.join()
    print(errors, flush=True)
    stored = {table: admin.execute(f"SELECT count(*) FROM {table} WHERE price = 5").fetchone()[0] for table in ("log", "lines")}
    expected = {table: done.count(table) for table in stored}
    verdict(stored == expected and all(code == "40001" for code, *_ in errors), f"expected {expected} and no refusal, got {stored} and {list(errors)}")
