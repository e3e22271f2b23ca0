-- Keeps a move from filling a disk.

-- What can be written to the disks of the database, the log and the copies before one is down to its reserve, or null if the server cannot run df.
CREATE FUNCTION cleave.room() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    df   text := (SELECT concat('df -Pk . pg_wal/', string_agg(format(' pg_tblspc/%s/', t.oid), '')) FROM pg_tablespace t WHERE CASE WHEN t.oid >= 16384 THEN t.oid IN (
        SELECT dattablespace FROM pg_database WHERE datname = current_database() UNION ALL
        SELECT reltablespace FROM pg_class c LEFT JOIN pg_index ON indexrelid = c.oid JOIN cleave.following ON relation = coalesce(indrelid, c.oid)) END);
    file text := 'pgsql_tmp.room.' || pg_backend_pid(); -- which copies of the directory leave out
    said text;
BEGIN
    IF pg_is_in_recovery() THEN -- no table can take its output
        EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L', format('%s > %s || rm %2$s', df, file));
        said := pg_read_file(file, 0, 1 << 20, true);
        EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L', 'rm -f ' || file);
    ELSE
        PERFORM cleave.open_stage();
        EXECUTE format('COPY pg_temp.cleave_stage (key) FROM PROGRAM %L', df);
        said := string_agg(key, E'\n') FROM pg_temp.cleave_stage;
    END IF;
    RETURN (SELECT min(1024 * size[2]::bigint
        - coalesce(pg_size_bytes(nullif(current_setting('cleave.disk_reserve', true), '')), least(1024 * size[1]::bigint / 10, pg_size_bytes('2 GB'))))
        FROM regexp_matches(said, '\s(\d+)\s+\d+\s+(\d+)\s+\d+%', 'g') size);
EXCEPTION WHEN external_routine_exception THEN
    RETURN NULL;
END $$;

-- An outbox may be as large as its group's tables, or 1 GB if that is more. Beyond that, copying them again is the less work.
CREATE FUNCTION cleave.is_overfull(grp int, bytes numeric) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT CASE
        WHEN bytes > coalesce(cap, greatest(pg_size_bytes('1 GB'), (
            SELECT sum(relpages) * current_setting('block_size')::int FROM cleave.captured JOIN pg_class ON oid = relation WHERE group_id = grp))) THEN true
        WHEN bytes > pg_size_bytes('64 MB') THEN coalesce(cleave.room() < 0, false)
        ELSE false END
    FROM pg_size_bytes(nullif(current_setting('cleave.outbox_cap', true), '')) cap
$$;

-- Says whether an overfull outbox has slots that nobody is using, and if so may drop them. Their tables are then read again.
CREATE FUNCTION cleave.shed_outbox(grp int, drop_them boolean) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    outbox  text := format('cleave.outbox_%s_', grp);
    slots   int[] := ARRAY(SELECT s FROM cleave.slots_of(grp) s ORDER BY pg_relation_size(outbox || s));
    slot    int;
    unused  int[];
    tables  oid[];
    changed oid[];
BEGIN
    IF NOT cleave.is_overfull(grp, (SELECT sum(pg_table_size(outbox || s)) FROM unnest(slots) s)) THEN
        RETURN false;
    END IF;
    PERFORM setval(outbox || 'slot', slots[1]), set_config('cleave.slot_' || grp, slots[1]::text, true);
    FOREACH slot IN ARRAY slots[2:] LOOP
        BEGIN
            EXECUTE format('LOCK ONLY %s%s NOWAIT', outbox, slot);
            unused := unused || slot;
        EXCEPTION WHEN lock_not_available THEN
            IF slot = slots[cardinality(slots)] THEN -- the largest
                RETURN false;
            END IF;
        END;
    END LOOP;
    FOR slot IN SELECT unnest(unused) WHERE drop_them LOOP
        EXECUTE format('SELECT ARRAY(SELECT DISTINCT relation FROM ONLY %s%s)', outbox, slot) INTO changed;
        EXECUTE format('TRUNCATE ONLY %s%s', outbox, slot);
        tables := tables || changed;
    END LOOP;
    PERFORM cleave.note_reload(rel) FROM unnest(tables) rel;
    RETURN true;
END $$;

REVOKE ALL ON FUNCTION cleave.room, cleave.is_overfull, cleave.shed_outbox FROM PUBLIC;
