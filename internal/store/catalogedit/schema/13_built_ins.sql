-- Gives a built-in function another body, and takes it back. All of it needs a superuser.
--
-- The planner puts a function's body in place of its call if the catalog says that it is in SQL, built in or not. A call that it
-- leaves, as it does one within that body, runs by its OID as the function in C. It leaves the call of a strict function
-- unless the body is strict too, which a CASE is not.

-- Answers as the planner sees it, whatever the snapshot.
CREATE FUNCTION cleave.has_body(built_in regprocedure) RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.pg_get_functiondef(built_in) LIKE '%-- cleave replaces %';

-- Says whether it is for this transaction to give the body. A rival waits here, and is then told that it is not.
CREATE FUNCTION cleave.claim_built_in(built_in regprocedure) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM pg_proc WHERE oid = built_in AND NOT prosrc ^@ '-- cleave replaces ' FOR UPDATE;
    RETURN FOUND;
END $$;

-- The body's first line records what it replaces. No table could, since a dump or pg_upgrade would carry that without the edit.
-- Plans that exist go on as they are until cleave.replan.
CREATE FUNCTION cleave.give_body(built_in regprocedure, body text, lax boolean DEFAULT false) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'), proisstrict = proisstrict AND NOT lax,
        prosrc = coalesce(substring(prosrc FROM '^-- cleave replaces [^\n]*'),
            concat('-- cleave replaces ', prosrc, CASE WHEN proisstrict THEN ' strict' END)) || E'\n' || body
    WHERE oid = built_in AND substring(prosrc FROM '\n(.*)') IS DISTINCT FROM body
$$;

CREATE FUNCTION cleave.restore_body(built_in regprocedure) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'internal'),
        prosrc = substring(prosrc FROM '^-- cleave replaces (\w+)'), proisstrict = prosrc ~ '^-- cleave replaces \w+ strict\n'
    WHERE oid = built_in AND prosrc ^@ '-- cleave replaces '
$$;

-- Any change to a schema's row makes every backend plan its statements anew.
CREATE FUNCTION cleave.replan() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_namespace SET nspname = nspname WHERE nspname = 'cleave'
$$;

-- What a body calls is named pg_catalog.cleave_*, and belongs to the server's first user. So no dump has it, and it
-- outlives cleave's schema and user.
CREATE VIEW cleave.helpers AS
SELECT oid FROM pg_proc WHERE proname >= 'cleave_' AND proname < 'cleave`' AND pronamespace = 'pg_catalog'::regnamespace AND oid >= 16384;

-- A helper may be called by whoever may call its namesake. With none it is for everyone, or for nobody if it is named cleave_own_*.
-- pg_dump leaves out privileges that are recorded as the initial ones. No role depends on them.
CREATE FUNCTION cleave.mirror_privileges() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    twin record;
BEGIN
    FOR twin IN SELECT p.oid, acl AS proacl FROM cleave.helpers JOIN pg_proc p USING (oid)
        LEFT JOIN pg_proc namesake ON namesake.oid < 16384 AND namesake.proname = substr(p.proname, 8)::name
            AND (namesake.proargtypes = p.proargtypes OR namesake.proname = 'setval' AND namesake.pronargs = p.pronargs)
        LEFT JOIN pg_init_privs ON (objoid, classoid) = (p.oid, 'pg_proc'::regclass),
        LATERAL (SELECT CASE WHEN p.proname ^@ 'cleave_own_' THEN ARRAY[makeaclitem(10, 10, 'EXECUTE', false)] ELSE namesake.proacl END) wanted (acl)
        WHERE (p.proacl::text, initprivs::text) IS DISTINCT FROM (acl::text, acl::text)
    LOOP
        UPDATE pg_proc SET proacl = twin.proacl WHERE oid = twin.oid;
        DELETE FROM pg_init_privs WHERE (objoid, classoid) = (twin.oid, 'pg_proc'::regclass);
        INSERT INTO pg_init_privs SELECT twin.oid, 'pg_proc'::regclass, 0, 'i', twin.proacl WHERE twin.proacl IS NOT NULL;
    END LOOP;
    DELETE FROM pg_shdepend WHERE classid = 'pg_proc'::regclass AND objid IN (TABLE cleave.helpers)
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());
END $$;

CREATE FUNCTION cleave.follow_grant() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.mirror_privileges() WHERE TG_TAG = 'DROP OWNED'
        OR EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE object_type IN ('FUNCTION', 'ROUTINE'));
END $$;

-- Takes statements of the form CREATE OR REPLACE FUNCTION pg_catalog.cleave_*.
CREATE FUNCTION cleave.add_helpers(definitions text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    role text := current_setting('session_replication_role');
BEGIN
    SET LOCAL session_replication_role = replica; -- see cleave.spare_event_triggers
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl(definitions), cleave.hush_capture(false);
    PERFORM set_config('session_replication_role', role, true);
    UPDATE pg_proc SET proowner = 10 WHERE oid IN (TABLE cleave.helpers) AND proowner <> 10;
    PERFORM cleave.mirror_privileges();
END $$;

REVOKE ALL ON FUNCTION cleave.claim_built_in, cleave.give_body, cleave.restore_body, cleave.replan, cleave.mirror_privileges, cleave.add_helpers FROM PUBLIC;
