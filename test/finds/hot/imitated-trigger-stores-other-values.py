#!/usr/bin/python3
"""A trigger that assigns to its row gives PL/pgSQL's results in a deferring transaction."""
from crowd import SELL, STOCK, compare


def trigger(table: str, event: str, body: str, options: str = "") -> str:
    return f"""CREATE FUNCTION {table}_f() RETURNS trigger LANGUAGE plpgsql {options} AS $$ BEGIN {body} RETURN NEW; END $$;
        CREATE TRIGGER t BEFORE {event} ON {table} FOR EACH ROW EXECUTE FUNCTION {table}_f();"""


def checkout(table: str, *statements: str) -> list[str]:
    return ["BEGIN", SELL, *statements, "COMMIT", f"SELECT * FROM {table}"]


SCHEMA = STOCK + "".join([
    "CREATE TABLE a (id int PRIMARY KEY, n int, version int, twice int GENERATED ALWAYS AS (n * 2) STORED); INSERT INTO a VALUES (1, 1, 0);",
    trigger("a", "UPDATE", "IF NEW IS DISTINCT FROM OLD THEN NEW.version := OLD.version + 1; END IF;"),
    "CREATE DOMAIN amount AS int CHECK (VALUE >= 0); CREATE TABLE b (id int PRIMARY KEY, n amount); INSERT INTO b VALUES (1, 3);",
    trigger("b", "UPDATE", "IF NEW.n < 0 THEN NEW.n := 0; END IF;"),
    "CREATE TABLE c (id int PRIMARY KEY, footer text);",
    trigger("c", "INSERT", "NEW.footer := 'Thanks\n-- the shop\n';"),
    "CREATE TABLE d (id int PRIMARY KEY, ship_to text, bill_to text);",
    trigger("d", "INSERT", "NEW.ship_to := coalesce(NEW.ship_to, NEW.bill_to); NEW.bill_to := coalesce(NEW.bill_to, 'guest');"),
    "CREATE TABLE e (id int PRIMARY KEY, source text) PARTITION BY RANGE (id); CREATE TABLE e1 PARTITION OF e FOR VALUES FROM (0) TO (10);",
    trigger("e", "INSERT", "NEW.source := 'trigger';"), "ALTER TABLE e1 DISABLE TRIGGER t;",
    "CREATE SCHEMA money; CREATE FUNCTION money.round(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT floor($1)';",
    "CREATE TABLE f (id int PRIMARY KEY, exact numeric, rounded numeric);",
    trigger("f", "INSERT", "NEW.rounded := round(NEW.exact);", "SET search_path = money, pg_catalog"),
    "CREATE TABLE g (id int PRIMARY KEY, n int, flag bool);",
    trigger("g", "INSERT", "NEW.flag := NEW.n;"),
    "CREATE TABLE h (id int PRIMARY KEY, source text) PARTITION BY RANGE (id); CREATE TABLE h1 PARTITION OF h FOR VALUES FROM (0) TO (10);",
    trigger("h", "INSERT", "NEW.source := 'trigger';"), "ALTER TABLE h DISABLE TRIGGER t; ALTER TABLE h1 ENABLE TRIGGER t;",
])

compare(SCHEMA, {
    "NEW IS DISTINCT FROM OLD with a generated column": checkout("a", "UPDATE a SET n = 1 WHERE id = 1"),
    "a domain's check comes before the trigger": checkout("b", "UPDATE b SET n = n - 5 WHERE id = 1"),
    "a line of a string begins with two dashes": checkout("c", "INSERT INTO c VALUES (1)"),
    "the trigger fires twice if the insert runs after all": checkout("d", "INSERT INTO d VALUES (1) RETURNING *", "SELECT count(*) FROM d"),
    "it is disabled on the partition": checkout("e", "INSERT INTO e VALUES (1, 'client')"),
    "it is enabled only on the partition": checkout("h", "INSERT INTO h VALUES (1, 'client')"),
    "its function has a search_path": checkout("f", "INSERT INTO f VALUES (1, 1.7)"),
    "an assignment is no explicit cast": checkout("g", "INSERT INTO g VALUES (1, 2)"),
})
