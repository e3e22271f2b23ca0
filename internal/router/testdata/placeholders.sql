-- Functions that DDL evaluates.
0A000 ALTER TABLE near ALTER code TYPE int USING far_n(code)
0A000 ALTER TABLE near ADD home int DEFAULT far_n('NO')
0A000 ALTER TABLE near ADD home bigint DEFAULT far_last()
0A000 ALTER TABLE near ADD home xml DEFAULT query_to_xml('TABLE far', true, true, '')
0A000 ALTER TABLE near ADD home int GENERATED ALWAYS AS (far_fixed(code)) STORED
0A000 ALTER TABLE near ADD CHECK (far_n(code) IS NULL)
0A000 ALTER TABLE far ADD home int DEFAULT near_id('SE')
0A000 ALTER TABLE far RENAME TO renamed; ALTER TABLE renamed ALTER code TYPE int USING near_id(code)
0A000 CREATE INDEX ON near (far_fixed(code))
0A000 CREATE TABLE near_47 PARTITION OF near_jobs FOR VALUES IN (far_n('NO'))
0A000 DO $$ BEGIN ALTER TABLE near ADD home int DEFAULT far_n('NO'); EXCEPTION WHEN OTHERS THEN NULL; END $$
0A000 BEGIN; CREATE DOMAIN known AS text; ALTER TABLE near ALTER code TYPE known; ALTER DOMAIN known ADD CHECK (far_n(VALUE) IS NULL)
ROLLBACK
ALTER TABLE near ADD home int DEFAULT near_id('SE'); ALTER TABLE far ADD home int DEFAULT far_n('NO')
ALTER TABLE far ADD last bigint DEFAULT far_last(); SELECT last FROM far; ALTER TABLE far DROP last
TABLE near ORDER BY 1; TABLE far ORDER BY 1
0A000 SELECT ask('SELECT far_n(''NO'')')
ALTER TABLE far ADD CHECK (far_n(code) IS NULL)
ALTER TABLE near DROP home; ALTER TABLE far DROP home, ALTER n TYPE bigint; ALTER TABLE far ALTER n TYPE int
ALTER TABLE far_log ADD FOREIGN KEY (id) REFERENCES far; ALTER TABLE far_log DROP CONSTRAINT far_log_id_fkey

-- Triggers on TRUNCATE.
CREATE FUNCTION on_truncate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE TG_ARGV[0]; RETURN NULL; END $$
CREATE TRIGGER t BEFORE TRUNCATE ON near_log EXECUTE FUNCTION on_truncate('INSERT INTO near (code) SELECT count(*) FROM far')
0A000 TRUNCATE near_log, far_log
CREATE OR REPLACE TRIGGER t BEFORE TRUNCATE ON near_log EXECUTE FUNCTION on_truncate('TRUNCATE far')
0A000 TRUNCATE near_log, far_log
CREATE OR REPLACE TRIGGER t BEFORE TRUNCATE ON near_log EXECUTE FUNCTION on_truncate('SELECT count(*) FROM near')
TRUNCATE near_log, far_log; DROP TRIGGER t ON near_log

-- Sequences with computed names, and whatever else plans nothing.
0A000 SELECT setval(pg_get_serial_sequence(name, 'id'), 500) FROM (VALUES ('far')) t (name)
0A000 SELECT nextval(name) FROM (VALUES ('far_id_seq')) t (name)
0A000 SELECT nextval(name) FROM (VALUES ('roaming_id_seq')) t (name)
0A000 SELECT ask('SELECT last_value FROM far_id_seq')
0A000 SELECT try('SELECT nextval(''far_id_seq'')')
0A000 SELECT try('SELECT pg_sequence_last_value(''far_id_seq'')')
0A000 SELECT try('SELECT nextval(''near_id_seq'')') FROM far
0A000 BEGIN; DECLARE c CURSOR FOR SELECT ask('SELECT last_value FROM far_id_seq'); FETCH c
ROLLBACK
0A000 SELECT run('COPY far TO ''/dev/null''')
0A000 DO $$ BEGIN CREATE OR REPLACE FUNCTION near_id(text) RETURNS int LANGUAGE sql AS 'SELECT setval(''far_id_seq'', 1)'; PERFORM near_id(''); END $$
DO $$ BEGIN DELETE FROM near_log; COMMIT; PERFORM nextval(name) FROM (VALUES ('near_id_seq')) t (name); END $$
0A000 DO $$ BEGIN DELETE FROM near_log; COMMIT; PERFORM setval(name, 1) FROM (VALUES ('far_id_seq')) t (name); END $$
0A000 SELECT run('LOCK far')
SELECT run('LOCK near')
BEGIN; LOCK far, near; SELECT run('LOCK near_log'); COMMIT
CREATE FUNCTION rewind() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM setval(TG_ARGV[0], 1); RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER rewind AFTER INSERT ON near_log INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION rewind('far_id_seq')
0A000 INSERT INTO near_log VALUES (1)
0A000 BEGIN; INSERT INTO near_log VALUES (1); COMMIT
DROP TRIGGER rewind ON near_log
0A000 SELECT try('TABLE near_total') FROM far
SELECT nextval(name) FROM (VALUES ('near_id_seq')) t (name)
SELECT ask('SELECT nextval(''far_id_seq'')'), ask('SELECT nextval(''roaming_id_seq'')') FROM far WHERE id = 1
BEGIN; ALTER TABLE far ALTER n SET DEFAULT 0; SELECT ask('SELECT nextval(''near_id_seq'')'); COMMIT
INSERT INTO far (code) VALUES ('DK') RETURNING id

-- Handlers.
0A000 SELECT try('SELECT count(*) FROM far')
0A000 SELECT try('INSERT INTO near (code) VALUES (''lost'') RETURNING id') FROM far
SELECT try('SELECT 1 / 0'), try('SELECT count(*) FROM near')

-- Temporary heirs.
0A000 CREATE TEMP TABLE heir () INHERITS (far)
0A000 CREATE TEMP TABLE heir () INHERITS (roaming)
0A000 SELECT try('CREATE TEMP TABLE heir () INHERITS (far)')
CREATE TEMP TABLE heir () INHERITS (near); INSERT INTO heir VALUES (0, 'heir'); SELECT code FROM near ORDER BY id; DROP TABLE heir

-- Large objects.
SELECT convert_from(lo_get((id + 6999)::oid), 'UTF8') FROM far WHERE id = 1
0A000 INSERT INTO far (id, code) VALUES (0, lo_from_bytea(0, 'new'))
0A000 SELECT ask('SELECT lo_from_bytea(0, ''new'')') FROM far
0A000 SELECT ask('SELECT lo_get(7000)') FROM far
0A000 SELECT try('SELECT lo_get(7000)') FROM far
GRANT SELECT ON LARGE OBJECT 7000 TO maker

-- Rules.
CREATE RULE echo AS ON INSERT TO far_log DO ALSO SELECT new.id * 2
INSERT INTO far_log VALUES (21)
BEGIN; SELECT FROM near WHERE id = 1 AND now() IS NOT NULL; INSERT INTO far_log VALUES (22, now() IS NULL); COMMIT
0A000 INSERT INTO far_log SELECT id FROM near
DROP RULE echo ON far_log

-- Cascades run outside any trigger.
CREATE TABLE tag (far int REFERENCES far ON DELETE CASCADE); INSERT INTO tag VALUES (3)
CREATE TRIGGER direct BEFORE DELETE ON tag FOR EACH ROW WHEN (pg_trigger_depth() = 0) EXECUTE FUNCTION pass()
0A000 DELETE FROM far WHERE id = 3
DELETE FROM far WHERE code = 'DK'; DROP TABLE tag

-- A missing parent is found before a trigger's error, or a later row's.
CREATE TABLE tag (far int REFERENCES far, near int REFERENCES near)
CREATE FUNCTION object() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$; CREATE TRIGGER object AFTER INSERT ON tag FOR EACH ROW EXECUTE FUNCTION object()
INSERT INTO tag VALUES (-1, 1)
INSERT INTO tag VALUES (1, 1), (-1, 1)
BEGIN; INSERT INTO far (id) VALUES (-1); INSERT INTO tag VALUES (-1, 1)
ROLLBACK; DROP TABLE tag

-- Defaults that draw from another store's sequence.
CREATE SEQUENCE tickets
0A000 ALTER TABLE far ADD ticket int DEFAULT nextval('tickets')
ALTER TABLE far ADD ticket int; ALTER TABLE far ALTER ticket SET DEFAULT nextval('tickets'); UPDATE far SET ticket = DEFAULT WHERE id = 1 RETURNING ticket
0A000 ALTER TABLE far_log ALTER id SET DEFAULT nextval('near_id_seq')
CREATE TABLE copied (LIKE roaming INCLUDING ALL)
INSERT INTO copied (code) VALUES ('new') RETURNING id
TABLE copied; DROP TABLE copied
0A000 ALTER TABLE near ALTER id SET DEFAULT nextval('far_id_seq')
CREATE TABLE rebuilt (LIKE far INCLUDING ALL); INSERT INTO rebuilt SELECT * FROM far; INSERT INTO rebuilt (code) VALUES ('new') RETURNING id
TABLE rebuilt ORDER BY 1; DROP TABLE rebuilt
