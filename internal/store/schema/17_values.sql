-- How a value crosses to another store unchanged. Only the text of listed types is trusted to read back the same.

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

-- Says whether the text of a base type's values reads back the same, is known not to, or has to be tried for each (null).
-- PostGIS leaves some bytes of its boxes and spheroids unset, so those cannot even be tried.
CREATE FUNCTION cleave.reads_back(t pg_type) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    functions text;
BEGIN
    IF t.oid < 10000 AND t.typname = ANY ('{bool, bytea, char, name, int2, int4, int8, float4, float8, numeric, money, text, varchar, bpchar, refcursor,
        date, time, timetz, timestamp, timestamptz, interval, uuid, json, jsonb, tsvector, bit, varbit, inet, cidr, macaddr, macaddr8,
        point, line, lseg, box, path, polygon, circle, oid, tid, xid, xid8, cid, pg_lsn, pg_snapshot, txid_snapshot, aclitem,
        regclass, regcollation, regconfig, regdictionary, regnamespace, regoperator, regprocedure, regrole, regtype}'::name[])
    THEN
        RETURN true;
    END IF;
    functions := concat((SELECT prosrc FROM pg_proc WHERE oid = t.typinput), '/', (SELECT prosrc FROM pg_proc WHERE oid = t.typoutput));
    RETURN CASE
        WHEN functions IN ('textin/textout', 'hstore_in/hstore_out', 'ltree_in/ltree_out', 'cube_in/cube_out',
            'LWGEOM_in/LWGEOM_out', 'geography_in/geography_out', 'RASTER_in/RASTER_out') THEN true
        WHEN split_part(functions, '/', 2) IN ('xml_out', 'tsqueryout', 'seg_out', 'BOX2D_out', 'BOX3D_out', 'ellipsoid_out') THEN false END;
END $$;

-- Prints a value of a type that is in doubt, and fails unless that reads back the same. The coalesce takes a domain off.
CREATE FUNCTION cleave.tried_print() RETURNS text LANGUAGE sql IMMUTABLE RETURN 'cleave.checked_text(coalesce(%s, NULL), true)';

-- What to print in place of a value of the type, which %s stands for. Null says that nothing would read back the same.
-- A value with a domain inside is not tried, since that would run the domain's checks.
CREATE FUNCTION cleave.printable(base oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE
        WHEN (SELECT base < 10000 AND cleave.reads_back(t) FROM pg_type t WHERE oid = base) THEN '%s'
        WHEN base = 'xml'::regtype THEN '%s::pg_catalog.text' -- which keeps its declaration
        WHEN base = 'xml[]'::regtype THEN '%s::pg_catalog.text[]'
        WHEN base = 'tsquery'::regtype THEN 'cleave.print_tsquery(%s)'
        ELSE (
            SELECT CASE WHEN bool_and(same IS TRUE) THEN '%s' WHEN bool_and(same IS NOT FALSE AND typtype <> 'd') THEN cleave.tried_print() END
            FROM cleave.type_parts(base) part, LATERAL (
                SELECT typtype, typtype <> 'b' OR typsubscript = 'array_subscript_handler'::regproc OR cleave.reads_back(t) AS same
                FROM pg_type t WHERE oid = part OFFSET 0) t) END;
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
