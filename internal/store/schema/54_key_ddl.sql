-- Keeps stand-ins in step with the DDL that a router runs on every seeded store.

-- Comes before a statement that drops or retypes one of a key's columns, which the stand-in's triggers would prevent.
CREATE FUNCTION cleave.lift_stand_in(token text, stand_in int) RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    SELECT cleave.drop_key_functions(stand_in, true);
    UPDATE cleave.stand_ins SET made_from = NULL WHERE id = stand_in;
$$;

-- In the first store, after DDL: follows keys that were renamed or dropped, and lists new ones that may join two stores.
-- The keys of a table that has changed groups get new stand-ins.
CREATE FUNCTION cleave.relist_stand_ins(token text) RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    known int[];
    scope oid[] := cleave.ddl_scope();
    before cleave.placed[] := ARRAY(SELECT p FROM cleave.placed p WHERE relation::oid = ANY (scope));
    regrouped oid[];
    renewed oid[];
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.refresh_members(scope); -- a detached partition must be in its group by now
    regrouped := ARRAY(SELECT relation FROM unnest(before) was FULL JOIN (SELECT * FROM cleave.placed WHERE relation::oid = ANY (scope)) now USING (relation)
        WHERE was.group_id IS DISTINCT FROM now.group_id);
    renewed := ARRAY(SELECT tgconstraint FROM unnest(regrouped) rel, LATERAL (SELECT tgconstraint FROM pg_trigger WHERE tgrelid = rel OFFSET 0) t
        WHERE (SELECT contype = 'f' FROM pg_constraint WHERE oid = tgconstraint));
    UPDATE cleave.stand_ins s SET name = k.conname FROM pg_constraint k
    WHERE k.oid = s.key AND k.conrelid = s.child AND k.conname <> s.name AND cleave.is_recent(k.xmin);
    PERFORM cleave.remove_stand_in(s) FROM cleave.stand_ins s WHERE NOT EXISTS (
        SELECT FROM pg_constraint k
        WHERE (k.conrelid, k.conname, k.contype) = (s.child, s.name, 'f') AND (k.oid = s.key OR NOT cleave.is_recent(k.xmin))
            AND k.oid <> ALL (renewed));
    known := ARRAY(SELECT id FROM cleave.stand_ins);
    INSERT INTO cleave.stand_ins (child, name, key, since)
    SELECT f.child, f.name, f.oid, (SELECT version FROM cleave.catalog)
    FROM (SELECT k.oid FROM unnest(scope) rel, LATERAL (SELECT oid FROM pg_constraint WHERE conrelid = rel AND contype = 'f' AND cleave.is_recent(xmin) OFFSET 0) k
        UNION SELECT unnest(renewed)) k,
        LATERAL (SELECT * FROM cleave.foreign_keys WHERE oid = k.oid OFFSET 0) f
    WHERE f.child_group <> f.parent_group AND cleave.key_ends_at_rest(ARRAY[child_group, parent_group], false) IS DISTINCT FROM 2
        AND NOT EXISTS (SELECT FROM cleave.stand_ins s WHERE (s.child, s.name) = (f.child, f.name))
    ORDER BY f.oid;
    RETURN (SELECT coalesce(json_agg(json_build_object(
            'id', s.id, 'name', s.name, 'since', s.since, 'child', s.child, 'added', s.id <> ALL (known), 'validated', k.convalidated,
            'made', s.id <> ALL (known) AND cleave.is_recent(k.xmin),
            'child_schema', n.nspname, 'child_name', c.relname, 'child_group', f.child_group,
            'parent', f.parent, 'parent_name', p.relname, 'parent_group', f.parent_group,
            'deferrable', k.condeferrable, 'deferred', k.condeferred,
            'parent_columns', ARRAY(SELECT attname FROM unnest(k.confkey) WITH ORDINALITY u(number, i)
                JOIN pg_attribute ON (attrelid, attnum) = (p.oid, number) ORDER BY i),
            'columns', ARRAY(SELECT attname FROM unnest(k.conkey) WITH ORDINALITY u(number, i)
                JOIN pg_attribute ON (attrelid, attnum) = (c.oid, number) ORDER BY i)) ORDER BY s.id), '[]')
        FROM cleave.stand_ins s CROSS JOIN LATERAL (SELECT * FROM cleave.foreign_keys WHERE (child, name) = (s.child, s.name) OFFSET 0) f
            JOIN pg_constraint k ON k.oid = f.oid
            JOIN pg_class c ON c.oid = f.child JOIN pg_namespace n ON n.oid = c.relnamespace JOIN pg_class p ON p.oid = f.parent);
END $$;

-- In every store, after DDL: makes the stand-ins match the first store's list and their keys' definitions.
CREATE FUNCTION cleave.refresh_stand_ins(token text, list json) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    locked oid[] := cleave.locked_relations();
    -- A key's code also has names that change with no lock on its tables. The counts may include earlier transactions'.
    renamed boolean := NOT current_setting('track_counts')::boolean OR EXISTS (
        SELECT FROM unnest('{pg_namespace,pg_authid,pg_type,pg_collation}'::regclass[]) c WHERE pg_stat_get_xact_tuples_updated(c) > 0);
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.remove_stand_in(s) FROM cleave.stand_ins s WHERE id NOT IN (SELECT id FROM json_to_recordset(list) AS l(id int));
    UPDATE cleave.stand_ins s SET name = l.name FROM json_to_recordset(list) AS l(id int, name name) WHERE s.id = l.id AND s.name <> l.name;
    INSERT INTO cleave.stand_ins (id, child, name, since, stage)
    SELECT id, child::regclass, name, since, 4 FROM json_to_recordset(list) AS l(id int, child text, name name, since bigint, added boolean)
    WHERE added ON CONFLICT (id) DO UPDATE SET stage = excluded.stage;

    PERFORM cleave.build_stand_in(s) FROM cleave.stand_ins s
    WHERE CASE WHEN (stage > 0 OR made_from IS NOT NULL) AND (renamed OR made_from IS NULL OR child = ANY (locked)
        OR (SELECT confrelid FROM pg_constraint WHERE (conrelid, conname) = (s.child, s.name)) = ANY (locked))
    THEN made_from IS DISTINCT FROM cleave.key_digest(s) END;
    -- A new partition, or ENABLE TRIGGER ALL, brings native triggers. A detached one may take disabled ones away.
    PERFORM cleave.align_keys_of(locked);
    PERFORM cleave.enable_native_triggers(k.oid)
    FROM unnest(locked) rel, LATERAL (SELECT * FROM pg_constraint WHERE conrelid = rel AND cleave.is_recent(xmin) OFFSET 0) k
    WHERE k.contype = 'f' AND k.conparentid = 0 AND json_array_length(list) > 0
        AND NOT EXISTS (SELECT FROM cleave.stand_ins s WHERE (s.child, s.name) = (k.conrelid, k.conname) AND s.stage > 0);
END $$;
