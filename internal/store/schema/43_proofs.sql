-- Says which tables' two copies are to be compared again. Both stores keep the list, and the mover reads both.

-- A flip waits for a pressing doubt: a table gets one when its capture begins, and whenever its rows or index entries may have come to
-- differ. The mover looks into the others by itself. A comparison that finds the copies equal removes the doubts that it saw before it began.
CREATE TABLE cleave.doubts (
    relation oid,
    stamp    bigint DEFAULT nextval('cleave.stamps'),
    pressing boolean NOT NULL DEFAULT true,
    of_rows  boolean NOT NULL DEFAULT true, -- or else only of the indexes
    PRIMARY KEY (relation, stamp)
);

-- In the follower: how far a large table has been found equal.
CREATE TABLE cleave.sweeps (
    relation oid PRIMARY KEY,
    basis    text     NOT NULL,           -- names the verification, its doubts and both stores' files
    pages    bigint[] NOT NULL,           -- the source's and this store's
    rows     bigint   NOT NULL
);

-- In the follower: the indexes that the mover has built or checked. One is whole for as long as its row in pg_index stays the same.
CREATE TABLE cleave.whole_indexes (
    indexrelid   oid PRIMARY KEY,
    indrelid     oid NOT NULL,
    written      xid NOT NULL,
    verification text
);

CREATE FUNCTION cleave.note_whole(index oid, verification text) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    INSERT INTO cleave.whole_indexes SELECT indexrelid, indrelid, i.xmin, $2 FROM pg_index i JOIN cleave.captured ON relation = indrelid WHERE indexrelid = index
    ON CONFLICT (indexrelid) DO UPDATE SET indrelid = excluded.indrelid, written = excluded.written, verification = excluded.verification
$$;

-- Waits for nobody. A doubt that someone else has locked is about to be replaced.
CREATE FUNCTION cleave.drop_doubts(rel oid, stamps bigint[]) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.doubts WHERE ctid = ANY (ARRAY(
        SELECT ctid FROM cleave.doubts WHERE relation = rel AND (stamps IS NULL OR stamp = ANY (stamps)) FOR UPDATE SKIP LOCKED))
$$;

CREATE FUNCTION cleave.doubt(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.drop_doubts(rel, NULL) WHERE current_setting('transaction_isolation') = 'read committed';
    INSERT INTO cleave.doubts (relation) VALUES (rel);
$$;

-- Says whether a follower may take over. The owner's fence cannot stop what changes a copy and is no write there. So whatever does that
-- holds (1668050482, group), which a take-over shuts out, and leaves a load or a doubt.
CREATE FUNCTION cleave.is_proved(grp int) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM cleave.loads WHERE group_id = grp) AND NOT EXISTS (SELECT FROM cleave.forgotten_indexes WHERE group_id = grp)
        AND NOT EXISTS (SELECT FROM cleave.doubts JOIN cleave.captured USING (relation) WHERE group_id = grp AND pressing);
END $$;

-- Says whether a flip must wait for a comparison after a change of layout that rewrote no row. With a key, the relay reads whole rows afresh under one
-- layout, and only the table's name says where they go. With none, the outbox has rows of the old layout.
CREATE FUNCTION cleave.is_pressing(latest jsonb, prior jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN latest->'key' = 'null' OR latest->'name' <> prior->'name';

-- Comes after DDL that has rewritten no row.
CREATE FUNCTION cleave.doubt_a_little(rel oid, pressing boolean, of_rows boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('transaction_isolation') = 'read committed' THEN
        DELETE FROM cleave.doubts WHERE ctid = ANY (ARRAY(
            SELECT ctid FROM cleave.doubts d WHERE (d.relation, d.pressing, d.of_rows) = ($1, $2, $3) FOR UPDATE SKIP LOCKED));
    END IF;
    INSERT INTO cleave.doubts (relation, pressing, of_rows) VALUES ($1, $2, $3);
END $$;

-- Each store builds a new index from its own rows. Only the application's functions can give it other entries than the owner's.
CREATE FUNCTION cleave.doubt_new_indexes(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.suspend_new_indexes(rel), cleave.doubt_a_little(rel, bool_or(EXISTS (SELECT FROM cleave.own_functions(concat(indexprs, indpred)))), false)
    FROM pg_index WHERE indrelid = rel AND cleave.is_recent(xmin) HAVING count(*) > 0;
END $$;

CREATE FUNCTION cleave.forget_proofs(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.sweeps WHERE relation = rel;
    DELETE FROM cleave.whole_indexes WHERE indrelid = rel;
    SELECT cleave.drop_doubts(rel, NULL);
$$;

-- Fails unless the group's stream has each of its tables, with the columns that it has now. DDL that ran with the event triggers off could have slipped by,
-- and an earlier version may have let in a column that cannot be copied.
CREATE FUNCTION cleave.require_captured(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    left_out regclass := (SELECT min(relation) FROM (
        SELECT relation FROM cleave.to_capture WHERE group_id = grp EXCEPT
        SELECT relation FROM cleave.captured WHERE group_id = grp AND (layout ? 'view' OR cleave.capture_triggers(relation) <> '{}')
            AND jsonb_path_query_array(layout, '$.columns[*].num') = (
            SELECT jsonb_agg(attnum ORDER BY attnum) FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped)) t);
    lossy text := (
        SELECT format('column %s of table %s has the type %s', c->>'name', relation::regclass, c->>'type')
        FROM cleave.captured, jsonb_path_query(layout, '$.columns[*] ? (@.print == null && @.virtual == false)') c WHERE group_id = grp LIMIT 1);
BEGIN
    IF left_out IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('the move has left out table %s or a column of it, and must be ended and made anew', left_out);
    ELSIF lossy IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = lossy || ', whose values the copy may have changed; give it another type, or end the move';
    END IF;
END $$;

-- Comes before a comparison. A follower's index that nobody keeps up is then among its findings. An owner's would hide rows from the comparison itself.
CREATE FUNCTION cleave.doubt_forgotten_indexes(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    f record;
BEGIN
    FOR f IN SELECT relation, index, state FROM cleave.forgotten_indexes JOIN cleave.authority USING (group_id) WHERE group_id = grp LOOP
        IF f.state <> 'follower' THEN
            RAISE object_not_in_prerequisite_state USING MESSAGE = format('an earlier move has left index %s unbuilt in the store that owns it; REINDEX it', f.index);
        END IF;
        PERFORM cleave.doubt_a_little(f.relation, true, false);
    END LOOP;
END $$;

-- Says what is wrong with an index of a copied table, or nothing. PostgreSQL's module amcheck looks for each row in a B-tree.
-- It needs no extension for that, and a server that lacks it is taken at its catalog's word.
CREATE FUNCTION cleave.index_flaw(index regclass) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    i pg_index := (SELECT x FROM pg_index x WHERE indexrelid = index);
BEGIN
    IF EXISTS (SELECT FROM cleave.loads WHERE relation = i.indrelid) THEN
        RAISE SQLSTATE 'CL013' USING MESSAGE = format('table %s is being read again', i.indrelid::regclass);
    ELSIF index IN (SELECT cleave.suspended_indexes(i.indrelid)) THEN
        RETURN 'it has not been built';
    ELSIF i.indisvalid AND (SELECT amname FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE c.oid = index) = 'btree' THEN
        PERFORM cleave.temporary_ddl($ddl$CREATE FUNCTION pg_temp.cleave_check_index(regclass, boolean) RETURNS void
            LANGUAGE c STRICT AS '$libdir/amcheck', 'bt_index_check'$ddl$);
        PERFORM cleave.maintain(i.indrelid, format('SELECT pg_temp.cleave_check_index(%s::oid, true)', index::oid));
        PERFORM cleave.temporary_ddl('DROP FUNCTION pg_temp.cleave_check_index');
    END IF;
    RETURN NULL;
EXCEPTION
    WHEN data_corrupted OR index_corrupted THEN RETURN SQLERRM;
    WHEN undefined_file THEN RETURN NULL;
END $$;

-- Runs in the owner. A follower computes its index entries anew, under the settings of the table's owner. If the owner's own entries
-- are others, their writers had other settings, and would no longer find their rows after a flip.
CREATE FUNCTION cleave.require_stable_indexes(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    index regclass;
BEGIN
    FOR index IN SELECT indexrelid FROM pg_index WHERE indrelid = rel AND EXISTS (SELECT FROM cleave.own_functions(concat(indexprs, indpred))) LOOP
        IF cleave.index_flaw(index) IS NOT NULL THEN
            RAISE object_not_in_prerequisite_state USING MESSAGE = format('the functions of index %s no longer give the entries that it has; '
                'fix the settings that they depend on with ALTER FUNCTION ... SET, and REINDEX it', index);
        END IF;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.drop_doubts, cleave.doubt, cleave.is_proved, cleave.doubt_a_little, cleave.doubt_new_indexes, cleave.forget_proofs, cleave.note_whole,
    cleave.doubt_forgotten_indexes, cleave.require_stable_indexes, cleave.index_flaw FROM PUBLIC;
