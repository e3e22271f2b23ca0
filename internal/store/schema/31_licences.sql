-- The licences by which a queue hands hot rows on before their orders are decided. See package licence.

-- Comes just before a batch's decision, and keeps the licence until that is visible.
CREATE FUNCTION cleave.require_licence(token text, name text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM pg_advisory_xact_lock_shared(hashtextextended(name, 0));
    IF NOT EXISTS (SELECT FROM cleave.marks WHERE relation = '~' AND decider = name) THEN
        RAISE SQLSTATE 'CL004' USING MESSAGE = 'the batch has lost its licence';
    END IF;
END $$;

CREATE FUNCTION cleave.end_licence(name text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended(name, 0));
    PERFORM cleave.unmark(name, 1);
END $$;

REVOKE EXECUTE ON FUNCTION cleave.end_licence FROM PUBLIC;
