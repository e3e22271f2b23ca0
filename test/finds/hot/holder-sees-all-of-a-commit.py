#!/usr/bin/python3
"""A hot row's holder sees a cross-store commit in its decider, while that is still prepared in the row's store. Its later statements there
must answer as one PostgreSQL does (P6), though some wait for no barrier. The pause of a router only widens a window that every such commit has.
"""
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import psycopg
from crowd import answer, cluster, connect, heat, plain, verdict
from rig import send

SCHEMA = """CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL); INSERT INTO stock SELECT i, 100 * i FROM generate_series(0, 9) i;
    CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE lines (ord int REFERENCES orders ON DELETE CASCADE, qty int); CREATE INDEX ON lines (ord);
    CREATE TABLE invoices (id serial PRIMARY KEY); CREATE TABLE receipts (ord int REFERENCES orders);
    CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(0.3); RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON invoices INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow();
    CREATE TABLE tidy (ord int); CREATE TABLE billed (ord int, invoice int REFERENCES invoices);
    CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE lines SET qty = 6 WHERE ord = NEW.ord; RETURN NULL; END $$;
    CREATE CONSTRAINT TRIGGER tidy AFTER INSERT ON tidy INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidy();
    CREATE CONSTRAINT TRIGGER tidy AFTER INSERT ON billed INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION tidy();
    CREATE ROLE clerk; GRANT ALL ON stock, orders, lines, invoices TO clerk"""
BILL = "BEGIN; INSERT INTO invoices DEFAULT VALUES; NOTIFY makes_this_store_decide; "
HOLD, KEYS_OFF = "SELECT id FROM stock WHERE id = 1 FOR UPDATE", "SET LOCAL session_replication_role = replica; "


@dataclass
class Case:
    write: str  # with the invoice
    after: list[str]
    before: list[str] = field(default_factory=list)
    may_fail: bool = False  # with 40001, before it has committed


CASES = {
    "sorted": Case("UPDATE stock SET qty = 1000 WHERE id = 2", ["SELECT * FROM stock WHERE id IN (2, 3) ORDER BY qty FOR UPDATE"]),
    "swapped": Case("UPDATE stock SET id = 99 WHERE id = 4; UPDATE stock SET id = 4 WHERE id = 5; UPDATE stock SET id = 5 WHERE id = 99",
                    ["SELECT * FROM stock WHERE id IN (4, 5) ORDER BY id FOR UPDATE"]),
    "guarded": Case("UPDATE stock SET qty = 2000 WHERE id = 2", ["SELECT * FROM stock WHERE id = 2 AND qty = 2000 FOR UPDATE"]),
    "replaced": Case("DELETE FROM stock WHERE id = 3; INSERT INTO stock VALUES (3, 7)", ["SELECT * FROM stock WHERE id = 3 FOR UPDATE"]),
    "lock undone": Case("UPDATE stock SET qty = 5 WHERE id = 6", ["UPDATE stock SET qty = 0 WHERE id = 6 AND qty = 5"],
                        ["SAVEPOINT s", "SELECT id FROM stock WHERE id = 6 FOR UPDATE", "ROLLBACK TO s", HOLD]),
    "insert undone": Case("INSERT INTO orders VALUES (1); INSERT INTO lines VALUES (1, 1)", ["SELECT count(*) FROM orders WHERE id = 1"],
                          ["SAVEPOINT s", "INSERT INTO orders VALUES (1)", "ROLLBACK TO s", HOLD]),
    "insert undone in a block": Case("INSERT INTO orders VALUES (2)", ["SELECT count(*) FROM orders WHERE id = 2"],
                                     ["DO $$ BEGIN INSERT INTO orders VALUES (2); RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$"]),
    "keys off": Case(KEYS_OFF + "INSERT INTO lines VALUES (3, 5)", ["SELECT count(*) FROM lines WHERE ord = 3"], ["INSERT INTO orders VALUES (3)"], True),
    "keys off, then updated": Case(KEYS_OFF + "INSERT INTO lines VALUES (4, 5)", ["SELECT sum(qty) FROM lines WHERE ord = 4", "UPDATE lines SET qty = 6 WHERE ord = 4"],
                                   ["INSERT INTO orders VALUES (4)"], True),
    "keys off, another role": Case(KEYS_OFF + "INSERT INTO lines VALUES (5, 5)", ["SELECT qty FROM lines WHERE ord = 5", "SET LOCAL ROLE clerk"],
                                   ["INSERT INTO orders VALUES (5)"], True),
    "keys off, then deleted": Case(KEYS_OFF + "INSERT INTO lines VALUES (7, 5)", ["SELECT min(qty) FROM lines WHERE ord = 7", "DELETE FROM orders WHERE id = 7"],
                                   ["INSERT INTO orders VALUES (7)"], True),
    "keys off, then a trigger at the commit": Case(KEYS_OFF + "INSERT INTO lines VALUES (10, 5)", ["SELECT avg(qty) FROM lines WHERE ord = 10"],
                                                   ["INSERT INTO tidy VALUES (10)", "INSERT INTO orders VALUES (10)"], True),
    "keys off, then one that is fired ahead of it": Case(KEYS_OFF + "INSERT INTO lines VALUES (11, 5)", ["SELECT count(qty) FROM lines WHERE ord = 11"],
                                                         ["INSERT INTO billed VALUES (11)", "INSERT INTO orders VALUES (11)"], True),
    "keys off, then SET CONSTRAINTS": Case(KEYS_OFF + "INSERT INTO lines VALUES (12, 5)", ["SELECT count(ord) FROM lines WHERE ord = 12", "SET CONSTRAINTS ALL IMMEDIATE"],
                                           ["INSERT INTO tidy VALUES (12)", "INSERT INTO orders VALUES (12)"], True),
    "own lines": Case("UPDATE stock SET qty = 1 WHERE id = 9", ["SELECT max(qty) FROM lines WHERE ord = 6", "UPDATE lines SET qty = 2 WHERE ord = 6"],
                      ["SET LOCAL ROLE clerk", "INSERT INTO orders VALUES (6)", "INSERT INTO lines VALUES (6, 1)"]),
    "fallible": Case("UPDATE stock SET qty = 2 WHERE id = 9", ["SELECT sum(8 / (qty - 1)) FROM stock WHERE id > 8"], ["SELECT sum(8 / qty) FROM stock WHERE id > 8"]),
}


def play(holder: psycopg.Connection, case: Case, commit: Callable[[str], object]) -> list[Any]:
    got = [answer(holder, sql) for sql in ("BEGIN", HOLD, *case.before)]
    commit(BILL + case.write)
    return got + [answer(holder, sql) for sql in ("SELECT count(*) FROM invoices", *case.after, "COMMIT")]


def commit_in_the_decider_alone(sql: str) -> None:
    writer.execute(sql)
    invoices = decider.execute("SELECT count(*) FROM invoices").fetchone()
    commits.append(threading.Thread(target=answer, args=(writer, "COMMIT")))
    commits[-1].start()
    while commits[-1].is_alive() and not decider.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'").rowcount:
        time.sleep(0.005)
    c.paused += router
    send(router, signal.SIGSTOP)
    for _ in range(2000):
        if decider.execute("SELECT count(*) FROM invoices").fetchone() != invoices:
            return
        time.sleep(0.005)
    raise TimeoutError("the invoice was not committed")


with cluster("shared,s1", nodes=1) as c, plain() as reference:
    dsns, commits, wrong = c.routers(), [], []
    writer, client, one_writer, one_client = map(connect, [*dsns, reference, reference])
    for db in writer, one_writer:
        db.execute(SCHEMA)
    c.split("orders", "stock,orders,lines,tidy,billed", "s1")
    router, decider = c.pids("router-1"), connect(c.primary("shared")["dsn"])
    for name, case in CASES.items():
        for db in writer, one_writer:  # which leaves the tables crossed
            db.execute(BILL + "UPDATE stock SET qty = 0 WHERE id = 8; INSERT INTO orders VALUES (0); INSERT INTO lines VALUES (0, 0); DELETE FROM orders WHERE id = 0; COMMIT")
        heat(dsns[1])
        expected, got = play(one_client, case, lambda sql: one_writer.execute(sql + "; COMMIT")), play(client, case, commit_in_the_decider_alone)
        c.resume()
        commits[-1].join()
        print(f"{name}\n  expected {expected}\n  got      {got}", flush=True)
        if got != expected and not (case.may_fail and "ERROR 40001" in got and got[-1] != "COMMIT"):
            wrong.append(name)
    verdict(not wrong, f"{len(wrong)} of {len(CASES)} cases differ from one PostgreSQL {wrong}")
