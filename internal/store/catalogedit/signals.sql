-- Puts pg_cancel_backend and pg_terminate_backend behind a guard, in one database. See node/postgres/signals.go.
DO $guard$
DECLARE
    triggers pg_event_trigger[] := ARRAY(SELECT t FROM pg_event_trigger t);
    cancel oid := 'pg_cancel_backend(int)'::regprocedure;
    terminate oid := 'pg_terminate_backend(int, bigint)'::regprocedure;
    catalog regclass;
    tree name;
BEGIN
    IF cancel = 9991 THEN
        RETURN;
    END IF;
    DELETE FROM pg_event_trigger; -- this is no change to the application's schema

    -- Stored expressions name a function by its OID.
    CREATE FUNCTION pg_toast.as_tree(text) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'byteasend';
    FOR catalog, tree IN SELECT attrelid, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid = 'pg_node_tree'::regtype AND relkind = 'r' AND c.oid < 16384
    LOOP
        EXECUTE format($$UPDATE %s SET %I = pg_toast.as_tree(replace(replace(%2$I, $1, ':funcid 9991 '), $2, ':funcid 9992 '))
            WHERE strpos(%2$I, $1) > 0 OR strpos(%2$I, $2) > 0$$, catalog, tree)
        USING format(':funcid %s ', cancel), format(':funcid %s ', terminate);
    END LOOP;
    DROP FUNCTION pg_toast.as_tree;
    UPDATE pg_class SET relname = relname WHERE oid IN (SELECT ev_class FROM pg_rewrite WHERE ev_action ~ ':funcid 999[12] '); -- so that sessions read them again

    -- Waits while a backend writes its log, which may be its commit, and while it waits for the standbys.
    -- It says whether to send the signal. Only a superuser is shown what every backend waits for.
    CREATE FUNCTION pg_toast.await_commit(backend int, ending boolean, milliseconds bigint) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
        began timestamptz := clock_timestamp();
        waits text;
        statement timestamptz;
        aimed_at timestamptz;
    BEGIN
        PERFORM pg_stat_clear_snapshot();
        LOOP
            SELECT wait_event, CASE WHEN state = 'active' THEN query_start END INTO waits, statement
            FROM pg_stat_get_activity(backend) WHERE backend_type = 'client backend';
            PERFORM pg_stat_clear_snapshot();
            aimed_at := coalesce(aimed_at, statement);
            IF NOT ending AND (waits = 'SyncRep' OR statement IS DISTINCT FROM aimed_at) THEN
                RETURN false; -- it is too late to cancel
            ELSIF (lower(waits) ^@ ANY ('{syncrep,wal,xact,commitdelay}')) IS NOT TRUE THEN
                RETURN true;
            ELSIF milliseconds > 0 AND extract(epoch FROM clock_timestamp() - began) * 1000 > milliseconds THEN
                RAISE WARNING 'backend with PID % did not terminate within % milliseconds', backend, milliseconds;
                RETURN false;
            END IF;
            PERFORM pg_sleep(0.001);
        END LOOP;
    END $$;
    DELETE FROM pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, 'pg_toast.await_commit'::regproc);
    UPDATE pg_proc SET oid = 9990, proacl = NULL WHERE oid = 'pg_toast.await_commit'::regproc;

    -- No dump has what is in pg_toast.
    UPDATE pg_proc SET pronamespace = 'pg_toast'::regnamespace WHERE oid IN (cancel, terminate);
    CREATE FUNCTION pg_catalog.pg_cancel_backend(int) RETURNS boolean LANGUAGE sql STRICT
    RETURN CASE WHEN pg_toast.await_commit($1, false, 0) THEN pg_toast.pg_cancel_backend($1) ELSE true END;
    CREATE FUNCTION pg_catalog.pg_terminate_backend(pid int, timeout bigint DEFAULT 0) RETURNS boolean LANGUAGE sql STRICT
    RETURN CASE WHEN pg_toast.await_commit(pid, true, timeout) THEN pg_toast.pg_terminate_backend(pid, timeout) ELSE false END;

    -- The guards take their originals' privileges and comments, and OIDs that make them built-in. No release uses these.
    UPDATE pg_proc guard SET oid = CASE original.oid WHEN cancel THEN 9991 ELSE 9992 END, proacl = original.proacl
    FROM pg_proc original WHERE original.oid IN (cancel, terminate) AND guard.oid >= 16384
        AND (guard.proname, guard.proargtypes, guard.pronamespace) = (original.proname, original.proargtypes, 'pg_catalog'::regnamespace);
    -- Whoever may call a guard must be allowed what it calls. It has their OIDs by now, so they get a type that no call can match.
    UPDATE pg_proc SET proacl = NULL, proargtypes = regexp_replace(proargtypes::text, '^\d+', 'internal'::regtype::oid::text)::oidvector
    WHERE oid IN (cancel, terminate);
    UPDATE pg_description SET objoid = CASE objoid WHEN cancel THEN 9991 ELSE 9992 END
    WHERE classoid = 'pg_proc'::regclass AND objoid IN (cancel, terminate);
    UPDATE pg_shdepend SET objid = CASE objid WHEN cancel THEN 9991 ELSE 9992 END
    WHERE classid = 'pg_proc'::regclass AND objid IN (cancel, terminate) AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());

    INSERT INTO pg_event_trigger SELECT * FROM unnest(triggers);
END $guard$
