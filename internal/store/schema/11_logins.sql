-- The application's login triggers tell a router's pooled connection by the setting cleave.pooled, which any client could give. So such
-- a connection also gives a random cleave.pass, for which a connection of cleave's own holds a lock until the login is over.

CREATE FUNCTION cleave.pass_key(pass text) RETURNS bigint LANGUAGE sql STABLE
RETURN ('x' || left(encode(sha256(convert_to(pass, 'UTF8')), 'hex'), 16))::bit(64)::bigint;

-- A pass can name the functions of triggers that write, and do not ask for that setting. PostgreSQL has listed a login's triggers before
-- it fires the first. So those functions are empty from the first to the last, which no other transaction sees.
CREATE FUNCTION cleave.spared_functions() RETURNS oid[] LANGUAGE sql STABLE
RETURN CASE WHEN current_setting('cleave.pooled', true) = 'on' THEN (string_to_array(current_setting('cleave.pass', true), ':'))[2:]::oid[] END;

CREATE FUNCTION cleave.empty_source() RETURNS text LANGUAGE sql IMMUTABLE RETURN 'BEGIN END -- cleave spares ';

CREATE FUNCTION cleave.check_pass() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('cleave.pooled', true) <> '' THEN
        PERFORM set_config('cleave.pooled', 'off', false) WHERE NOT EXISTS (
            SELECT FROM pg_locks l, pg_stat_get_activity(l.pid) a JOIN pg_roles r ON r.oid = a.usesysid
            WHERE locktype = 'advisory' AND objsubid = 1 AND a.pid = l.pid AND rolsuper
                AND classid::bigint << 32 | objid::bigint = cleave.pass_key(current_setting('cleave.pass', true)));
    END IF;
    IF cleave.spared_functions() <> '{}' AND current_setting('transaction_read_only') = 'off' THEN -- or they can write nothing
        IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = '~cleave_login' AND evtenabled = 'A') THEN
            RAISE feature_not_supported USING MESSAGE = 'a router cannot log in while the event trigger ~cleave_login is disabled';
        END IF;
        UPDATE pg_proc SET prosrc = cleave.empty_source() || encode(convert_to(prosrc, 'UTF8'), 'hex') WHERE oid = ANY (cleave.spared_functions());
    END IF;
END $$;

CREATE FUNCTION cleave.end_sparing() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    spared oid;
BEGIN -- by no setting, which a trigger in between could have changed
    FOR spared IN SELECT oid FROM pg_proc WHERE pg_current_xact_id_if_assigned() IS NOT NULL
        AND oid >= 16384 AND xmin = pg_current_xact_id_if_assigned()::xid AND prosrc ^@ cleave.empty_source()
    LOOP
        UPDATE pg_proc SET prosrc = convert_from(decode(replace(prosrc, cleave.empty_source(), ''), 'hex'), 'UTF8') WHERE oid = spared;
    END LOOP;
END $$;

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

REVOKE ALL ON FUNCTION cleave.check_passes, cleave.spared_functions, cleave.empty_source, cleave.add_login_trigger, cleave.can_spare FROM PUBLIC;
