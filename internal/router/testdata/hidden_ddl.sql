-- DDL in dynamic SQL, with rows written in between.
SELECT run('CREATE TABLE near_1 PARTITION OF near_jobs FOR VALUES IN (1)'), run('INSERT INTO near_jobs VALUES (1, 1)')
SELECT run('CREATE TABLE far_1 PARTITION OF far_jobs FOR VALUES IN (1)')
INSERT INTO far_jobs VALUES (1, 1); TABLE far_1; TABLE near_1
SELECT run('CREATE TABLE far_2 PARTITION OF far_jobs FOR VALUES IN (2)'), run('INSERT INTO far_2 VALUES (2, 2)') FROM far WHERE id = 1
TABLE far_jobs ORDER BY 1
SELECT run('ALTER TABLE far ADD a int DEFAULT 1; CREATE INDEX ON far (a); DROP INDEX IF EXISTS nothing; ALTER TABLE far ALTER a TYPE bigint')
SELECT a, pg_typeof(a)::text FROM far
SELECT run(E'ALTER TABLE "far"\nDROP a -- the "column"\n, ADD b int'); SELECT b FROM far
DO $$ BEGIN ALTER TABLE near ADD n int; UPDATE near SET n = 1; CREATE TABLE near_copy AS TABLE near; END $$
TABLE near_copy ORDER BY 1
DO $$ BEGIN CREATE TABLE undone (); RAISE 'no'; EXCEPTION WHEN OTHERS THEN CREATE TABLE done (); END $$
CREATE TABLE undone (); DROP TABLE done, undone
BEGIN; SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT s; SELECT run('CREATE TABLE undone ()'); ROLLBACK TO s; SELECT run('DROP TABLE far_1'); COMMIT
TABLE far_jobs
SELECT run('ALTER TABLE roaming ADD n int'), run('ALTER SEQUENCE far_id_seq RESTART 700'); INSERT INTO far DEFAULT VALUES RETURNING id
SELECT run('CREATE TABLE near_child (far int REFERENCES far)')
INSERT INTO near_child VALUES (1); INSERT INTO near_child VALUES (-1)
SELECT run('CREATE EXTENSION citext'); ALTER TABLE far ADD loose citext

-- Of a string, each command that has changed something is repeated, once for each run, and in its place among others.
DO $$ BEGIN FOR i IN 1..3 LOOP EXECUTE 'ALTER TABLE IF EXISTS gone ADD n int; ALTER TABLE far ADD CHECK (b <> -1); DROP TABLE IF EXISTS gone'; END LOOP; END $$
ALTER TABLE far DROP CONSTRAINT far_b_check, DROP CONSTRAINT far_b_check1, DROP CONSTRAINT far_b_check2
SELECT run('CREATE TABLE outer_1 (); SELECT run(''ALTER TABLE outer_1 ADD n int''); ALTER TABLE outer_1 RENAME n TO m; DROP TABLE outer_1')
SELECT run('CREATE TABLE before_it (); CREATE EXTENSION hstore; CREATE EXTENSION cube; CREATE TABLE after_it (h hstore)'); DROP TABLE before_it, after_it
0A000 SELECT run('COMMENT ON ROLE maker IS ''takes no turn''; COMMENT ON TABLE far IS ''far''')
DO $$ BEGIN RESET ALL; ALTER TABLE far ADD after_reset int; END $$
SELECT after_reset FROM far
0A000 DO $$ BEGIN EXPLAIN ANALYZE CREATE TABLE stranded AS SELECT 1; END $$
0A000 DO $$ BEGIN EXECUTE 'EXPLAIN ANALYZE ' || 'CREATE TABLE stranded AS SELECT 1'; END $$
0A000 DO $$ BEGIN EXECUTE 'CREATE TABLE beside ()'; EXECUTE 'EXPLAIN ANALYZE SELECT 1 INTO stranded'; END $$

-- It keeps its role and its search_path.
CREATE SCHEMA queue AUTHORIZATION maker
CREATE FUNCTION make(name text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = queue AS $$ BEGIN EXECUTE format('CREATE TABLE %I (n int)', name); END $$
ALTER FUNCTION make OWNER TO maker; SELECT make('made'); TABLE queue.made
SELECT ask('SELECT schemaname || tableowner FROM pg_tables WHERE tablename = ''made''') FROM far WHERE id = 1

SET ROLE maker; SELECT run('CREATE TABLE by_maker (n int)'), run('INSERT INTO by_maker VALUES (1)')
TABLE by_maker; SHOW session_replication_role; RESET ROLE

-- What the other stores cannot repeat is refused.
0A000 DO $$ BEGIN ALTER TABLE far ADD UNIQUE (code); EXCEPTION WHEN unique_violation THEN NULL; END $$
0A000 DO $$ BEGIN ALTER TABLE far ADD UNIQUE (code); ANALYZE far; EXCEPTION WHEN unique_violation THEN NULL; END $$
0A000 SELECT run('CREATE TABLE far_3 PARTITION OF far_jobs FOR VALUES IN (3)'), run('INSERT INTO far_3 VALUES (3, 3)')
0A000 SELECT run('CREATE TABLE stranded (n int)'), run('INSERT INTO stranded VALUES (1)') FROM far WHERE id = 1
0A000 SELECT run('CREATE SEQUENCE stranded'), run('SELECT nextval(''stranded'')') FROM far WHERE id = 1
0A000 SELECT run('ALTER TABLE far ADD FOREIGN KEY (n) REFERENCES near')
0A000 SELECT run('ALTER TABLE near ADD FOREIGN KEY (n) REFERENCES far')
SELECT run('ALTER TABLE roaming ADD r float DEFAULT random()')
SELECT count(DISTINCT r) = count(*) FROM roaming
ALTER TABLE roaming DROP r
0A000 SELECT ask('ALTER TABLE far ADD c int; SELECT count(*) FROM far')
0A000 SELECT run('CREATE TEMP TABLE stranded AS /* all */ TABLE far')
0A000 DO $$ BEGIN CREATE TABLE stranded (); COMMIT; END $$
CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'CREATE TABLE stranded ()'; RETURN NULL; END $$
CREATE CONSTRAINT TRIGGER late AFTER INSERT ON near_copy INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION late()
0A000 INSERT INTO near_copy VALUES (9)

-- Event triggers fire once, and their own DDL reaches every store.
CREATE FUNCTION on_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN NOTIFY schema_watch; INSERT INTO public.near_log SELECT 0, object_identity FROM pg_event_trigger_ddl_commands(); ALTER TABLE public.far ADD IF NOT EXISTS stamped int; END $$
CREATE EVENT TRIGGER on_ddl ON ddl_command_end WHEN TAG IN ('CREATE TABLE') EXECUTE FUNCTION on_ddl()
BEGIN; DELETE FROM far_log; CREATE TABLE watched (); COMMIT
SELECT run('CREATE TABLE far_4 PARTITION OF far_jobs FOR VALUES IN (4)') FROM roaming
TABLE near_log ORDER BY 2; SELECT stamped FROM far
DROP EVENT TRIGGER on_ddl
