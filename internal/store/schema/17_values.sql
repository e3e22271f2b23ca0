-- How a value crosses to another store unchanged. Most types print as text that reads back the same. These do not.

-- A type, and all that its values are made of.
CREATE FUNCTION cleave.type_parts(given oid) RETURNS SETOF oid LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY WITH RECURSIVE parts (part) AS (
            SELECT given
            UNION
            SELECT within FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
                VALUES (typelem), (typbasetype)
                UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
                UNION ALL SELECT rngsubtype FROM pg_range WHERE part IN (rngtypid, rngmultitypid)) w (within)
            WHERE within <> 0)
        TABLE parts;
END $$;

-- Changes with the fields of any composite type within a type, and so with the meaning of its values' text.
CREATE FUNCTION cleave.type_shape(given oid) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT md5(string_agg(concat_ws(' ', attrelid, attnum, atttypid), ',' ORDER BY attrelid, attnum))
    FROM cleave.type_parts(given) part, LATERAL (
        SELECT a.* FROM pg_type t JOIN pg_attribute a ON attrelid = typrelid AND attnum > 0 WHERE t.oid = part OFFSET 0) a
$$;

-- The labels of the enums within a type. A new one leaves the text of old values as it was, and a renamed one does not.
CREATE FUNCTION cleave.type_labels(given oid) RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT jsonb_object_agg(oid, enumlabel) FROM pg_enum WHERE enumtypid = ANY (ARRAY(SELECT cleave.type_parts(given)))
$$;

-- PostgreSQL prints a & (b & c) as a & b & c, which is another value. This reads the binary form, where each operator comes
-- before its operands and the right one first, and keeps every bracket.
CREATE FUNCTION cleave.print_tsquery(query tsquery) RETURNS text LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    bytes    bytea := tsquerysend(query);
    at       int := 4;
    size     int;
    items    text[] := '{}';
    operands text[] := '{}';
    item     text;
BEGIN
    WHILE at < length(bytes) LOOP
        IF get_byte(bytes, at) = 1 THEN
            size := position('\x00'::bytea IN substr(bytes, at + 4)) - 1;
            item := concat('''', regexp_replace(convert_from(substr(bytes, at + 4, size), pg_client_encoding()), E'[''\\\\]', E'\\&\\&', 'g'), ''':',
                repeat('*', get_byte(bytes, at + 2)),
                (SELECT string_agg(substr('DCBA', n + 1, 1), '') FROM generate_series(0, 3) n WHERE get_byte(bytes, at + 1) >> n & 1 = 1));
            item := rtrim(item, ':');
            at := at + 4 + size;
        ELSIF get_byte(bytes, at + 1) = 4 THEN
            item := format('<%s>', get_byte(bytes, at + 2) * 256 + get_byte(bytes, at + 3));
            at := at + 4;
        ELSE
            item := substr('!&|', get_byte(bytes, at + 1), 1);
            at := at + 2;
        END IF;
        items := item || items;
    END LOOP;
    FOREACH item IN ARRAY items LOOP
        operands := CASE left(item, 1)
            WHEN '''' THEN item || operands
            WHEN '!' THEN format('!(%s)', operands[1]) || operands[2:]
            ELSE format('(%s %s %s)', operands[2], item, operands[1]) || operands[3:] END;
    END LOOP;
    RETURN coalesce(operands[1], '');
END $$;

-- What to print in place of a value of the type, which %s stands for. Null says that nothing would read back the same.
CREATE FUNCTION cleave.printable(base oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT CASE
            WHEN base = 'xml'::regtype THEN '%s::pg_catalog.text' -- which keeps its declaration
            WHEN base = 'xml[]'::regtype THEN '%s::pg_catalog.text[]'
            WHEN base = 'tsquery'::regtype THEN 'cleave.print_tsquery(%s)'
            WHEN base < 10000 AND base <> 'tsquery[]'::regtype OR NOT EXISTS (
                SELECT FROM cleave.type_parts(base) part, LATERAL (SELECT typoutput FROM pg_type WHERE oid = part OFFSET 0) t
                WHERE (SELECT prosrc FROM pg_proc WHERE oid = typoutput) IN ('xml_out', 'tsqueryout', 'seg_out')) THEN '%s' END);
END $$;

-- Goes in the FROM list of a query that prints definitions. Their constants then read back the same in any session, but for
-- amounts of money and the nulls in arrays, which take cleave.read_constant. It lasts until the transaction's end.
CREATE FUNCTION cleave.print_exactly() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    SET LOCAL DateStyle = ISO;
    SET LOCAL IntervalStyle = postgres;
    SET LOCAL extra_float_digits = 3;
END $$;

CREATE FUNCTION cleave.read_constant(printed text, monetary text, of_type anyelement) RETURNS anyelement LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET array_nulls = on SET lc_monetary = 'C' AS $$
BEGIN
    PERFORM set_config('lc_monetary', monetary, true);
    RETURN printed;
END $$;
