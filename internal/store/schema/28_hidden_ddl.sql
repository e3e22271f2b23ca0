-- DDL that a function, DO block or event trigger runs reaches one store. That store records it, and the router repeats it
-- in the others before it answers. The text is in the call stack, which the router has a parser for.

-- A row goes with its subtransaction, and none is ever committed.
CREATE TABLE cleave.hidden_ddl (
    seq     int   NOT NULL,
    command text  NOT NULL,
    object  text  NOT NULL,
    stack   text  NOT NULL,
    actor   jsonb NOT NULL                -- its role, the settings that bear on its meaning, and its turn
);

CREATE FUNCTION cleave.refuse_hidden_ddl(command text, object text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.doom('0A000', format('%s of %s would reach one store only', command, object), -- unsupported.NotRepeated, unsupported.Temporary
        'Send it as a statement of its own, or run it in a function that is called before the transaction commits.');
END $$;

CREATE FUNCTION cleave.require_replayed() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.refuse_hidden_ddl(command, object) FROM cleave.hidden_ddl;
    RETURN NULL;
END $$;

CREATE CONSTRAINT TRIGGER replayed AFTER INSERT ON cleave.hidden_ddl INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION cleave.require_replayed();
ALTER TABLE cleave.hidden_ddl ENABLE ALWAYS TRIGGER replayed;

-- Fires just before cleave.notice_ddl, which runs as cleave's user and under its own search_path.
CREATE FUNCTION cleave.note_actor() RETURNS event_trigger LANGUAGE plpgsql AS $$
DECLARE
    stack pg_catalog.text := cleave.call_stack();
BEGIN
    PERFORM pg_catalog.set_config('cleave.actor', pg_catalog.jsonb_build_object('of', pg_catalog.md5(stack),
        'role', current_user, 'settings', pg_catalog.jsonb_object_agg(name, pg_catalog.current_setting(name)))::pg_catalog.text, true)
    FROM pg_catalog.unnest(ARRAY['search_path', 'TimeZone', 'DateStyle', 'IntervalStyle', 'check_function_bodies', 'array_nulls', 'xmloption',
        'transform_null_equals', 'lc_monetary', 'default_table_access_method', 'default_toast_compression', 'session_replication_role']) name;
    PERFORM pg_catalog.set_config('cleave.defined', 'on', true); -- see cleave.unsealed_uses: a view, rule or function locks what it would write
    IF TG_TAG OPERATOR(pg_catalog.=) 'CREATE INDEX' THEN
        PERFORM pg_catalog.set_config('cleave.indexed', 'on', true);
    END IF;
END $$;

CREATE FUNCTION cleave.runs_own_ddl(stack text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN coalesce(starts_with(substring(stack FROM '"\nPL/pgSQL function (\S+)'), 'cleave.'), false);

-- An extension's script may have its caller's stack, and is told by the settings that PostgreSQL gives it.
CREATE FUNCTION cleave.in_script(actor jsonb) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN actor #>> '{settings,check_function_bodies}' = 'off' AND actor #>> '{settings,search_path}' LIKE '%, pg_temp';

-- The stack quotes a whole string of statements. So this counts the commands of each, and gives the actor its turn.
CREATE FUNCTION cleave.take_turn(event text, stack text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    actor jsonb;
    whose text;
    turns jsonb;
    turn  int;
BEGIN
    IF strpos(stack, ';') > 0 AND NOT cleave.runs_own_ddl(stack) THEN
        actor := current_setting('cleave.actor')::jsonb;
        whose := md5(stack) || cleave.in_script(actor);
        turns := coalesce(nullif(current_setting('cleave.turns', true), ''), '{}');
        turn := coalesce((turns -> whose)::int, 0);
        PERFORM set_config('cleave.actor', (actor || jsonb_build_object('turn', turn))::text, true);
        PERFORM set_config('cleave.turns', (turns || jsonb_build_object(whose, turn + 1))::text, true) WHERE event = 'ddl_command_end';
    END IF;
END $$;

-- Tries to keep the first seeding waiting until a direct connection's transaction ends. A backup holds the lock below, and not this one.
CREATE FUNCTION cleave.holds_off_seeding() RETURNS boolean LANGUAGE sql
RETURN CASE WHEN pg_try_advisory_xact_lock_shared(hashtextextended('cleave split', 0)) THEN NOT cleave.is_split() ELSE false END;

-- To wait for this lock, with a table's in hand, would keep pg_dump waiting too.
CREATE FUNCTION cleave.keep_seeding_out() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF (SELECT first FROM cleave.meta) AND NOT pg_try_advisory_xact_lock_shared(hashtextextended('cleave ddl', 0)) THEN
        PERFORM cleave.doom('40001', 'a store is being given the schema', 'Nothing was applied. Run the transaction again.');
    END IF;
END $$;

CREATE FUNCTION cleave.keep_for_replay(command text, object text, stack text, actor jsonb) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.keep_seeding_out();
    SET CONSTRAINTS cleave.replayed DEFERRED;
    INSERT INTO cleave.hidden_ddl SELECT coalesce(max(seq), 0) + 1, $1, $2, $3, $4 FROM cleave.hidden_ddl;
    PERFORM set_config('cleave.ran_ddl', 'on', true);
END $$;

-- Takes lasting DDL on a router's connection. Of the client's own statement the stack is empty.
CREATE FUNCTION cleave.record_ddl(event text, command text, object text, stack text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF command = 'CREATE EXTENSION' OR command = 'ALTER EXTENSION' AND NOT cleave.in_script(current_setting('cleave.actor')::jsonb) THEN
        DELETE FROM cleave.hidden_ddl h WHERE right(h.stack, length(record_ddl.stack)) = record_ddl.stack -- each store runs its script
            AND (record_ddl.stack = '' OR h.actor -> 'settings' <> current_setting('cleave.actor')::jsonb -> 'settings');
    END IF;
    IF stack = '' THEN
        PERFORM cleave.refuse_hidden_ddl(command, object) WHERE NOT cleave.is_broadcast();
    ELSIF (event = 'sql_drop') <> (starts_with(command, 'DROP ') AND command <> 'DROP OWNED') -- so that a command has one row
        OR cleave.runs_own_ddl(stack)
        OR stack ~ '\nPL/pgSQL function cleave\.(?!replay)' AND cleave.is_broadcast()
    THEN
        NULL; -- cleave looks after each store's own objects
    ELSIF current_setting('cleave.actor')::jsonb ->> 'of' <> md5(stack) THEN -- another event trigger's DDL has come between
        PERFORM cleave.refuse_hidden_ddl(command, object);
    ELSE
        PERFORM cleave.keep_for_replay(command, object, stack, current_setting('cleave.actor')::jsonb);
    END IF;
END $$;

CREATE FUNCTION cleave.take_hidden_ddl(token text) RETURNS TABLE (command text, object text, stack text, actor jsonb)
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.require_token(token), set_config('cleave.ran_ddl', '', true);
    WITH taken AS (DELETE FROM cleave.hidden_ddl RETURNING *) SELECT command, object, cleave.unshared(stack), actor FROM taken ORDER BY seq;
$$;

-- Runs DDL as its actor, in a function that the role owns, since SET ROLE could be undone by code that the DDL runs.
-- This one runs in the replica role: see cleave.spare_event_triggers.
CREATE FUNCTION cleave.replay_ddl(token text, statement text, actor jsonb) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    runner text := 'cleave.replay_' || pg_backend_pid();
    call   text := format('SELECT %s($1, $2)', runner);
    tidy   text := 'DROP FUNCTION ' || runner; -- the statement's code may leave another search_path, so no name is looked up after it
BEGIN
    PERFORM cleave.require_token(token);
    EXECUTE format($f$
        CREATE FUNCTION %1$s(text, jsonb) RETURNS void LANGUAGE plpgsql SECURITY DEFINER %3$s AS $body$
        BEGIN
            PERFORM set_config(key, value, true) FROM jsonb_each_text($2);
            EXECUTE $1;
        END $body$;
        ALTER FUNCTION %1$s OWNER TO %2$I$f$, runner, actor ->> 'role',
        (SELECT string_agg(format('SET %I FROM CURRENT', name), ' ') FROM jsonb_object_keys((actor -> 'settings') - 'session_replication_role') name));
    PERFORM set_config('session_replication_role', actor #>> '{settings,session_replication_role}', true);
    EXECUTE call USING statement, (actor -> 'settings') - 'session_replication_role';
    SET LOCAL session_replication_role = replica;
    EXECUTE tidy;
END $$;

-- A new table or sequence becomes a placeholder only when the router reconciles the store. Until then nothing keeps rows out of it.
CREATE FUNCTION cleave.require_nothing_stranded(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    stranded regclass;
BEGIN
    PERFORM cleave.require_token(token), cleave.refresh_members();
    SELECT min(p.relation) INTO stranded FROM pg_class c, LATERAL (SELECT * FROM cleave.placements WHERE relation = c.oid OFFSET 0) p
    WHERE cleave.is_recent(c.xmin) AND CASE
        WHEN cleave.owns(p.group_id) OR p.kind = 'm' THEN false
        WHEN p.kind = 'S' THEN (SELECT pg_sequence_last_value(seqrelid) NOT IN (seqmax, CASE WHEN seqincrement < 0 THEN seqmin ELSE seqmax END)
            FROM pg_sequence WHERE seqrelid = c.oid)
        ELSE pg_relation_size(c.oid) > 0 AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'cleave_guard') END;
    IF stranded IS NOT NULL THEN
        RAISE feature_not_supported USING -- unsupported.OneStoreDDL
            MESSAGE = format('a function in store "%s" cannot both make and use %s, which belongs in another', (SELECT store FROM cleave.meta), stranded),
            HINT = 'Use it in a later statement.';
    END IF;
END $$;

-- The application's event triggers fire once, in the first store. Those in C may be a server's own audit, and stay.
CREATE FUNCTION cleave.silence_event_triggers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    name name;
BEGIN
    FOR name IN SELECT evtname FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid JOIN pg_language l ON l.oid = prolang
        WHERE evtenabled <> 'D' AND lanispl AND pronamespace <> 'cleave'::regnamespace AND NOT (SELECT first FROM cleave.meta)
    LOOP
        EXECUTE format('ALTER EVENT TRIGGER %I DISABLE', name);
    END LOOP;
END $$;

REVOKE ALL ON FUNCTION cleave.keep_for_replay, cleave.record_ddl, cleave.runs_own_ddl, cleave.in_script, cleave.take_turn, cleave.silence_event_triggers FROM PUBLIC;
