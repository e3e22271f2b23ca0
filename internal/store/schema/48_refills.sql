-- Refreshes a materialized view that reads another store.

-- Its names are for the caller's search_path, and its constants mean the same under any settings.
CREATE FUNCTION cleave.query_of(view regclass) RETURNS text LANGUAGE sql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3
RETURN pg_catalog.pg_get_viewdef(view);

-- PostgreSQL keeps a view's code from leaving its owner's role, and from leaving anything behind in the session. An INSERT does not. So unless the
-- owner has the login's rights anyway, the view must reach no function of anyone who lacks them.
CREATE FUNCTION cleave.require_trusted_code(rel regclass, login name) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    owner regrole := (SELECT relowner FROM pg_class WHERE oid = rel);
    code  regprocedure;
BEGIN
    IF pg_has_role(owner, login, 'MEMBER') THEN
        RETURN;
    END IF;
    WITH RECURSIVE reached (class, id) AS (
        SELECT 'pg_class'::regclass::oid, rel::oid
        UNION
        SELECT next.* FROM reached, LATERAL (
            SELECT refclassid, refobjid FROM pg_depend WHERE (classid, objid) = (class, id)
            UNION ALL
            SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND deptype IN ('a', 'i') AND CASE classid
                WHEN 'pg_trigger'::regclass THEN false
                WHEN 'pg_constraint'::regclass THEN (SELECT contype <> 'f' FROM pg_constraint WHERE oid = objid)
                WHEN 'pg_attrdef'::regclass THEN deptype = 'i' -- a generated column's
                ELSE true END
            UNION ALL
            SELECT class, inhrelid FROM pg_inherits WHERE inhparent = id AND class = 'pg_class'::regclass) next)
    SELECT min(p.oid) INTO code FROM reached JOIN pg_proc p ON (p.tableoid, p.oid) = (class, id) WHERE NOT pg_has_role(proowner, login, 'MEMBER');
    IF code IS NOT NULL OR current_setting('transaction_isolation') <> 'read committed' AND NOT (SELECT cleave.is_latest('cleave.catalog', ctid) FROM cleave.catalog) THEN
        RAISE feature_not_supported USING -- unsupported.Refresh
            MESSAGE = format('materialized view %s reads another store, and %s would run with the rights of %I', rel, coalesce('function ' || code, 'new code'), login),
            HINT = format('Log in as %s to refresh it.', owner);
    END IF;
END $$;

-- A router takes the role that this returns, and runs an INSERT ... SELECT between it and cleave.end_refill.
CREATE FUNCTION cleave.begin_refill(token text, rel regclass, login name, caller name, gently boolean) RETURNS name LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    view pg_class := (SELECT c FROM pg_class c WHERE oid = rel AND relkind = 'm' LIMIT 1);
BEGIN
    PERFORM cleave.require_token(token);
    IF (SELECT count(*) FROM pg_class WHERE oid = rel) > 1 THEN -- the snapshot's row, and the transaction's own
        RAISE serialization_failure USING MESSAGE = format('materialized view %s has changed since the transaction''s snapshot', rel);
    ELSIF pg_has_role(caller, view.relowner, 'USAGE') IS NOT TRUE AND current_setting('server_version_num')::int < 170000 THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of materialized view %s', view.relname);
    ELSIF pg_has_role(caller, view.relowner, 'USAGE') IS NOT TRUE THEN
        RAISE feature_not_supported USING MESSAGE = format('materialized view %s reads another store, so it takes its owner''s rights to refresh it', rel); -- unsupported.Refresh
    END IF;
    PERFORM cleave.require_trusted_code(rel, login);
    IF NOT (SELECT bool_and(has_table_privilege(view.relowner, rel, p)) FROM unnest('{SELECT,INSERT,DELETE}'::text[]) p) THEN
        RAISE feature_not_supported USING MESSAGE = format('materialized view %s reads another store, so its owner needs SELECT, INSERT and DELETE on it', rel), -- unsupported.Refresh
            HINT = format('Run GRANT ALL ON %s TO %s.', rel, view.relowner::regrole);
    ELSIF gently THEN
        EXECUTE format('ANALYZE %s', rel); -- the one command that locks out other refreshes, admits readers, and is no schema change
    END IF;
    IF gently AND NOT (SELECT relispopulated FROM pg_class WHERE oid = rel) THEN
        RAISE feature_not_supported USING MESSAGE = 'CONCURRENTLY cannot be used when the materialized view is not populated'; -- unsupported.AsPostgreSQL
    ELSIF gently AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('cannot refresh materialized view "%s" concurrently', rel),
            HINT = 'Give it a unique index on plain columns, with no WHERE.';
    END IF;
    PERFORM cleave.open_view(rel);
    EXECUTE format('LOCK %s IN EXCLUSIVE MODE', rel);
    RETURN pg_get_userbyid(view.relowner);
END $$;

CREATE FUNCTION cleave.end_refill(token text, rel regclass, login name, gently boolean) RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token), cleave.require_trusted_code(rel, login), cleave.close_view(rel, true);
    SELECT cleave.freeze_view(rel) WHERE NOT gently;
    SELECT cleave.follow_refresh(rel);
$$;

REVOKE ALL ON FUNCTION cleave.require_trusted_code FROM PUBLIC;
