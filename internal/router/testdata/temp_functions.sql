-- An ORM's find-or-create, on each store's table in turn.
BEGIN; CREATE OR REPLACE FUNCTION pg_temp.attempt(OUT made far, OUT caught text) RETURNS record AS $f$ BEGIN INSERT INTO far (id, code) VALUES (800, 'x') RETURNING * INTO made; EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS caught = PG_EXCEPTION_DETAIL; END $f$ LANGUAGE plpgsql; SELECT (attempt.made).code, attempt.caught FROM pg_temp.attempt(); DROP FUNCTION IF EXISTS pg_temp.attempt(); INSERT INTO near (id) VALUES (800); COMMIT
CREATE OR REPLACE FUNCTION pg_temp.attempt(OUT made far, OUT caught text) RETURNS record AS $f$ BEGIN INSERT INTO far (id, code) VALUES (800, 'x') RETURNING * INTO made; EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS caught = PG_EXCEPTION_DETAIL; END $f$ LANGUAGE plpgsql; SELECT (attempt.made).code, attempt.caught FROM pg_temp.attempt(); DROP FUNCTION IF EXISTS pg_temp.attempt()
CREATE OR REPLACE FUNCTION pg_temp.attempt(OUT made near) AS $f$ BEGIN INSERT INTO near (id) VALUES (801) RETURNING * INTO made; END $f$ LANGUAGE plpgsql; SELECT id FROM pg_temp.attempt(); DROP FUNCTION pg_temp.attempt()

-- One that lasts.
CREATE FUNCTION pg_temp.code_of(wanted int) RETURNS text LANGUAGE sql AS 'SELECT code FROM far WHERE id = wanted'
SELECT pg_temp.code_of(800)
SELECT pg_temp.code_of(id) FROM far WHERE id = 1
0A000 UPDATE near SET code = pg_temp.code_of(800)
0A000 CREATE FUNCTION pg_temp.code_of(text) RETURNS text LANGUAGE sql AS 'SELECT code FROM near'; SELECT pg_temp.code_of('')
DISCARD TEMP
CREATE FUNCTION pg_temp.code_of(wanted int) RETURNS text LANGUAGE sql AS 'SELECT code FROM far'; DROP FUNCTION pg_temp.code_of(int)
CREATE FUNCTION pg_temp.twice(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2'; SELECT pg_temp.twice(id) FROM near WHERE id = 1
SELECT pg_temp.twice(id) FROM far ORDER BY 1
0A000 UPDATE far SET n = pg_temp.twice(id)
DROP FUNCTION pg_temp.twice(int)
