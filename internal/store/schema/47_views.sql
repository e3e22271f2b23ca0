-- Materialized views. One that reads a single group is a member of it while that is moving or in another store than the first. It is copied
-- as a table with no key, whose only write is a REFRESH. Any other stays in the first store.

-- Those that would join a group if it began to move. One may read another.
CREATE FUNCTION cleave.joining_views(grp int, OUT views oid[]) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    more oid[] := '{}';
BEGIN
    LOOP
        views := views || more;
        more := ARRAY(SELECT oid FROM pg_class c WHERE relkind = 'm' AND oid <> ALL (views) AND CASE
            WHEN oid IN (SELECT relation FROM cleave.members) OR NOT cleave.owns(grp) OR (SELECT name ^@ 'cleave-transit-' FROM cleave.groups WHERE id = grp) THEN false
            WHEN EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, c.oid, 'e')) THEN false
            WHEN cleave.group_read_by(oid, views, grp) = grp THEN NOT cleave.is_tied_here(oid, grp) END);
        EXIT WHEN more = '{}';
    END LOOP;
END $$;

-- In the first store. Routers must learn of the change.
CREATE FUNCTION cleave.regroup_views() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    have_left boolean;
BEGIN
    DELETE FROM cleave.members m USING cleave.authority a
    WHERE a.group_id = m.group_id AND state = 'owner' AND peer = '' AND (SELECT relkind FROM pg_class WHERE oid = relation) = 'm'
        AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = relation AND stxnamespace = 'cleave'::regnamespace);
    have_left := FOUND;
    INSERT INTO cleave.members SELECT unnest(cleave.joining_views(group_id)), group_id FROM cleave.authority
    WHERE state = 'owner' AND peer <> '' AND group_id NOT IN (SELECT group_id FROM cleave.captures);
    IF FOUND OR have_left THEN
        UPDATE cleave.catalog SET version = version + 1, regroupings = regroupings + 1;
    END IF;
END $$;

-- LOCK refuses a materialized view. This takes the weakest lock, and runs none of the view's code.
CREATE FUNCTION cleave.lock_view(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('PREPARE %I AS SELECT FROM %s; DEALLOCATE %1$I', 'cleave ' || gen_random_uuid(), rel);
END $$;

-- A REFRESH is a write of all the rows.
CREATE FUNCTION cleave.follow_refresh(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.enter(group_id) FROM cleave.placements_in(ARRAY[rel]) WHERE guarded;
    PERFORM cleave.keep_steps_out(), cleave.note_reload(rel);
    UPDATE cleave.captured SET version = nextval('cleave.stamps') WHERE relation = rel;
END $$;

-- Its names are for the caller's search_path, and its constants mean the same under any settings.
CREATE FUNCTION cleave.query_of(view regclass) RETURNS text LANGUAGE sql SET DateStyle = ISO SET IntervalStyle = postgres SET extra_float_digits = 3
RETURN pg_catalog.pg_get_viewdef(view);

-- A router refreshes a view that reads another store by an INSERT ... SELECT between these two.
CREATE FUNCTION cleave.begin_refill(token text, rel regclass, caller name, gently boolean) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    view pg_class := (SELECT c FROM pg_class c WHERE oid = rel AND relkind = 'm');
BEGIN
    PERFORM cleave.require_token(token);
    IF pg_has_role(caller, view.relowner, 'USAGE') IS NOT TRUE AND current_setting('server_version_num')::int < 170000 THEN
        RAISE insufficient_privilege USING MESSAGE = format('must be owner of materialized view %s', view.relname);
    ELSIF pg_get_userbyid(view.relowner) IS DISTINCT FROM caller THEN
        RAISE feature_not_supported USING MESSAGE = format('materialized view %s reads another store, so only its owner can refresh it', rel),
            HINT = format('Run SET ROLE %s first.', view.relowner::regrole);
    ELSIF NOT (has_table_privilege(caller, rel, 'INSERT') AND has_table_privilege(caller, rel, 'DELETE')) THEN
        RAISE feature_not_supported USING MESSAGE = format('materialized view %s reads another store, so its owner needs INSERT and DELETE on it', rel),
            HINT = format('Run GRANT ALL ON %s TO %I.', rel, caller);
    ELSIF gently THEN
        EXECUTE format('ANALYZE %s', rel); -- the one command that locks out other refreshes, admits readers, and is no schema change
    END IF;
    IF gently AND NOT (SELECT relispopulated FROM pg_class WHERE oid = rel) THEN
        RAISE feature_not_supported USING MESSAGE = 'CONCURRENTLY cannot be used when the materialized view is not populated';
    ELSIF gently AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND indisunique AND indisvalid AND indpred IS NULL AND indexprs IS NULL) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('cannot refresh materialized view "%s" concurrently', rel),
            HINT = 'Give it a unique index on plain columns, with no WHERE.';
    END IF;
    PERFORM cleave.open_view(rel);
    IF EXISTS (SELECT FROM pg_publication_tables WHERE (schemaname, tablename) = ((SELECT nspname FROM pg_namespace WHERE oid = view.relnamespace), view.relname)) THEN
        RAISE feature_not_supported USING MESSAGE = format('materialized view %s reads another store, and its schema''s subscribers would get its rows', rel),
            HINT = 'Put it in a schema that is not published.';
    END IF;
    EXECUTE format('LOCK %s IN EXCLUSIVE MODE', rel);
END $$;

CREATE FUNCTION cleave.end_refill(token text, rel regclass) RETURNS void LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token), cleave.close_view(rel, true), cleave.follow_refresh(rel)
$$;

REVOKE ALL ON FUNCTION cleave.regroup_views, cleave.follow_refresh FROM PUBLIC;
