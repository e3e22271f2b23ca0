-- In the first store: the shapes of statement and transaction that routers have seen use more than one table.
CREATE TABLE cleave.traffic (
    id         text PRIMARY KEY,           -- a digest of the pattern
    pattern    jsonb  NOT NULL,            -- traffic.Pattern; it holds no values
    count      bigint NOT NULL,
    first_seen timestamptz NOT NULL,
    last_seen  timestamptz NOT NULL DEFAULT now(),
    held_ms    float8 NOT NULL DEFAULT 0   -- how long a hot statement has had its rows of late
) WITH (fillfactor = 50);
CREATE INDEX traffic_hot ON cleave.traffic (id) WHERE pattern ? 'hot';

-- This backend's recent uses of the application's relations. A router compares them around a statement with dynamic SQL. Queried says that
-- the transaction has read one other than for a foreign key, which takes another lock. What DDL has locked is left out, since routers repeat that.
-- The client may have no right to read the catalog.
CREATE FUNCTION cleave.used_relations() RETURNS TABLE (name text, reads bigint, writes bigint, queried boolean)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH counts AS (
        SELECT coalesce(i.indrelid, c.oid) AS relation, sum(n.reads)::bigint AS reads, sum(n.writes)::bigint AS writes
        FROM pg_class c, LATERAL (
            SELECT CASE c.relkind WHEN 'S' THEN pg_stat_get_xact_blocks_fetched(c.oid) ELSE pg_stat_get_xact_numscans(c.oid) END AS reads,
                pg_stat_get_xact_tuples_inserted(c.oid) + pg_stat_get_xact_tuples_updated(c.oid) + pg_stat_get_xact_tuples_deleted(c.oid) AS writes OFFSET 0) n
        LEFT JOIN LATERAL (SELECT indrelid FROM pg_index WHERE indexrelid = c.oid AND n.reads > 0 OFFSET 0) i ON true
        WHERE c.oid >= 16384 AND n.reads + n.writes > 0 GROUP BY 1),
    locks AS (SELECT relation, array_agg(mode) AS modes FROM pg_locks WHERE pid = pg_backend_pid() AND mode <> 'SIReadLock' GROUP BY 1)
    SELECT format('%s.%I', c.relnamespace::regnamespace, c.relname), u.reads, u.writes, coalesce('AccessShareLock' = ANY (modes), false)
    FROM counts u LEFT JOIN locks USING (relation), LATERAL (SELECT * FROM pg_class WHERE oid = u.relation OFFSET 0) c
    WHERE c.relkind IN ('r', 'm', 'S') AND c.relpersistence <> 't' AND c.relnamespace <> 'cleave'::regnamespace
        AND (modes <@ '{AccessShareLock,RowShareLock,RowExclusiveLock}') IS NOT FALSE;
END $$;

-- The permanent relations and functions that the session's temporary relations depend on, by themselves or by a query, default, trigger or constraint.
CREATE FUNCTION cleave.temporary_uses(OUT dependent oid, OUT used oid, OUT is_function boolean) RETURNS SETOF record
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF pg_my_temp_schema() = 0 THEN
        RETURN;
    END IF;
    RETURN QUERY SELECT d.objid, d.refobjid, d.refclassid = 'pg_proc'::regclass
    FROM pg_depend own,
        LATERAL (SELECT own.classid, own.objid UNION SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (own.classid, own.objid)) part,
        LATERAL (SELECT * FROM pg_depend WHERE (classid, objid) = (part.classid, part.objid) OFFSET 0) d
    WHERE (own.refclassid, own.refobjid, own.classid) = ('pg_namespace'::regclass, pg_my_temp_schema(), 'pg_class'::regclass)
        AND d.refclassid IN ('pg_class'::regclass, 'pg_proc'::regclass) AND d.refobjid <> own.objid;
END $$;
