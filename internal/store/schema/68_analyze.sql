-- The tables that ANALYZE takes when it names none, other than cleave's own. A partition comes with a root that the caller owns.
CREATE FUNCTION cleave.analyzable() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT string_agg(format('%s.%I', relnamespace::regnamespace, relname), ', ' ORDER BY oid) FROM pg_class c
    WHERE relkind IN ('r', 'm', 'p') AND relnamespace <> 'cleave'::regnamespace
        AND NOT pg_is_other_temp_schema(relnamespace) AND has_schema_privilege(relnamespace, 'USAGE')
        AND NOT (relispartition AND (SELECT pg_has_role(relowner, 'USAGE') FROM pg_class WHERE oid = pg_partition_root(c.oid)))
$$;

-- The placeholders that the transaction has analyzed, as code may after its own DDL. A partition comes with its parent.
CREATE FUNCTION cleave.analyzed_placeholders(token text) RETURNS text[] LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    SELECT cleave.require_token(token), pg_stat_clear_snapshot();
    WITH analyzed AS MATERIALIZED (
        SELECT stxrelid AS rel FROM pg_statistic_ext WHERE stxnamespace = 'cleave'::regnamespace
            AND pg_stat_get_last_analyze_time(stxrelid) >= (SELECT xact_start FROM pg_stat_get_activity(pg_backend_pid())) -- now() may be another store's
    )
    SELECT array_agg(DISTINCT rel::regclass::text) FROM analyzed
    WHERE rel IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'ShareUpdateExclusiveLock')
        AND NOT EXISTS (SELECT FROM pg_partition_ancestors(rel) a WHERE a <> rel AND a IN (TABLE analyzed))
$$;

-- Analyzes those of another store's placeholders that this one owns.
CREATE FUNCTION cleave.analyze_owned(token text, names text[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    rel regclass;
BEGIN
    PERFORM cleave.require_token(token);
    FOR rel IN SELECT relation FROM cleave.placements_in(ARRAY(SELECT to_regclass(name)::oid FROM unnest(names) name)) WHERE cleave.owns(group_id) LOOP
        EXECUTE format('ANALYZE %s', rel);
    END LOOP;
END $$;
