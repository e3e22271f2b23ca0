-- Helpers for statements that ask one store's catalog what only another store knows.

-- A relation's name as the routers spell it.
CREATE FUNCTION cleave.qualified(schema name, relation name) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE SET quote_all_identifiers = off
RETURN format('%I.%I', schema, relation);

-- A name for a relation that is the same in every store.
CREATE FUNCTION cleave.relation_key(relation oid) RETURNS text LANGUAGE sql STABLE STRICT PARALLEL SAFE SET quote_all_identifiers = off
RETURN (SELECT CASE WHEN c.relkind = 't'
        THEN (SELECT 'toast of ' || identity FROM pg_depend, pg_identify_object(refclassid, refobjid, 0)
            WHERE (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'i'))
        ELSE format('%s.%I', c.relnamespace::regnamespace, c.relname) END
    FROM pg_class c WHERE c.oid = relation);

-- The relations whose names are in a JSON array, with their indexes and TOAST tables.
CREATE FUNCTION cleave.relations_of(names jsonb) RETURNS SETOF oid LANGUAGE sql STABLE SET quote_all_identifiers = off
BEGIN ATOMIC
    SELECT relation FROM pg_class c,
        unnest(ARRAY[c.oid, nullif(reltoastrelid, 0)] || ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = c.oid)) relation
    WHERE format('%s.%I', relnamespace::regnamespace, relname) IN (SELECT jsonb_array_elements_text(names)) AND relation IS NOT NULL;
END;

-- Stands for pg_cancel_backend and pg_terminate_backend. A process id of 2^22 or more is in another store, where the
-- router makes the call, as the same user, or is a session of a router.
CREATE FUNCTION cleave.signal(terminate boolean, pid int, timeout bigint DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STRICT
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT terminate THEN
        pid := coalesce(cleave.session_of(pid), pid);
    END IF;
    IF pid < 1 << 22 THEN
        -- A signal would end a commit's wait for the standbys, and show others what a failover may lose.
        WHILE EXISTS (SELECT FROM pg_stat_get_activity(signal.pid) a WHERE a.wait_event = 'SyncRep') LOOP
            IF NOT terminate THEN
                RETURN true; -- it is too late to cancel
            END IF;
            PERFORM pg_sleep(0.001);
        END LOOP;
        RETURN CASE WHEN terminate THEN pg_terminate_backend(pid, timeout) ELSE pg_cancel_backend(pid) END;
    END IF;
    RAISE INFO USING ERRCODE = 'CL020', MESSAGE = format('%s %s %s', terminate, pid, timeout);
    RETURN true;
END $$;

-- A router gives a setting's source as empty if it cannot tell.
CREATE FUNCTION cleave.known_source(name text, source text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE COST 10000 AS $$
BEGIN
    IF source OPERATOR(pg_catalog.=) '' THEN
        RAISE 'a router cannot tell the source of %, which a function may have given its first value', name USING ERRCODE = 'feature_not_supported', HINT = 'Send SET or RESET for it.'; -- unsupported.SettingSource
    END IF;
    RETURN source;
END $$;
