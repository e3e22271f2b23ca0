-- A statement across stores uses its session's process in the first store only now and then, and PostgreSQL drops a cancel that finds
-- it idle. So a process of cleave's own user, the ear, stands for it meanwhile, and pg_cancel_backend is given a body that ends that one.

-- Says whether the current user may signal a process. The claim has its id and the statement's time, so that one kept in a table is of no use.
CREATE FUNCTION cleave.check_claim_to_signal(claim numeric[]) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM pg_stat_get_activity(claim[1]::int) WHERE pid = claim[1] AND cleave.may_signal(pg_get_userbyid(usesysid));
    RETURN FOUND AND claim[2] = extract(epoch FROM statement_timestamp());
END $$;

-- A function with its owner's rights cannot see whose rights its caller has. The check of its argument's domain runs with those.
DO $$ BEGIN
    IF pg_catalog.to_regtype('cleave.right_to_signal') IS NULL THEN
        CREATE DOMAIN cleave.right_to_signal AS numeric[] CHECK (cleave.check_claim_to_signal(VALUE) IS TRUE);
    END IF;
END $$;

CREATE FUNCTION cleave.end_ear(claim cleave.right_to_signal) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_try_advisory_xact_lock_shared(1668050463, claim[1]::int); -- which keeps the router from using the ear for anything else
    PERFORM pg_terminate_backend(pid) FROM pg_lock_status()
    WHERE (locktype, classid, objid, objsubid) = ('advisory', 1668050462, claim[1]::int::oid, 2) AND pid <> claim[1] AND pid <> pg_backend_pid()
        AND (SELECT pg_get_userbyid(usesysid) FROM pg_stat_get_activity(pid)) = current_user IS NOT FALSE
        AND claim[2] = extract(epoch FROM statement_timestamp());
END $$;

CREATE FUNCTION cleave.forward_cancels() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.claim_built_in('pg_cancel_backend(int)') THEN
        PERFORM cleave.add_helpers($ddl$CREATE OR REPLACE FUNCTION pg_catalog.cleave_forward(int) RETURNS int LANGUAGE plpgsql STRICT PARALLEL SAFE
        SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $body$
        BEGIN
            IF to_regnamespace('cleave') IS NOT NULL AND has_function_privilege('pg_stat_get_activity(int)', 'EXECUTE') AND has_table_privilege('pg_roles', 'SELECT') THEN
                PERFORM cleave.end_ear(claim) FROM (SELECT ARRAY[$1, extract(epoch FROM statement_timestamp())] OFFSET 0) t (claim)
                WHERE cleave.check_claim_to_signal(claim);
            END IF;
            RETURN $1;
        END $body$ $ddl$);
        PERFORM cleave.give_body('pg_cancel_backend(int)', 'SELECT pg_catalog.pg_cancel_backend(pg_catalog.cleave_forward($1))'), cleave.replan();
    END IF;
END $$;
REVOKE ALL ON FUNCTION cleave.forward_cancels FROM PUBLIC;
