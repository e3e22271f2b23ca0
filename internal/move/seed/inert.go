package seed

// A schema is restored by a superuser, and PostgreSQL runs some of its code meanwhile: it folds calls of immutable
// functions, and tests constants and partition bounds against their domains' checks. It keeps no result of either, since
// expressions are stored unfolded and the first store has accepted the constants. So until the restore's transaction
// ends, each such function returns a constant and each such check is hidden, from the moment that it is created. The
// constant is null, but for a number, which may be in a partition key: that must not fold to a constant as a whole.
const (
	makeInertSQL = `
		CREATE TEMP TABLE cleave_functions (function oid, language oid, source text) ON COMMIT DROP;
		CREATE FUNCTION pg_temp.cleave_make_inert() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
		DECLARE
			made oid[] := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE NOT in_extension);
		BEGIN
			IF TG_TAG <> 'CREATE FUNCTION' THEN
				UPDATE pg_constraint SET contype = 't' WHERE contypid = ANY (made) AND contype = 'c';
				RETURN;
			END IF;
			WITH saved AS (
				INSERT INTO pg_temp.cleave_functions SELECT p.oid, prolang, prosrc FROM pg_proc p JOIN pg_language l ON l.oid = prolang
				WHERE p.oid = ANY (made) AND provolatile = 'i' AND NOT proretset AND lanname NOT IN ('c', 'internal') RETURNING function)
			UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql'),
				prosrc = CASE WHEN proargmodes && '{o,b}' OR prorettype = 'void'::regtype THEN 'BEGIN END'
					WHEN prorettype = ANY ('{int2,int4,int8,numeric}'::regtype[]) THEN 'BEGIN RETURN 7; END' ELSE 'BEGIN RETURN NULL; END' END
			FROM saved WHERE oid = function;
		END $$;
		CREATE EVENT TRIGGER cleave_inert ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION', 'CREATE DOMAIN', 'ALTER DOMAIN')
			EXECUTE FUNCTION pg_temp.cleave_make_inert();
		ALTER EVENT TRIGGER cleave_inert ENABLE ALWAYS`

	reviveSQL = `
		DROP EVENT TRIGGER cleave_inert;
		UPDATE pg_catalog.pg_proc SET prolang = language, prosrc = source FROM pg_temp.cleave_functions WHERE oid = function;
		UPDATE pg_catalog.pg_constraint SET contype = 'c' WHERE contypid <> 0 AND contype = 't'`
)
