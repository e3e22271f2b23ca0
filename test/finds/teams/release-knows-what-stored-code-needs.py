#!/usr/bin/python3
"""A release is refused for each way in which a trigger can need what the other side takes with it, and not for code that only looks like that.
The siblings of release-breaks-triggers-that-name-a-view-or-a-regclass."""
import pathlib
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
import psycopg
from opskit import own_file, release
from rig import answer, cluster, connect, verdict

NEEDY = [
    "BEGIN IF TG_RELID = 'customers'::regclass THEN NULL; END IF;",
    "BEGIN IF TG_RELID = CAST('public.customers' AS regclass) THEN NULL; END IF;",
    "BEGIN IF TG_RELID = ANY ('{orders, customers}'::regclass[]) THEN NULL; END IF;",
    "DECLARE other regclass := 'addresses'; BEGIN",
    "BEGIN PERFORM is_other('customers');",
    "BEGIN PERFORM pg_get_serial_sequence('customers', 'id');",
    "BEGIN PERFORM nextval('orders_id_seq'), nextval('public.customers_id_seq');",
    "DECLARE address addresses.email%TYPE; BEGIN",
    "DECLARE change noted; BEGIN",
    "DECLARE one buyer; BEGIN",
    "BEGIN PERFORM outer_helper(1);",
    "BEGIN PERFORM greet(NULL);",
]
HARMLESS = """DECLARE own orders.email%TYPE; BEGIN -- 'customers'::regclass
    IF TG_TABLE_NAME = 'customers' OR TG_RELID::regclass::text IN ('customers', 'addresses') THEN RAISE 'not for %; x customers;', TG_RELID::regclass; END IF;
    IF TG_RELID = to_regclass('customers') THEN NULL; END IF;
    IF TG_RELID = 'orders'::regclass THEN NEW.email := 'customers'; END IF;"""

with cluster(nodes=1, routers=1) as c:
    conn = connect(c.routers()[0])
    conn.execute(f"""CREATE TABLE customers (id serial PRIMARY KEY, email text); CREATE TABLE orders (id serial PRIMARY KEY, email text);
        CREATE VIEW addresses AS SELECT email FROM customers; CREATE TYPE noted AS (note text, before customers); CREATE DOMAIN buyer AS customers;
        CREATE FUNCTION is_other(t regclass) RETURNS boolean LANGUAGE sql AS 'SELECT true';
        CREATE FUNCTION greet(c customers) RETURNS text LANGUAGE sql AS 'SELECT 1::text';
        CREATE FUNCTION inner_helper() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN 'customers'::regclass = 0; END $$;
        CREATE FUNCTION outer_helper(int) RETURNS boolean LANGUAGE sql RETURN inner_helper();
        CREATE FUNCTION theirs() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a addresses%ROWTYPE; BEGIN SELECT * INTO a FROM addresses; RETURN a.email; END $$;
        CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ {HARMLESS} RETURN NEW; END $$;
        CREATE TRIGGER tidy BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION tidy()""")
    c.split("orders", "orders", "s1")
    direct = c.primary("s1")["dsn"]
    passed = []
    with connect(direct) as trial:  # what the release runs there, which is quicker than a release for each
        for body in NEEDY:
            conn.execute(f"CREATE OR REPLACE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ {body} RETURN NEW; END $$")
            try:
                with trial.transaction(force_rollback=True):
                    trial.execute("SET LOCAL session_replication_role = replica; SELECT cleave.drop_placeholders('{customers,customers_id_seq}'::regclass[]::oid[])")
                passed.append(body)
            except psycopg.errors.DependentObjectsStillExist as refusal:
                assert "function public." in str(refusal), refusal
    conn.execute(f"CREATE OR REPLACE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ {HARMLESS} RETURN NEW; END $$")
    conn.close()
    with own_file(c, "s1") as theirs:
        refusal = release(c, theirs)
        after = answer(connect(direct), "INSERT INTO orders DEFAULT VALUES")
    verdict(not passed and not refusal and after == "INSERT 0 1", f"these were not refused: {passed}; the harmless one got {refusal!r}, and an insert then {after}")
