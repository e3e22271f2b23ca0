-- Lists the prepared transactions on lines of their own, after a line with a snapshot that was taken later than the list.
CREATE FUNCTION cleave.list_prepared() RETURNS text LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    names text;
BEGIN
    SELECT string_agg(gid, E'\n') INTO names FROM pg_prepared_xact();
    RETURN (SELECT concat_ws(E'\n', pg_current_snapshot(), names));
END $$;
