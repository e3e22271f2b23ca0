-- Opens a cursor under the snapshot of the calling statement. Its constants may have come from cleave.exact_text.
CREATE FUNCTION cleave.open_cursor(c refcursor, query text, arguments text[]) RETURNS void LANGUAGE plpgsql STABLE
SET array_nulls = on SET xmloption = content SET client_min_messages = warning AS $$
BEGIN
    OPEN c NO SCROLL FOR EXECUTE query USING arguments;
END $$;

-- Lets a STABLE function run EXPLAIN.
CREATE FUNCTION cleave.value_of(query text, arguments text[], OUT value text) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE query INTO value USING arguments;
END $$;
