#!/usr/bin/python3
"""PostgreSQL stops at the first row that fails. Code that uses several stores runs each step for all of a statement's rows, so a later
row's error could come first."""
import psycopg
from pair import REFUSED, answer, pair

SCHEMA = """
CREATE TABLE log (entry text);
CREATE TABLE b_prices (good int PRIMARY KEY, n int CHECK (n >= 0)); INSERT INTO b_prices VALUES (1, 1), (4, 1), (5, 0);
CREATE TABLE a_lines (id int PRIMARY KEY, good int, n int CHECK (n >= 0)); INSERT INTO a_lines VALUES (1, 1, 1), (5, 1, 0), (6, 1, 2), (7, 1, 3);
CREATE FUNCTION known() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    wanted int := coalesce(NEW.good, OLD.n);
BEGIN
    RAISE NOTICE '% % %', TG_WHEN, TG_OP, wanted;
    INSERT INTO log VALUES (6 / (wanted - 8));
    IF wanted = 0 THEN RETURN NULL; END IF;
    IF NOT EXISTS (SELECT FROM b_prices WHERE good = wanted) THEN RAISE 'no such good'; END IF;
    RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER known BEFORE INSERT OR UPDATE OR DELETE ON a_lines FOR EACH ROW EXECUTE FUNCTION known();

CREATE TABLE a_orders (id int PRIMARY KEY); INSERT INTO a_orders VALUES (1);
CREATE TABLE sellers (id int PRIMARY KEY); INSERT INTO sellers VALUES (1);
CREATE TABLE a_items (id int PRIMARY KEY, good int, n int, order_id int REFERENCES a_orders, seller int REFERENCES sellers);
INSERT INTO a_items VALUES (11, 1, 1), (12, 1, 9), (13, 1, 1);
CREATE TABLE a_notes (item int REFERENCES a_items); INSERT INTO a_notes VALUES (13);
CREATE TRIGGER known AFTER INSERT OR UPDATE OR DELETE ON a_items FOR EACH ROW EXECUTE FUNCTION known();
CREATE TABLE a_firsts (good int, n int, order_id int REFERENCES a_orders);
CREATE TRIGGER "Known" AFTER INSERT ON a_firsts FOR EACH ROW EXECUTE FUNCTION known();
CREATE TABLE a_seats (good int, n int UNIQUE DEFERRABLE);
CREATE TRIGGER known AFTER INSERT ON a_seats FOR EACH ROW EXECUTE FUNCTION known();
CREATE TABLE a_crates (id int PRIMARY KEY, good int, n int); INSERT INTO a_crates VALUES (1, 1, 9), (2, 1, 1);
CREATE TABLE a_boxes (id int PRIMARY KEY, crate int REFERENCES a_crates ON DELETE CASCADE); INSERT INTO a_boxes VALUES (1, 1), (2, 2);
CREATE TABLE a_labels (box int REFERENCES a_boxes); INSERT INTO a_labels VALUES (1), (2);
CREATE TRIGGER known AFTER DELETE ON a_crates FOR EACH ROW EXECUTE FUNCTION known();

CREATE TABLE a_sums (order_id int REFERENCES a_orders);
CREATE FUNCTION counted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log SELECT 1 / (count(*) - 2) FROM a_sums; RETURN NULL; END $$;
CREATE TRIGGER counted AFTER INSERT ON a_sums FOR EACH ROW EXECUTE FUNCTION counted();
"""

WRITES = [
    # BEFORE triggers: a row is made, its triggers run, and it is stored
    "INSERT INTO a_lines VALUES (1, 1), (2, 9)",
    "INSERT INTO a_lines VALUES (2, 1), (2, 1), (3, 8)",
    "INSERT INTO a_lines VALUES (2, 1), (3, 0), (4, 9), (1, 1)",
    "INSERT INTO a_lines VALUES (2, 0), (3, 9)",
    "INSERT INTO a_lines VALUES (2, 1), (1, 4), (3, 5), (4, 0)",
    "INSERT INTO a_lines VALUES (2, 1), (1, 4), (4, 0)",
    "INSERT INTO a_lines VALUES (1, 1), (2, 9) ON CONFLICT DO NOTHING",
    "INSERT INTO a_lines VALUES (2, 1), (3, 9) RETURNING 1 / (id - 2)",
    "INSERT INTO a_lines SELECT 1 + n, 9 / (2 - n) FROM generate_series(1, 2) n",
    "INSERT INTO a_lines SELECT n, 1 / (2 - n) FROM generate_series(1, 2) n",
    "INSERT INTO a_lines SELECT 1 + n, 1 / (2 - n) FROM generate_series(1, 2) n",
    "INSERT INTO a_lines VALUES (generate_series(1, 2), generate_series(1, 2))",
    "UPDATE a_lines SET n = n - 1, good = CASE id WHEN 6 THEN 9 ELSE 1 END",
    "UPDATE a_lines SET good = CASE id WHEN 6 THEN 9 ELSE 1 END",
    "UPDATE a_lines SET n = n - 1, good = 4 + 0 / (id - 7)",
    "UPDATE a_lines SET n = 1 / (id - 7) + 1, good = id",
    "DELETE FROM a_lines WHERE 1 / (id - 7) < 9",
    "DELETE FROM a_lines RETURNING 1 / (id - 1)",
    # AFTER triggers, among the checks of a key in the store and of one between stores
    "INSERT INTO a_items VALUES (1, 9, 1, 1, 1), (2, 1, 1, 2, 1)",
    "INSERT INTO a_items VALUES (1, 8, 1, 1, 1), (2, 1, 1, 1, 2)",
    "INSERT INTO a_items VALUES (1, 1, 1, 1, 1), (2, 9, 1, 2, 1), (3, 9, 1, 1, 1)",
    "INSERT INTO a_items VALUES (1, 1, 1, 1, 1), (2, 9, 1, 1, 3), (3, 9, 1, 1, 2)",
    "INSERT INTO a_items VALUES (1, 9, 1, 1, 2), (2, 1, 1, 1, 1)",
    "INSERT INTO a_items VALUES (1, 9, 1, 2, 1)",
    "UPDATE a_items SET good = 9, seller = id - 10",
    "DELETE FROM a_items",
    "DELETE FROM a_items WHERE id <> 12",
    "INSERT INTO a_firsts VALUES (9, 1, 2)",
    "INSERT INTO a_firsts VALUES (1, 1, 2)",
    "MERGE INTO a_items USING (VALUES (1), (2)) v (i) ON false WHEN NOT MATCHED THEN INSERT VALUES (i, 9, 1, i, 1)",
    "INSERT INTO a_seats VALUES (9, 1), (1, 1)",
    "INSERT INTO a_seats VALUES (1, 1), (9, 1)",
    "DELETE FROM a_crates WHERE id = 1",
    "DELETE FROM a_crates WHERE id = 2",
]

# PL/pgSQL stops these at their second row.
INTO = [
    "INSERT INTO b_prices VALUES (2), (3), (1) RETURNING good",
    "INSERT INTO b_prices VALUES (2), (1), (3) RETURNING good",
    "INSERT INTO b_prices VALUES (1, 0), (2, 0), (3, 0), (6, -1) ON CONFLICT DO NOTHING RETURNING good",
    "INSERT INTO b_prices SELECT id + 10, 6 - id FROM a_lines ORDER BY id RETURNING good",
    "INSERT INTO b_prices SELECT id FROM a_lines WHERE id = 1 RETURNING good",
    "INSERT INTO b_prices SELECT id FROM a_lines WHERE id = 6 RETURNING good",
    "UPDATE b_prices SET n = n - 1 RETURNING good",
    "UPDATE b_prices SET n = n - 1 WHERE good > 1 RETURNING good",
    "INSERT INTO a_lines VALUES (2, 1), (3, 1), (4, 9) RETURNING good",
]

# No savepoint brings back the rows that this trigger reads, or the first rows of a query.
UNORDERED = [
    "INSERT INTO a_sums VALUES (1), (2)",
    "FOR v IN SELECT 1 / (n - 20) FROM generate_series(1, 20) n WHERE EXISTS (SELECT FROM b_prices) LOOP RAISE 'first'; END LOOP",
    "INSERT INTO a_items VALUES (1, 1, 1, 1, 1), (2, 1, 1, 1, 1), (3, 1, 1, 2, 1) RETURNING id INTO v",
]

TABLES = "SELECT (SELECT count(*) FROM log), " + ", ".join(f"(SELECT array_agg(t::text ORDER BY t::text) FROM {t} t)" for t in ("a_lines", "a_items", "b_prices"))


def function(statement: str, handler: str = "") -> str:
    return f"""CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE plpgsql AS $$ DECLARE v int; BEGIN
        INSERT INTO log SELECT 'f' FROM a_orders; PERFORM FROM b_prices WHERE false; {statement}; RETURN v; {handler} END $$"""


def told(conn: psycopg.Connection, sql: str) -> list:
    """Returns the notices and the answer of a statement, which is rolled back."""
    heard: list = []

    def hear(notice: psycopg.errors.Diagnostic) -> None:
        heard.append(notice.message_primary)

    conn.add_notice_handler(hear)
    conn.execute("BEGIN")
    heard.append(answer(conn, sql))
    conn.execute("ROLLBACK")
    conn.remove_notice_handler(hear)
    return heard


with pair(SCHEMA) as p:
    def same(sql: str, what: str) -> None:
        print(what)
        p.judge(what, told(p.theirs, sql), told(p.ours, sql))

    CATCH = "EXCEPTION WHEN OTHERS THEN RETURN concat(SQLSTATE, FOUND, v, (SELECT count(*) FROM log));"
    for sql in WRITES:
        same(sql, sql)
        if "RETURNING" not in sql:
            p.both(function(sql, CATCH))
            same("SELECT f()", f"{sql}, under a handler")
    for sql in INTO:
        for handler in ("", CATCH):
            p.both(function(f"{sql} INTO v", handler))
            p.judge(f"{sql} INTO v; {handler}", told(p.theirs, "SELECT f()")[-1], told(p.ours, "SELECT f()")[-1])
    for sql in UNORDERED:
        for handler in ("", CATCH):
            p.both(function(sql, handler))
            p.judge(f"{sql}; {handler}", REFUSED, answer(p.ours, "SELECT f()"))
    p.compare("INSERT INTO a_lines VALUES (2, 1), (3, 4), (4, 0) RETURNING *", may_refuse=False)
    p.compare(TABLES, may_refuse=False)
    p.finish()
