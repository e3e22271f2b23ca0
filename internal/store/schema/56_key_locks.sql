-- A child takes no lock on its parent's row. So whoever locks a parent FOR UPDATE takes its key's lock too, as a remover does.

-- Says whether a row's xmax may name a transaction that is under way. It could be a transaction's id or a multixact's.
CREATE FUNCTION cleave.may_be_running(locker xid) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    lockers xid[] := ARRAY[locker];
BEGIN
    IF mxid_age(locker) BETWEEN 1 AND (SELECT mxid_age(datminmxid) FROM pg_database WHERE datname = current_database()) THEN
        lockers := lockers || ARRAY(SELECT xid FROM pg_get_multixact_members(locker));
    END IF;
    RETURN EXISTS (SELECT FROM unnest(lockers) id WHERE cleave.is_running(id));
END $$;

CREATE FUNCTION cleave.has_locked_rows(parent regclass) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp
RETURN EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowShareLock'
    AND relation IN (SELECT parent UNION SELECT relid FROM pg_partition_tree(parent)));

-- Says whether a table is too large to search for its locked rows.
CREATE FUNCTION cleave.is_large(relation regclass) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp
RETURN (SELECT sum(pg_relation_size(part)) > 1 << 30 FROM (SELECT relation UNION SELECT relid FROM pg_partition_tree(relation)) t (part));

-- Runs key_N_exclude, unless that has to wait for more than a moment.
CREATE FUNCTION cleave.try_exclude(token text, stand_in int, keys text[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
BEGIN
    EXECUTE format('SELECT cleave.key_%s_exclude($1, $2)', stand_in) USING token, keys;
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Takes a key's table lock for a writer of many children, unless someone has locked or removed parents. Two transactions that each
-- lock a parent and then write many children would otherwise deadlock.
CREATE FUNCTION cleave.try_share(lock_table text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE pg_catalog.format('LOCK %s IN SHARE MODE NOWAIT', lock_table);
    RETURN true;
EXCEPTION WHEN lock_not_available THEN
    RETURN false;
END $$;

-- Returns some of the parents that the running statement has removed, and leaves them to be taken.
CREATE FUNCTION cleave.removed_keys(token text) RETURNS TABLE (stand_in int, keys text[])
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off AS $$
    SELECT cleave.require_token(token);
    SELECT stand_in, array_agg(old_key) FROM (
        SELECT * FROM cleave.key_changes WHERE xact = (SELECT pg_current_xact_id()) AND NOT moving LIMIT 8 * cleave.max_locks()) c
    GROUP BY 1 ORDER BY 1;
$$;
