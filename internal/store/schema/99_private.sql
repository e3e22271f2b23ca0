-- This comes last, so that it finds every table and view. cleave.keep_private does the same for those that are made later.
DO $$ BEGIN
    PERFORM cleave.shut_out_readers(oid) FROM pg_catalog.pg_class WHERE relnamespace = 'cleave'::regnamespace;
END $$;
