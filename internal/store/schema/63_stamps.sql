-- A small read that spans stores compares a stamp of its tables, in place of the checks in 63_hold.sql.

-- The versions of the tables' rows in the catalogs, under the caller's snapshot, and their present files.
CREATE FUNCTION cleave.stamp(tables text[]) RETURNS text LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    stamp text;
    rel   oid;
BEGIN
    FOR i IN 1 .. cardinality(tables) LOOP
        rel := to_regclass(tables[i]);
        stamp := concat(stamp, (SELECT (xmin, pg_relation_filenode(oid)) FROM pg_class WHERE oid = rel), hash_array_extended(
            ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = rel UNION ALL SELECT xmin FROM pg_index WHERE indrelid = rel), 0));
    END LOOP;
    RETURN stamp;
END $$;

CREATE FUNCTION cleave.latest_stamp(tables text[]) RETURNS text LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT cleave.stamp(tables));
END $$;

-- For a query at READ COMMITTED that names the tables too. This is called immutable so that the planner runs it, and the result lasts until one of
-- them changes. The query's own snapshot could be from before its wait for that change.
CREATE FUNCTION cleave.planned_stamp(tables text[]) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN cleave.latest_stamp(tables);
END $$;
