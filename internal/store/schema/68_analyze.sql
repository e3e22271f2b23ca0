-- The tables that ANALYZE takes when it names none, other than cleave's own. A partition comes with a root that the caller owns.
CREATE FUNCTION cleave.analyzable() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT string_agg(format('%s.%I', relnamespace::regnamespace, relname), ', ' ORDER BY oid) FROM pg_class c
    WHERE relkind IN ('r', 'm', 'p') AND relnamespace <> 'cleave'::regnamespace
        AND NOT pg_is_other_temp_schema(relnamespace) AND has_schema_privilege(relnamespace, 'USAGE')
        AND NOT (relispartition AND (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = pg_partition_root(c.oid)))
$$;
