#!/usr/bin/python3
"""Deferred triggers, cascades and TRUNCATE fire triggers when and as often as one PostgreSQL does, or are refused. Breaks T1 and P7 if not.

The triggers are made after the move, so that no check blocks it.
"""
from pair import REFUSED, pair
from rig import answer

SCHEMA = """
CREATE TABLE customer (id int PRIMARY KEY);
CREATE TABLE a_invoice (id int PRIMARY KEY, customer int REFERENCES customer ON DELETE CASCADE);
CREATE TABLE a_account (id int PRIMARY KEY);
CREATE TABLE a_ledger (account int REFERENCES a_account INITIALLY DEFERRED, customer int REFERENCES customer, amount int);
CREATE TABLE a_draft (customer int REFERENCES customer INITIALLY DEFERRED);
CREATE TABLE a_log (n serial, said text);
CREATE TABLE member (id int PRIMARY KEY);
CREATE TABLE a_post (author int REFERENCES member ON DELETE CASCADE);
CREATE TABLE sender (id int PRIMARY KEY);
CREATE TABLE a_message (sender int REFERENCES sender ON DELETE CASCADE, recipient int REFERENCES sender ON DELETE CASCADE);
CREATE INDEX ON a_post (author);
INSERT INTO customer VALUES (1), (2);
INSERT INTO member SELECT generate_series(1, 10010);
INSERT INTO a_post TABLE member;
INSERT INTO sender VALUES (1), (2);
INSERT INTO a_message VALUES (1, 2), (2, 1);
"""
TRIGGERS = """
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$
DECLARE
    id int := coalesce(NEW.id, -OLD.id);
BEGIN
    INSERT INTO a_ledger VALUES (id, 1, 50);
    INSERT INTO a_ledger VALUES (id, 1, -50);
    INSERT INTO a_account VALUES (id);
    RETURN NULL;
END $$;
CREATE FUNCTION balance() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO a_log (said) SELECT concat_ws(' ', TG_NAME, NEW.account, sum(amount), count(*)) FROM a_ledger;
    RETURN NULL;
END $$;
CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO a_log (said) SELECT count(*) FROM gone; RETURN NULL; END $$;
CREATE FUNCTION emptied() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO a_log (said) VALUES (TG_WHEN); RETURN NULL; END $$;
CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN DELETE FROM a_draft; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER post AFTER INSERT OR DELETE ON a_invoice INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION post();
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON a_ledger INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION balance();
CREATE CONSTRAINT TRIGGER soon AFTER INSERT ON a_ledger DEFERRABLE FOR EACH ROW EXECUTE FUNCTION balance();
CREATE CONSTRAINT TRIGGER discard AFTER INSERT ON a_draft INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION discard();
CREATE TRIGGER tally AFTER DELETE ON a_post REFERENCING OLD TABLE gone EXECUTE FUNCTION tally();
CREATE TRIGGER tally AFTER DELETE ON a_message REFERENCING OLD TABLE gone FOR EACH ROW EXECUTE FUNCTION tally();
CREATE TRIGGER emptying BEFORE TRUNCATE ON a_message EXECUTE FUNCTION emptied();
CREATE TRIGGER emptied AFTER TRUNCATE ON a_message EXECUTE FUNCTION emptied();
CREATE ROLE clerk;
GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerk;
"""
TIMINGS = ["", "SET CONSTRAINTS ALL DEFERRED", "SET CONSTRAINTS late IMMEDIATE", "SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS post, public.soon DEFERRED",
           "SAVEPOINT s; SET CONSTRAINTS soon DEFERRED; INSERT INTO a_invoice VALUES (0, 1); ROLLBACK TO s"]

with pair(SCHEMA, s2="") as p:
    p.both(TRIGGERS)
    p.both("SET ROLE clerk")
    played = [f"BEGIN; {timing}; INSERT INTO a_invoice VALUES ({2 * i + 1}, 1), ({2 * i + 2}, 2); COMMIT" for i, timing in enumerate(TIMINGS)]
    for sql in [*played, "DELETE FROM customer WHERE id = 2", "DELETE FROM member WHERE id > 5", "INSERT INTO a_draft VALUES (1)"]:
        p.compare(sql, may_refuse=False)
        p.compare("SELECT said FROM a_log ORDER BY n")
        p.both("DELETE FROM a_log")
    for sql in ("DELETE FROM sender WHERE id = 1", "DO $$ BEGIN DELETE FROM member WHERE id = 1; DELETE FROM member WHERE id = 2; END $$", "INSERT INTO a_draft VALUES (9)"):
        p.judge(sql, REFUSED, answer(p.ours, sql))
    for sql in ("TRUNCATE sender, a_message", "TRUNCATE sender CASCADE", "SELECT said FROM a_log ORDER BY n",
                "SELECT tgname, tgenabled FROM pg_trigger WHERE tgname LIKE 'empt%' ORDER BY 1"):
        p.compare(sql, may_refuse=False)
    p.finish()
