-- Lets a migration through whatever state a following copy is in. If the copy's rows fail the change, or would all be rewritten by it, a router
-- empties the copy in the migration's own transaction, and has it read again. Each function takes tables' names, separated by chr(1).

CREATE VIEW cleave.following AS SELECT relation, group_id FROM cleave.captured JOIN cleave.authority USING (group_id) WHERE state = 'follower' AND peer <> '';

-- Comes before a rewrite, after which the table is read again in any case.
CREATE FUNCTION cleave.spare_rewrite(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    root record;
BEGIN
    IF current_setting('cleave.may_give_up', true) = 'on' AND rel IN (SELECT relation FROM cleave.following) AND pg_relation_size(rel) > 0 THEN
        SELECT * INTO root FROM pg_identify_object_as_address('pg_class'::regclass, coalesce(pg_partition_root(rel), rel), 0);
        RAISE SQLSTATE 'CL014' USING MESSAGE = format('the copy of %s would be rewritten', rel::regclass), SCHEMA = root.object_names[1], TABLE = root.object_names[2];
    END IF;
END $$;

-- Empties and returns a copy whose move has ended, ahead of the mover. No move begins, and no table changes groups, beside a schema change.
CREATE FUNCTION cleave.give_up_discarded(rel regclass) RETURNS regclass LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.keep_steps_out();
    IF NOT EXISTS (SELECT FROM cleave.placements_in(ARRAY[rel]) JOIN cleave.authority USING (group_id) WHERE state = 'follower' AND peer = '' AND kind <> 'S') THEN
        RETURN NULL;
    ELSIF current_setting('transaction_isolation') <> 'read committed' THEN -- the table may have come here since
        RAISE serialization_failure USING MESSAGE = format('an old copy of %s has not been emptied yet', rel);
    END IF;
    PERFORM cleave.discard_rows(rel);
    RETURN rel;
END $$;

-- Empties the copies of a table and of its heirs. Returns those that had rows.
CREATE FUNCTION cleave.give_up(tbl oid) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning SET jit = off AS $$
DECLARE
    role    text := current_setting('session_replication_role');
    copy    record;
    emptied text;
BEGIN
    PERFORM set_config('session_replication_role', 'replica', true), cleave.hush_capture(true); -- see cleave.spare_event_triggers
    FOR copy IN
        WITH RECURSIVE family (relation) AS (
            SELECT tbl UNION SELECT inhrelid FROM family JOIN pg_inherits ON inhparent = relation)
        SELECT relation, (SELECT group_id FROM cleave.following f WHERE f.relation = family.relation) FROM family WHERE pg_relation_size(relation) > 0
    LOOP
        IF copy.group_id IS NULL THEN
            emptied := concat_ws(chr(1), emptied, cleave.give_up_discarded(copy.relation));
            CONTINUE;
        END IF;
        PERFORM cleave.enter_for_ddl(ARRAY[copy.relation]);
        PERFORM cleave.refuse(copy.group_id) WHERE cleave.epoch(copy.group_id) <> 0; -- the snapshot may be older than a flip
        PERFORM cleave.discard_rows(copy.relation), cleave.restart_load(copy.group_id, copy.relation), cleave.doubt(copy.relation);
        UPDATE cleave.captured SET version = nextval('cleave.stamps') WHERE relation = copy.relation;
        emptied := concat_ws(chr(1), emptied, copy.relation::regclass);
    END LOOP;
    PERFORM set_config('session_replication_role', role, true), cleave.hush_capture(false);
    RETURN nullif(emptied, '');
END $$;

-- Does so for the first of these tables that exists.
CREATE FUNCTION cleave.give_up_copy(token text, names text) RETURNS text LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token);
    SELECT cleave.give_up((SELECT rel FROM string_to_table(names, chr(1)) WITH ORDINALITY t (name, n), to_regclass(name) rel WHERE rel IS NOT NULL ORDER BY n LIMIT 1));
$$;

-- A function's DDL cannot be tried again, and the function might catch an error that only the copy's rows cause. So the copy gives way beforehand,
-- if the statement's role may alter the table.
CREATE FUNCTION cleave.before_row_check() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    IF EXISTS (SELECT FROM cleave.following) AND NOT cleave.is_hushed() AND NOT cleave.is_broadcast() AND cleave.serves_router() THEN
        PERFORM cleave.give_up_for_function(pg_catalog.current_schemas(true));
    END IF;
END $$;

CREATE FUNCTION cleave.give_up_for_function(path name[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack      text := substring(cleave.call_stack() FROM 'function (?:cleave\.)?before_row_check[^\n]*\n(.*)');
    statements text := cleave.bare_words(substring(split_part(stack, E'"\nPL/pgSQL function ', 1) FROM '^SQL statement "(.*)'));
BEGIN
    PERFORM cleave.give_up(c.oid)
    FROM regexp_matches(statements, format('\m(alter\s+table|create\s+unique\s+index(?:\s+%1$s){0,4}\s+on)\s+(?:if\s+exists\s+)?(?:only\s+)?(%1$s(?:\s*\.\s*%1$s)?)([^;]*)',
        '(?:"(?:[^"]|"")+"|[[:alpha:]_][\w$]*)'), 'gi') m, LATERAL (SELECT oid, relowner FROM pg_class WHERE oid = cleave.relation_on(path, m[2]) OFFSET 0) c
    WHERE pg_has_role(current_setting('cleave.actor')::jsonb ->> 'role', c.relowner, 'USAGE')
        AND NOT cleave.runs_own_ddl(stack) AND m[1] || m[3] ~* '\m(not\s+null|check|unique|primary|references|exclude|validate|type|nextval)\M';
END $$;

-- Does nothing but in the tables' owner.
CREATE FUNCTION cleave.read_again(token text, names text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.note_reload(to_regclass(name)) FROM string_to_table(names, chr(1)) name;
END $$;

-- What the rows that exist have got in some new columns, for each captured table that the transaction has altered.
CREATE FUNCTION cleave.fills(token text, columns text) RETURNS TABLE (name text, fills text) LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM cleave.require_token(token), set_config('cleave.compared_fills', '', true);
    RETURN QUERY SELECT relation::regclass::text, concat(ARRAY(
        SELECT concat(attmissingval) FROM pg_attribute WHERE attrelid = relation AND attname = ANY (string_to_array(columns, chr(1))) ORDER BY attname))
    FROM unnest(cleave.locked_relations()) l (relation) JOIN cleave.captured USING (relation);
END $$;

DO $$ BEGIN EXECUTE 'ALTER FUNCTION cleave.fills ' || cleave.pin_settings('{record}'); END $$;

REVOKE ALL ON FUNCTION cleave.give_up, cleave.give_up_discarded, cleave.give_up_for_function FROM PUBLIC;
