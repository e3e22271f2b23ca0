CREATE RULE echo AS ON INSERT TO near_log DO ALSO SELECT new.id * 2
INSERT INTO near_log VALUES (21)
BEGIN; INSERT INTO near_log VALUES (1), (2); INSERT INTO near_log VALUES (1 / 0)
ROLLBACK; DROP RULE echo ON near_log; TABLE near_log

-- What a new function does is known at its first call.
CREATE FUNCTION enter1() RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.tenant', 'north', false) $$
SELECT enter1()
BEGIN; CREATE FUNCTION enter2() RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.tenant', 'south', false) $$; SELECT enter2(); COMMIT
SELECT run($$ CREATE OR REPLACE FUNCTION enter1() RETURNS text LANGUAGE sql AS 'SELECT set_config(''shop.tenant'', ''west'', false)' $$)
SELECT enter1()
SHOW shop.tenant
