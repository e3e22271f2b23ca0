-- Sequences, large objects, LOCK and COPY TO need neither a plan nor a trigger, so no guard sees them. But PostgreSQL counts
-- each use, even one that fails or is rolled back. A router compares the counts around a statement that it cannot see into.

CREATE VIEW cleave.unsealed_uses AS
SELECT relation, sum(uses)::bigint AS uses FROM (
    SELECT seqrelid, pg_stat_get_xact_blocks_fetched(seqrelid) FROM pg_sequence
    UNION ALL
    SELECT stxrelid, pg_stat_get_xact_numscans(stxrelid) + cardinality(array_positions(ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid()
        AND current_setting('cleave.counts_locks', true) IN ('strong', 'all')
        AND (current_setting('cleave.counts_locks', true) = 'all' OR mode NOT IN ('AccessShareLock', 'SIReadLock')
            AND (mode NOT IN ('RowShareLock', 'RowExclusiveLock') OR current_setting('cleave.defined', true) IS DISTINCT FROM 'on')
            AND (mode <> 'ShareLock' OR current_setting('cleave.indexed', true) IS DISTINCT FROM 'on'))), stxrelid)) -- IF NOT EXISTS leaves that lock, and no record of DDL
    FROM pg_statistic_ext WHERE stxnamespace = 'cleave'::regnamespace AND NOT starts_with(stxname, 'sequence_')
    UNION ALL
    SELECT 'pg_largeobject'::regclass, pg_stat_get_xact_numscans('pg_largeobject_metadata_oid_index'::regclass)
    UNION ALL -- the tables in which extensions keep the application's data
    SELECT t, pg_stat_get_xact_numscans(t) + pg_stat_get_xact_tuples_inserted(t)
        + (SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0)::bigint FROM pg_index WHERE indrelid = t)
    FROM pg_extension, unnest(extconfig) t WHERE extname <> 'postgis'
) u (relation, uses) WHERE uses > 0 GROUP BY 1;

-- Takes which locks to count: none, strong or all. They cost far more to count than the rest, and a look at a table's definition takes a weak one too.
CREATE FUNCTION cleave.count_uses(token text, locks text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    PERFORM cleave.require_token(token), cleave.count_reads(token), set_config('cleave.counts_locks', locks, true);
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE feature_not_supported USING MESSAGE = 'cleave cannot see which sequences dynamic SQL uses while track_counts is off'; -- unsupported.Setting
    END IF;
    PERFORM set_config('cleave.uses', (SELECT coalesce(jsonb_object_agg(relation, uses), '{}')::text FROM cleave.unsealed_uses), true);
END $$;

-- Says whether the running statement has run DDL.
CREATE FUNCTION cleave.has_altered() RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.is_broadcast() OR EXISTS (SELECT FROM cleave.hidden_ddl)
$$;

-- Says whether it has itself changed a relation's definition, for which PostgreSQL reads it.
CREATE FUNCTION cleave.is_being_altered(rel oid) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.has_altered() AND EXISTS (
        SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = rel AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock'))
$$;

-- Refuses what has been used since cleave.count_uses and is another store's. Whoever has used a sequence enters its group,
-- so that a flip hands over no value from before that.
CREATE FUNCTION cleave.confirm_uses(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    before jsonb := nullif(current_setting('cleave.uses', true), '');
    used   record;
BEGIN
    PERFORM cleave.require_token(token);
    FOR used IN
        SELECT c.* FROM cleave.unsealed_uses u, LATERAL (
            SELECT oid, relkind, coalesce((SELECT group_id FROM cleave.members WHERE relation = coalesce(pg_partition_root(oid), oid)), 0) AS grp
            FROM pg_class WHERE oid = u.relation AND relpersistence <> 't' AND relnamespace <> 'cleave'::regnamespace OFFSET 0) c
        WHERE uses > coalesce((before ->> u.relation::text)::bigint, 0) AND u.relation <> 'pg_transform'::regclass
    LOOP
        IF cleave.owns(used.grp) THEN
            PERFORM cleave.enter(used.grp) WHERE used.relkind = 'S' AND used.grp <> 0;
        ELSIF NOT (cleave.is_being_altered(used.oid) OR cleave.alters_shell()) THEN
            PERFORM cleave.exhaust_sequences() WHERE NOT current_setting('transaction_read_only')::boolean; -- after a setval
            PERFORM cleave.refuse_use(used.grp, CASE used.oid WHEN 'pg_largeobject'::regclass THEN 'large objects' ELSE used.oid::regclass::text END);
        END IF;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.has_altered, cleave.is_being_altered FROM PUBLIC;
