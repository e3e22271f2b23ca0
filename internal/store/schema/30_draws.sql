-- Tells routers which of a sequence's values no failover can give again. See txn/draws.go and models/bounds.pml.
--
-- A ceiling is five numbers: the sequence's file, cleave.last_setval, a first and a last value, and 1 if the last is a bound.

-- A sequence logs only 32 values ahead. A busy one gets a bound further on, to which each new primary raises it before anyone draws.
-- A bound ends with its file or with any setval, whose record follows the draws that it has covered in the log.
CREATE TABLE cleave.bounds (
    sequence oid PRIMARY KEY,
    file     oid    NOT NULL,
    setval   bigint NOT NULL,
    bound    bigint NOT NULL,
    run      timestamptz NOT NULL DEFAULT pg_postmaster_start_time()
);

-- The node says whether all its peers would raise. A subscription's worker starts with a promotion, and could draw before that.
-- This sees one whose commit has yet to show.
CREATE FUNCTION cleave.may_bound() RETURNS boolean LANGUAGE sql
RETURN current_setting('cleave.promoting', true) = 'off' AND pg_relation_size('pg_subscription', 'main') = 0;

-- Says whether all that has been drawn from a sequence is under a ceiling that cleave.keep_draws has given in this run of the server.
CREATE FUNCTION cleave.is_kept(token text, name text, ceiling bigint[]) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 1 AS $$
DECLARE
    unused text := cleave.require_token(token);
    seq    regclass;
    last   bigint;
BEGIN
    seq := to_regclass(name);
    last := pg_sequence_last_value(seq);
    RETURN (last BETWEEN SYMMETRIC ceiling[3] AND ceiling[4] AND pg_relation_filenode(seq)::bigint = ceiling[1]
        AND coalesce(pg_sequence_last_value('cleave.last_setval'), 0) = ceiling[2] AND (ceiling[5] = 0 OR cleave.may_bound())) IS TRUE;
EXCEPTION WHEN internal_error OR wrong_object_type OR lock_not_available OR insufficient_privilege THEN -- the first, if it has just been dropped
    RETURN false;
END $$;

-- A setval is noted before its value is computed, which can take long. A ceiling from that time would outlast it.
CREATE FUNCTION cleave.setval_lock(seq regclass) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN hashtextextended('cleave setval', seq::oid::bigint);

-- Says whether an open transaction has begun a setval.
CREATE FUNCTION cleave.is_being_set(seq regclass, OUT being_set boolean) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    being_set := NOT pg_try_advisory_xact_lock(cleave.setval_lock(seq));
    RAISE raise_exception; -- which frees the lock
EXCEPTION WHEN raise_exception THEN
    NULL;
END $$;

-- The ceiling of a sequence's last log record, or null if that cannot be read at once, or if the store cannot guard setval.
CREATE FUNCTION cleave.logged_ceiling(seq pg_sequence, OUT ceiling bigint[]) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = 1 AS $$
DECLARE
    setval bigint := coalesce(pg_sequence_last_value('cleave.last_setval'), 0);
    logged bigint[];
BEGIN
    IF seq.seqrelid IS NOT NULL AND to_regproc('pg_catalog.cleave_sequence') IS NOT NULL AND NOT cleave.is_being_set(seq.seqrelid) THEN
        PERFORM pg_sequence_last_value(seq.seqrelid); -- for its lock, or a bound of this file could replace one of the next
        EXECUTE format('SELECT ARRAY[last_value, least(greatest(last_value + log_cnt::numeric * $1, $2), $3)] FROM %s WHERE is_called', seq.seqrelid::regclass)
        INTO logged USING seq.seqincrement, seq.seqmin, seq.seqmax;
        ceiling := CASE WHEN logged IS NOT NULL THEN ARRAY[pg_relation_filenode(seq.seqrelid)::bigint, setval] || logged || 0::bigint END;
    END IF;
EXCEPTION WHEN undefined_table OR syntax_error OR lock_not_available OR insufficient_privilege OR SQLSTATE 'CL001' THEN
    NULL;
END $$;

-- Returns a sequence's ceiling, which holds once the caller's commit is replicated. It takes the last one and its age, which give the pace.
-- A bound lasts about 2 s at that pace. One that is half used is renewed.
CREATE FUNCTION cleave.keep_draws(name text, was bigint[], age interval, OUT ceiling bigint[]) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    seq    pg_sequence := (SELECT q FROM pg_sequence q WHERE seqrelid = to_regclass(name));
    ahead  bigint; -- in draws
    wanted numeric;
    stands bigint;
BEGIN
    ceiling := cleave.logged_ceiling(seq);
    IF (ceiling[:2] = was[:2] AND NOT seq.seqcycle AND cleave.may_bound()) IS NOT TRUE THEN
        RETURN;
    END IF;
    ahead := least(greatest((ceiling[3]::numeric - was[3]) / seq.seqincrement, 0) * 2 / greatest(extract(epoch FROM age), 0.25), 100000);
    wanted := ceiling[3] + ahead::numeric * seq.seqincrement;
    stands := bound FROM cleave.bounds WHERE (sequence, file::bigint, setval) = (seq.seqrelid, ceiling[1], ceiling[2]);
    IF ahead >= 128 AND (stands IS NULL OR (wanted - stands) / seq.seqincrement > ahead / 2)
        AND ceiling[3] + 100 * (wanted - ceiling[3]) BETWEEN seq.seqmin AND seq.seqmax
        AND (SELECT relpersistence = 'p' FROM pg_class WHERE oid = seq.seqrelid)
        AND current_setting('shared_preload_libraries') ~ '^([ ,"]|pg_stat_statements|auto_explain)*$' -- another may have a worker that draws
        AND NOT EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) s WHERE s ^@ 'event_triggers=' AND s <> 'event_triggers=off') -- or a login could
    THEN
        PERFORM pg_advisory_xact_lock(hashtextextended('cleave bounds', 0));
        IF coalesce(pg_sequence_last_value('cleave.last_setval'), 0) = ceiling[2] THEN -- or it could replace a newer bound
            INSERT INTO cleave.bounds AS b VALUES (seq.seqrelid, ceiling[1], ceiling[2], wanted)
            ON CONFLICT (sequence) DO UPDATE SET (file, setval, bound) = (excluded.file, excluded.setval,
                CASE WHEN (b.file, b.setval) = (excluded.file, excluded.setval) AND (b.bound - wanted) / seq.seqincrement > 0 THEN b.bound ELSE wanted END)
            RETURNING bound INTO stands;
        END IF;
    END IF;
    IF (stands::numeric - ceiling[4]) / seq.seqincrement > 0 THEN
        ceiling[4:5] := ARRAY[stands, 1];
    END IF;
END $$;

-- Takes the sequences to the bounds of earlier primaries. A node calls it before it admits anyone. So does a renewal, for a node of an
-- earlier version. A prepared transaction that keeps draws out has followed all that there were, in the log too.
CREATE FUNCTION cleave.raise_sequences() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    shut oid[];
    b    record;
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.bounds WHERE run <> pg_postmaster_start_time()) THEN
        RETURN;
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave bounds', 0));
    shut := ARRAY(SELECT relation FROM pg_locks WHERE pid IS NULL AND locktype = 'relation' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'));
    FOR b IN DELETE FROM cleave.bounds WHERE run <> pg_postmaster_start_time() RETURNING *, (SELECT seqincrement FROM pg_sequence WHERE seqrelid = sequence) AS step LOOP
        CONTINUE WHEN (b.step IS NOT NULL AND b.sequence <> ALL (shut) AND pg_relation_filenode(b.sequence) = b.file
            AND coalesce(pg_sequence_last_value('cleave.last_setval'), 0) = b.setval) IS NOT TRUE;
        IF (b.bound::numeric - pg_sequence_last_value(b.sequence)) / b.step > 0 THEN
            PERFORM cleave.set_sequence(b.sequence, b.bound, true);
        END IF;
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.may_bound, cleave.setval_lock, cleave.is_being_set, cleave.logged_ceiling, cleave.keep_draws, cleave.raise_sequences FROM PUBLIC;
