-- A router chooses a statement's stores, plan and snapshots before the statement has its locks. These check the choice afterwards.

CREATE FUNCTION cleave.catalog_version(token text) RETURNS bigint LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    SELECT version FROM cleave.catalog;
$$;

-- In any store but the first, the catalog's version is that of the last schema change that a router has made there.
CREATE FUNCTION cleave.adopt_catalog_version(token text, first_stores bigint) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    UPDATE cleave.catalog SET version = first_stores WHERE version < first_stores;
$$;

-- Fails once another store may have taken writes to the group.
CREATE FUNCTION cleave.require_not_handed(token text, grp int) RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    SELECT cleave.refuse(grp) FROM cleave.authority WHERE group_id = grp AND state IN ('handed', 'follower');
$$;

-- Takes the locks that PostgreSQL would before a statement's snapshot, and returns cleave.version_for.
CREATE FUNCTION cleave.hold_tables(token text, tables text[], modes text[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    FOR i IN 1 .. cardinality(tables) LOOP
        IF (SELECT relkind FROM pg_class WHERE oid = to_regclass(tables[i])) = 'm' THEN
            PERFORM cleave.lock_view(tables[i]);
        ELSIF has_table_privilege(to_regclass(tables[i]), CASE modes[i] WHEN 'ACCESS SHARE' THEN 'SELECT' ELSE 'UPDATE' END) THEN
            EXECUTE format('LOCK ONLY %s IN %s MODE', tables[i], modes[i]);
        END IF;
    END LOOP;
    RETURN cleave.version_for(tables);
END $$;

-- The same for a read that has taken its snapshot. Returns NULL if that is too old, because the read has had to wait, or a table
-- has been emptied, rewritten or replaced since. No older snapshot shows the rows of such a table.
CREATE FUNCTION cleave.hold_snapshot(token text, tables text[]) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    name text;
BEGIN
    PERFORM cleave.require_token(token);
    FOREACH name IN ARRAY tables LOOP
        CONTINUE WHEN has_table_privilege(to_regclass(name), 'SELECT') IS NOT TRUE;
        BEGIN
            EXECUTE format('LOCK %s IN ACCESS SHARE MODE NOWAIT', name);
        EXCEPTION WHEN wrong_object_type THEN
            PERFORM cleave.lock_view(name); -- a REFRESH that this waits for changes its file
        WHEN lock_not_available THEN
            EXECUTE format('LOCK %s IN ACCESS SHARE MODE', name);
            RETURN NULL;
        END;
        IF NOT EXISTS (SELECT FROM pg_class WHERE oid = name::regclass AND relname = (parse_ident(name))[2]) OR EXISTS (
            SELECT FROM (SELECT name::regclass UNION SELECT relid FROM pg_partition_tree(name::regclass)) t (part)
            WHERE pg_relation_filenode(part) IS DISTINCT FROM (SELECT nullif(relfilenode, 0) FROM pg_class WHERE oid = part))
        THEN
            RETURN NULL;
        END IF;
    END LOOP;
    RETURN cleave.version_for(tables);
END $$;
