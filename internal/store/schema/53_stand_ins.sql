-- Swaps a foreign key's own triggers for stand-ins and back. Each swap is one transaction that locks both tables, so the
-- key is never unenforced.

CREATE FUNCTION cleave.switch_native_triggers(key oid, enable boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    t record;
BEGIN
    FOR t IN SELECT tgrelid::regclass, tgname FROM pg_trigger
        WHERE tgconstraint IN (SELECT cleave.key_constraints(key)) AND (tgenabled = 'D') = enable
    LOOP
        EXECUTE format('ALTER TABLE ONLY %s %s TRIGGER %I', t.tgrelid, CASE WHEN enable THEN 'ENABLE' ELSE 'DISABLE' END, t.tgname);
    END LOOP;
END $$;

-- PostgreSQL runs a key's checks and actions as the table's owner, free of row security. Where row security binds the owner too,
-- that takes a role with the owner's privileges and BYPASSRLS.
CREATE FUNCTION cleave.key_actor(relation regclass) RETURNS regrole LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    owner regrole := (SELECT relowner FROM pg_class WHERE oid = relation);
    actor name := 'cleave_keys_' || md5(owner::text);
BEGIN
    IF NOT (SELECT relforcerowsecurity FROM pg_class WHERE oid = relation)
        OR (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE oid = owner) THEN
        RETURN owner;
    ELSIF to_regrole(actor) IS NULL THEN
        EXECUTE format('CREATE ROLE %I NOLOGIN BYPASSRLS IN ROLE %s', actor, owner);
    END IF;
    RETURN to_regrole(actor);
END $$;

-- Dropping the trigger functions takes the triggers with them, and locks their tables.
CREATE FUNCTION cleave.drop_key_functions(id int, triggers_too boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    functions text := (SELECT string_agg(oid::regprocedure::text, ', ') FROM pg_proc
        WHERE pronamespace = 'cleave'::regnamespace AND starts_with(proname, format('key_%s_', id))
            AND (triggers_too OR prorettype <> 'trigger'::regtype));
BEGIN
    IF functions IS NOT NULL THEN
        EXECUTE format('DROP FUNCTION %s CASCADE', functions);
    END IF;
END $$;

CREATE FUNCTION cleave.remove_stand_in(s cleave.stand_ins) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
BEGIN
    PERFORM cleave.drop_key_functions(s.id, true);
    EXECUTE format('DROP TABLE IF EXISTS cleave.key_%s_lock', s.id);
    PERFORM cleave.switch_native_triggers(oid, true) FROM pg_constraint WHERE conrelid = s.child AND conname = s.name;
    DELETE FROM cleave.stand_ins WHERE id = s.id;
END $$;

-- Makes a stand-in, or remakes its functions.
CREATE FUNCTION cleave.build_stand_in(s cleave.stand_ins) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
    k      pg_constraint;
    parts  jsonb;
    job    text;
    actor  regrole := cleave.key_actor(s.child);
    is_new boolean := to_regproc(format('cleave.key_%s_child_written', s.id)) IS NULL;
BEGIN
    SELECT * INTO STRICT k FROM pg_constraint WHERE conrelid = s.child AND conname = s.name AND contype = 'f';
    parts := cleave.key_parts(s, k) || jsonb_build_object('actor', quote_literal(pg_get_userbyid(actor)));
    IF cleave.key_obstacle(k.oid) IS NOT NULL OR strpos(parts::text, '$body$') > 0 THEN
        RAISE feature_not_supported USING MESSAGE = format('foreign key "%s" of %s cannot be enforced between stores: %s',
            s.name, s.child, coalesce(cleave.key_obstacle(k.oid), 'a name contains $body$'));
    END IF;
    PERFORM cleave.drop_key_functions(s.id, false);
    EXECUTE cleave.expand(concat(cleave.key_query_template(), cleave.key_trigger_template(),
        CASE WHEN is_new THEN cleave.key_attach_template() END,
        CASE WHEN is_new AND (parts -> 'partitioned')::boolean THEN cleave.key_partition_template() END), parts);
    FOREACH job IN ARRAY '{act,written,in_use,referenced,unseen,probe,pin,gone}'::text[] LOOP
        EXECUTE format('ALTER FUNCTION cleave.key_%s_%s OWNER TO %s', s.id, job,
            CASE WHEN job IN ('probe', 'pin', 'gone') THEN cleave.key_actor(k.confrelid) ELSE actor END);
    END LOOP;
    PERFORM cleave.switch_native_triggers(k.oid, false);
    UPDATE cleave.stand_ins SET made_from = cleave.key_digest(s) WHERE id = s.id;
END $$;

-- How many of a key's two groups this store owns, or NULL while either is moving. A process that has slept may act on
-- an old picture, so each swap checks this in its own transaction, and holds the answer.
CREATE FUNCTION cleave.key_ends_at_rest(groups int[], hold boolean DEFAULT true) RETURNS int
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT FROM cleave.authority WHERE hold AND group_id = ANY (groups) FOR SHARE;
    SELECT CASE WHEN count(*) FILTER (WHERE a.peer <> '') = 0
        THEN count(*) FILTER (WHERE a.state = 'owner' OR cleave.is_ungrouped_here(g)) END
    FROM unnest(groups) g LEFT JOIN cleave.authority a ON a.group_id = g
$$;

-- Tables names the key's two tables, in the order in which to lock them.
CREATE FUNCTION cleave.stand_in(s cleave.stand_ins, tables regclass[], groups int[])
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.key_ends_at_rest(groups) = 2 THEN
        RETURN false;
    END IF;
    INSERT INTO cleave.stand_ins AS here (id, child, name, since, installed) VALUES (s.id, s.child, s.name, s.since, true)
    ON CONFLICT (id) DO UPDATE SET installed = true WHERE NOT here.installed;
    IF FOUND THEN
        EXECUTE format('LOCK %s, %s IN SHARE ROW EXCLUSIVE MODE', tables[1], tables[2]);
        IF EXISTS (SELECT FROM pg_constraint k JOIN pg_trigger t ON t.tgconstraint = k.oid
            WHERE (k.conrelid, k.conname) = (s.child, s.name) AND t.tgenabled <> 'O')
        THEN
            RAISE feature_not_supported USING MESSAGE = format(
                'foreign key "%s" of %s is switched off; drop it, or run ALTER TABLE ... ENABLE TRIGGER ALL on its tables', s.name, s.child);
        END IF;
        PERFORM cleave.build_stand_in(s);
    END IF;
    RETURN true;
END $$;

CREATE FUNCTION cleave.restore_key(s cleave.stand_ins, tables regclass[], groups int[])
RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    here  cleave.stand_ins;
    first boolean := (SELECT first FROM cleave.meta);
BEGIN
    SELECT * INTO here FROM cleave.stand_ins WHERE id = s.id FOR UPDATE;
    IF NOT FOUND THEN
        RETURN true;
    ELSIF coalesce(cleave.key_ends_at_rest(groups), 1) = 1 OR first AND here.claim <> s.claim THEN
        RETURN false;
    ELSIF here.installed THEN
        EXECUTE format('LOCK %s, %s IN ACCESS EXCLUSIVE MODE', tables[1], tables[2]);
    END IF;
    PERFORM cleave.remove_stand_in(here);
    IF first THEN
        UPDATE cleave.catalog SET version = version + 1;
        PERFORM cleave.touch();
    END IF;
    RETURN true;
END $$;

-- In the first store: every foreign key as declared, with the groups of its ends.
CREATE VIEW cleave.foreign_keys AS
SELECT k.oid, k.conrelid::regclass AS child, k.conname AS name, k.confrelid::regclass AS parent,
    coalesce(c.group_id, 0) AS child_group, coalesce(p.group_id, 0) AS parent_group
FROM pg_constraint k
    LEFT JOIN cleave.members c ON c.relation = coalesce(pg_partition_root(k.conrelid), k.conrelid)
    LEFT JOIN cleave.members p ON p.relation = coalesce(pg_partition_root(k.confrelid), k.confrelid)
WHERE k.contype = 'f' AND k.conparentid = 0 AND to_jsonb(k) ->> 'conenforced' IS DISTINCT FROM 'false';

-- In the first store: lists the keys that cross a group's border, for routers to load.
CREATE FUNCTION cleave.list_stand_ins(moving int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    next bigint := (SELECT version + 1 FROM cleave.catalog FOR UPDATE);
BEGIN
    UPDATE cleave.stand_ins s SET claim = claim + 1 FROM cleave.foreign_keys k
    WHERE (s.child, s.name) = (k.child, k.name) AND moving IN (child_group, parent_group);
    INSERT INTO cleave.stand_ins (child, name, key, since)
    SELECT child, name, oid, next FROM cleave.foreign_keys k
    WHERE (child_group = moving) <> (parent_group = moving)
        AND NOT EXISTS (SELECT FROM cleave.stand_ins s WHERE (s.child, s.name) = (k.child, k.name))
    ORDER BY oid;
    IF FOUND THEN
        UPDATE cleave.catalog SET version = next;
    END IF;
END $$;
