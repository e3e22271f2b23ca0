package pgdump

// AlteredFunctions gives the statements for the functions that pg_dump leaves out: an extension's, which its users may have replaced or
// altered, and the application's own in pg_catalog. They go after the schema and before any rows. It needs an empty search_path.
//
// Nothing shows which of an extension's have changed, so the other server compares each with its own, if it has the same version.
const AlteredFunctions = `
	WITH functions AS (
		SELECT p.oid, proname, proowner, proacl, extname, extversion, cleave.unshared(pg_get_functiondef(p.oid)) AS definition
		FROM pg_proc p LEFT JOIN pg_depend ON (classid, objid, deptype) = (p.tableoid, p.oid, 'e') LEFT JOIN pg_extension e ON e.oid = refobjid
		WHERE p.oid >= 16384 AND prokind <> 'a' AND (e.oid IS NOT NULL OR pronamespace = 'pg_catalog'::regnamespace) OFFSET 0
	), theirs AS (SELECT * FROM functions WHERE definition !~ '\mcleave[._]')
	SELECT concat((
		SELECT E'SET check_function_bodies = off;\n' || string_agg(format(E'%s;\nALTER ROUTINE %s OWNER TO %s;\n%s', definition, oid::regprocedure, proowner::regrole,
			'REVOKE ALL ON ROUTINE ' || oid::regprocedure || E' FROM PUBLIC;\n' || (
				SELECT string_agg(format(E'GRANT EXECUTE ON ROUTINE %s TO %s;\n', oid::regprocedure, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), '')
				FROM aclexplode(proacl))), '' ORDER BY oid)
		FROM theirs WHERE extname IS NULL
	), (
		SELECT format(E'DO %L;\n', format($$
			DECLARE
				wanted text;
			BEGIN
				FOR wanted IN SELECT concat(CASE WHEN extversion = f ->> 1 THEN nullif(f ->> 3, pg_get_functiondef(p.oid)) END,
						';ALTER ROUTINE ' || (f ->> 2) || ' OWNER TO ' || (f ->> 5))
					FROM json_array_elements(%L) f JOIN pg_extension ON extname = f ->> 0 JOIN pg_proc p ON proname = (f ->> 4)::name AND p.oid::regprocedure::text = f ->> 2
				LOOP
					BEGIN
						EXECUTE wanted;
					EXCEPTION WHEN undefined_file OR undefined_function THEN -- another build's library
						RAISE WARNING '%%', SQLERRM;
					END;
				END LOOP;
			END$$, json_agg(ARRAY[extname::text, extversion, oid::regprocedure::text, definition, proname::text,
				(SELECT quote_ident(rolname) FROM pg_roles r WHERE r.oid = proowner AND NOT rolsuper)] ORDER BY oid)))
		FROM theirs WHERE extname IS NOT NULL HAVING count(*) > 0))`
