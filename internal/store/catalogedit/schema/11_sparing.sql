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
            RAISE feature_not_supported USING MESSAGE = 'a router cannot log in while the event trigger ~cleave_login is disabled'; -- unsupported.Unwatched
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

REVOKE ALL ON FUNCTION cleave.spared_functions, cleave.empty_source FROM PUBLIC;
