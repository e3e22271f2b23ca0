INSERT INTO here (v) VALUES ('a'), ('b'); INSERT INTO there (here_id, mood) VALUES (1, 'glad'), (2, 'glad'), (2, NULL)

-- Relations made from queries.
CREATE TABLE joined (name, n) AS SELECT v, t.id FROM here h JOIN there t ON t.here_id = h.id
TABLE joined ORDER BY 2
CREATE TABLE joined AS TABLE there
CREATE TABLE IF NOT EXISTS joined AS SELECT 'x', 1
SELECT id, mood INTO picked FROM there UNION SELECT 0, 'sad' ORDER BY 1 LIMIT 3
TABLE picked ORDER BY 1
CREATE TABLE hollow AS TABLE there WITH NO DATA; TABLE hollow
CREATE TABLE taken AS WITH d AS (DELETE FROM here WHERE v = 'b' RETURNING v) TABLE d; TABLE taken; SELECT v FROM here
CREATE TABLE broken AS SELECT 1 / (id - id) FROM there
TABLE broken
CREATE MATERIALIZED VIEW counted AS SELECT v, count(*) FROM here GROUP BY 1
INSERT INTO here (v) VALUES ('a'); TABLE counted; REFRESH MATERIALIZED VIEW counted; TABLE counted
SELECT count FROM counted, there WHERE id = 100
CREATE MATERIALIZED VIEW apart AS SELECT count(*) FROM there; TABLE apart; DROP MATERIALIZED VIEW apart
0A000 EXPLAIN ANALYZE CREATE TABLE explained AS SELECT 1
DROP MATERIALIZED VIEW counted

-- DDL in blocks and functions.
DO $$ BEGIN CREATE TYPE size AS ENUM ('s', 'm'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
DO $$ BEGIN CREATE TYPE size AS ENUM ('s', 'm'); EXCEPTION WHEN duplicate_object THEN NULL; END $$
DO $$ BEGIN IF NOT EXISTS (SELECT FROM information_schema.columns WHERE column_name = 'size') THEN ALTER TABLE there ADD size size; END IF; END $$
UPDATE there SET size = 'm' RETURNING size
CREATE PROCEDURE widen() LANGUAGE plpgsql AS $$ BEGIN ALTER TABLE there ADD width int; END $$
CALL widen(); SELECT width FROM there
DO $$ BEGIN EXECUTE 'ALTER TABLE here ADD found int'; EXCEPTION WHEN OTHERS THEN NULL; END $$
DO $$ BEGIN ALTER TABLE here ADD filled int; UPDATE here SET filled = 1; END $$
DO $$ BEGIN CREATE TABLE made AS SELECT found, filled FROM here; END $$; TABLE made
0A000 DO $$ BEGIN DELETE FROM here; CREATE ROLE lost; END $$
0A000 DO $$ BEGIN EXECUTE 'CREATE ROLE lost'; END $$
0A000 DO $$ BEGIN EXECUTE 'GRANT pg_monitor TO app'; END $$
0A000 DO $$ BEGIN EXECUTE 'ALTER ROLE app SET work_mem = 99'; END $$
2D000 DO $$ BEGIN EXECUTE 'DELETE FROM here'; COMMIT; END $$
SELECT count(*) FROM pg_roles WHERE rolname = 'lost'
0A000 DO $$ BEGIN ALTER TABLE there ADD FOREIGN KEY (here_id) REFERENCES here; END $$
ALTER TABLE there ADD luck float DEFAULT random(); SELECT count(DISTINCT luck) FROM there; ALTER TABLE there DROP luck
ALTER TABLE there ADD since timestamptz DEFAULT now(); SELECT DISTINCT since = now() FROM there; ALTER TABLE there DROP since
DO $$ BEGIN UPDATE here SET v = v; IF false THEN DROP TABLE here; END IF; END $$

-- Statements see their own transaction's DDL.
BEGIN; CREATE VIEW fresh AS SELECT id FROM there; TABLE fresh ORDER BY 1
SAVEPOINT s; CREATE OR REPLACE VIEW fresh AS SELECT id FROM here; TABLE fresh ORDER BY 1
ROLLBACK TO s; TABLE fresh ORDER BY 1; COMMIT
BEGIN; CREATE FUNCTION how_many() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM there'; SELECT how_many(); ROLLBACK
BEGIN; ALTER TABLE here RENAME TO was_here; CREATE VIEW here AS TABLE there; SELECT count(*) FROM here; DELETE FROM here WHERE mood IS NULL; ROLLBACK

-- Migration tools hold an advisory lock, which pins a connection.
SELECT pg_advisory_lock(7)
BEGIN; CREATE TABLE young (n int); CREATE INDEX ON young (n); ALTER TABLE young ADD m int; INSERT INTO young SELECT id FROM there; COMMIT
SELECT pg_advisory_unlock(7)

-- Temporary relations.
CREATE TEMP TABLE scratch (LIKE there); CREATE INDEX ON scratch (id); ALTER TABLE scratch ADD n int
INSERT INTO scratch (id, at, day) SELECT id, at, day FROM there; ANALYZE scratch
SELECT count(*) FROM scratch JOIN there USING (id)
ALTER TABLE scratch RENAME TO scribble; CREATE VIEW over_scribble AS SELECT id FROM scribble; TABLE over_scribble ORDER BY 1
BEGIN; DELETE FROM scribble WHERE id = 100; UPDATE there SET width = 1; COMMIT
0A000 CREATE TABLE kept AS TABLE scribble
0A000 DROP TABLE scribble, young CASCADE
DROP TABLE scribble CASCADE
CREATE TEMP TABLE copied AS SELECT id FROM there; TABLE copied ORDER BY 1; DROP TABLE copied
BEGIN; CREATE TEMP TABLE brief (id int) ON COMMIT DROP; INSERT INTO brief VALUES (100); UPDATE there SET width = 2 WHERE id = 100; COMMIT
CREATE TEMP TABLE there (n int)
0A000 TABLE there
0A000 DROP TABLE there
DROP TABLE pg_temp.there
CREATE TABLE roll (n int)
BEGIN; CREATE TEMP TABLE roll (n int)
SAVEPOINT roll
ROLLBACK TO roll
ROLLBACK
DROP TABLE roll
SELECT id, width FROM there ORDER BY 1

-- Maintenance meets placeholders.
VACUUM ANALYZE
ANALYZE there, here
VACUUM (FULL, ANALYZE) there
CREATE INDEX CONCURRENTLY ON there (here_id)
REINDEX TABLE CONCURRENTLY there

SET cleave.barrier = off; SHOW cleave.barrier; SELECT count(*) FROM there
SHOW cleave.barrier; RESET cleave.barrier
22P02 SET cleave.standby = maybe
42501 DECLARE "cleave.barrier" CURSOR WITH HOLD FOR TABLE cleave.meta
SELECT count(*) FROM there

-- Settings that a function makes.
CREATE FUNCTION enter(int) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.tenant', $1::text, false) $$
SELECT enter(101)
SELECT id FROM there WHERE id = current_setting('app.tenant')::int
BEGIN; SELECT enter(102); SELECT id FROM there WHERE id = current_setting('app.tenant')::int; ROLLBACK; SHOW app.tenant
0A000 DO $$ BEGIN LISTEN jobs; END $$

0A000 SELECT last_value FROM pg_sequences
0A000 TABLE pg_sequences
0A000 SELECT pg_sequence_last_value(seqrelid) FROM pg_sequence
SELECT pg_sequence_last_value('there_id_seq')
SELECT sequencename FROM pg_sequences WHERE schemaname = 'public' ORDER BY 1; SELECT last_value FROM there_id_seq

-- The server's other databases are the first store's alone.
CREATE DATABASE spare
ALTER DATABASE spare SET work_mem = '5MB'
GRANT CONNECT ON DATABASE spare, template1 TO PUBLIC
DROP DATABASE spare

-- A deferred check goes with its key, and comes back with it.
CREATE TABLE pending (there int REFERENCES there INITIALLY DEFERRED)
BEGIN; INSERT INTO pending VALUES (-1); SAVEPOINT s; ALTER TABLE there DROP CONSTRAINT there_pkey CASCADE; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s; COMMIT
TABLE pending; DROP TABLE pending

-- Only the first store can check a body that names a temporary table.
CREATE TEMP TABLE only_mine (n int); CREATE FUNCTION total() RETURNS bigint LANGUAGE sql AS 'SELECT sum(n) FROM only_mine'
DROP FUNCTION total; DROP TABLE only_mine
