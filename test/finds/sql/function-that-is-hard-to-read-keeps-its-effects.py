#!/usr/bin/python3
"""A function's settings, locks, time and commits count, if it assigns to a field of a table's type, does its work in a record's
initial value, or is called by dynamic SQL (S6, S12, S23)."""
import time

from pair import REFUSED, pair
from rig import answer

SCHEMA = """CREATE TABLE users (id int PRIMARY KEY, tenant text); INSERT INTO users VALUES (1, 'acme'), (2, 'bolt'), (3, 'core');
CREATE FUNCTION act_as(who int) RETURNS users LANGUAGE plpgsql AS $$ DECLARE u users;
BEGIN SELECT id, tenant INTO u.id, u.tenant FROM users WHERE id = who; PERFORM set_config('app.tenant', u.tenant, false); RETURN u; END $$;
CREATE FUNCTION greet(who int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE u users%ROWTYPE := act_as(who); BEGIN RETURN u.tenant; END $$;
CREATE FUNCTION dispatch(handler text, who int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SELECT %I($1)', handler) USING who; END $$;
CREATE PROCEDURE add_user(who int) LANGUAGE plpgsql AS $$ DECLARE u users; BEGIN u.id := who; INSERT INTO users VALUES (u.*); COMMIT; END $$;
CREATE PROCEDURE add_there(who int) LANGUAGE plpgsql AS $$ BEGIN SET search_path = public; INSERT INTO users VALUES (who); COMMIT; END $$;
CREATE TABLE plans (id int PRIMARY KEY); CREATE TABLE a_members (plan int REFERENCES plans);
CREATE TABLE orders (at timestamptz DEFAULT now()); CREATE TABLE a_invoices (id int); CREATE TABLE a_audit (at timestamptz, tx bigint);
CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r a_audit;
BEGIN r.at := now(); r.tx := txid_current(); INSERT INTO a_audit VALUES (r.*); RETURN NULL; END $$;
CREATE TRIGGER audit AFTER INSERT ON a_invoices FOR EACH ROW EXECUTE FUNCTION audit();
CREATE TABLE a_bookings (room int, handler text);
CREATE FUNCTION stamp(room int) RETURNS void LANGUAGE sql AS 'INSERT INTO a_audit VALUES (now())';
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM dispatch(NEW.handler, NEW.room); RETURN NEW; END $$;
CREATE TRIGGER book BEFORE INSERT ON a_bookings FOR EACH ROW EXECUTE FUNCTION book()"""

with pair(SCHEMA, s2="") as p:
    p.both("CREATE FUNCTION lock_room(room int) RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_xact_lock(room)'")  # which would have blocked the move
    for sql in "SELECT act_as(1)", "SELECT greet(2)", "SELECT dispatch('act_as', 3)":
        p.ours, p.theirs = p.connect()
        p.compare(sql, may_refuse=False)
        p.compare("SELECT current_setting('app.tenant', true), count(*) FROM a_invoices", may_refuse=False)
    p.compare("CALL add_user(4)", may_refuse=False)
    p.compare("CALL add_there(5)", may_refuse=False)
    for sql in "INSERT INTO a_invoices VALUES (1)", "INSERT INTO a_bookings VALUES (7, 'stamp')":
        p.both("BEGIN; INSERT INTO orders DEFAULT VALUES")
        time.sleep(0.2)
        p.both(sql)
        p.compare("SELECT a.at - o.at FROM orders o, a_audit a", may_refuse=False)
        p.both("ROLLBACK")
    p.judge("a lock in another store", REFUSED, answer(p.ours, "INSERT INTO a_bookings VALUES (7, 'lock_room')"))
    p.finish()
