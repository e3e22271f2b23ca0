-- Uses sequences up in a hand-over with no lock, which an open transaction that has read them would deny it. No rollback undoes that.
-- So it starts only from the values that the fence has recorded, and cleave.reopen goes back to those.

-- The sequences of such a record. One that is near its end could have come there by draws.
CREATE FUNCTION cleave.recorded_sequences(recorded jsonb) RETURNS TABLE (seq oid, last bigint, called boolean, bound bigint, far_from_end boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT seqrelid, (value ->> 0)::bigint, (value ->> 1)::boolean, bound, abs(bound - (value ->> 0)::numeric) BETWEEN abs(1e8 * seqincrement) AND 9223372036854775807
    FROM jsonb_each(recorded),
        LATERAL (SELECT *, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS bound FROM pg_sequence WHERE seqrelid = to_regclass(key) OFFSET 0) q
$$;

-- A draw whose step is all that should be left is a compare-and-set: it fails if anyone has drawn. No other transaction sees that step.
CREATE FUNCTION cleave.use_up_from(seq oid, last bigint, called boolean, bound bigint, OUT done boolean) LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    done := false;
    UPDATE pg_sequence SET (seqincrement, seqcache, seqcycle) = (CASE WHEN called THEN bound - last ELSE seqincrement END, 1, false) WHERE seqrelid = seq;
    done := cleave_nextval(seq) = CASE WHEN called THEN bound ELSE last END;
    IF done AND called THEN
        PERFORM cleave.set_sequence(seq, bound, true); -- which is sure to be logged
    ELSIF done THEN
        done := cleave.use_up_from(seq, last, true, bound);
    END IF;
    RAISE sequence_generator_limit_exceeded;
EXCEPTION WHEN sequence_generator_limit_exceeded THEN
    NULL;
END $$;

-- The latest attempt at a flip that has tried it. Any later one is undone without a look at its sequences, which could wait for DDL.
CREATE SEQUENCE cleave.last_using_up;

CREATE FUNCTION cleave.use_up_as_fenced(grp int) RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT pg_advisory_xact_lock(hashtextextended('cleave using up', 0));
    SELECT cleave.set_sequence('cleave.last_using_up', greatest(attempt, pg_sequence_last_value('cleave.last_using_up')), true) FROM cleave.authority WHERE group_id = grp;
    SELECT every(CASE WHEN far_from_end THEN cleave.use_up_from(seq, last, called, bound) ELSE false END)
    FROM cleave.recorded_sequences((SELECT sequences FROM cleave.authority WHERE group_id = grp))
$$;

-- Has those that are used up go on where the record of a group that is still frozen has them.
CREATE FUNCTION cleave.resume_sequences(a cleave.authority, near_end_too boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.note_setval();
    PERFORM cleave.set_sequence(seq, last, called) FROM cleave.recorded_sequences(a.sequences)
    WHERE cleave.epoch(a.group_id) < 0 AND (far_from_end OR near_end_too) AND pg_sequence_last_value(seq) = bound;
END $$;

REVOKE ALL ON FUNCTION cleave.use_up_from, cleave.use_up_as_fenced, cleave.resume_sequences FROM PUBLIC;
