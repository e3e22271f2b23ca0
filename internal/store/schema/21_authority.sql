-- The steps of a flip. Each is one compare-and-set, sent as one statement, so a paused caller holds no lock.
--
-- A step sets the epoch sequence before it commits, and a rollback or a crash does not take that back. So the
-- sequence can be one step ahead of the row, and each step allows for that.

CREATE FUNCTION cleave.set_epoch(grp int, value bigint) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN cleave.set_sequence(('cleave.epoch_' || grp::text)::regclass, value, true);
END $$;

-- Starts the store's record of a group, unless it has one.
CREATE FUNCTION cleave.enrol(grp int, owned boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO cleave.authority (group_id, epoch, state)
    VALUES (grp, owned::int, CASE WHEN owned THEN 'owner' ELSE 'follower' END) ON CONFLICT DO NOTHING;
    IF FOUND THEN
        EXECUTE format('CREATE SEQUENCE cleave.epoch_%1$s MINVALUE -9223372036854775807; GRANT SELECT ON cleave.epoch_%1$s TO PUBLIC', grp);
        PERFORM cleave.set_epoch(grp, owned::int), cleave.create_guard(grp), cleave.touch();
    END IF;
END $$;

-- owner -> holding. Returns the attempt, which is also the version that routers must acknowledge.
CREATE FUNCTION cleave.hold(grp int, at_epoch bigint, target text) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    began bigint;
BEGIN
    PERFORM FROM cleave.authority WHERE group_id = grp AND state = 'owner' AND epoch = at_epoch AND peer = target FOR UPDATE;
    IF FOUND THEN
        began := cleave.touch();
        UPDATE cleave.authority SET state = 'holding', attempt = began, evicting = false WHERE group_id = grp;
    END IF;
    RETURN began;
END $$;

-- Has the routers fail the transactions that are still in the group. Returns the version that they must acknowledge.
CREATE FUNCTION cleave.evict_writers(grp int, of_attempt bigint) RETURNS bigint LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE cleave.authority SET evicting = true WHERE group_id = grp AND state = 'holding' AND attempt = of_attempt RETURNING cleave.touch()
$$;

-- Ends the backends that hold one of a group's two locks shared, unless they only wait for their commit to be replicated.
CREATE FUNCTION cleave.end_holders(class oid, grp int, even_committed boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_terminate_backend(pid) FROM pg_locks
    WHERE locktype = 'advisory' AND classid = class AND objid = grp::oid AND objsubid = 2 AND mode = 'ShareLock'
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND (even_committed OR (SELECT wait_event FROM pg_stat_get_activity(pg_locks.pid) LIMIT 1) IS DISTINCT FROM 'SyncRep');
END $$;

-- Any change to a schema's row makes every backend plan its statements anew, and takes no table's lock.
CREATE FUNCTION cleave.drop_plans() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave plans', 0)), cleave.hush_capture(true);
    GRANT USAGE ON SCHEMA cleave TO PUBLIC;
    PERFORM cleave.hush_capture(false);
END $$;

-- Each look at the locks takes over a millisecond, so a stall's step takes one and passes it on.
CREATE FUNCTION cleave.all_locks() RETURNS pg_locks[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN ARRAY(SELECT l FROM pg_locks l);
END $$;

-- The backends that are neither a router's nor cleave's own, which check the epoch, nor pg_dump's, which keeps its snapshot.
CREATE FUNCTION cleave.direct_clients_by(held pg_locks[]) RETURNS SETOF int LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT pid FROM pg_stat_get_activity(NULL)
    WHERE backend_type = 'client backend' AND datid = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND application_name !~ '^(cleave( |$)|pg_dump$)'
    EXCEPT SELECT pid FROM unnest(held) WHERE locktype = 'advisory' AND classid = 1668052594 -- every router's connection holds this
$$;

CREATE FUNCTION cleave.direct_clients() RETURNS SETOF int LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT FROM pg_stat_get_activity(-1); -- a connection that is opened between the two looks must be in neither, or in the second
    SELECT cleave.direct_clients_by(cleave.all_locks())
$$;

-- holding -> fenced, once the open and prepared writers and lockers have ended. Raises lock_not_available if they take too long.
-- Routers treat both states alike, so they are not told. The commit waits for neither disk nor standbys: if it is lost, the
-- hand-over finds no fence, and a hand-over that is durable comes after it in the same log.
CREATE FUNCTION cleave.fence(grp int, of_attempt bigint, wait_ms int) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    at_epoch bigint;
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.authority WHERE group_id = grp AND state = 'holding' AND attempt = of_attempt) THEN
        RETURN false;
    END IF;
    PERFORM set_config('lock_timeout', greatest(wait_ms, 1)::text, true), set_config('synchronous_commit', 'off', true);
    PERFORM cleave.end_holders(1668050481, grp, false) FROM cleave.authority WHERE group_id = grp AND attempt = of_attempt AND evicting;
    PERFORM pg_advisory_xact_lock(1668050481, grp);
    PERFORM cleave.await_lockers(grp, statement_timestamp() + wait_ms * interval '1 ms', evicting) FROM cleave.authority WHERE group_id = grp AND attempt = of_attempt;
    UPDATE cleave.authority SET state = 'fenced'
    WHERE group_id = grp AND state = 'holding' AND attempt = of_attempt AND cleave.running_subscription(grp) IS NULL RETURNING epoch INTO at_epoch;
    IF at_epoch IS NULL OR cleave.epoch(grp) <> at_epoch THEN
        RETURN false;
    END IF;
    PERFORM cleave.set_epoch(grp, -at_epoch), cleave.guard_nextval(), cleave.flag_fences(), cleave.drop_plans_on(grp);
    UPDATE cleave.authority SET sequences = cleave.sequence_values(grp) WHERE group_id = grp;
    RETURN true;
END $$;

CREATE FUNCTION cleave.uncalled_value(seq regclass, OUT value jsonb) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('SELECT jsonb_build_array(last_value, is_called) FROM %s', seq) INTO value;
END $$;

CREATE FUNCTION cleave.sequence_values(grp int) RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(relation::text,
            CASE WHEN last IS NULL THEN cleave.uncalled_value(relation) ELSE jsonb_build_array(last, true) END), '{}')
        FROM (SELECT m.relation, pg_sequence_last_value(q.seqrelid) AS last
            FROM cleave.members m JOIN pg_sequence q ON q.seqrelid = m.relation WHERE m.group_id = grp OFFSET 0) s);
END $$;

-- Says whether a router's statement from before the fence is still drawing from the group's sequences, which had these values then,
-- or only waits for its client. It would be refused, but only at its end, and may have sent its client rows by then.
CREATE FUNCTION cleave.is_drawn_from(grp int, fenced_at jsonb) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    moved   oid[] := ARRAY(SELECT to_regclass(key)::oid FROM jsonb_each(cleave.sequence_values(grp)) WHERE value <> fenced_at -> key);
    stalled int[] := ARRAY(SELECT pid FROM pg_stat_get_activity(NULL) WHERE wait_event = 'ClientWrite');
BEGIN
    RETURN CASE WHEN moved = '{}' AND stalled = '{}' THEN false ELSE EXISTS (
        SELECT pid FROM pg_locks JOIN cleave.members USING (relation) JOIN pg_sequence ON seqrelid = relation
        WHERE group_id = grp AND (relation = ANY (moved) OR pid = ANY (stalled) AND mode = 'RowExclusiveLock') AND pid <> pg_backend_pid()
        INTERSECT SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND classid = 1668052594) END;
END $$;

-- Gives a sequence a new file, which alone makes connections forget the values that they have cached. Until the transaction ends nobody
-- else draws from it, and a rollback undoes a setval.
CREATE FUNCTION cleave.forget_cached_values(seq regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.run_own_ddl(format('ALTER SEQUENCE %s CACHE %s', seq, (SELECT seqcache FROM pg_sequence WHERE seqrelid = seq)));
END $$;

CREATE FUNCTION cleave.any_stays() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE WHEN pg_try_advisory_lock(1668050486, 0) THEN NOT pg_advisory_unlock(1668050486, 0) ELSE true END;
END $$;

-- Returns the values of the group's sequences, beyond which this store gives none. A transaction from before the fence may not have heard of
-- cleave.guard_nextval. If there is one that no router will confirm (a direct client's, or see cleave.stay), they are used up at once, which
-- costs a file for each. If that would take too long, because they are many or someone has read their values and is still open, the direct
-- transactions are ended. A router's are not: see cleave.use_up_as_fenced.
CREATE FUNCTION cleave.close_sequences(grp int, OUT sequences jsonb) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '50ms' AS $$
DECLARE
    unaware int[] := ARRAY(SELECT pid FROM cleave.direct_clients() client JOIN pg_locks ON pid = client AND locktype = 'virtualxid');
    staying boolean := cleave.any_stays();
    at_once pg_sequence[];
    seq     oid;
    until   timestamptz := clock_timestamp() + interval '50 ms';
BEGIN
    IF unaware <> '{}' OR staying THEN
        BEGIN
            at_once := ARRAY(SELECT q FROM cleave.members JOIN pg_sequence q ON seqrelid = relation WHERE group_id = grp);
            PERFORM cleave.hush_capture(true);
            FOR seq IN SELECT seqrelid FROM unnest(at_once) LOOP
                IF cardinality(at_once) > 10 AND clock_timestamp() > until AND NOT staying THEN
                    RAISE lock_not_available;
                END IF;
                PERFORM cleave.forget_cached_values(seq);
            END LOOP;
            PERFORM cleave.hush_capture(false);
        EXCEPTION WHEN lock_not_available THEN
            IF staying THEN
                IF cleave.use_up_as_fenced(grp) THEN
                    sequences := a.sequences FROM cleave.authority a WHERE group_id = grp;
                    RETURN;
                END IF;
                RAISE lock_not_available USING MESSAGE = 'an open transaction has read the group''s sequences, which must be closed while a procedure runs';
            END IF;
            at_once := NULL;
            PERFORM pg_terminate_backend(pid) FROM unnest(unaware) pid;
        END;
    END IF;
    sequences := cleave.sequence_values(grp);
    PERFORM cleave.set_sequence(seqrelid, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END, true) FROM unnest(at_once);
END $$;

-- fenced -> handed, from where the target decides. Returns the values of the group's sequences, or null if it lost.
CREATE FUNCTION cleave.hand_over(grp int, of_attempt bigint) RETURNS jsonb LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    a      cleave.authority;
    held   pg_locks[];
    direct boolean;
BEGIN
    SELECT * INTO a FROM cleave.authority WHERE group_id = grp AND state = 'fenced' AND attempt = of_attempt FOR UPDATE;
    IF NOT FOUND OR cleave.epoch(grp) <> -a.epoch OR EXISTS (SELECT FROM cleave.strays WHERE doubt IS NULL) THEN
        RETURN NULL;
    END IF;
    held := cleave.all_locks();
    IF EXISTS (SELECT FROM cleave.lockers_among(grp, held)) OR cleave.is_drawn_from(grp, a.sequences) THEN
        RETURN NULL;
    END IF;
    direct := EXISTS (SELECT FROM cleave.direct_clients_by(held));
    PERFORM CASE WHEN direct THEN cleave.evict_readers(grp) END, cleave.depart(grp, CASE WHEN direct THEN cleave.all_locks() ELSE held END), cleave.switch_methods(grp, true);
    UPDATE cleave.authority SET state = 'handed', sequences = CASE WHEN direct OR cleave.any_stays() THEN cleave.close_sequences(grp) ELSE cleave.sequence_values(grp) END
    WHERE group_id = grp RETURNING sequences INTO a.sequences;
    PERFORM cleave.touch();
    RETURN a.sequences;
END $$;

-- Has a backend plan what the steps of a stall will ask, and open the group's sequences. That is most of their time. It changes nothing.
CREATE FUNCTION cleave.rehearse_flip(grp int) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    PERFORM FROM cleave.lockers(grp);
    PERFORM FROM cleave.direct_clients_by('{}');
    PERFORM cleave.is_drawn_from(grp, '{}'), cleave.depart(-1, '{}'), cleave.switch_methods(-1, true);
    RAISE SQLSTATE 'CL021';
EXCEPTION WHEN SQLSTATE 'CL021' THEN
    NULL;
END $$;

-- Takes a backend through the rest of their code, for no group.
CREATE FUNCTION cleave.rehearse_steps() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    PERFORM cleave.fence(-1, 0, 0), cleave.await_lockers(-1, NULL, false), cleave.drop_plans_on(-1), cleave.set_sequence(NULL, 0, true),
        cleave.hand_over(-1, 0), cleave.evict_readers(-1), cleave.close_sequences(-1), cleave.take_over(-1, 0, NULL), cleave.begin_feeds(-1)
    FROM cleave.nextval_body;
    RAISE SQLSTATE 'CL021';
EXCEPTION WHEN SQLSTATE 'CL021' THEN
    NULL;
END $$;

-- holding or fenced -> owner: the rival of the hand-over. It always writes, so the record that it returns is durable
-- once the call has returned.
CREATE FUNCTION cleave.reopen(grp int) RETURNS SETOF cleave.authority LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    a cleave.authority;
BEGIN
    SELECT * INTO a FROM cleave.authority WHERE group_id = grp FOR UPDATE;
    IF a.state IN ('holding', 'fenced') THEN
        IF a.state = 'fenced' OR cleave.epoch(grp) <> a.epoch THEN
            PERFORM cleave.resume_sequences(a, false) WHERE a.state = 'fenced' AND pg_sequence_last_value('cleave.last_using_up') >= a.attempt;
            a.epoch := cleave.set_epoch(grp, a.epoch + 1);
        END IF;
        UPDATE cleave.authority SET state = 'owner', epoch = a.epoch WHERE group_id = grp;
        PERFORM cleave.touch(), cleave.flag_fences();
    END IF;
    RETURN QUERY SELECT * FROM cleave.authority WHERE group_id = grp;
END $$;

-- Ends the open transactions that may change the group's copy, and keeps new ones out until the caller's ends. After the last
-- drain those are a migration's, or a paused or deposed mover's. It gives up on one that does not end, as a prepared one.
CREATE FUNCTION cleave.evict_relay(grp int) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    FOR try IN 1..100 LOOP
        IF pg_try_advisory_xact_lock(1668050482, grp) THEN
            RETURN true;
        END IF;
        PERFORM cleave.end_holders(1668050482, grp, true), pg_sleep(0.002);
    END LOOP;
    RETURN false;
END $$;

-- follower -> owner, for whoever has seen the durable hand-over: the point of no return. Only the winner sets the sequences. A store whose copy
-- is not proved, with all who could change it shut out, declines that epoch for good, and returns false. It always writes, so either
-- outcome is durable once the call has returned.
CREATE FUNCTION cleave.take_over(grp int, new_epoch bigint, sequences jsonb) RETURNS boolean LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    a cleave.authority;
BEGIN
    PERFORM pg_logical_emit_message(true, 'cleave', '');
    SELECT * INTO a FROM cleave.authority WHERE group_id = grp AND state = 'follower' AND epoch < new_epoch FOR UPDATE;
    IF NOT FOUND OR a.declined >= new_epoch THEN
        RETURN NOT FOUND;
    END IF;
    IF cleave.epoch(grp) <> new_epoch THEN
        IF (CASE WHEN cleave.evict_relay(grp) THEN cleave.is_proved(grp) END) IS NOT TRUE THEN
            UPDATE cleave.authority SET declined = new_epoch WHERE group_id = grp;
            RETURN false;
        END IF;
        PERFORM cleave.note_setval();
        PERFORM cleave.set_sequence(to_regclass(key), (value ->> 0)::bigint, (value ->> 1)::boolean) FROM jsonb_each(sequences);
        PERFORM cleave.set_sequence('cleave.last_opening', pg_current_xact_id()::text::bigint, true);
        PERFORM cleave.begin_feeds(grp), cleave.set_epoch(grp, new_epoch);
    END IF;
    UPDATE cleave.authority SET state = 'owner', epoch = new_epoch, sequences = NULL, opened = pg_current_xact_id()::text::bigint WHERE group_id = grp;
    PERFORM cleave.touch();
    RETURN true;
END $$;

-- handed -> owner, once the target has declined. The sequences that cleave.close_sequences has used up go on where they were.
CREATE FUNCTION cleave.take_back(grp int, at_epoch bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    a cleave.authority;
BEGIN
    UPDATE cleave.authority SET state = 'fenced' WHERE group_id = grp AND state = 'handed' AND epoch = at_epoch RETURNING * INTO a;
    IF FOUND THEN
        PERFORM cleave.resume_sequences(a, true), cleave.switch_methods(grp, false), cleave.reopen(grp);
        PERFORM cleave.date_departure(grp);
    END IF;
END $$;

-- handed -> follower, once the target has opened: guards the old copy against reads and uses up its sequences.
CREATE FUNCTION cleave.retire_copy(grp int, at_epoch bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE cleave.authority SET state = 'follower', epoch = epoch + 1 WHERE group_id = grp AND state = 'handed' AND epoch = at_epoch;
    IF FOUND THEN
        PERFORM cleave.set_epoch(grp, 0), cleave.end_feeds(grp), cleave.touch();
        PERFORM cleave.date_departure(grp);
        PERFORM pg_terminate_backend(pid) FROM cleave.lockers(grp) WHERE mode = 'RowShareLock'; -- in a statement that will end too late to be refused
        PERFORM cleave.exhaust_sequences();
        PERFORM cleave.flag_fences(), cleave.drop_plans_on(grp);
    END IF;
END $$;

-- A transaction that holds a table's lock already does not hear that its plans are stale. So this ends the direct clients'
-- transactions that have read the group's old copy or drawn from its sequences. It comes after the fence is committed, so no new one can begin.
CREATE FUNCTION cleave.evict_readers(grp int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    direct int[] := ARRAY(SELECT cleave.direct_clients());
BEGIN
    IF direct <> '{}' THEN
        PERFORM pg_terminate_backend(pid) FROM (
            SELECT DISTINCT pid FROM pg_locks JOIN cleave.placements USING (relation)
            WHERE pid = ANY (direct) AND granted AND group_id = grp AND (kind = 'S' OR mode = 'AccessShareLock')) readers;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.set_epoch, cleave.enrol, cleave.hold, cleave.evict_writers, cleave.end_holders, cleave.fence, cleave.uncalled_value, cleave.sequence_values(int), cleave.hand_over,
    cleave.rehearse_flip, cleave.rehearse_steps, cleave.is_drawn_from, cleave.any_stays, cleave.close_sequences, cleave.reopen, cleave.evict_relay, cleave.take_over, cleave.take_back, cleave.retire_copy, cleave.drop_plans, cleave.evict_readers FROM PUBLIC;
