-- To PostgreSQL 15, system_user is a name. If the first store runs that, a newer one can only have taken some name for the function,
-- in dynamic SQL that no router could put in quotes. So there the function refuses.
CREATE FUNCTION cleave.follow_keywords(first_major int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    built_in regprocedure := to_regprocedure('pg_catalog."system_user"()');
BEGIN
    IF built_in IS NULL OR cleave.has_body(built_in) = (first_major < 16) THEN
        RETURN;
    ELSIF first_major >= 16 THEN
        PERFORM cleave.restore_body(built_in);
    ELSIF cleave.claim_built_in(built_in) THEN
        PERFORM cleave.give_body(built_in, 'SELECT cleave.refuse_keyword()', lax => true);
    END IF;
    PERFORM cleave.replan();
END $$;

-- The planner would not put a volatile function in the place of a stable one.
CREATE FUNCTION cleave.refuse_keyword() RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
    PERFORM cleave.doom('0A000', 'system_user is a name to the first store, and a keyword to this one', 'In dynamic SQL, write it in double quotes.'); -- unsupported.Keyword
END $$;

REVOKE ALL ON FUNCTION cleave.follow_keywords FROM PUBLIC;
