-- The application's login triggers tell a router's pooled connection by the setting cleave.pooled, which any client could give. So such
-- a connection also gives a random cleave.pass, for which a connection of cleave's own holds a lock until the login is over.

CREATE FUNCTION cleave.pass_key(pass text) RETURNS bigint LANGUAGE sql STABLE
RETURN ('x' || left(encode(sha256(convert_to(pass, 'UTF8')), 'hex'), 16))::bit(64)::bigint;

-- Triggers fire by name, so these are the first and the last.
CREATE FUNCTION cleave.add_login_trigger(first boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    name text := CASE WHEN first THEN '!cleave_login' ELSE '~cleave_login' END;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name) THEN
        EXECUTE format('CREATE EVENT TRIGGER %1$I ON login EXECUTE FUNCTION cleave.%2$s(); ALTER EVENT TRIGGER %1$I ENABLE ALWAYS',
            name, CASE WHEN first THEN 'check_pass' ELSE 'end_sparing' END);
    END IF;
END $$;

CREATE FUNCTION cleave.can_spare(function oid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.is_superuser() OR NOT EXISTS (SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = function AND lanname = 'plpgsql') THEN
        RETURN false;
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave login triggers', 0));
    PERFORM cleave.add_login_trigger(true), cleave.add_login_trigger(false);
    RETURN true;
END $$;

-- Logins pay for that check only once a function asks for the setting.
CREATE FUNCTION cleave.check_passes(functions oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('server_version_num')::int >= 170000 AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!cleave_login')
        AND EXISTS (SELECT FROM pg_proc WHERE oid = ANY (functions) AND pronamespace NOT IN ('cleave'::regnamespace, 'pg_catalog'::regnamespace)
            AND strpos(prosrc, 'cleave.pooled') > 0)
    THEN
        PERFORM cleave.add_login_trigger(true);
    END IF;
END $$;

CREATE FUNCTION cleave.follow_login_code() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.check_passes(ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands()));
END $$;

REVOKE ALL ON FUNCTION cleave.check_passes, cleave.add_login_trigger, cleave.can_spare FROM PUBLIC;
