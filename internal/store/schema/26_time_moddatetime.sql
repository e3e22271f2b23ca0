-- The extension moddatetime is an updated_at trigger in C, which reads its store's own time. Outside the first store it gets a source
-- that calls now(), with the same errors. Unlike the extension it rounds to the column's precision, as the relay and joins would.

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
            SELECT atttypid INTO stamp FROM pg_attribute WHERE attrelid = TG_RELID AND attname = TG_ARGV[0]::name AND attnum > 0;
            IF NOT FOUND THEN
                RAISE triggered_action_exception USING MESSAGE = format('"%s" has no attribute "%s"', TG_TABLE_NAME, TG_ARGV[0]);
            ELSIF stamp.atttypid NOT IN ('timestamp'::regtype, 'timestamptz'::regtype) THEN
                RAISE triggered_action_exception USING MESSAGE = format('attribute "%s" of "%s" must be type TIMESTAMP or TIMESTAMPTZ', TG_ARGV[0], TG_TABLE_NAME);
            END IF;
            RETURN jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[0], now()));
        END $source$;
BEGIN
    PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %L', oid::regprocedure, source))
    FROM pg_proc WHERE proname = 'moddatetime' AND pg_has_role(proowner, 'USAGE')
        AND (probin = '$libdir/moddatetime' AND NOT (SELECT first FROM cleave.meta) OR prosrc ^@ 'BEGIN RETURN pg_catalog.jsonb_populate_record(NEW, '); -- as up to format 8
END $$;
REVOKE ALL ON FUNCTION cleave.share_moddatetime FROM PUBLIC;
