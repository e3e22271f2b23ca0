-- The application's login triggers tell a router's pooled connection by the setting cleave.pooled, which any client could give. So such
-- a connection also gives a random cleave.pass, for which a connection of cleave's own holds a lock until the login is over.

CREATE FUNCTION cleave.pass_key(pass text) RETURNS bigint LANGUAGE sql STABLE
RETURN ('x' || left(encode(sha256(convert_to(pass, 'UTF8')), 'hex'), 16))::bit(64)::bigint;

CREATE FUNCTION cleave.check_pass() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('cleave.pooled', true) <> '' THEN
        PERFORM set_config('cleave.pooled', 'off', false) WHERE NOT EXISTS (
            SELECT FROM pg_locks l, pg_stat_get_activity(l.pid) a JOIN pg_roles r ON r.oid = a.usesysid
            WHERE locktype = 'advisory' AND objsubid = 1 AND a.pid = l.pid AND rolsuper
                AND classid::bigint << 32 | objid::bigint = cleave.pass_key(current_setting('cleave.pass', true)));
    END IF;
END $$;

-- Logins pay for that check only once a function asks for the setting. Triggers fire by name, and this one must be the first.
CREATE FUNCTION cleave.check_passes(functions oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('server_version_num')::int >= 170000 AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '!cleave_login')
        AND EXISTS (SELECT FROM pg_proc WHERE oid = ANY (functions) AND pronamespace NOT IN ('cleave'::regnamespace, 'pg_catalog'::regnamespace)
            AND strpos(prosrc, 'cleave.pooled') > 0)
    THEN
        CREATE EVENT TRIGGER "!cleave_login" ON login EXECUTE FUNCTION cleave.check_pass();
        ALTER EVENT TRIGGER "!cleave_login" ENABLE ALWAYS;
    END IF;
END $$;

CREATE FUNCTION cleave.follow_login_code() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.check_passes(ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands()));
END $$;

REVOKE ALL ON FUNCTION cleave.check_passes FROM PUBLIC;
