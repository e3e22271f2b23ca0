-- A router logs in to every store with a key that depends on the password's salt, and each server picks its own salt.
-- So after DDL on roles, the router copies the first store's verifiers to the others.

-- The verifiers of the roles that this transaction may have changed. Before version 16 a role's INHERIT also governs the
-- memberships that it has already, so that goes along, as does its OID for cleave.shared_roles.
CREATE FUNCTION cleave.new_verifiers(given text) RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    RETURN (SELECT coalesce(jsonb_object_agg(rolname, jsonb_build_object('oid', oid, 'verifier', rolpassword,
        'inherit', CASE WHEN current_setting('server_version_num')::int < 160000 THEN rolinherit END)), '{}') FROM pg_authid WHERE cleave.is_recent(xmin));
END $$;

-- Changes to roles fire no event trigger. This is 0 if the transaction has made none, and grows with each. The counters
-- are cheap to read but can include earlier transactions', which is why the locks confirm them.
CREATE FUNCTION cleave.role_writes() RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    catalogs oid[] := '{pg_authid,pg_auth_members,pg_db_role_setting,pg_database}'::regclass[];
    writes  bigint := (SELECT sum(pg_stat_get_xact_tuples_inserted(c) + pg_stat_get_xact_tuples_updated(c) + pg_stat_get_xact_tuples_deleted(c))
        FROM unnest(catalogs) c);
BEGIN
    IF writes = 0 AND current_setting('track_counts')::boolean THEN
        RETURN 0;
    END IF;
    RETURN (SELECT CASE WHEN count(*) > 0 THEN writes + 1 ELSE 0 END FROM pg_locks
        WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock' AND relation = ANY (catalogs));
END $$;

-- Routers look roles up by OID, and do so again for each new catalog. So a role that is renamed or dropped makes one.
CREATE FUNCTION cleave.note_roles(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    IF pg_stat_get_xact_tuples_updated('pg_authid'::regclass) + pg_stat_get_xact_tuples_deleted('pg_authid'::regclass) > 0
        OR NOT current_setting('track_counts')::boolean
    THEN
        UPDATE cleave.catalog SET version = version + 1 WHERE NOT xmin = pg_current_xact_id()::xid;
    END IF;
END $$;

-- cleave's user has a password and powers of its own in each store, and cleave could not mend them once it was locked out.
CREATE FUNCTION cleave.protect_own_role(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    IF cleave.role_writes() > 0 AND EXISTS (SELECT FROM pg_authid WHERE rolname = current_user AND cleave.is_recent(xmin)) THEN
        RAISE feature_not_supported USING MESSAGE = 'a router does not alter the role that cleave logs in to a store with', -- unsupported.Role
            HINT = 'Alter it in one store at a time, on a direct connection. A managed store''s own needs no change.';
    END IF;
    PERFORM cleave.protect_standby_roles() WHERE cleave.role_writes() > 0;
END $$;

-- The roles that a later store shares with the first. Its others are its team's own. A role is noted by the transaction that makes it
-- here, so whatever it is called later, the note says which it is.
CREATE TABLE cleave.shared_roles (role oid PRIMARY KEY, in_first oid NOT NULL);

-- The OIDs in the first store of the roles that this one shares with it, by their names here. Those are in hex, since the session's encoding may lack them.
CREATE FUNCTION cleave.role_ids(given text) RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    RETURN (SELECT coalesce(jsonb_object_agg(encode(convert_to(rolname, current_setting('server_encoding')), 'hex'), coalesce(in_first, oid)), '{}')
        FROM pg_roles LEFT JOIN cleave.shared_roles ON role = oid
        WHERE oid >= 16384 AND ((SELECT first FROM cleave.meta) OR in_first IS NOT NULL AND rolname <> current_user));
END $$;

-- Comes before a connection takes a session's role by name. The id is that role's OID in the first store.
CREATE FUNCTION cleave.require_role(given text, named name, id oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    here oid := to_regrole(quote_ident(named));
BEGIN
    PERFORM cleave.require_token(given);
    IF (SELECT first FROM cleave.meta) AND here IS DISTINCT FROM id
        OR EXISTS (SELECT FROM cleave.shared_roles WHERE (in_first = id) <> (role IS NOT DISTINCT FROM here))
    THEN
        RAISE serialization_failure USING MESSAGE = format('role "%s" has been renamed or dropped on a direct connection', named),
            HINT = 'Nothing was applied. Every store follows within seconds; run the transaction again then.';
    END IF;
END $$;

-- Takes the OIDs of the first store's roles by name, and notes their namesakes here. It returns the statements for the shared roles that
-- have been renamed or dropped there. Each first gives its name up, as another may have taken it. One whose new name is a team's own
-- role's must wait for that.
CREATE FUNCTION cleave.note_shared_roles(first jsonb, spared text[]) RETURNS SETOF text LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    DELETE FROM cleave.shared_roles WHERE NOT EXISTS (SELECT FROM pg_roles WHERE oid = role AND rolname <> ALL (spared));
    INSERT INTO cleave.shared_roles SELECT oid, in_first FROM pg_roles, LATERAL (SELECT (first ->> rolname)::oid) f (in_first)
    WHERE first ? rolname AND rolname <> ALL (spared) AND oid NOT IN (SELECT role FROM cleave.shared_roles)
        AND in_first NOT IN (SELECT s.in_first FROM cleave.shared_roles s) ORDER BY 1 ON CONFLICT DO NOTHING;
    WITH changed AS (
        SELECT role, rolname, key AS wanted, 'renamed_' || role AS interim
        FROM cleave.shared_roles JOIN pg_roles ON oid = role LEFT JOIN jsonb_each_text(first) ON value::oid = in_first
        WHERE rolname IS DISTINCT FROM key AND rolname <> current_user AND role >= 16384)
    SELECT statement FROM changed, LATERAL (
        SELECT 1, format('SELECT cleave.retire_role(%s)', role) WHERE wanted IS NULL
        UNION ALL SELECT 1, format('ALTER ROLE %I RENAME TO %I', rolname, interim) WHERE wanted IS NOT NULL AND rolname <> interim
        UNION ALL SELECT 2, format('ALTER ROLE %I RENAME TO %I', interim, wanted) WHERE wanted IS NOT NULL
            AND NOT EXISTS (SELECT FROM pg_roles WHERE rolname = wanted AND oid NOT IN (SELECT role FROM changed))) s (step, statement)
    ORDER BY step;
$$;

-- A role that owns something here, or has a privilege, cannot be dropped. It then gives its name up, so that no later role gets those.
CREATE FUNCTION cleave.retire_role(gone oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    DELETE FROM cleave.shared_roles WHERE role = gone;
    BEGIN
        EXECUTE 'DROP ROLE ' || gone::regrole;
    EXCEPTION WHEN dependent_objects_still_exist THEN
        EXECUTE format('ALTER ROLE %s NOLOGIN; ALTER ROLE %1$s RENAME TO %2$I', gone::regrole, format('dropped_%s_%s', gone, pg_get_userbyid(gone)));
    END;
END $$;
REVOKE ALL ON FUNCTION cleave.note_shared_roles, cleave.retire_role FROM PUBLIC;

-- REASSIGN OWNED also passes on the role's functions in this schema, which takes the right to create here. A router lends that
-- around the statement, which runs no code. No other transaction sees it.
CREATE FUNCTION cleave.lend_schema(given text, lent boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM cleave.run_own_ddl(CASE WHEN lent THEN 'GRANT CREATE ON SCHEMA cleave TO PUBLIC' ELSE 'REVOKE CREATE ON SCHEMA cleave FROM PUBLIC' END);
END $$;
