CREATE TABLE notes (id int, n bigint); CREATE ROLE clerk; INSERT INTO there (id, here_id) VALUES (1, 7), (2, 7)
-- Transaction ids are the first store's.
BEGIN; INSERT INTO there (id) VALUES (3); INSERT INTO notes SELECT 1, txid_current(); COMMIT
SELECT txid_status(n), n < txid_current() FROM notes
BEGIN; INSERT INTO there (id) VALUES (4); SELECT txid_current() = pg_current_xact_id()::text::bigint; ROLLBACK
ALTER TABLE there ADD tx xid8, ADD by_trigger bigint, ALTER tx SET DEFAULT pg_current_xact_id()
CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.by_trigger := txid_current(); RETURN NEW; END $$
CREATE TRIGGER stamp BEFORE INSERT ON there FOR EACH ROW WHEN (NEW.id > 10) EXECUTE FUNCTION stamp()
INSERT INTO there (id) VALUES (11) RETURNING tx = pg_current_xact_id(), by_trigger = txid_current()
BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO notes SELECT 2, txid_current(); SAVEPOINT a; INSERT INTO there (id) VALUES (12); ROLLBACK TO a
INSERT INTO there (id) VALUES (12); COMMIT
SELECT t.id, n.id, sign(by_trigger - n), tx::text = by_trigger::text FROM there t, notes n WHERE t.id > 10 ORDER BY 1, 2
CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT txid_current()'; RETURN NEW; END $$
0A000 INSERT INTO there (id) VALUES (13)
DROP TRIGGER stamp ON there
0A000 SELECT id FROM there WHERE id < pg_snapshot_xmin(pg_current_snapshot())::text::bigint
0A000 INSERT INTO there (id) VALUES (4); SELECT pg_current_xact_id_if_assigned()
-- So are OIDs.
SELECT format_type(23, NULL), pg_get_userbyid(0), count(*) FROM there
SELECT obj_description(tableoid, 'pg_class'), (CASE WHEN id = 1 THEN 'clerk' END)::regrole FROM there ORDER BY id
0A000 SELECT (id + 20000)::regrole FROM there
0A000 UPDATE there SET here_id = length(format_type(20000, NULL))
0A000 INSERT INTO there (id, here_id) SELECT 9, oid::int FROM pg_class WHERE relname = 'notes'
CREATE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.here_id := length(TG_RELID::regclass::text) + (SELECT count(*) FROM pg_attribute WHERE attrelid = TG_RELID); RETURN NEW; END $$
CREATE TRIGGER named BEFORE INSERT ON there FOR EACH ROW EXECUTE FUNCTION named()
INSERT INTO there (id) VALUES (5) RETURNING here_id
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.here_id := TG_RELID; RETURN NEW; END $$
0A000 INSERT INTO there (id) VALUES (6)
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.here_id := 'notes'::regclass::oid; RETURN NEW; END $$
0A000 INSERT INTO there (id) VALUES (6)
DROP TRIGGER named ON there
-- An OID that a function has read from the catalog may pick other rows there, and go no further.
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.here_id := (SELECT sum(length(format_type(atttypid, NULL))) FROM pg_attribute WHERE attrelid = (SELECT oid FROM pg_class WHERE relname = 'notes') AND atttypid IN (SELECT t.oid FROM pg_type t)); RETURN NEW; END $$
CREATE TRIGGER named BEFORE INSERT ON there FOR EACH ROW EXECUTE FUNCTION named()
INSERT INTO there (id) VALUES (20) RETURNING here_id
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SELECT oid INTO NEW.here_id FROM pg_class WHERE relname = 'notes'; RETURN NEW; END $$
0A000 INSERT INTO there (id) VALUES (21)
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE c record; BEGIN SELECT * INTO c FROM pg_class WHERE relname = 'notes'; NEW.here_id := c.reltype; RETURN NEW; END $$
0A000 INSERT INTO there (id) VALUES (21)
CREATE OR REPLACE FUNCTION named() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE oid int := NEW.id; BEGIN NEW.here_id := oid; RETURN NEW; END $$
INSERT INTO there (id) VALUES (21) RETURNING here_id
DROP TRIGGER named ON there
-- Definitions that no store can be given another's transaction id in.
CREATE TRIGGER named BEFORE INSERT ON there FOR EACH ROW WHEN (txid_current() > 0) EXECUTE FUNCTION named()
0A000 INSERT INTO there (id) VALUES (22)
DROP TRIGGER named ON there
0A000 ALTER TABLE there ADD born bigint DEFAULT txid_current()
0A000 ALTER TABLE there ADD born xid8 DEFAULT pg_current_xact_id(), ADD other int
ALTER TABLE notes ADD born bigint DEFAULT txid_current()
0A000 CREATE MATERIALIZED VIEW stamped AS SELECT id, txid_current() FROM there
CREATE MATERIALIZED VIEW stamped AS SELECT id, txid_current() FROM there WITH NO DATA
0A000 REFRESH MATERIALIZED VIEW stamped
DROP MATERIALIZED VIEW stamped
BEGIN; CREATE TABLE stamped AS SELECT id, txid_current() AS tx FROM there; SELECT bool_and(tx = txid_current()) FROM stamped; ROLLBACK
