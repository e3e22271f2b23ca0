-- A router writes defaults that read the time into an INSERT that may run in the first store. This goes ahead of it, and fails if
-- a migration has changed one of them since, as it may while the INSERT waits for its lock.
CREATE FUNCTION cleave.require_defaults(relation regclass, defaults oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', relation);
    FOR i IN 1..cardinality(defaults) LOOP
        IF pg_describe_object('pg_attrdef'::regclass, defaults[i], 0) IS NULL THEN -- which goes by no snapshot
            RAISE serialization_failure USING MESSAGE = format('a default of %s has changed while the statement waited', relation),
                HINT = 'Run the transaction again.';
        END IF;
    END LOOP;
END $$;
