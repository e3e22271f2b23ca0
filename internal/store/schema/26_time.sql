-- One time for a transaction in every store. A router sets it here, and the built-in functions read it; see 26_clock.sql.
-- cleave's own code writes CURRENT_TIMESTAMP where it needs the store's own.

-- Policies and audit triggers trust now(), so a value of cleave.now is signed, and good for one transaction.
CREATE FUNCTION cleave.time_signature(micros text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN -- in SQL it would be planned anew for each statement
    RETURN (SELECT pg_catalog.encode(pg_catalog.sha256(pg_catalog.timestamptz_send(CURRENT_TIMESTAMP) OPERATOR(pg_catalog.||)
        pg_catalog.textsend(micros OPERATOR(pg_catalog.||) ' now ' OPERATOR(pg_catalog.||) key)), 'hex') FROM cleave.meta);
END $$;
REVOKE ALL ON FUNCTION cleave.time_signature FROM PUBLIC;

-- Setting is cleave.now or cleave.statement, and no moment clears it. Words says that the time types must heed it too.
CREATE FUNCTION cleave.set_time(given text, moment timestamptz, setting text DEFAULT 'cleave.now', words boolean DEFAULT false) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    micros text := (extract(epoch FROM moment) * 1000000)::bigint;
BEGIN
    PERFORM cleave.require_token(given);
    -- The first look for a helper also brings this backend's caches and plans up to date.
    IF to_regproc(CASE WHEN words THEN 'pg_catalog.cleave_own_cstring' ELSE 'pg_catalog.cleave_time' END) IS NULL THEN
        RAISE serialization_failure USING MESSAGE = 'a store is not yet ready to be told the time', HINT = 'Run the transaction again.';
    END IF;
    setting := set_config(setting, coalesce(cleave.time_signature(micros) || micros, ''), true);
END $$;

-- A procedure that commits outlasts any signature. Its portal was made by the message that began its first transaction.
-- A parallel worker has no portal, and knows only when the next message came.
CREATE FUNCTION cleave.time_of_call() RETURNS timestamptz LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN coalesce((SELECT creation_time FROM pg_cursors WHERE name = ''), (SELECT query_start FROM pg_stat_get_activity(pg_backend_pid())), CURRENT_TIMESTAMP);
END $$;
REVOKE ALL ON FUNCTION cleave.time_of_call FROM PUBLIC;

-- To sign costs more than a trigger does. So a batch vouches for its times by a role that only a superuser can give a session.
CREATE FUNCTION cleave.signed_time(setting text) RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN starts_with(setting, '+') AND current_setting('session_replication_role') = 'local'
    THEN timestamptz 'epoch' + setting::bigint * interval '1 microsecond'
    WHEN setting = 'call' THEN cleave.time_of_call()
    WHEN left(setting, 64) = cleave.time_signature(substr(setting, 65))
    THEN timestamptz 'epoch' + substr(setting, 65)::bigint * interval '1 microsecond' ELSE CURRENT_TIMESTAMP END;

-- A time type reads 'now' and its like as the store's own time, so this writes another into the text. A router cannot tell the
-- type of every value that a statement casts, and any other passes through.
CREATE FUNCTION cleave.spelled(value text, moment timestamptz) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE STRICT
RETURN CASE WHEN value COLLATE "C" !~* 'now|day|tomorrow' THEN value COLLATE "C" ELSE
    regexp_replace(regexp_replace(regexp_replace(regexp_replace(value COLLATE "C",
        '(?<![a-z])now(?![a-z])', to_char(moment, 'YYYY-MM-DD HH24:MI:SS.USOF'), 'gi'),
        '(?<![a-z])today(?![a-z])', to_char(moment, 'Mon DD YYYY'), 'gi'),
        '(?<![a-z])tomorrow(?![a-z])', to_char(moment::date + 1, 'Mon DD YYYY'), 'gi'),
        '(?<![a-z])yesterday(?![a-z])', to_char(moment::date - 1, 'Mon DD YYYY'), 'gi') END;
CREATE FUNCTION cleave.spelled(value anyelement, moment timestamptz) RETURNS anyelement LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT $1';
