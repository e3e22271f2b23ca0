-- A table's owner has power over all of its triggers. These event triggers keep cleave's own out of it.

-- Everyone may execute a stand-in's trigger functions, because a new partition gets its parent's triggers in the name of
-- whoever adds it. They run as cleave's superuser and cast the row's columns, so nobody else may put them on a table.
CREATE FUNCTION cleave.protect_triggers() RETURNS event_trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    -- A router mends the triggers after a superuser's statement, which is too late for the rest of a function.
    IF (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
        AND (TG_TAG <> 'ALTER TABLE' OR cleave.key_setting('cleave.catalog') = 0 OR cleave.is_broadcast()) THEN
        RETURN;
    ELSIF TG_TAG = 'ALTER TABLE' THEN
        PERFORM cleave.enable_own_triggers(objid) FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass;
    ELSIF TG_TAG IN ('ALTER FUNCTION', 'ALTER ROUTINE') THEN -- it owns those that read its table
        IF EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name = 'cleave') THEN
            RAISE insufficient_privilege USING MESSAGE = 'only cleave may change its functions';
        END IF;
    ELSIF TG_EVENT = 'sql_drop' THEN
        IF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE original AND address_names[3] ~ '^(~|[AQ]_)?cleave_') THEN
            RAISE insufficient_privilege USING MESSAGE = 'only cleave may drop its triggers';
        END IF;
    ELSIF EXISTS (
        SELECT FROM pg_event_trigger_ddl_commands() c JOIN pg_trigger t ON t.oid = c.objid JOIN pg_proc f ON f.oid = t.tgfoid
        WHERE c.classid = 'pg_trigger'::regclass AND (f.pronamespace = 'cleave'::regnamespace OR t.tgname ~ '^(~|[AQ]_)?cleave_'))
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'only cleave may make a trigger of its own functions, or one named cleave_...';
    END IF;
END $$;

-- DISABLE TRIGGER USER means the application's triggers. cleave.follow_ddl looks after the capture.
CREATE FUNCTION cleave.enable_own_triggers(relation oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tables oid[] := ARRAY(SELECT relation UNION SELECT relid FROM pg_partition_tree(relation));
BEGIN
    PERFORM cleave.switch_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = ANY (tables) AND tgname = 'cleave_guard'), 'A');
    PERFORM cleave.align_keys_of(tables);
END $$;

-- A store truncates the placeholders of its tables' children too, whose triggers are to fire only in their owner. This switches
-- those off, and returns what cleave.wake_triggers needs before the statement ends.
CREATE FUNCTION cleave.hush_placeholders(token text, tables text[]) RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    states jsonb;
BEGIN
    PERFORM cleave.require_token(token);
    SELECT coalesce(jsonb_object_agg(t.oid, tgenabled), '{}') INTO states FROM pg_trigger t JOIN pg_proc f ON f.oid = tgfoid
    WHERE tgrelid = ANY (tables::regclass[]) AND tgtype & 32 <> 0 AND pronamespace <> 'cleave'::regnamespace;
    PERFORM cleave.switch_triggers(ARRAY(SELECT jsonb_object_keys(states)::oid), 'D');
    RETURN states;
END $$;

CREATE FUNCTION cleave.wake_triggers(token text, states jsonb) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM cleave.switch_triggers(ARRAY[key::oid], value::"char") FROM jsonb_each_text(states);
END $$;
