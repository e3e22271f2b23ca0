-- Keeps a group's members in step with DDL. A relation that DDL takes from one group to another does not change
-- stores, so that is allowed only if it has nothing to lose by it.

-- The sequences that a table owns or uses in a default.
CREATE VIEW cleave.table_sequences AS
SELECT coalesce(pg_partition_root(u.tbl), u.tbl::regclass) AS relation, u.seq::regclass AS sequence
FROM (
    SELECT refobjid AS tbl, objid AS seq FROM pg_depend
    WHERE classid = 'pg_class'::regclass AND refclassid = 'pg_class'::regclass AND deptype IN ('a', 'i')
    UNION
    SELECT def.adrelid, d.refobjid FROM pg_attrdef def
    JOIN pg_depend d ON d.classid = 'pg_attrdef'::regclass AND d.objid = def.oid AND d.refclassid = 'pg_class'::regclass
) u
JOIN pg_sequence s ON s.seqrelid = u.seq;

-- Finds nextval of a cast.
CREATE FUNCTION cleave.names_sequence(tree text) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN tree LIKE '%:funcid 1574 %:funcid 1079 %';

-- The sequences that a table's default names as text, as schemas from old dumps do. PostgreSQL records no dependency for those.
CREATE VIEW cleave.named_sequences AS
SELECT coalesce(pg_partition_root(t.oid), t.oid::regclass) AS relation, s.oid::regclass AS sequence
FROM (SELECT adrelid, adbin FROM pg_attrdef WHERE cleave.names_sequence(adbin) OFFSET 0) d
JOIN pg_class t ON t.oid = adrelid,
    regexp_matches(pg_get_expr(adbin, 0), 'nextval\(\(''([^'']+)''::[a-z ]+\)::regclass', 'g') name,
    pg_class s JOIN pg_namespace n ON n.oid = s.relnamespace
WHERE s.relkind = 'S' AND CASE WHEN name[1] ~ '"' THEN replace(name[1], '"', '') ELSE lower(name[1]) END
    IN (nspname || '.' || s.relname, CASE WHEN s.relnamespace = t.relnamespace OR nspname = 'public' THEN s.relname END);

-- Gives such a sequence to the group that has all its users, while that has not begun to leave the first store.
CREATE FUNCTION cleave.join_named_sequences() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_attrdef WHERE cleave.names_sequence(adbin)) THEN
        RETURN;
    END IF;
    INSERT INTO cleave.members
    SELECT sequence, min(m.group_id)
    FROM (TABLE cleave.named_sequences UNION SELECT * FROM cleave.table_sequences WHERE sequence IN (SELECT sequence FROM cleave.named_sequences)) u
    LEFT JOIN cleave.members m USING (relation)
    GROUP BY sequence HAVING count(DISTINCT m.group_id) = 1
        AND every(m.group_id IS NOT NULL AND cleave.owns(m.group_id) AND m.group_id NOT IN (SELECT group_id FROM cleave.captures))
    ON CONFLICT DO NOTHING;
    UPDATE cleave.catalog SET version = version + 1, regroupings = regroupings + 1 WHERE FOUND;
END $$;

CREATE FUNCTION cleave.require_named_sequences(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    apart record;
BEGIN
    SELECT u.* INTO apart FROM cleave.named_sequences u
    WHERE EXISTS (SELECT FROM cleave.members WHERE relation = u.relation AND group_id = grp)
        <> EXISTS (SELECT FROM cleave.members WHERE relation = u.sequence AND group_id = grp);
    IF FOUND THEN
        RAISE feature_not_supported USING -- unsupported.Sequence
            MESSAGE = format('table %s draws from sequence %s, and only one of them would move; put both in one group', apart.relation, apart.sequence);
    END IF;
END $$;

-- Each grouped relation's group as of the last refresh, partitions included.
CREATE TABLE cleave.placed (relation regclass PRIMARY KEY, group_id int NOT NULL);

CREATE FUNCTION cleave.owns(grp int) RETURNS boolean LANGUAGE sql
RETURN coalesce(cleave.epoch(grp) <> 0, cleave.is_ungrouped_here(grp));

-- A store is not told of changes to a group that it neither owns nor follows, so its record of the members may be out of date.
-- There it gives way to what DDL implies. The first store refuses such DDL if the record is right.
CREATE FUNCTION cleave.gives_way(was int, now int) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT NOT first AND ARRAY(SELECT group_id FROM cleave.authority WHERE group_id IN (was, now) AND (state <> 'follower' OR peer <> '')) = ARRAY[now]
        AND was <> now
    FROM cleave.meta
$$;

CREATE FUNCTION cleave.regroup_table(tbl regclass, was int, now int) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.authority WHERE group_id = was AND peer <> '') THEN
        RAISE feature_not_supported USING -- unsupported.TwoMoves
            MESSAGE = format('table %s is moving, so it cannot be given a parent in another group', tbl),
            HINT = 'Wait until the move is finished.';
    ELSIF cleave.owns(was) AND NOT cleave.owns(now) AND EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = tbl) THEN
        RAISE feature_not_supported USING -- unsupported.NotOwned
            MESSAGE = format('table %s would pass to another store, and its publication would get no more changes', tbl),
            HINT = 'Take it out of the publication first, and then publish it in the store that owns it.';
    ELSIF NOT cleave.owns(now) AND EXISTS (SELECT FROM pg_subscription_rel WHERE srrelid = tbl) THEN
        RAISE feature_not_supported USING MESSAGE = format('table %s would pass to another store, and its subscription would stay in this one', tbl), -- unsupported.NotOwned
            HINT = 'Drop the subscription first, and then subscribe in the store that owns it.';
    ELSIF cleave.owns(now) AND NOT EXISTS (SELECT FROM cleave.authority WHERE group_id = now AND peer <> '')
        AND (cleave.owns(was) OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = tbl AND tgname = 'cleave_guard')) -- or it is new
        OR cleave.owns(now) AND (SELECT cleave.is_recent(d.xmin) FROM pg_class c JOIN pg_depend d ON (classid, objid, deptype) = ('pg_type'::regclass, reltype, 'i')
            WHERE c.oid = tbl) -- this transaction has made it, so its rows are all here, and the capture has noted them
    THEN
        RETURN;
    ELSIF pg_relation_size(tbl) > 0 THEN -- a query would miss the rows that are newer than the snapshot
        RAISE feature_not_supported USING -- unsupported.Inheritance
            MESSAGE = format('table %s has or had rows, and its new parent is moving or lives in another store', tbl),
            HINT = 'Attach a new or truncated table, and then insert the rows.';
    END IF;
END $$;

-- A sequence can pass to another store only while it is unused: then the new owner can simply restart its copy.
CREATE FUNCTION cleave.regroup_sequence(seq regclass, was int, now int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    q      pg_sequence := (SELECT s FROM pg_sequence s WHERE seqrelid = seq);
    unused boolean;
BEGIN
    IF cleave.owns(was) AND NOT cleave.owns(now) THEN
        -- This shuts out nextval, and makes a rollback undo the exhaustion that follows.
        EXECUTE format('ALTER SEQUENCE %s CACHE %s', seq, q.seqcache);
        EXECUTE format('SELECT NOT is_called AND last_value = $1 FROM %s', seq) INTO unused USING q.seqstart;
        IF NOT unused THEN
            RAISE feature_not_supported USING -- unsupported.Sequence
                MESSAGE = format('sequence %s is in use, and the table lives in another store', seq),
                HINT = 'Give the table a new sequence, created with START WITH.';
        END IF;
    ELSIF cleave.owns(now) AND NOT cleave.owns(was)
        AND pg_sequence_last_value(seq) = (CASE WHEN q.seqincrement > 0 THEN q.seqmax ELSE q.seqmin END)
    THEN
        EXECUTE format('ALTER SEQUENCE %s RESTART', seq);
    END IF;
END $$;

CREATE FUNCTION cleave.refresh_members(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    joined oid[];
BEGIN
    -- Two refreshes would write the same rows.
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave members', 0));
    DELETE FROM cleave.members WHERE relation = ANY (ARRAY(SELECT r FROM unnest(scope) r
        WHERE (SELECT (SELECT relispartition FROM pg_class WHERE oid = r) IS NOT FALSE FROM cleave.members WHERE relation = r)));
    -- A detached partition stays where its rows are. One that was detached concurrently is in no later scope.
    INSERT INTO cleave.members
    SELECT * FROM (TABLE cleave.placed EXCEPT TABLE cleave.members OFFSET 0) p WHERE (SELECT NOT relispartition FROM pg_class WHERE oid = p.relation)
    ON CONFLICT DO NOTHING;
    LOOP
        INSERT INTO cleave.members
        SELECT DISTINCT ON (heir) heir, group_id FROM unnest(scope) heir, LATERAL (
            SELECT (SELECT group_id FROM cleave.members WHERE relation = inhparent) FROM pg_inherits
            JOIN pg_class c ON c.oid = inhrelid AND NOT c.relispartition AND c.relpersistence <> 't' WHERE inhrelid = heir OFFSET 0) parent (group_id)
        WHERE group_id IS NOT NULL AND (SELECT cleave.gives_way(m.group_id, parent.group_id) FROM cleave.members m WHERE relation = heir) IS NOT FALSE
        ON CONFLICT (relation) DO UPDATE SET group_id = excluded.group_id WHERE cleave.gives_way(members.group_id, excluded.group_id);
        EXIT WHEN NOT FOUND;
    END LOOP;
    PERFORM cleave.follow_sequences(scope);
    PERFORM cleave.join_named_sequences(), cleave.regroup_views() WHERE NOT cleave.is_broadcast() AND (SELECT first FROM cleave.meta);
    INSERT INTO cleave.members -- as by cleave.table_sequences; the casts leave the planner only the index that has the sequence
    SELECT seq, group_id FROM (SELECT DISTINCT r FROM unnest(scope) r WHERE (SELECT true FROM pg_sequence WHERE seqrelid = r) OFFSET 0) sequences (seq), LATERAL (
        SELECT min(group_id) AS group_id FROM (
            SELECT refobjid FROM pg_depend
            WHERE (classid, objid) = ('pg_class'::regclass, seq) AND refclassid::int8 = 'pg_class'::regclass::int8 AND deptype IN ('a', 'i')
            UNION ALL
            SELECT (SELECT adrelid FROM pg_attrdef WHERE oid = objid) FROM pg_depend
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seq) AND classid::int8 = 'pg_attrdef'::regclass::int8) u (tbl)
        LEFT JOIN LATERAL (SELECT group_id FROM cleave.members WHERE relation = coalesce((SELECT pg_partition_root(tbl)), tbl) OFFSET 0) m ON true
        HAVING count(DISTINCT group_id) = 1 AND every(group_id IS NOT NULL)) users
    WHERE (SELECT cleave.gives_way(m.group_id, users.group_id) FROM cleave.members m WHERE relation = seq) IS NOT FALSE -- a conflict would lock the row
    ON CONFLICT (relation) DO UPDATE SET group_id = excluded.group_id WHERE cleave.gives_way(members.group_id, excluded.group_id);

    PERFORM CASE kind
        WHEN 'S' THEN cleave.regroup_sequence(relation, was, group_id)
        WHEN 'r' THEN cleave.regroup_table(relation, was, group_id) END
    FROM (SELECT *, coalesce((SELECT group_id FROM cleave.placed WHERE relation = p.relation), 0) AS was FROM cleave.placements_in(scope) p OFFSET 0) p
    WHERE was <> group_id AND (group_id = 0 OR cleave.is_broadcast() OR group_id IN (SELECT group_id FROM cleave.placed)); -- else it is just declared
    DELETE FROM cleave.placed WHERE relation = ANY (ARRAY(SELECT r FROM unnest(scope) r
        WHERE (SELECT group_id IS DISTINCT FROM (SELECT group_id FROM cleave.placements WHERE relation = r) FROM cleave.placed WHERE relation = r)));
    WITH placed AS (
        INSERT INTO cleave.placed SELECT relation, group_id FROM cleave.placements_in(scope) WHERE group_id <> 0 ON CONFLICT DO NOTHING RETURNING relation)
    SELECT array_agg(relation::oid) INTO joined FROM placed;
    PERFORM cleave.enter_for_ddl(joined) WHERE joined IS NOT NULL AND cleave.is_broadcast(); -- or a flip could miss a new sequence
END $$;

-- Gives a group other members. It must be at rest in this store, or be an empty placeholder here.
CREATE FUNCTION cleave.set_members(grp int, relations regclass[]) RETURNS void LANGUAGE sql AS $$
    DELETE FROM cleave.placed WHERE group_id = grp;
    DELETE FROM cleave.members WHERE group_id = grp;
    INSERT INTO cleave.members SELECT DISTINCT unnest(relations), grp ON CONFLICT (relation) DO UPDATE SET group_id = grp;
$$;

REVOKE ALL ON FUNCTION cleave.regroup_table, cleave.regroup_sequence, cleave.refresh_members, cleave.set_members FROM PUBLIC;
