-- Is advanced just before each COMMIT PREPARED: see xact.Listing.
CREATE SEQUENCE cleave.finishes;

-- The names of the prepared transactions, on lines of their own, between two readings of that count.
CREATE FUNCTION cleave.listing(OUT earlier bigint, OUT names text, OUT later bigint) LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    earlier := pg_sequence_last_value('cleave.finishes');
    SELECT string_agg(gid, E'\n') INTO names FROM pg_prepared_xact() WHERE strpos(gid, E'\n') = 0
        AND (pg_identify_object_as_address('pg_database'::regclass, dbid, 0)).object_names[1] = current_database(); -- a join would lock that catalog
    later := pg_sequence_last_value('cleave.finishes');
END $$;
