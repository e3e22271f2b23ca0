-- Tells how far a sequence's last log record reaches, or is null if that cannot be read at once. See txn/draws.go.
-- It changes with each setval too, and in a store that cannot guard those, each time.
CREATE FUNCTION cleave.draw_ceiling(token text, name text) RETURNS text LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = 1 SET jit = off AS $$
DECLARE
    seq     pg_sequence;
    ceiling numeric;
BEGIN
    PERFORM cleave.require_token(token);
    BEGIN
        SELECT * INTO STRICT seq FROM pg_sequence WHERE seqrelid = to_regclass(name);
        EXECUTE format('SELECT last_value + log_cnt::numeric * $1 FROM %s', seq.seqrelid::regclass) INTO ceiling USING seq.seqincrement;
    EXCEPTION WHEN no_data_found OR undefined_table OR lock_not_available OR insufficient_privilege THEN
        RETURN NULL;
    END;
    RETURN concat_ws(' ', pg_relation_filenode(seq.seqrelid), ceiling, CASE WHEN to_regproc('pg_catalog.cleave_sequence') IS NULL
        THEN gen_random_uuid()::text ELSE pg_sequence_last_value('cleave.last_setval')::text END);
END $$;
