-- Earlier formats repeated a function's DDL in the first store with cleave.now() in it, and no backup with that restores.
-- For a moment, cleave.time_readers is made to list the definitions that call cleave's clocks in place of PostgreSQL's.
DO $$
DECLARE
    usual      text := pg_get_functiondef('cleave.reads_time'::regproc);
    definition text;
BEGIN
    IF NOT (SELECT first FROM cleave.meta) THEN
        RETURN;
    END IF;
    PERFORM set_config('search_path', 'pg_catalog, pg_temp', true), set_config('check_function_bodies', 'off', true),
        set_config('extra_float_digits', '3', true), set_config('DateStyle', 'ISO', true), set_config('IntervalStyle', 'postgres', true);
    EXECUTE format('CREATE OR REPLACE FUNCTION cleave.reads_time(tree text) RETURNS boolean LANGUAGE sql RETURN tree ~ %L', (
        SELECT format(':funcid (%s) ', string_agg(oid::text, '|')) FROM pg_proc
        WHERE pronamespace = 'cleave'::regnamespace AND cleave.unshared(oid::regprocedure::text) <> oid::regprocedure::text));
    FOR definition IN
        SELECT original FROM cleave.time_readers(ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384)) WHERE cleave.checked_constant(trees) IS NULL
        UNION
        SELECT pg_get_functiondef(p.oid) FROM pg_proc p JOIN pg_language l ON l.oid = prolang JOIN pg_namespace n ON n.oid = pronamespace
        WHERE lanname IN ('sql', 'plpgsql') AND nspname !~ '^(pg_|cleave$)' AND cleave.unshared(prosrc) <> prosrc AND proargdefaults IS NULL
    LOOP
        CONTINUE WHEN cleave.unshared(definition) = definition;
        BEGIN
            PERFORM cleave.run_own_ddl(cleave.unshared(definition));
        EXCEPTION WHEN insufficient_privilege OR invalid_table_definition THEN -- it is no reason to stay on the old version
            RAISE WARNING 'could not take cleave''s clock out of a definition (%): %', SQLERRM, definition;
        END;
    END LOOP;
    EXECUTE usual;
END $$;
