-- cleave.maintain changes the catalog's rows of a table's functions while it runs. DDL on a function takes no lock before it reads
-- that row, and fails if another transaction then commits a change. So the two take turns, by the function's name.

CREATE FUNCTION cleave.keep_function_ddl_out(functions oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(1668050485, hashtext(proname)) FROM pg_proc WHERE oid = ANY (functions) ORDER BY oid;
END $$;
REVOKE ALL ON FUNCTION cleave.keep_function_ddl_out FROM PUBLIC;

-- The command has yet to be parsed, so this waits for each function that its text may name and a table may use.
CREATE FUNCTION cleave.await_turn_for_function() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    command text;
BEGIN
    IF EXISTS (SELECT FROM cleave.authority WHERE state <> 'owner' OR peer <> '') AND NOT cleave.is_hushed() THEN
        command := lower(coalesce(nullif(cleave.call_stack(), ''), current_query()));
        PERFORM pg_advisory_xact_lock_shared(1668050485, hashtext(proname)) FROM pg_proc
        WHERE oid >= 16384 AND pronamespace <> 'cleave'::regnamespace AND CASE WHEN strpos(command, lower(proname)) > 0
            THEN command ~ ('(^|\W)' || regexp_replace(lower(proname), '\W', '.', 'g') || '($|\W)') END
            AND EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = ('pg_proc'::regclass, pg_proc.oid)
                AND classid NOT IN ('pg_proc'::regclass, 'pg_trigger'::regclass, 'pg_rewrite'::regclass) OFFSET 0)
        ORDER BY oid;
    END IF;
END $$;
