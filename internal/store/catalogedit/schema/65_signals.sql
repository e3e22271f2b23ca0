-- A statement across stores uses its session's process in the first store only now and then, and PostgreSQL drops a cancel that finds
-- it idle. So another process sleeps in cleave.await_signal_for meanwhile, and pg_cancel_backend is given a body that signals that one too.
CREATE FUNCTION cleave.forward_cancels() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.claim_built_in('pg_cancel_backend(int)') THEN
        PERFORM cleave.add_helpers($ddl$CREATE OR REPLACE FUNCTION pg_catalog.cleave_forward(int) RETURNS int LANGUAGE plpgsql STRICT PARALLEL SAFE
        SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $body$
        BEGIN
            IF has_function_privilege('pg_lock_status()', 'EXECUTE') THEN
                PERFORM pg_try_advisory_xact_lock_shared(1668050463, $1); -- which keeps the router from lending the sleeper to anyone else
                PERFORM pg_cancel_backend(pid) FROM pg_lock_status()
                WHERE (locktype, classid, objid, objsubid) = ('advisory', 1668050462, $1::oid, 2) AND pid <> $1 AND pid <> pg_backend_pid()
                    AND (SELECT usesysid FROM pg_stat_get_activity(pid)) = (SELECT usesysid FROM pg_stat_get_activity($1)) IS NOT FALSE;
            END IF;
            RETURN $1;
        END $body$ $ddl$);
        PERFORM cleave.give_body('pg_cancel_backend(int)', 'SELECT pg_catalog.pg_cancel_backend(pg_catalog.cleave_forward($1))'), cleave.replan();
    END IF;
END $$;
REVOKE ALL ON FUNCTION cleave.forward_cancels FROM PUBLIC;
