-- Tells the indexes that a copy has suspended from those whose concurrent build failed. Both are unfinished in pg_index,
-- but the copy must build the first kind, and the second must stay invalid in every store.

CREATE TABLE cleave.suspended (indexrelid oid PRIMARY KEY, indrelid oid NOT NULL);

-- Stops the upkeep of a table's indexes until each is reindexed. Unlike a dropped index, a suspended one keeps its
-- place in the schema, so DDL means the same here as in the other stores. A unique one stays valid, or no foreign key
-- could be declared against it; queries on the table must turn index scans off.
CREATE FUNCTION cleave.suspend_indexes(rel oid) RETURNS void LANGUAGE sql AS $$
    WITH changed AS (
        UPDATE pg_catalog.pg_index SET indisready = false, indisvalid = indisunique WHERE indrelid = rel AND indisready AND indisvalid
        RETURNING indexrelid, indrelid)
    INSERT INTO cleave.suspended TABLE changed ON CONFLICT DO NOTHING
$$;

CREATE FUNCTION cleave.suspended_indexes(rel oid) RETURNS SETOF regclass LANGUAGE sql STABLE AS $$
    SELECT indexrelid::regclass FROM cleave.suspended JOIN pg_catalog.pg_index USING (indexrelid, indrelid)
    WHERE indrelid = rel AND NOT indisready AND indislive
$$;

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

REVOKE ALL ON FUNCTION cleave.rebuild_index, cleave.invalidate_index FROM PUBLIC;
