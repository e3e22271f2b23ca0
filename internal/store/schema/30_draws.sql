-- Tells how far a sequence's last log record reaches, or is null if that cannot be read at once. See txn/draws.go.
-- It changes with each setval too, and in a store that cannot guard those, each time.
CREATE FUNCTION cleave.draw_ceiling(token text, name text) RETURNS text LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 1 SET jit = off AS $$
DECLARE
    seq     pg_sequence;
    ceiling numeric;
    called  boolean;
    unused  text := cleave.require_token(token);
BEGIN
    BEGIN
        SELECT * INTO STRICT seq FROM pg_sequence WHERE seqrelid = to_regclass(name);
        EXECUTE format('SELECT last_value + log_cnt::numeric * $1, is_called FROM %s', seq.seqrelid::regclass) INTO ceiling, called USING seq.seqincrement;
    EXCEPTION WHEN no_data_found OR undefined_table OR lock_not_available OR insufficient_privilege THEN
        RETURN NULL;
    END;
    RETURN concat_ws(' ', pg_relation_filenode(seq.seqrelid), ceiling, CASE WHEN to_regproc('pg_catalog.cleave_sequence') IS NULL
        THEN gen_random_uuid()::text ELSE coalesce(pg_sequence_last_value('cleave.last_setval'), 0)::text END,
        CASE WHEN called AND NOT seq.seqcycle THEN seq.seqincrement END);
END $$;

-- The same, but it gives a ceiling that it gave before if the sequence has not passed that, which costs no query.
CREATE FUNCTION cleave.draw_ceiling(token text, name text, known text) RETURNS text LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 1 AS $$
DECLARE
    was text[] := string_to_array(known, ' ');
    seq regclass;
BEGIN
    PERFORM cleave.require_token(token);
    BEGIN
        seq := to_regclass(name);
        IF (was[2]::numeric - pg_sequence_last_value(seq)) * was[4]::numeric >= 0
            AND pg_relation_filenode(seq)::text = was[1] AND coalesce(pg_sequence_last_value('cleave.last_setval'), 0)::text = was[3]
        THEN
            RETURN known;
        END IF;
    EXCEPTION WHEN internal_error OR wrong_object_type OR lock_not_available OR insufficient_privilege THEN -- the first, if it has just been dropped
        RETURN NULL;
    END;
    RETURN cleave.draw_ceiling(token, name);
END $$;
