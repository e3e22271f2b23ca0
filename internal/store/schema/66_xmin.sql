-- Which of two rival uses each table's xmin has had in this store. See router/versions.
CREATE TABLE cleave.xmin_claims (
    relation regclass,
    pair     text,
    use      text NOT NULL,
    PRIMARY KEY (relation, pair)
);

-- It always writes, so its answer is durable. A table that is not committed yet has no rows to go wrong.
-- A table's first batch gets no answer while a statement runs that could read any xmin unchecked. See versions.UntilCommit.
CREATE FUNCTION cleave.claim_xmin(name text, wanted text, rival text, overriding boolean) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO cleave.xmin_claims AS held SELECT relation, least(wanted, rival), wanted FROM to_regclass(name) relation WHERE CASE
        WHEN relation IS NULL OR EXISTS (SELECT FROM cleave.xmin_claims c WHERE (c.relation, pair, use) = (to_regclass(name), least(wanted, rival), wanted))
        THEN false -- or all routers would queue for the row, each through a replicated write
        ELSE wanted <> 'batched' OR overriding OR NOT EXISTS (SELECT FROM pg_locks WHERE (locktype, classid, objsubid) = ('advisory', 1668050476, 2)) END
    ON CONFLICT (relation, pair) DO UPDATE SET use = CASE WHEN overriding THEN wanted ELSE held.use END;
    SELECT pg_logical_emit_message(true, 'cleave', '');
    SELECT to_regclass(name) IS NULL OR (SELECT use = wanted FROM cleave.xmin_claims WHERE (relation, pair) = (to_regclass(name), least(wanted, rival)));
$$;

-- Goes around xmin outside the first store, once the client has been told its transaction's id.
CREATE FUNCTION cleave.other_xmin(version anyelement) RETURNS anyelement LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF version::text IN (pg_current_xact_id_if_assigned()::xid::text, cleave.first_id()::xid::text) THEN
        PERFORM cleave.doom('0A000', 'the transaction''s id is the first store''s, and would not match the xmin of its rows in another', -- unsupported.Xmin
            'Keep the id in a column, and compare with that. If xmin is only a row''s version, list the table in row_versions.');
    END IF;
    RETURN version;
END $$;

-- Gives, for each table that this backend has lately read, its counts. A scan by ctid shows only in the pages, which an insert reads too.
-- That alone takes no reader's lock, and changes no row.
CREATE FUNCTION cleave.scanned_tables() RETURNS TABLE (name text, scans bigint, pages bigint) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE feature_not_supported USING MESSAGE = 'cleave cannot see which tables dynamic SQL reads while track_counts is off'; -- unsupported.Setting
    END IF;
    RETURN QUERY SELECT format('%s.%I', relnamespace::regnamespace, relname), pg_stat_get_xact_numscans(oid)
        + (SELECT coalesce(sum(pg_stat_get_xact_numscans(indexrelid)), 0)::bigint FROM pg_index WHERE indrelid = c.oid),
        CASE WHEN pg_stat_get_xact_tuples_inserted(oid) = 0 OR pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) > 0
            OR oid IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('AccessShareLock', 'RowShareLock'))
        THEN pg_stat_get_xact_blocks_fetched(oid) ELSE 0 END
    FROM pg_class c WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND (pg_stat_get_xact_blocks_fetched(oid) > 0 OR pg_stat_get_xact_numscans(oid) > 0);
END $$;

REVOKE ALL ON FUNCTION cleave.claim_xmin FROM PUBLIC;
