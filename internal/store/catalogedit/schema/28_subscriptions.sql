-- A subscription's worker fires no statement trigger, skips a change whose row it does not find, and by default commits without the standbys.
-- So no guard can hold it: it must not run while one of its tables is another store's, or is behind a fence.

-- In a group's next owner: how far the last one's subscriptions had come, each with the hash of its CONNECTION.
-- The move's end blanks that, since the address may later be another publisher's.
CREATE TABLE cleave.left_subscriptions (group_id int, slot name, connection text NOT NULL, applied pg_lsn NOT NULL, PRIMARY KEY (group_id, slot));

CREATE VIEW cleave.subscribed AS
SELECT s.oid, subname, subenabled, srrelid AS relation FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid;

-- One that may still write a group's tables. A worker outlasts DISABLE for a moment, and a transaction that it has prepared for longer.
CREATE FUNCTION cleave.running_subscription(grp int) RETURNS name LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_subscription_rel) THEN
        RETURN NULL;
    END IF;
    RETURN (SELECT min(subname::text) FROM cleave.subscribed s, cleave.placements_in(ARRAY[s.relation]) WHERE group_id = grp AND (subenabled
        OR s.oid IN (SELECT subid FROM pg_stat_subscription WHERE pid IS NOT NULL) OR EXISTS (SELECT FROM pg_prepared_xacts WHERE gid ^@ format('pg_gid_%s_', s.oid))));
END $$;

CREATE FUNCTION cleave.replicate_subscriptions() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_subscription SET subsynccommit = 'on'
    WHERE subsynccommit NOT IN ('on', 'remote_apply') AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())
$$;

-- For those that are older than the event trigger. The publisher keeps the changes of one that is disabled.
CREATE FUNCTION cleave.adopt_subscriptions() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.replicate_subscriptions();
    UPDATE pg_subscription SET subenabled = false
    WHERE oid IN (SELECT s.oid FROM cleave.subscribed s, cleave.placements_in(ARRAY[s.relation]) WHERE s.subenabled AND NOT cleave.owns(group_id));
END $$;

-- Has a subscription go on from where one of the same slot stopped in the group's last owner. The slot may be behind that, since a worker
-- that is disabled sends no last report. A first copy, or a new slot, starts afresh.
CREATE FUNCTION cleave.resume_subscription(sub oid, made boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    origin text := 'pg_' || sub;
    was    record;
    new_slot boolean := made AND current_query() !~* '\m(create_slot|connect)"?\s*=\s*[''"]?(false|off|0)\M'; -- no catalog says
BEGIN
    IF made AND EXISTS (SELECT FROM cleave.left_subscriptions) THEN -- an origin's position outlasts a rollback, and passes to the next with its number
        PERFORM pg_replication_origin_advance(origin, '0/0');
    END IF;
    FOR was IN DELETE FROM cleave.left_subscriptions l USING pg_subscription s, pg_subscription_rel r, cleave.placements_in(ARRAY[srrelid]) p
        WHERE s.oid = sub AND (subenabled OR new_slot) AND srsubid = sub AND (l.group_id, l.slot) = (p.group_id, subslotname)
        RETURNING l.*, subname, l.connection = md5(subconninfo) AS same, srsubstate
    LOOP
        CONTINUE WHEN was.srsubstate <> 'r' OR new_slot OR coalesce(pg_replication_origin_progress(origin, false), '0/0') >= was.applied;
        IF NOT was.same THEN
            RAISE object_not_in_prerequisite_state USING
                MESSAGE = format('subscription %I could apply again what the last owner of its tables had from slot %I', was.subname, was.slot),
                HINT = format('If that is the same slot, create it disabled, advance its origin to %s, and enable it. Otherwise name another slot.', was.applied);
        END IF;
        PERFORM pg_replication_origin_advance(origin, was.applied);
    END LOOP;
END $$;

-- Whoever starts one enters its tables' groups, so a fence either sees it or refuses it.
CREATE FUNCTION cleave.guard_subscriptions() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    s record;
BEGIN
    PERFORM cleave.keep_steps_out(), cleave.replicate_subscriptions();
    FOR s IN SELECT subname, p.* FROM pg_event_trigger_ddl_commands() JOIN cleave.subscribed t ON t.oid = objid, cleave.placements_in(ARRAY[t.relation]) p
        WHERE subenabled ORDER BY group_id
    LOOP
        IF NOT cleave.owns(s.group_id) THEN
            RAISE feature_not_supported USING -- unsupported.NotOwned
                MESSAGE = format('store "%s" does not own table %s, so subscription %I cannot write it', (SELECT store FROM cleave.meta), s.relation, s.subname),
                HINT = concat('Connect to the store that owns it with cleave psql STORE, and subscribe there.',
                    CASE TG_TAG WHEN 'CREATE SUBSCRIPTION' THEN ' Use the slot that this has made in the publisher, with create_slot = false, or drop it.' END);
        END IF;
        PERFORM cleave.enter_for_ddl(ARRAY[s.relation]);
    END LOOP;
    PERFORM cleave.resume_subscription(objid, TG_TAG = 'CREATE SUBSCRIPTION') FROM pg_event_trigger_ddl_commands();
END $$;

REVOKE ALL ON FUNCTION cleave.resume_subscription, cleave.running_subscription, cleave.replicate_subscriptions, cleave.adopt_subscriptions FROM PUBLIC;
