-- Keeps each table's two guards in step with the store's standing.

-- The application's tables, partitions and sequences, and the groups' materialized views. Group 0 stands for every group that the store has no record of.
-- A relation is guarded while it is a placeholder or may become one, so a group at rest in its owner pays nothing.
CREATE VIEW cleave.placements AS
SELECT c.oid::regclass AS relation, c.relkind AS kind, coalesce(a.group_id, 0) AS group_id,
    coalesce(a.state <> 'owner' OR a.peer <> '', NOT (SELECT first FROM cleave.meta)) AS guarded
FROM pg_class c
JOIN pg_namespace n ON n.oid = c.relnamespace
LEFT JOIN LATERAL (SELECT group_id FROM cleave.members -- by its index, even if it was empty when it was last analyzed
    WHERE relation = CASE WHEN c.relispartition THEN pg_partition_root(c.oid) ELSE c.oid::regclass END OFFSET 0) m ON true
LEFT JOIN cleave.authority a ON a.group_id = m.group_id
WHERE (c.relkind IN ('r', 'p', 'S') OR c.relkind = 'm' AND a.group_id IS NOT NULL)
    AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'cleave')
    AND NOT EXISTS (SELECT FROM pg_depend d WHERE d.classid = 'pg_class'::regclass AND d.objid = c.oid AND d.deptype = 'e');

-- Looks each one up, which a join would leave to the planner's guess of their number. Callers that may pass many turn
-- enable_seqscan off, since a table that was small when it was last analyzed would be scanned for each.
CREATE FUNCTION cleave.placements_in(scope oid[]) RETURNS SETOF cleave.placements LANGUAGE sql STABLE AS $$
    SELECT p.* FROM pg_catalog.unnest(scope) wanted, LATERAL (SELECT * FROM cleave.placements WHERE relation OPERATOR(pg_catalog.=) wanted OFFSET 0) p
$$;

CREATE FUNCTION cleave.require_no_cycle(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    cycling regclass := (SELECT min(relation) FROM cleave.placements_in(ARRAY(
        SELECT seq FROM unnest(scope) seq WHERE (SELECT seqcycle FROM pg_sequence WHERE seqrelid = seq))) WHERE guarded);
BEGIN
    IF cycling IS NOT NULL AND (SELECT first FROM cleave.meta) THEN
        RAISE feature_not_supported USING -- unsupported.Sequence
            MESSAGE = format('sequence %s cannot CYCLE, because its group is moving or lives in another store', cycling),
            HINT = 'Use NO CYCLE, and take its value modulo the range.';
    END IF;
END $$;

-- The defaults that the transaction has made, with the sequences that they draw from.
CREATE VIEW cleave.new_draws AS
SELECT a.adrelid AS of_table, t.relation, t.group_id, t.guarded, s.relation AS sequence, s.group_id AS sequence_group, s.guarded AS sequence_guarded
FROM pg_attrdef a,
    LATERAL (SELECT refobjid FROM pg_depend
        WHERE (classid, objid, refclassid) = ('pg_attrdef'::regclass, a.oid, 'pg_class'::regclass) AND cleave.is_recent(a.xmin) OFFSET 0) d,
    LATERAL (SELECT * FROM cleave.placements WHERE relation = d.refobjid AND kind = 'S' OFFSET 0) s,
    LATERAL (SELECT * FROM cleave.placements WHERE relation = a.adrelid OFFSET 0) t;

-- An empty table of no group joins that of its sequence, unless that rests in the first store. So a moved table can be
-- rebuilt by LIKE. Each store must come to the same answer from its own record.
CREATE FUNCTION cleave.follow_sequences(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.join_group(relation, min(sequence_group))
    FROM unnest(scope) tbl, LATERAL (SELECT * FROM cleave.new_draws JOIN pg_class c ON c.oid = relation WHERE of_table = tbl OFFSET 0) new_draws
        JOIN cleave.authority a ON a.group_id = sequence_group AND (sequence_guarded OR NOT (SELECT first FROM cleave.meta))
    WHERE (new_draws.group_id = 0 OR cleave.gives_way(new_draws.group_id, sequence_group))
        AND pg_relation_size(relation) = 0 AND NOT relispartition AND NOT relhassubclass
    GROUP BY relation;
END $$;

-- A default must draw from a sequence in its table's store. An empty table that draws from a partitioned one's is let through,
-- since that is how tools make a partition before they attach it. Until then a draw in the wrong store is refused.
-- That is not for a table of a group, which a store that does not know the group would give to the sequence's.
-- Only the first store knows every group: another would take a sequence of some other group for one of none.
CREATE FUNCTION cleave.require_own_sequences(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    apart record;
BEGIN
    SELECT d.* INTO apart FROM unnest(scope) tbl, LATERAL (SELECT * FROM cleave.new_draws WHERE of_table = tbl OFFSET 0) d
    WHERE group_id <> sequence_group AND (cleave.owns(group_id) OR sequence_group <> 0 AND (SELECT first FROM cleave.meta)) AND (guarded OR sequence_guarded)
        AND NOT (pg_relation_size(relation) = 0
            AND (group_id = 0 OR NOT sequence_guarded OR (SELECT relispartition OR relhassubclass FROM pg_class WHERE oid = d.relation))
            AND EXISTS (SELECT FROM cleave.table_sequences t JOIN pg_partitioned_table ON partrelid = t.relation WHERE t.sequence = d.sequence));
    IF FOUND THEN
        RAISE feature_not_supported USING -- unsupported.Sequence
            MESSAGE = format('table %s cannot draw from sequence %s, because they are in two stores or one of them is moving', apart.relation, apart.sequence),
            HINT = 'Give the table a sequence of its own, created with START WITH, or finish the move.';
    END IF;
END $$;

-- For the same reason, the first store keeps a table from inheriting across groups.
CREATE FUNCTION cleave.require_own_parents(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    apart record;
BEGIN
    SELECT heir.relation AS heir, parent.relation AS parent INTO apart
    FROM unnest(scope) tbl, LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = tbl AND cleave.is_recent(xmin) OFFSET 0) i,
        cleave.placements_in(ARRAY[tbl]) heir, cleave.placements_in(ARRAY[inhparent]) parent
    WHERE heir.group_id <> parent.group_id AND (heir.guarded OR parent.guarded) AND (SELECT first FROM cleave.meta);
    IF FOUND THEN
        RAISE feature_not_supported USING -- unsupported.Inheritance
            MESSAGE = format('table %s cannot inherit from %s, because they are in two groups and one is moving or lives in another store', apart.heir, apart.parent),
            HINT = 'Put both in one group first.';
    END IF;
END $$;

-- A materialized view is filled in one store only. Elsewhere a read of it fails in any case, but could be caught.
CREATE FUNCTION cleave.seal_materialized_views(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    view regclass;
    grp  int;
BEGIN
    FOR view, grp IN SELECT oid, coalesce(group_id, 0)
        FROM unnest(scope) rel, LATERAL (SELECT oid, group_id FROM pg_class LEFT JOIN cleave.members ON relation = oid WHERE oid = rel AND relkind = 'm' OFFSET 0) c
        WHERE NOT cleave.owns(coalesce(group_id, 0))
        AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = c.oid AND stxnamespace = 'cleave'::regnamespace)
    LOOP
        PERFORM cleave.run_own_ddl(format('CREATE STATISTICS %1$s ON (cleave.seal(%2$s)) FROM %3$s; ALTER STATISTICS %1$s SET STATISTICS 0',
            format('cleave.seal_%s_%s', view::oid, grp), grp, view));
    END LOOP;
END $$;

-- A temporary table's rows are its session's, in one store, and must show in its parent.
CREATE FUNCTION cleave.require_no_temporary_heir(of_parents oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    parent regclass := (SELECT min(tbl) FROM unnest(of_parents) tbl WHERE CASE
        WHEN EXISTS (SELECT FROM pg_inherits WHERE inhparent = tbl AND (SELECT relpersistence FROM pg_class WHERE oid = inhrelid) = 't' OFFSET 0)
        THEN (SELECT guarded FROM cleave.placements WHERE relation = tbl) END);
BEGIN
    IF parent IS NOT NULL THEN
        PERFORM cleave.doom('0A000', format('a temporary table cannot inherit from %s, which is moving or lives in another store', parent), -- unsupported.Temporary
            'Use LIKE, and read both tables with UNION ALL.');
    END IF;
END $$;

-- A snapshot from before a table arrived would find it empty or stale. So when a move ends, and there may still be such a snapshot,
-- a statistics object on this call takes the read guard's place. It names no group, since the table may change groups meanwhile.
CREATE FUNCTION cleave.arrival(opened bigint) RETURNS int LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pg_visible_in_snapshot(opened::text::xid8, pg_current_snapshot()) THEN
        PERFORM cleave.doom('40001', 'could not serialize access: a table has moved since the transaction''s snapshot', 'Run the transaction again.');
    END IF;
    RETURN 0;
END $$;

-- Says whether some snapshot may not show a transaction that has committed.
CREATE FUNCTION cleave.may_be_unseen(transaction bigint) RETURNS boolean LANGUAGE sql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
    SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint - transaction < 2e9 AND EXISTS (
        SELECT FROM pg_stat_activity
        WHERE backend_type = 'client backend' AND datname = current_database() AND age(backend_xmin) >= age(transaction::text::xid8::xid))
$$;

CREATE FUNCTION cleave.has_spent_arrivals() RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM pg_statistic_ext WHERE stxnamespace = 'cleave'::regnamespace
        AND NOT cleave.may_be_unseen(substring(stxname FROM '^arrival_[0-9]+_([0-9]+)$')::bigint))
$$;

-- Returns, for each table whose guards are not as they should be, the statements that put them right.
CREATE FUNCTION cleave.repairs(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS TABLE (relation regclass, statements text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
BEGIN
    RETURN QUERY WITH wanted AS (
        SELECT p.*, CASE WHEN guarded THEN format('cleave.seal_%s_%s', p.relation::oid, group_id) END AS seal
        FROM cleave.placements_in(scope) p WHERE kind <> 'S'
    ), needed AS MATERIALIZED (
        SELECT w.relation, concat(
            CASE
                WHEN NOT w.guarded AND t.oid IS NOT NULL THEN format('SELECT cleave.remove_triggers(''{%s}'');', t.oid)
                WHEN w.guarded AND w.kind <> 'm' AND (t.tgenabled = 'A' AND t.tgfoid = to_regproc('cleave.guard_' || w.group_id)) IS NOT TRUE THEN format(
                    'SELECT cleave.switch_triggers(cleave.add_triggers(%s::oid, ''CREATE TRIGGER cleave_guard BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE '
                    'ON cleave.mould FOR EACH STATEMENT EXECUTE FUNCTION cleave.guard_%s()''), ''A'');', w.relation::oid, w.group_id)
            END,
            (SELECT 'SELECT cleave.retire_seals(''' || array_agg(id)::text || ''');' FROM unnest(s.names, s.ids) x (name, id) WHERE name IS DISTINCT FROM w.seal
                AND cleave.may_be_unseen(substring(name FROM format('^cleave\.arrival_%s_([0-9]+)$', w.relation::oid))::bigint) IS NOT TRUE),
            CASE WHEN NOT w.guarded AND format('cleave.seal_%s_%s', w.relation::oid, w.group_id) = ANY (s.names) THEN (
                SELECT format('CREATE STATISTICS %1$s ON (cleave.arrival(%2$s)) FROM %3$s; ALTER STATISTICS %1$s SET STATISTICS 0;', name, opened, w.relation)
                FROM cleave.authority, format('cleave.arrival_%s_%s', w.relation::oid, opened) name
                WHERE group_id = w.group_id AND name <> ALL (s.names) AND cleave.may_be_unseen(opened)) END,
            CASE WHEN w.guarded AND (w.seal = ANY (s.names)) IS NOT TRUE THEN format(
                'CREATE STATISTICS %1$s ON (cleave.seal(%2$s)) FROM %3$s; ALTER STATISTICS %1$s SET STATISTICS 0;',
                w.seal, w.group_id, w.relation)
            END) AS statements
        FROM wanted w
        LEFT JOIN LATERAL (SELECT * FROM pg_trigger WHERE tgrelid = w.relation AND tgname = 'cleave_guard' OFFSET 0) t ON true,
        LATERAL (SELECT array_agg(x.stxnamespace::regnamespace || '.' || quote_ident(x.stxname)) AS names, array_agg(x.oid) AS ids FROM pg_statistic_ext x
            WHERE stxrelid = w.relation AND ARRAY['cleave.seal'::regproc, 'cleave.arrival'::regproc]::oid[] && ARRAY(
                SELECT refobjid FROM pg_depend WHERE classid = 'pg_statistic_ext'::regclass AND objid = x.oid)) s
    )
    SELECT * FROM needed n WHERE n.statements <> '' ORDER BY n.relation;
END $$;

CREATE FUNCTION cleave.in_disrepair(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS SETOF regclass LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT relation FROM cleave.repairs(scope) UNION SELECT relation FROM cleave.misguarded(scope) ORDER BY 1;
END $$;

CREATE FUNCTION cleave.repair(tbl regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.lock_definition(tbl), cleave.require_no_temporary_heir(ARRAY[tbl]) FROM pg_class WHERE oid = tbl AND relkind <> 'S';
    EXECUTE coalesce((SELECT statements FROM cleave.repairs(ARRAY[tbl::oid])), '');
    PERFORM cleave.guard_direct_reads(tbl);
END $$;

-- From version 17 a superuser can switch event triggers off, and with them all that keeps the stores and a move in step with DDL.
CREATE FUNCTION cleave.require_event_triggers() RETURNS void LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('event_triggers', true) = 'off' THEN
        RAISE feature_not_supported USING MESSAGE = 'cannot change the schema while event_triggers is off, since the database is in several stores', -- unsupported.Unwatched
            HINT = 'To keep your own event triggers quiet, set session_replication_role to replica.';
    END IF;
END $$;

-- Gives every table the two guards that the store's standing calls for. A router calls it last in each DDL
-- transaction, after cleave.broadcast. There it leaves the tables that the transaction has not used to the mover.
CREATE FUNCTION cleave.reconcile() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET client_min_messages = warning SET jit = off SET enable_seqscan = off
SET plan_cache_mode = force_generic_plan SET quote_all_identifiers = off AS $$
DECLARE
    scope oid[];
BEGIN
    IF NOT (pg_has_role(session_user, current_user, 'MEMBER') OR cleave.is_broadcast()) THEN
        PERFORM cleave.require_token(NULL);
    ELSIF cleave.is_broadcast() AND NOT cleave.is_watched() THEN
        PERFORM cleave.require_owning_team();
    END IF;
    PERFORM cleave.require_event_triggers() WHERE cleave.is_broadcast() AND cleave.is_split();
    scope := cleave.ddl_scope();
    PERFORM cleave.silence_event_triggers(), cleave.refresh_members(scope);
    PERFORM cleave.repair(relation) FROM cleave.in_disrepair(scope) relation;
    PERFORM cleave.require_no_cycle(scope), cleave.require_own_sequences(scope), cleave.require_own_parents(scope), cleave.require_rounded_stamps();
    PERFORM cleave.exhaust_sequences(scope), cleave.seal_materialized_views(scope);
    PERFORM cleave.watch_reference_table(), cleave.seal_extension_tables(), cleave.share_time(scope);
    PERFORM cleave.provide_readers(), cleave.follow_triggers(scope);
END $$;

REVOKE ALL ON FUNCTION cleave.may_be_unseen, cleave.has_spent_arrivals, cleave.repairs, cleave.in_disrepair, cleave.repair FROM PUBLIC;
