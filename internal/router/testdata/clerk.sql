SELECT v FROM here; SELECT id FROM there
SET app.mood = 'glad'; SELECT id FROM there ORDER BY 1
SELECT v, t.id FROM here h FULL JOIN there t ON t.here_id = h.id ORDER BY 2
SELECT v, t.mood FROM here h JOIN there t ON t.here_id = h.id
UPDATE there SET here_id = 1
TRUNCATE here, there
INSERT INTO there (here_id, mood) VALUES (1, 'sad')
-- A foreign key sees the rows that a policy hides.
INSERT INTO there (here_id, mood) VALUES (2, 'glad')
INSERT INTO there (here_id, mood) VALUES (3, 'glad')
CREATE TABLE mine AS SELECT v, t.id FROM here h JOIN there t ON t.here_id = h.id; TABLE mine
CREATE TABLE stolen AS SELECT mood FROM there
ALTER TABLE there ADD n int
SET ROLE auditor; SELECT v, t.mood FROM here h JOIN there t ON t.here_id = h.id ORDER BY t.id
DELETE FROM here
BEGIN; SET LOCAL ROLE NONE; DELETE FROM here; COMMIT
SET app.mood = 'sad'; SELECT id FROM there
RESET ROLE
ALTER ROLE clerk SUPERUSER
CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO mine DEFAULT VALUES; COMMIT; INSERT INTO mine DEFAULT VALUES; ROLLBACK; END $$
CALL twice()
SELECT count(*) FROM mine

42501 SELECT set_config('cleave.epochs', '9', false)
42501 SELECT cleave.begin_rehearsals('9')
42501 DO $$ BEGIN SET cleave.epochs = ''; END $$
42501 DO $$ BEGIN EXECUTE 'SELECT cleave.broadcast(''guess'', true)'; END $$
42501 DO $$ BEGIN EXECUTE 'TABLE cleave.meta'; END $$
0A000 DO $$ BEGIN EXECUTE 'SET cleave.epochs = ''2''; SET cleave.relay = on; INSERT INTO there (id) VALUES (1)'; END $$
0A000 SET log_parameter_max_length_on_error = -1
0A000 SELECT set_config('debug_' || 'print_plan', 'on', false)
