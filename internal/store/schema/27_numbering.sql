-- Each store numbers its catalog entries for itself, and clients know the first store's numbers. So a column that holds
-- such numbers stays there. Those of text search are allowed, since they are given and shown by name alone.

-- Returns the type of OID, if any, that a type's values hold.
CREATE FUNCTION cleave.numbering_type(given oid) RETURNS regtype LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT min(part) FROM cleave.type_parts(given) part
    WHERE part = ANY ('{oid,regclass,regcollation,regnamespace,regoper,regoperator,regproc,regprocedure,regrole,regtype}'::regtype[])
$$;

-- Refuses DDL that has given such a column to a table that is moving or has moved.
CREATE FUNCTION cleave.require_no_numbers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    c record;
BEGIN
    FOR c IN
        SELECT relation, attname, cleave.numbering_type(atttypid) AS type FROM cleave.placements_in(cleave.ddl_scope()),
            LATERAL (SELECT * FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND cleave.is_recent(xmin) OFFSET 0) a
        WHERE guarded AND kind <> 'm' AND (SELECT first FROM cleave.meta)
    LOOP
        IF c.type IS NOT NULL THEN
            RAISE feature_not_supported USING -- unsupported.StoreNumber
                MESSAGE = format('column %I of %s cannot hold values of type %s, because its group is moving or lives in another store', c.attname, c.relation, c.type),
                HINT = 'Store names as text, and data as bytea.';
        END IF;
    END LOOP;
END $$;

-- Stands around what a statement casts to a type such as regrole, whose numbers routers do not translate.
CREATE FUNCTION cleave.require_name(given text) RETURNS text LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF given ~ '^\s*\d+\s*$' THEN
        RAISE feature_not_supported USING MESSAGE = 'an OID would be looked up in another store than the catalog''s', -- unsupported.StoreNumber
            HINT = 'Give the object''s name, or ask the catalog in a statement of its own.';
    END IF;
    RETURN given;
END $$;
