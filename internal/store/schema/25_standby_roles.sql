-- An external store's standbys log in with a role of that store, which a namesake in the first must not change. They may be down
-- when that happens, so the store remembers.
CREATE TABLE cleave.standby_roles (
    role     oid PRIMARY KEY,
    own      boolean NOT NULL, -- it has been seen while the first store had no role of its name
    streamed boolean NOT NULL  -- a standby has been seen to use it; a backup does not count
);

-- Until a standby has been seen, any of the store's own replication roles may be for one.
CREATE VIEW cleave.standby_logins AS
SELECT s.* FROM cleave.standby_roles s WHERE streamed OR NOT EXISTS (SELECT FROM cleave.standby_roles WHERE streamed);

-- Takes the first store's roles by name, and returns statements that note the store's own. Those are run only while no DDL is under way,
-- since a role that a router is committing is for a moment in one store alone.
CREATE FUNCTION cleave.note_standby_roles(first jsonb) RETURNS SETOF text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    streaming oid[] := ARRAY(SELECT DISTINCT r.usesysid FROM pg_stat_replication r JOIN pg_stat_activity USING (pid) WHERE datid IS NULL AND replay_lsn IS NOT NULL);
BEGIN
    DELETE FROM cleave.standby_roles WHERE role <> ALL (streaming) AND (
        role NOT IN (SELECT oid FROM pg_roles WHERE rolcanlogin AND (rolreplication OR rolsuper)) OR role IN (SELECT s.role FROM cleave.shared_roles s)
        OR NOT own AND streaming <> '{}'); -- the standbys have gone over to another, and this one follows the first store's again
    INSERT INTO cleave.standby_roles SELECT unnest(streaming), false, true EXCEPT SELECT role, false, streamed FROM cleave.standby_roles
    ON CONFLICT (role) DO UPDATE SET streamed = true;
    RETURN QUERY SELECT format('INSERT INTO cleave.standby_roles VALUES (%s, true, false) ON CONFLICT (role) DO UPDATE SET own = true', oid) FROM pg_roles
    WHERE rolcanlogin AND (rolreplication AND NOT rolsuper OR oid = ANY (streaming)) AND NOT first ? rolname AND rolname <> current_user
        AND oid NOT IN (SELECT role FROM cleave.shared_roles UNION SELECT role FROM cleave.standby_roles WHERE own);
END $$;

-- A router runs a statement about a role in every store, where the name may be another's.
CREATE FUNCTION cleave.protect_standby_roles() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.standby_logins LEFT JOIN pg_authid a ON a.oid = role WHERE own AND CASE WHEN a.oid IS NOT NULL THEN cleave.is_recent(a.xmin)
        ELSE pg_stat_get_xact_tuples_deleted('pg_authid'::regclass) > 0 OR NOT current_setting('track_counts')::boolean END)
    THEN
        RAISE feature_not_supported USING MESSAGE = format('store "%s" has its own role of that name, for its standbys', (SELECT store FROM cleave.meta)), -- unsupported.Role
            HINT = 'Change the first store''s on a direct connection.';
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.note_standby_roles, cleave.protect_standby_roles FROM PUBLIC;
