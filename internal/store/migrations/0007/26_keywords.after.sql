-- Earlier formats took some variables for keywords, missed some keywords, and left domains' checks alone.
DO $$
BEGIN
    IF (SELECT first FROM cleave.meta) THEN
        RETURN;
    END IF;
    PERFORM set_config('search_path', 'pg_catalog, pg_temp', true), set_config('check_function_bodies', 'off', true),
        set_config('extra_float_digits', '3', true), set_config('DateStyle', 'ISO', true), set_config('IntervalStyle', 'postgres', true);
    PERFORM cleave.define_again(cleave.unshared(pg_get_functiondef(p.oid)), proargdefaults::text) FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace
    WHERE nspname !~ '^(pg_|cleave$)' AND cleave.unshared(prosrc) <> prosrc;
    PERFORM cleave.share_time('{}');
END $$;
