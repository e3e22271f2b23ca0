-- Hands a table's BEFORE triggers for each row to a router, which runs its statement twice. See internal/cross/routine/before.go.
--
-- They have stand-ins as in 58_handed_triggers.sql, and after those comes cleave_before_end. The first time, that tells of each row
-- and skips it. The second time, it gives each what the triggers have made of it.

-- The round is JSON. It has the table, whether this is the first time, and for an update or a delete the rows by their old text.
-- It may say how many rows are left, and whether the one after those stops the statement or is skipped.
CREATE FUNCTION cleave.head_triggers(given text, round text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    given := set_config('cleave.heading', round, true);
END $$;

-- Only a statement that a router has signed for can have the setting, and that runs no code which changes settings.
CREATE FUNCTION cleave.end_row() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack text;
    round json;
    made  text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF NOT cleave.is_handing() THEN
        PERFORM cleave.doom('42501', 'only a cleave router may set cleave.heading', 'Reset it.');
    END IF;
    round := current_setting('cleave.heading');
    IF (round ->> 'Table') = format('%s/%s', TG_TABLE_SCHEMA, TG_TABLE_NAME) THEN
        IF strpos(stack, E'\n') > 0 THEN
            PERFORM cleave.doom('0A000', format('a function has written %I.%I inside a statement whose triggers use several stores', TG_TABLE_SCHEMA, TG_TABLE_NAME), -- unsupported.StoredCode
                'Write that table in a statement of its own, or in an AFTER trigger.');
        ELSIF (round ->> 'First')::boolean THEN
            RAISE INFO USING ERRCODE = 'CL050', MESSAGE = json_build_object('Operation', TG_OP, 'Role', current_user, 'Arguments', ARRAY[''],
                'Old', nullif(concat(OLD), ''), 'New', nullif(concat(NEW), ''), 'Before', true);
            RETURN NULL;
        END IF;
        RAISE INFO USING ERRCODE = 'CL050', MESSAGE = json_build_object('Role', current_user, 'Arguments', ARRAY[''], 'Before', true);
        IF (round ->> 'Left')::int > 0 THEN
            made := set_config('cleave.heading', jsonb_set(round::jsonb, '{Left}', to_jsonb((round ->> 'Left')::int - 1))::text, true);
        ELSIF (round ->> 'Left')::int = 0 AND (round ->> 'Stops')::boolean THEN
            RAISE 'the statement has failed at this row, and has run again for the earlier ones';
        ELSIF (round ->> 'Left')::int = 0 THEN
            RETURN NULL;
        END IF;
        IF (round ->> 'Rows') IS NOT NULL THEN
            made := round -> 'Rows' ->> concat(OLD);
            IF made IS NULL THEN
                RETURN NULL;
            ELSIF TG_OP = 'UPDATE' THEN
                EXECUTE format('SELECT * FROM COALESCE($1::varchar::%s) r', TG_RELID::regclass) INTO NEW USING made;
            END IF;
        END IF;
    END IF;
    IF TG_OP = 'DELETE' THEN
        RETURN OLD;
    END IF;
    RETURN NEW;
END $$;

-- Is cleave.stand_in_for_triggers for those too. It has a transaction to itself.
CREATE FUNCTION cleave.stand_in_for_row_triggers(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' AS $$
DECLARE
    added oid;
BEGIN
    FOR locked IN 0 .. 1 LOOP
        EXIT WHEN EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname, tgenabled) = (rel, 'cleave_before_end', 'A'));
        IF locked = 1 THEN
            PERFORM set_config('session_replication_role', 'replica', true);
            added := (cleave.add_triggers(rel, $ddl$CREATE TRIGGER cleave_before_end AFTER INSERT ON cleave.mould
                WHEN (current_setting('cleave.heading', true) <> '') EXECUTE FUNCTION cleave.end_row()$ddl$))[1];
            UPDATE pg_trigger SET tgisinternal = true, tgenabled = 'A', tgtype = 31 WHERE oid = added; -- before each row of any write
        END IF;
        PERFORM cleave.keep_steps_out(), cleave.lock_definition(rel);
    END LOOP;
    PERFORM cleave.stand_in_for_triggers(rel);
END $$;

REVOKE ALL ON FUNCTION cleave.stand_in_for_row_triggers FROM PUBLIC;
