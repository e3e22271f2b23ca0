-- The extension moddatetime is an updated_at trigger in C, which reads its store's own time. Outside the first store it gets a source
-- that calls now(), with the same errors.
--
-- The extension stores microseconds whatever the column's precision, and a copy of the row would round them. So a table with such a
-- stamp stays in the first store: check blocks its move, and DDL cannot give one to a table that has left or is leaving.

CREATE VIEW cleave.unrounded_stamps AS
SELECT tgrelid AS relation, attname, cleave.is_recent(t.xmin) OR cleave.is_recent(a.xmin) AS new
FROM pg_proc f JOIN pg_trigger t ON tgfoid = f.oid
JOIN pg_attribute a ON attrelid = tgrelid AND tgargs = convert_to(attname, current_setting('server_encoding')) || decode('00', 'hex')
WHERE proname = 'moddatetime' AND atttypid IN ('timestamp'::regtype, 'timestamptz'::regtype) AND atttypmod BETWEEN 0 AND 5;

-- It lets be what an earlier release has moved, or that store could not be upgraded. The trigger refuses its updates.
CREATE FUNCTION cleave.require_rounded_stamps() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stamp record;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_proc WHERE proname = 'moddatetime') OR NOT cleave.is_broadcast() OR NOT (SELECT first FROM cleave.meta) THEN
        RETURN;
    END IF;
    SELECT p.relation, attname INTO stamp FROM cleave.unrounded_stamps s, cleave.placements_in(ARRAY[s.relation]) p WHERE s.new AND guarded LIMIT 1;
    IF FOUND THEN
        RAISE feature_not_supported USING -- unsupported.TimeInDDL
            MESSAGE = format('moddatetime cannot stamp column %I, which has a precision, because table %s is moving or lives in another store', stamp.attname, stamp.relation),
            HINT = 'Give the column no precision.';
    END IF;
END $$;

CREATE FUNCTION cleave.share_moddatetime() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    source text := $source$
        DECLARE
            stamp record;
        BEGIN
            IF TG_LEVEL <> 'ROW' OR TG_WHEN <> 'BEFORE' OR TG_OP <> 'UPDATE' THEN
                RAISE internal_error USING MESSAGE = 'moddatetime: ' || CASE WHEN TG_LEVEL <> 'ROW' THEN 'must be fired for row'
                    WHEN TG_WHEN <> 'BEFORE' THEN 'must be fired before event' ELSE format('cannot process %s events', TG_OP) END;
            ELSIF TG_NARGS <> 1 THEN
                RAISE internal_error USING MESSAGE = format('moddatetime (%s): A single argument was expected', TG_TABLE_NAME);
            END IF;
            SELECT atttypid, atttypmod INTO stamp FROM pg_attribute WHERE attrelid = TG_RELID AND attname = TG_ARGV[0]::name AND attnum > 0;
            IF NOT FOUND THEN
                RAISE triggered_action_exception USING MESSAGE = format('"%s" has no attribute "%s"', TG_TABLE_NAME, TG_ARGV[0]);
            ELSIF stamp.atttypid NOT IN ('timestamp'::regtype, 'timestamptz'::regtype) THEN
                RAISE triggered_action_exception USING MESSAGE = format('attribute "%s" of "%s" must be type TIMESTAMP or TIMESTAMPTZ', TG_ARGV[0], TG_TABLE_NAME);
            ELSIF stamp.atttypmod BETWEEN 0 AND 5 THEN
                RAISE feature_not_supported USING HINT = 'Give the column no precision.', -- unsupported.TimeInDDL
                    MESSAGE = format('moddatetime cannot stamp column %I, which has a precision, because table %s lives in another store', TG_ARGV[0], TG_RELID::regclass);
            END IF;
            RETURN jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[0], now()));
        END $source$;
BEGIN
    PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L', oid::regprocedure, source))
    FROM pg_proc WHERE proname = 'moddatetime' AND pg_has_role(proowner, 'USAGE')
        AND (probin = '$libdir/moddatetime' AND NOT (SELECT first FROM cleave.meta)
            OR prosrc ~ 'RETURN (pg_catalog\.)?jsonb_populate_record\(NEW, ' AND prosrc <> source -- an earlier format's
                AND EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, pg_proc.oid, 'e')));
END $$;

CREATE FUNCTION cleave.release_moddatetime() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE c AS %L', p.oid::regprocedure, '$libdir/moddatetime'))
    FROM pg_proc p WHERE proname = 'moddatetime' AND prosrc ~ 'RETURN jsonb_populate_record\(NEW, jsonb_build_object\(TG_ARGV\[0\], ' AND prosrc ~ 'lives in another store';
END $$;
REVOKE ALL ON FUNCTION cleave.require_rounded_stamps, cleave.share_moddatetime, cleave.release_moddatetime FROM PUBLIC;
