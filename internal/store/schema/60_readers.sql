-- Gives each role that owns a view a function that opens cursors as that role, for cleave.read_as, and each that owns a table one that queries
-- under its caller's snapshot, for cleave.scan. It takes them from the others. FORCE ROW LEVEL SECURITY takes one more role, so such a table counts
-- only if a view, a policy or a column's privileges can lead to a scan.
CREATE FUNCTION cleave.provide_readers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    r record;
BEGIN
    IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN -- nobody else can give one away, or move a group
        RETURN;
    END IF;
    FOR r IN
        WITH owners (job, owner) AS (
            SELECT 'read', relowner FROM pg_rewrite, LATERAL (SELECT * FROM pg_class WHERE oid = ev_class OFFSET 0) c
            WHERE ev_class >= 16384 AND relkind = 'v' AND relpersistence <> 't' AND relnamespace <> 'cleave'::regnamespace
            UNION
            SELECT 'scan', cleave.key_actor(min(oid)) FROM pg_class c
            WHERE cleave.is_split() AND oid >= 16384 AND relkind IN ('r', 'p', 'm') AND relpersistence <> 't' AND relnamespace <> 'cleave'::regnamespace
                AND (NOT relforcerowsecurity OR EXISTS (
                    SELECT FROM pg_depend WHERE (refclassid, refobjid) = (c.tableoid, c.oid) AND classid IN ('pg_rewrite'::regclass, 'pg_policy'::regclass)
                        AND NOT EXISTS (SELECT FROM pg_policy p WHERE p.oid = objid AND polrelid = c.oid)
                    UNION ALL SELECT FROM pg_attribute WHERE attrelid = c.oid AND attacl IS NOT NULL))
            GROUP BY relowner, relforcerowsecurity
        ), wanted AS (
            SELECT owner, pg_get_userbyid(owner) AS role, job || '_as_' || md5(pg_get_userbyid(owner)) AS name FROM owners
        ), present AS (
            SELECT proowner AS owner, proname::text AS name FROM pg_proc
            WHERE pronamespace = 'cleave'::regnamespace AND (proname LIKE 'read\_as\_%' OR proname LIKE 'scan\_as\_%')
        )
        SELECT name, role FROM wanted w FULL JOIN present p USING (owner, name) WHERE w.name IS NULL OR p.name IS NULL
        ORDER BY role NULLS FIRST
    LOOP
        IF r.role IS NULL THEN
            PERFORM cleave.run_own_ddl(format('DROP FUNCTION cleave.%I', r.name));
        ELSE
            PERFORM cleave.write_reader(r.name, r.role);
        END IF;
    END LOOP;
END $$;

-- The role owns the function too, and could make it run as its caller or under another path, so the body checks.
CREATE FUNCTION cleave.write_reader(name text, role name) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.run_own_ddl(format(
        'CREATE OR REPLACE FUNCTION cleave.%1$I%2$s LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %3$L; '
        'REVOKE ALL ON FUNCTION cleave.%1$I FROM PUBLIC; ALTER FUNCTION cleave.%1$I OWNER TO %4$I', name,
        CASE WHEN name ^@ 'read' THEN '(c refcursor, query text, arguments text[], OUT value text) STABLE' ELSE '(c refcursor, query text, arguments jsonb[], OUT value text[]) STABLE' END,
        format($body$
            BEGIN
                IF current_user OPERATOR(pg_catalog.<>) %L THEN
                    RAISE object_not_in_prerequisite_state USING MESSAGE = 'a function of cleave''s no longer runs as its owner';
                ELSIF c IS NULL THEN
                    EXECUTE query INTO value USING arguments;
                ELSE
                    OPEN c NO SCROLL FOR EXECUTE query USING arguments;
                END IF;
            END $body$, role), role));
END $$;
REVOKE ALL ON FUNCTION cleave.provide_readers, cleave.write_reader FROM PUBLIC;

-- Whose rights a scan of a table has. Planning it runs the functions in the table's indexes, checks and statistics, and no earlier look
-- could rule those out: CREATE STATISTICS waits for no reader, and an old snapshot does not show it. Null if that role has no scanner, no access or too much.
CREATE FUNCTION cleave.scanner_of(rel oid) RETURNS regproc LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT to_regproc('cleave.scan_as_' || md5(cleave.unbound_owner(rel))) FROM pg_class
    WHERE oid = rel AND has_table_privilege(relowner, rel, 'SELECT') AND has_schema_privilege(relowner, relnamespace, 'USAGE')
        AND NOT cleave.lends_actor(rel, false)
$$;

-- Runs a query of one table under the caller's snapshot.
CREATE FUNCTION cleave.scan(rel regclass, query text, keys jsonb[], OUT result text[]) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET row_security = off SET jit = off AS $$
DECLARE
    scanner regproc := cleave.scanner_of(rel);
BEGIN
    IF scanner IS NULL THEN
        PERFORM cleave.keep_actor(rel, false);
        RAISE feature_not_supported USING MESSAGE = format('a write that reads other stores cannot check table %s as its owner', rel), -- unsupported.Recheck
            HINT = 'Grant the owner SELECT on it and USAGE on its schema, or use REPEATABLE READ.';
    END IF;
    EXECUTE format('SELECT %s(NULL, $1, $2)', scanner) INTO result USING query, keys;
    RAISE SQLSTATE 'CL021'; -- the table's code may have set a search_path for the session, which would outlast its callers' own
EXCEPTION WHEN SQLSTATE 'CL021' THEN
END $$;
REVOKE ALL ON FUNCTION cleave.scan FROM PUBLIC;
