-- Lists the prepared transactions on lines of their own, after a line with a snapshot that was taken later than the list.
CREATE FUNCTION cleave.list_prepared() RETURNS text LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names text;
BEGIN
    SELECT string_agg(gid, E'\n') INTO names FROM pg_prepared_xact()
    WHERE (pg_identify_object_as_address('pg_database'::regclass, dbid, 0)).object_names[1] = current_database(); -- as in cleave.listing
    RETURN (SELECT concat_ws(E'\n', pg_current_snapshot(), names));
END $$;

-- For a read that relies on a unique key, which DDL on a direct connection may just have dropped. It is called immutable so that the
-- planner runs it, and the result lasts until the table changes.
CREATE FUNCTION cleave.is_enforced(index text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass(index) AND indisunique AND indisvalid);
END $$;
