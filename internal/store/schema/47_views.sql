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
    PERFORM cleave.keep_steps_out() -- one that joins a group later is guarded first, which waits for its lock
    WHERE rel IN (SELECT relation FROM cleave.members) OR current_setting('transaction_isolation') <> 'read committed';
    PERFORM cleave.note_reload(rel);
    UPDATE cleave.captured SET version = nextval('cleave.stamps') WHERE relation = rel;
END $$;

REVOKE ALL ON FUNCTION cleave.regroup_views, cleave.follow_refresh FROM PUBLIC;
