-- A store's client is a router, so inet_client_addr() and inet_client_port() would describe that, and current_query() its text. The first store's definitions
-- are never changed. So once stored code asks, the built-in functions themselves are given a body in SQL. The planner puts that in
-- the place of each call, and leaves the call within it, which PostgreSQL runs by its OID as the function in C.

-- Policies trust the address, so it is signed like the time.
CREATE FUNCTION cleave.set_client(given text, address inet, port int, query text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    client text := host(address) || ' ' || port;
BEGIN
    PERFORM cleave.require_token(given);
    IF NOT cleave.shares_client() THEN
        RAISE serialization_failure USING MESSAGE = 'a store is not yet ready to be told the client''s address', HINT = 'Run the transaction again.';
    END IF;
    PERFORM set_config('cleave.client', cleave.time_signature('client ' || client) || client, true),
        set_config('cleave.query', cleave.time_signature('query ' || query) || query, true);
END $$;

CREATE FUNCTION cleave.client() RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    setting text := current_setting('cleave.client', true);
BEGIN
    IF left(setting, 64) IS DISTINCT FROM coalesce(cleave.time_signature('client ' || substr(setting, 65)), 'none') THEN
        PERFORM cleave.doom('0A000', 'this store has not been told the client''s address',
            'Call inet_client_addr() or inet_client_port() outside any procedure that commits, and not after RESET ALL.');
    END IF;
    RETURN substr(setting, 65);
END $$;

-- Is null if the store has not been told.
CREATE FUNCTION cleave.client_query() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT nullif(substr(setting, 65), '') FROM current_setting('cleave.query', true) setting
    WHERE left(setting, 64) = cleave.time_signature('query ' || substr(setting, 65))
$$;

CREATE FUNCTION cleave.shares_client() RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.pg_get_functiondef('pg_catalog.inet_client_addr'::regproc) LIKE '%cleave.router%';

-- The new bodies name nothing in this schema, so they go on working without it.
CREATE FUNCTION cleave.share_client() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.shares_client() THEN
        RETURN;
    END IF;
    PERFORM FROM pg_proc WHERE oid = 'inet_client_addr'::regproc AND prosrc = proname FOR UPDATE;
    IF FOUND THEN
        SET LOCAL session_replication_role = replica; -- see cleave.spare_event_triggers
        PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION pg_catalog.cleave_%1$s() RETURNS text LANGUAGE plpgsql STABLE PARALLEL RESTRICTED '
            'AS ''BEGIN RETURN cleave.%1$s(); END''; ALTER FUNCTION pg_catalog.cleave_%1$s OWNER TO %2$s', name, 10::regrole)) -- so that cleave's user can be dropped
        FROM unnest('{client,client_query}'::text[]) name;
        UPDATE pg_proc SET proacl = NULL -- pg_dump would print any default privileges
        WHERE oid IN (to_regproc('pg_catalog.cleave_client'), to_regproc('pg_catalog.cleave_client_query'));
        UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'), prosrc =
            'SELECT CASE WHEN pg_catalog.current_setting(''cleave.router'', true) IS NULL THEN pg_catalog.current_query() '
            'ELSE coalesce(pg_catalog.cleave_client_query(), pg_catalog.current_query()) END'
        WHERE oid = 'current_query'::regproc;
        UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'), prosrc = format(
            'SELECT CASE WHEN pg_catalog.current_setting(''cleave.router'', true) IS NULL THEN pg_catalog.%s() '
            'ELSE pg_catalog.split_part(pg_catalog.cleave_client(), '' '', %s)::pg_catalog.%s END', proname, part, type)
        FROM (VALUES ('inet_client_addr'::regproc, 1, 'inet'), ('inet_client_port', 2, 'int4')) v (built_in, part, type) WHERE oid = built_in;
        UPDATE pg_namespace SET nspname = nspname WHERE nspname = 'cleave'; -- so that every connection plans anew
    END IF;
END $$;

-- Comes before cleave is removed, and puts back every built-in function that it has given a body.
CREATE FUNCTION cleave.release_built_ins() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.release_setval(), cleave.release_recalls();
    IF cleave.shares_client() THEN
        UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'internal'), prosrc = proname
        WHERE oid IN ('inet_client_addr'::regproc, 'inet_client_port'::regproc, 'current_query'::regproc);
        PERFORM cleave.run_own_ddl('DROP FUNCTION pg_catalog.cleave_client, pg_catalog.cleave_client_query');
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.release_built_ins, cleave.shares_client, cleave.share_client FROM PUBLIC;
