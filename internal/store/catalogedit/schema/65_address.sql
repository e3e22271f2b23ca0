-- A store's client is a router, so inet_client_addr() and inet_client_port() would describe that, and current_query() its text. The first store's definitions
-- are never changed. So once stored code asks, the built-in functions themselves are given a body.

-- Policies trust the address, so it is signed like the time.
CREATE FUNCTION cleave.set_client(given text, address inet, port int, query text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    client text := host(address) || ' ' || port;
BEGIN
    PERFORM cleave.require_token(given);
    IF NOT cleave.has_body('inet_client_addr()') THEN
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
        PERFORM cleave.doom('0A000', 'this store has not been told the client''s address', -- unsupported.ClientAddress
            'Call inet_client_addr() or inet_client_port() outside any procedure that commits, and not after RESET ALL.');
    END IF;
    RETURN substr(setting, 65);
END $$;

-- Is null if the store has not been told.
CREATE FUNCTION cleave.client_query() RETURNS text LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT nullif(substr(setting, 65), '') FROM current_setting('cleave.query', true) setting
    WHERE left(setting, 64) = cleave.time_signature('query ' || substr(setting, 65))
$$;

-- The new bodies name nothing in this schema, so they go on working without it.
CREATE FUNCTION cleave.share_client() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.has_body('inet_client_addr()') THEN
        RETURN;
    ELSIF cleave.claim_built_in('inet_client_addr()') THEN
        PERFORM cleave.add_helpers(format('CREATE OR REPLACE FUNCTION pg_catalog.cleave_%1$s() RETURNS text LANGUAGE plpgsql STABLE PARALLEL RESTRICTED '
            'AS ''BEGIN RETURN cleave.%1$s(); END''', name))
        FROM unnest('{client,client_query}'::text[]) name;
        PERFORM cleave.give_body('current_query()',
            'SELECT CASE WHEN pg_catalog.current_setting(''cleave.router'', true) IS NULL THEN pg_catalog.current_query() '
            'ELSE coalesce(pg_catalog.cleave_client_query(), pg_catalog.current_query()) END');
        PERFORM cleave.give_body(built_in, format(
            'SELECT CASE WHEN pg_catalog.current_setting(''cleave.router'', true) IS NULL THEN pg_catalog.%s '
            'ELSE pg_catalog.split_part(pg_catalog.cleave_client(), '' '', %s)::pg_catalog.%s END', built_in, part, type))
        FROM (VALUES ('inet_client_addr()'::regprocedure, 1, 'inet'), ('inet_client_port()', 2, 'int4')) v (built_in, part, type);
        PERFORM cleave.replan();
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.share_client FROM PUBLIC;
