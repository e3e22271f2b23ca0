package catalogedit

// A schema is restored by a superuser, and PostgreSQL runs some of its code meanwhile: it folds calls of immutable
// functions, and tests constants and partition bounds against their domains' checks. It keeps no result of either, since
// expressions are stored unfolded and the first store has accepted the constants. So until the restore's transaction
// ends, each such function returns a constant and each such check is hidden, from the moment that it is created. The
// constant is null, unless a partition key calls the function: that must not fold to a constant as a whole.
const (
	MakeInert = `
		CREATE TEMP TABLE cleave_functions (function oid, language oid, source text) ON COMMIT DROP;
		CREATE TEMP TABLE cleave_key_functions (name text) ON COMMIT DROP;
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
					ELSE format('BEGIN RETURN %L; END', (SELECT CASE typcategory WHEN 'D' THEN '2000-01-07 07:00' WHEN 'B' THEN 'true' WHEN 'A' THEN '{}'
						WHEN 'E' THEN (SELECT min(enumlabel::text) FROM pg_enum WHERE enumtypid = t.oid)
						ELSE CASE WHEN t.oid = 'uuid'::regtype THEN repeat('7', 32) WHEN typcategory IN ('N', 'S', 'T') OR typname IN ('bytea', 'json', 'jsonb') THEN '7' END END
						FROM pg_type t WHERE t.oid = prorettype AND function::regprocedure::text IN (TABLE pg_temp.cleave_key_functions))) END
			FROM saved WHERE oid = function;
		END $$;
		CREATE EVENT TRIGGER cleave_inert ON ddl_command_end WHEN TAG IN ('CREATE FUNCTION', 'CREATE DOMAIN', 'ALTER DOMAIN')
			EXECUTE FUNCTION pg_temp.cleave_make_inert();
		ALTER EVENT TRIGGER cleave_inert ENABLE ALWAYS`

	// KeyFunctions gives, in the first store, the statement that names those functions.
	KeyFunctions = `
		SELECT format('INSERT INTO pg_temp.cleave_key_functions SELECT pg_catalog.unnest(%L::text[]);', array_agg(refobjid::regprocedure))
		FROM pg_depend JOIN pg_partitioned_table ON (classid, objid) = ('pg_class'::regclass, partrelid) WHERE refclassid = 'pg_proc'::regclass`

	Revive = `
		DROP EVENT TRIGGER cleave_inert;
		UPDATE pg_catalog.pg_proc SET prolang = language, prosrc = source FROM pg_temp.cleave_functions WHERE oid = function;
		UPDATE pg_catalog.pg_constraint SET contype = 'c' WHERE contypid <> 0 AND contype = 't'`
)
