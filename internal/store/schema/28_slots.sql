-- What lets a managed store's next primary make its logical slots again. internal/node/postgres/slots.go has the argument.

-- The slots as they last were. The row for cleave_keeper says how far that one may be moved on.
CREATE TABLE cleave.slots (
    name      name   PRIMARY KEY,
    plugin    name   NOT NULL,
    confirmed pg_lsn NOT NULL,
    timeline  text   NOT NULL,
    routed    boolean, -- its last reader came through a router, and so has seen nothing that a failover can undo; null if it has had none
    since     pg_lsn   -- where it was first seen
);

-- Those that have two_phase, with the position at which a copy must get that flag.
CREATE TABLE cleave.two_phase_slots (name name PRIMARY KEY, two_phase pg_lsn NOT NULL);

-- The backends that routers have passed clients through to. A client could undo any mark on its own session.
CREATE TABLE cleave.routed_readers (pid int PRIMARY KEY, began timestamptz NOT NULL);

CREATE FUNCTION cleave.note_routed_reader(backend int) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.routed_readers WHERE pid IN (SELECT r.pid FROM cleave.routed_readers r
        WHERE began < now() - interval '1 min' AND (r.pid, began) NOT IN (SELECT a.pid, backend_start FROM pg_stat_get_activity(NULL) a) FOR UPDATE SKIP LOCKED);
    INSERT INTO cleave.routed_readers SELECT pid, backend_start FROM pg_stat_get_activity(backend) ON CONFLICT (pid) DO UPDATE SET began = excluded.began;
$$;

-- Says whether synchronous_standby_names has a WAL sender's own name, and not only a star.
CREATE FUNCTION cleave.is_named_as_standby(backend int) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (
        SELECT FROM regexp_replace(current_setting('synchronous_standby_names'), '^\s*(any|first)?\s*\d+\s*\(', '', 'i') list,
            regexp_matches(list, '"((?:[^"]|"")*)"|([^\s,)]+)', 'g') name, pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a
        WHERE s.pid = backend AND lower(application_name) = lower(coalesce(replace(name[1], '""', '"'), name[2])))
$$;

-- A reader that bypasses the routers can get a commit that no standby has, so its slot cannot be made again. From version 17, where PostgreSQL
-- itself could have kept that slot, this refuses it. Earlier versions run nothing at a login. The setting guards against mistakes, and is no secret.
CREATE FUNCTION cleave.refuse_direct_reader() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_backend_pid() IN (SELECT pid FROM pg_stat_get_wal_senders()) AND current_setting('cleave.routed', true) IS NULL
        AND current_setting('synchronous_standby_names') <> '' AND current_setting('application_name') <> 'cleave node'
    THEN
        RAISE feature_not_supported USING MESSAGE = 'a store of several nodes takes logical replication only through a router, since a failover would lose the slot', -- unsupported.Reader
            HINT = format('Connect to the routers with options=--cleave.store=%s. The slot stays as it is.', (SELECT store FROM cleave.meta));
    END IF;
END $$;

CREATE FUNCTION cleave.timeline() RETURNS text LANGUAGE sql RETURN left(pg_walfile_name(pg_current_wal_lsn()), 8);

-- A reader with two_phase gets a PREPARE that is older than the flag only with its commit. So a copy must get the flag where the slot did, or
-- anywhere later that no open transaction precedes. Before version 18 only the slot's file has that position, with the flag after it.
CREATE FUNCTION cleave.two_phase_from(slot name, restart pg_lsn) RETURNS pg_lsn LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT greatest(restart, '0/0'::pg_lsn + sum(get_byte(state, i) * 256::numeric ^ i))
    FROM pg_read_binary_file(format('pg_replslot/%s/state', slot), 120, 9, true) state, generate_series(0, 7) i WHERE get_byte(state, 8) = 1
$$;

-- Brings a copy of the keeper to where a slot was. A copy has no two_phase, and gets it from the first reader that asks pgoutput for that.
CREATE FUNCTION cleave.place_slot(slot name, confirmed pg_lsn, flagged pg_lsn) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT confirmed_flush_lsn <= flagged AND NOT two_phase FROM pg_replication_slots WHERE slot_name = slot) THEN
        PERFORM pg_replication_slot_advance(slot, flagged);
        PERFORM pg_logical_slot_peek_binary_changes(slot, '0/1', NULL, 'proto_version', '3', 'two_phase', 'on', 'publication_names', 'cleave');
    END IF;
    PERFORM pg_replication_slot_advance(slot, confirmed) FROM pg_replication_slots WHERE slot_name = slot AND confirmed_flush_lsn < confirmed;
END $$;

-- Makes the slots of an earlier primary again, and then notes the present ones. The transaction must not have written.
CREATE FUNCTION cleave.keep_slots() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    present text := cleave.timeline();
    horizon pg_lsn;
    room    int;
    lost    record;
    -- Then a slot that has moved between two looks was read through a router, or by SQL that has waited for the standbys.
    guarded boolean := cleave.holds_slot_reads() AND EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cleave_readers' AND evtenabled = 'A');
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave slots', 0));
    PERFORM pg_copy_logical_replication_slot(slot_name, 'cleave_keeper', false, 'pgoutput') FROM (SELECT slot_name FROM pg_replication_slots
        WHERE database = current_database() AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL ORDER BY confirmed_flush_lsn LIMIT 1) furthest_behind
    WHERE (SELECT every(slot_name <> 'cleave_keeper') AND count(*) < current_setting('max_replication_slots')::int FROM pg_replication_slots);
    FOR lost IN SELECT s.*, t.two_phase, own.confirmed_flush_lsn AS own, own.active, keeper.confirmed_flush_lsn <= least(confirmed, t.two_phase) AS reachable
        FROM cleave.slots s LEFT JOIN cleave.two_phase_slots t USING (name)
        LEFT JOIN pg_replication_slots own ON own.slot_name = name
        LEFT JOIN pg_replication_slots keeper ON keeper.slot_name = 'cleave_keeper' AND keeper.wal_status <> 'lost'
        WHERE timeline <> present AND name <> 'cleave_keeper' AND own.wal_status IS DISTINCT FROM 'lost'
    LOOP
        BEGIN
            room := current_setting('max_replication_slots')::int - count(*) FROM pg_replication_slots;
            IF lost.own IS NOT NULL AND NOT lost.active THEN
                PERFORM cleave.place_slot(lost.name, lost.confirmed, lost.two_phase);
            ELSIF (lost.own IS NULL AND lost.reachable AND lost.routed IS NOT false AND room > 0) IS NOT TRUE THEN
                NULL;
            ELSIF room = 1 THEN
                PERFORM pg_copy_logical_replication_slot('cleave_keeper', lost.name, false, lost.plugin);
                PERFORM cleave.place_slot(lost.name, lost.confirmed, lost.two_phase);
            ELSE -- no direct reader may find it before it is in place
                PERFORM pg_copy_logical_replication_slot('cleave_keeper', 'cleave_keeper_copy', true, lost.plugin);
                PERFORM pg_replication_slot_advance('cleave_keeper_copy', least(lost.confirmed, lost.two_phase));
                PERFORM pg_copy_logical_replication_slot('cleave_keeper_copy', lost.name, false);
                PERFORM cleave.place_slot(lost.name, lost.confirmed, lost.two_phase) WHERE lost.two_phase IS NOT NULL;
            END IF;
        EXCEPTION WHEN undefined_file THEN
            RAISE WARNING 'slot % is lost: %', lost.name, SQLERRM;
        END;
        PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = 'cleave_keeper_copy';
    END LOOP;
    horizon := pg_current_wal_flush_lsn(); -- a slot that is not listed below begins later
    WITH listed AS MATERIALIZED (
        SELECT r.*, CASE WHEN application_name ^@ 'cleave feed' THEN true -- as a router of format 10 marks one, which may stay through an upgrade
            WHEN pid IS NOT NULL THEN (pid, backend_start) IN (TABLE cleave.routed_readers) END AS marked,
            CASE WHEN two_phase THEN cleave.two_phase_from(slot_name, restart_lsn) END AS flagged,
            stats_reset IS NULL AND EXISTS (SELECT FROM cleave.feed_turns t WHERE t.timeline = present AND readers ? slot_name) AS replaced -- see cleave.end_feeds
        FROM pg_replication_slots r LEFT JOIN pg_stat_replication_slots USING (slot_name) LEFT JOIN pg_stat_replication ON pid = active_pid
        WHERE database = current_database() AND NOT temporary AND (plugin = 'pgoutput' OR NOT two_phase) AND wal_status <> 'lost' AND slot_name <> 'cleave_keeper'
    ), flags AS (
        INSERT INTO cleave.two_phase_slots SELECT slot_name, flagged FROM listed WHERE flagged IS NOT NULL
        ON CONFLICT (name) DO UPDATE SET two_phase = excluded.two_phase
    ), unflagged AS (
        DELETE FROM cleave.two_phase_slots WHERE name NOT IN (SELECT slot_name FROM listed WHERE flagged IS NOT NULL)
    ), noted AS (
        INSERT INTO cleave.slots AS old
        SELECT slot_name, plugin, confirmed_flush_lsn, present, marked OR slot_name ^@ 'cleave_feed_', confirmed_flush_lsn
        FROM listed WHERE confirmed_flush_lsn IS NOT NULL
        UNION ALL
        SELECT 'cleave_keeper', 'pgoutput', least(horizon, min(coalesce(confirmed_flush_lsn, restart_lsn)), min(flagged)), present, NULL, NULL FROM listed
        ON CONFLICT (name) DO UPDATE SET (plugin, confirmed, timeline, routed) = (excluded.plugin, excluded.confirmed, present,
            coalesce(excluded.routed, old.routed, nullif(guarded OR excluded.confirmed = old.confirmed, true))),
            since = CASE WHEN (SELECT replaced OR old.timeline <> present AND restart_lsn > old.confirmed FROM listed WHERE slot_name = old.name)
                THEN excluded.since ELSE old.since END -- it only has the name of the one that was noted
        RETURNING name
    )
    DELETE FROM cleave.slots WHERE name NOT IN (TABLE noted);
    IF current_setting('server_version_num')::int >= 170000 AND current_setting('wal_level') = 'logical'
        AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cleave_readers')
    THEN
        PERFORM cleave.run_own_ddl('CREATE EVENT TRIGGER cleave_readers ON login EXECUTE FUNCTION cleave.refuse_direct_reader();
            ALTER EVENT TRIGGER cleave_readers ENABLE ALWAYS');
    END IF;
    PERFORM cleave.hold_slot_reads() WHERE current_setting('wal_level') = 'logical' AND NOT cleave.holds_slot_reads();
END $$;

-- Follows a router's statement that has those words, and has read a slot. Before version 17 nothing else tells it from a direct reader.
-- It writes only the first time.
CREATE FUNCTION cleave.vouch_for_slots(words text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    unknown name[] := ARRAY(SELECT slot_name FROM pg_replication_slots WHERE slot_name = ANY (words) AND database = current_database()
        AND NOT (active OR temporary OR two_phase AND plugin <> 'pgoutput') AND wal_status <> 'lost' AND slot_name <> 'cleave_keeper' EXCEPT SELECT name FROM cleave.slots WHERE routed);
BEGIN
    IF unknown <> '{}' AND cleave.holds_slot_reads() THEN
        PERFORM cleave.keep_slots();
        UPDATE cleave.slots SET routed = true WHERE name = ANY (unknown);
    END IF;
END $$;

-- For a role that may set an origin up, and may not ask for it.
CREATE FUNCTION cleave.has_origin(token text) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    RETURN pg_replication_origin_session_is_setup();
END $$;

REVOKE ALL ON FUNCTION cleave.note_routed_reader, cleave.is_named_as_standby, cleave.timeline, cleave.two_phase_from, cleave.place_slot, cleave.keep_slots, cleave.vouch_for_slots FROM PUBLIC;
