-- Tells the indexes that a copy has suspended from those whose concurrent build failed. Both are unfinished in pg_index,
-- but the copy must build the first kind, and the second must stay invalid in every store.

CREATE TABLE cleave.suspended (indexrelid oid PRIMARY KEY, indrelid oid NOT NULL);

-- Stops the upkeep of a table's indexes until each is reindexed. Unlike a dropped index, a suspended one keeps its
-- place in the schema, so DDL means the same here as in the other stores. For that it stays valid, or a foreign key could not be
-- declared against it, and ATTACH PARTITION would make another. Queries on the table must turn index scans off.
CREATE FUNCTION cleave.suspend_indexes(rel oid) RETURNS void LANGUAGE sql AS $$
    WITH changed AS (
        UPDATE pg_catalog.pg_index SET indisready = false WHERE indrelid = rel AND indisready AND indisvalid
        RETURNING indexrelid, indrelid)
    INSERT INTO cleave.suspended TABLE changed ON CONFLICT DO NOTHING
$$;

-- Comes after DDL. PostgreSQL makes an index anew when a column's type changes, and may give it the suspended one's file.
-- The load is locked, so that it cannot end before it has seen these. A backlog has suspended nothing, and adds no stale row.
CREATE FUNCTION cleave.suspend_new_indexes(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_seen_load(rel) WHERE current_setting('transaction_isolation') <> 'read committed';
    PERFORM FROM cleave.loads WHERE relation = rel AND phase IN ('rows', 'indexes') AND filenode <> 0 FOR SHARE;
    IF FOUND THEN
        WITH changed AS (
            UPDATE pg_index SET indisready = false WHERE indrelid = rel AND indisready AND indisvalid AND cleave.is_recent(xmin)
            RETURNING indexrelid, indrelid)
        INSERT INTO cleave.suspended TABLE changed ON CONFLICT DO NOTHING;
    END IF;
END $$;

-- Fails with 40001 if a table has a load that the transaction's snapshot does not show as it is. Only an insert can find that out, and it is undone.
CREATE FUNCTION cleave.require_seen_load(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cleave.loads (relation, group_id, generation) VALUES (rel, 0, 0) ON CONFLICT DO NOTHING;
    RAISE no_data_found;
EXCEPTION WHEN no_data_found THEN
    NULL;
END $$;

-- The captured tables' indexes that are not kept up, although no load is going to build them.
CREATE VIEW cleave.forgotten_indexes AS
SELECT group_id, relation, indexrelid::regclass AS index
FROM cleave.suspended JOIN pg_catalog.pg_index USING (indexrelid, indrelid) JOIN cleave.captured ON relation = indrelid
WHERE NOT indisready AND indislive AND NOT EXISTS (SELECT FROM cleave.loads l WHERE l.relation = indrelid AND phase <> 'replay');

CREATE FUNCTION cleave.suspended_indexes(rel oid) RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
    SELECT indexrelid::regclass FROM cleave.suspended JOIN pg_catalog.pg_index USING (indexrelid, indrelid)
    WHERE indrelid = rel AND NOT indisready AND indislive
$$;

-- VACUUM takes a table whose indexes are all suspended for one that has none, and LIKE would then copy none. This undoes that, and keeps
-- VACUUM off the table. A build does so already, and is left to run.
CREATE FUNCTION cleave.mark_indexed(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_class WHERE oid = rel AND relhasindex AND (
        EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisready AND indislive)
        OR EXISTS (SELECT FROM pg_locks JOIN pg_database d ON d.oid = database
            WHERE datname = current_database() AND relation = rel AND mode = 'ShareLock' AND granted)))
    THEN
        PERFORM cleave.lock_definition(rel);
        UPDATE pg_class SET relhasindex = true WHERE oid = rel AND NOT relhasindex;
    END IF;
END $$;

-- PostgreSQL does not show the command yet, so this goes by its text.
CREATE FUNCTION cleave.before_like() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    words text;
BEGIN
    IF EXISTS (SELECT FROM cleave.suspended) AND NOT cleave.is_hushed() THEN
        GET DIAGNOSTICS words = PG_CONTEXT;
        words := lower(concat(current_query(), ' ', words) COLLATE "C");
        PERFORM cleave.mark_indexed(oid) FROM (
            SELECT oid FROM pg_class WHERE oid IN (SELECT indrelid FROM cleave.suspended) AND relkind IN ('r', 'm')
                AND words ~ '\mincluding\M' AND (words ~ 'u&"' OR strpos(words, lower(replace(relname, '"', '""') COLLATE "C")) > 0)
            ORDER BY oid) named;
    END IF;
END $$;

CREATE FUNCTION cleave.require_indexed(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.suspended_indexes(rel)) THEN
        RAISE SQLSTATE 'CL013' USING MESSAGE = format('table %s has a new index to build', rel::regclass);
    END IF;
END $$;

CREATE FUNCTION cleave.rebuild_index(index regclass) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.suspended WHERE indexrelid = index;
    SELECT cleave.maintain(indrelid, 'REINDEX INDEX ' || index) FROM (SELECT indrelid FROM pg_index WHERE indexrelid = index) i;
$$;

CREATE VIEW cleave.failed_indexes AS
SELECT i.indexrelid, i.indrelid, i.indisready AND (i.indisunique OR i.indisexclusion) AS enforced
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
WHERE NOT i.indisvalid AND c.relkind = 'i' AND c.relpersistence <> 't' AND c.relnamespace NOT IN ('pg_toast'::regnamespace, 'cleave'::regnamespace)
    AND i.indexrelid NOT IN (SELECT indexrelid FROM cleave.suspended);

-- Leaves an index as a failed build does.
CREATE FUNCTION cleave.invalidate_index(index regclass) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.suspended WHERE indexrelid = index;
    UPDATE pg_index SET indisvalid = false, indisready = false WHERE indexrelid = index AND indisvalid;
$$;

-- Stops the upkeep of an index that cannot be built. A unique one stays valid, as a foreign key may need it.
CREATE FUNCTION cleave.shelve_index(index regclass) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_index SET indisready = false, indisvalid = indisvalid AND indisunique WHERE indexrelid = index
$$;

REVOKE ALL ON FUNCTION cleave.require_seen_load, cleave.mark_indexed, cleave.before_like, cleave.shelve_index, cleave.rebuild_index, cleave.invalidate_index FROM PUBLIC;
