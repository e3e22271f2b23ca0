-- Cross-store commit. Package xact has the argument.

-- The outcomes of the transactions that this store decides. A row is never changed.
CREATE TABLE cleave.decisions (
    era       bigint  NOT NULL,
    serial    bigint  NOT NULL,
    committed boolean NOT NULL,
    parts     text    NOT NULL,          -- for a commit, the stores that were prepared, separated by commas
    place     pg_lsn  DEFAULT pg_current_wal_insert_lsn(), -- orders the decisions of a hot row's members
    PRIMARY KEY (era, serial)
);

-- Only ever locked: in ROW EXCLUSIVE mode by commits, and in SHARE mode by cuts.
CREATE TABLE cleave.gate ();

-- The oldest decision epoch that may still commit. It is read outside MVCC, so no snapshot can show an earlier one.
CREATE FUNCTION cleave.oldest_era() RETURNS bigint LANGUAGE sql
    RETURN pg_catalog.pg_sequence_last_value('cleave.era') - 60;

-- Returns whether this call was the one that ended the decision epoch.
CREATE FUNCTION cleave.advance_era(seen bigint) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- setval has no compare-and-set of its own, and the decision epoch must never go back.
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave era', 0));
    IF pg_sequence_last_value('cleave.era') <> seen THEN
        RETURN false;
    END IF;
    PERFORM setval('cleave.era', seen + 1);
    RETURN true;
END $$;

-- If a signal ends a commit's wait for the standbys, the router must get the warning. A managed store must also log it, with its
-- detail, since that is where the node holds the commit back. This sees to both until the transaction ends.
CREATE FUNCTION cleave.heed_warnings() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('client_min_messages') = 'error' THEN
        PERFORM set_config('client_min_messages', 'warning', true);
    END IF;
    IF current_setting('cleave.nodes', true) <> '' THEN
        PERFORM set_config('log_min_messages', 'warning', true) WHERE current_setting('log_min_messages') IN ('error', 'log', 'fatal', 'panic');
        PERFORM set_config('log_error_verbosity', 'default', true) WHERE current_setting('log_error_verbosity') = 'terse';
    END IF;
END $$;

-- Changes one of those settings for the session, unless its own code has. A default is restored as a default.
CREATE FUNCTION cleave.turn_log(token text, setting text, was text, becomes text) RETURNS void LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    IF current_setting(setting) = was THEN
        IF set_config(setting, NULL, false) <> becomes THEN
            PERFORM set_config(setting, becomes, false);
        END IF;
    END IF;
END $$;

-- The last step before a commit that cuts must see in order. The commit will wait for the standbys, and will warn
-- if that wait is cancelled. It needs no token: a slow deferred trigger holds the gate just as well.
CREATE FUNCTION cleave.pass_gate() RETURNS void LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ignored text;
BEGIN
    ignored := set_config('synchronous_commit', CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END, true);
    IF current_setting('client_min_messages') = 'error' OR current_setting('log_min_messages') <> 'warning' OR current_setting('log_error_verbosity') = 'terse' THEN
        PERFORM cleave.heed_warnings();
    END IF;
    LOCK TABLE cleave.gate IN ROW EXCLUSIVE MODE;
END $$;

-- For procedures that commit: see xact.BeginUngated. Each holds a lock for every bit of its mask, and lock 64.
CREATE FUNCTION cleave.begin_ungated(keys int[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS $$
BEGIN
    PERFORM cleave.pass_gate();
    PERFORM pg_advisory_lock_shared(1668050471, k) FROM unnest(keys || 64) k;
END $$;

CREATE FUNCTION cleave.end_ungated(keys int[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
    PERFORM pg_advisory_unlock_shared(1668050471, k) FROM unnest(keys || 64) k;
END $$;

-- Lists those that may write the tables of a mask, with their own masks. A backend's virtual id changes in the very step that
-- makes its commit visible, and is null between transactions.
CREATE FUNCTION cleave.ungated(wanted bigint) RETURNS TABLE (process int, virtual_id text, tables bigint) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pg_try_advisory_xact_lock(1668050471, 64) THEN
        RAISE SQLSTATE 'CL021'; -- which lets go of the lock
    END IF;
    RETURN QUERY SELECT pid, CASE WHEN bool_and(virtualtransaction NOT LIKE '%/0') THEN min(virtualtransaction) END, bit_or(1::bigint << objid::int)
    FROM pg_locks WHERE locktype = 'advisory' AND classid = 1668050471 AND objid < 64 AND objsubid = 2 AND mode = 'ShareLock' AND granted
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    GROUP BY pid HAVING bit_or(1::bigint << objid::int) & wanted <> 0;
EXCEPTION WHEN SQLSTATE 'CL021' THEN
    NULL;
END $$;

-- Tries to stop each of them after its present transaction, and until the caller's ends, by locking a table that it is writing.
CREATE FUNCTION cleave.brake_ungated(wanted bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '40ms' AS $$
DECLARE
    written regclass;
BEGIN
    FOR written IN
        SELECT DISTINCT min(c.oid) FROM cleave.ungated(wanted) u JOIN pg_locks l ON l.pid = u.process JOIN pg_class c ON c.oid = l.relation
        WHERE l.mode = 'RowExclusiveLock' AND c.relkind = 'r' AND c.relpersistence <> 't' AND c.oid >= 16384 AND c.relnamespace <> 'cleave'::regnamespace
        GROUP BY l.pid
    LOOP
        EXECUTE format('LOCK ONLY %s IN SHARE MODE', written);
    END LOOP;
EXCEPTION WHEN lock_not_available OR insufficient_privilege OR undefined_table THEN
    NULL;
END $$;

-- Commits the given transactions together with the caller's own.
CREATE FUNCTION cleave.decide(given text, eras bigint[], serials bigint[], stores text[]) RETURNS void LANGUAGE plpgsql
    SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    ignored  text;
    inserted bigint;
BEGIN
    ignored := cleave.pass_gate();
    INSERT INTO cleave.decisions SELECT unnest(eras), unnest(serials), true, unnest(stores)
    FROM cleave.meta WHERE given IN (token, other_token) ON CONFLICT DO NOTHING;
    GET DIAGNOSTICS inserted = ROW_COUNT;
    IF inserted < cardinality(serials) THEN
        PERFORM cleave.require_token(given);
        RAISE serialization_failure USING MESSAGE = 'the transaction was rolled back because its router was out of touch',
            HINT = 'Run the transaction again.';
    END IF;
    -- Only now: had the decision epoch been checked first, an abort could have been dropped before the insert looked for it.
    IF cleave.oldest_era() > ANY (eras) THEN
        RAISE serialization_failure USING MESSAGE = 'the transaction was rolled back because its commit took over a minute',
            HINT = 'Run it again. If it has slow deferred constraints, run SET CONSTRAINTS ALL IMMEDIATE before COMMIT.';
    END IF;
END $$;

-- Aborts a transaction unless it is decided, and returns its outcome. The caller's commit is a replicated write in
-- either case, so the answer survives a failover.
CREATE FUNCTION cleave.resolve(its_era bigint, its_serial bigint) RETURNS text LANGUAGE plpgsql
    SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' SET enable_seqscan = off SET jit = off AS $$
BEGIN
    INSERT INTO cleave.decisions VALUES (its_era, its_serial, false, '') ON CONFLICT DO NOTHING;
    PERFORM pg_logical_emit_message(true, 'cleave', '');
    IF (SELECT committed FROM cleave.decisions WHERE era = its_era AND serial = its_serial) THEN
        RETURN 'committed';
    END IF;
    RETURN CASE WHEN its_era < cleave.oldest_era() THEN 'forgotten' ELSE 'aborted' END;
END $$;

-- The decision on each transaction, or null where there is none.
CREATE FUNCTION cleave.decided(eras bigint[], serials bigint[]) RETURNS boolean[] LANGUAGE plpgsql STABLE
    SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
BEGIN
    RETURN ARRAY(SELECT (SELECT committed FROM cleave.decisions d WHERE d.era = i.era AND d.serial = i.serial)
                 FROM unnest(eras, serials) AS i (era, serial));
END $$;

-- Marks tables, or extends their marks, and returns a version that shows them all.
CREATE FUNCTION cleave.mark(relations text[], whose text, last_era bigint) RETURNS bigint LANGUAGE plpgsql
    SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    missing text[];
    version bigint;
BEGIN
    LOCK TABLE cleave.marks IN EXCLUSIVE MODE;
    missing := ARRAY(SELECT unnest(relations) EXCEPT SELECT relation FROM cleave.marks WHERE decider = whose);
    IF cardinality(missing) > 0 THEN
        version := cleave.touch();
        INSERT INTO cleave.marks SELECT unnest(missing), whose, version, last_era;
    END IF;
    UPDATE cleave.marks SET until = greatest(until, last_era) WHERE decider = whose AND relation = ANY (relations);
    RETURN (SELECT max(since) FROM cleave.marks WHERE decider = whose AND relation = ANY (relations));
END $$;

-- Fails a statement that a router has sent as a read, and that is about to commit a write with no safeguard.
CREATE FUNCTION cleave.refuse_write() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE SQLSTATE 'CL009' USING MESSAGE = 'a read has written';
END $$;

-- Says whether a SERIALIZABLE transaction has read any of the application's permanent tables. Its backend's earlier ones may still have locks.
CREATE FUNCTION cleave.has_predicate_locks() RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH own AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid())
    SELECT EXISTS (SELECT FROM own JOIN pg_class c ON c.oid = relation WHERE mode = 'SIReadLock' AND relnamespace <> 'cleave'::regnamespace
        AND relkind <> 't' AND virtualtransaction IN (SELECT virtualxid FROM own))
$$;

-- Drops the marks that cover only decision epochs before the given one.
CREATE FUNCTION cleave.unmark(whose text, era bigint) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM cleave.marks WHERE decider = whose AND until < era;
    IF FOUND THEN
        PERFORM cleave.touch();
    END IF;
END $$;

REVOKE EXECUTE ON FUNCTION cleave.oldest_era, cleave.advance_era, cleave.resolve, cleave.decided, cleave.mark, cleave.unmark,
    cleave.brake_ungated FROM PUBLIC;
