-- A lock on a row or a table fires no trigger, so it enters its group only if a router has seen it coming. A flip must wait for
-- the others too: one in dynamic SQL, a direct client's, and one from before the table joined the group.
--
-- A procedure that commits keeps its plans, and its reads cannot be confirmed before it has stored them. It holds (1668050486, 0),
-- which makes any of its locks count, and (1668050486, table) for each table that it is known to use. So does whoever calls cleave.stay.

-- Their locks. Whoever has locked a row has a transaction id, and whoever waits for the fence has yet to lock one.
CREATE FUNCTION cleave.lockers_among(grp int, held pg_locks[]) RETURNS SETOF pg_locks LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY WITH locks AS MATERIALIZED (SELECT * FROM unnest(held) WHERE mode <> 'SIReadLock')
    SELECT l.* FROM locks l, coalesce(l.relation, CASE WHEN l.classid = 1668050486 AND l.objsubid = 2 THEN l.objid END) locked
    WHERE granted AND locked >= 16384 AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND (mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'ShareUpdateExclusiveLock')
            OR mode = 'RowShareLock' AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid' AND granted)
            OR pid IN (SELECT pid FROM locks WHERE classid = 1668050486 AND objsubid = 2 AND objid = 0))
        AND (SELECT group_id FROM cleave.placed p WHERE p.relation = locked::regclass) = grp
        AND virtualtransaction NOT IN (SELECT virtualtransaction FROM locks WHERE classid = 1668050481 AND objid = grp::oid AND NOT granted);
END $$;

CREATE FUNCTION cleave.lockers(grp int) RETURNS SETOF pg_locks LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT * FROM cleave.lockers_among(grp, cleave.all_locks());
END $$;

CREATE FUNCTION cleave.await_lockers(grp int, until timestamptz, evicting boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    WHILE EXISTS (SELECT FROM cleave.lockers(grp)) LOOP
        IF clock_timestamp() > until THEN
            RAISE lock_not_available USING MESSAGE = 'a transaction that has locked the group is still open';
        END IF;
        PERFORM pg_terminate_backend(pid) FROM cleave.lockers(grp)
        WHERE evicting AND (SELECT wait_event FROM pg_stat_get_activity(lockers.pid) LIMIT 1) IS DISTINCT FROM 'SyncRep';
        PERFORM pg_sleep(0.005);
    END LOOP;
END $$;

-- Comes after a statement that a router cannot see into. A router may still read a frozen copy, but a lock there holds nobody back.
-- The fence freezes first, and the hand-over looks for lockers afterwards, so one of the two sees the other.
CREATE FUNCTION cleave.refuse_frozen_locks() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.refuse(group_id) FROM cleave.authority
    WHERE CASE WHEN peer <> '' AND cleave.epoch(group_id) < 0 THEN pg_backend_pid() IN (SELECT pid FROM cleave.lockers(group_id)) END;
END $$;

REVOKE ALL ON FUNCTION cleave.await_lockers, cleave.refuse_frozen_locks FROM PUBLIC;
