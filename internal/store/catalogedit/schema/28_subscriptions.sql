-- A subscription's worker fires no statement trigger, skips a change whose row it does not find, and by default commits without the standbys.
-- So no guard can hold it: it must not run while one of its tables is another store's, or is behind a fence.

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
END $$;

REVOKE ALL ON FUNCTION cleave.running_subscription, cleave.replicate_subscriptions, cleave.adopt_subscriptions FROM PUBLIC;
