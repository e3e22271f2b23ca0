-- What has left this store, and when. A router's statement that overlaps a hand-over asks here afterwards: see txn/overtaken.go.
-- It goes by relations, because a table can change groups, and its move can end, while one statement runs.

CREATE TABLE cleave.departures (
    version   bigint NOT NULL,           -- the first of the store's state that shows the old copy guarded; until then, the highest
    group_id  int    NOT NULL,
    relations oid[]  NOT NULL,
    readers   int[]  NOT NULL            -- the backends that were in a statement, with a lock on one of them
);

-- Is part of the hand-over. A departure takes the place of earlier ones of the same relations.
CREATE FUNCTION cleave.depart(grp int, held pg_locks[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    leaving oid[] := ARRAY(SELECT relation::oid FROM cleave.placed WHERE group_id = grp);
BEGIN
    DELETE FROM cleave.departures WHERE relations = leaving;
    INSERT INTO cleave.departures SELECT 9223372036854775807, grp, leaving, ARRAY(
        SELECT pid FROM pg_stat_get_activity(NULL) WHERE state NOT LIKE 'idle%'
        INTERSECT SELECT pid FROM unnest(held) WHERE relation = ANY (leaving));
END $$;

CREATE FUNCTION cleave.date_departure(grp int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE cleave.departures SET version = (SELECT version FROM cleave.meta) WHERE group_id = grp AND version = 9223372036854775807
$$;

-- The relations that have left since a version, and those behind a fence, whose hand-over may be under way.
CREATE FUNCTION cleave.departed(since bigint, backend bigint)
RETURNS TABLE (relation oid, schema text, name text, is_sequence boolean, handed boolean, was_reading boolean)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN QUERY SELECT c.oid, nspname::text, relname::text, relkind = 'S', l.handed, l.was_reading FROM (
        SELECT unnest(relations), true, backend = ANY (readers) FROM cleave.departures WHERE version > since
        UNION ALL
        SELECT p.relation, false, false FROM cleave.authority a JOIN cleave.placed p USING (group_id)
        WHERE peer <> '' AND (state = 'fenced' OR state = 'holding' AND cleave.epoch(a.group_id) < 0)
    ) l (rel, handed, was_reading), LATERAL (SELECT * FROM pg_class WHERE oid = rel OFFSET 0) c JOIN pg_namespace n ON n.oid = relnamespace;
END $$;

-- Counts this connection's recent uses of each relation, also those that have been rolled back, and some of its earlier transactions'.
CREATE FUNCTION cleave.recent_reads(relations oid[]) RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(rel, reads), '{}') FROM (
        SELECT rel, sum(reads) FROM (
            SELECT rel, pg_stat_get_xact_numscans(rel) + pg_stat_get_xact_blocks_fetched(rel) FROM unnest(relations) rel
            UNION ALL
            SELECT indrelid, pg_stat_get_xact_numscans(indexrelid) FROM pg_index WHERE indrelid = ANY (relations)) each_part (rel, reads)
        WHERE reads > 0 GROUP BY rel) whole (rel, reads));
END $$;

-- Comes before a statement, and clears it of what its connection has read of the moving groups so far.
CREATE FUNCTION cleave.count_reads(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM set_config('cleave.reads', cleave.recent_reads(array_agg(relation::oid))::text, true)
    FROM cleave.authority JOIN cleave.placed USING (group_id) WHERE peer <> '' HAVING count(*) > 0;
END $$;

-- Refuses a transaction that has used one of the departed since then. A snapshot that does not show a table's departure is older,
-- and rightly reads the old copy.
CREATE FUNCTION cleave.refuse_stale_uses(token text, since bigint, suspects jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    relations_asked oid[] := ARRAY(SELECT jsonb_array_elements_text(suspects)::oid);
    before jsonb := nullif(current_setting('cleave.reads', true), '');
    after  jsonb := cleave.recent_reads(relations_asked);
    used   regclass;
BEGIN
    PERFORM cleave.require_token(token), cleave.refuse_frozen_locks();
    SELECT rel INTO used FROM unnest(relations_asked) rel
    WHERE ((after ->> rel::text)::bigint > coalesce((before ->> rel::text)::bigint, 0) OR NOT current_setting('track_counts')::boolean)
        AND (EXISTS (SELECT FROM pg_sequence WHERE seqrelid = rel) OR EXISTS (SELECT FROM cleave.departures WHERE version > since AND rel = ANY (relations)))
        AND NOT cleave.is_being_altered(rel);
    IF FOUND THEN
        DISCARD SEQUENCES; -- or the connection would go on giving the values that it has cached
        PERFORM cleave.doom('CL001', format('%s has moved while the statement was using it', used), 'Nothing was applied. Run the transaction again.');
    END IF;
END $$;

-- Comes before work that commits before it could ask. From here on a hand-over waits for the transaction's locks and for the named
-- relations (cleave.lockers), and it cannot plan on a frozen copy (cleave.seal). The fence freezes first, and the hand-over looks for
-- lockers afterwards, so one of the two sees the other.
CREATE FUNCTION cleave.stay(token text, since bigint, names jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    named oid[] := ARRAY(SELECT to_regclass(name)::oid FROM jsonb_array_elements_text(names) name);
BEGIN
    PERFORM cleave.require_token(token), set_config('cleave.procedure', 'on', true);
    PERFORM pg_advisory_xact_lock_shared(1668050486, rel::int) FROM unnest(0::oid || named) rel;
    PERFORM cleave.refuse(group_id) FROM (SELECT group_id FROM cleave.placed WHERE relation = ANY (named::regclass[]) OFFSET 0) p WHERE cleave.epoch(group_id) <= 0;
    IF EXISTS (SELECT FROM cleave.authority WHERE CASE WHEN peer <> '' THEN cleave.epoch(group_id) < 0 END)
        OR EXISTS (SELECT FROM cleave.departures WHERE version > since)
    THEN
        DISCARD PLANS;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.depart, cleave.date_departure, cleave.departed FROM PUBLIC;
