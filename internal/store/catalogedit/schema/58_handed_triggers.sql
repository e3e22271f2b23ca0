-- Hands a statement's AFTER triggers to its router, which runs their functions across stores. See internal/cross/routine.
--
-- Each AFTER trigger of such a table gets a condition that is false while cleave.handing is set, and an internal stand-in that
-- fires only then, and tells the router of the event. So PostgreSQL still decides what fires, and in which order. Any other
-- statement fires the triggers themselves, and meets the guards if they use another store.
--
-- Once a router has asked, a table's BEFORE triggers for each row have the same under cleave.heading. See 58_headed_triggers.sql.

-- Returns a trigger's stored condition without cleave's part. One that has none has true there, and WHEN (true) has that twice.
CREATE FUNCTION cleave.own_condition(tree text) RETURNS text LANGUAGE sql IMMUTABLE STRICT
RETURN CASE WHEN tree ~ '^\{COALESCE[^}]* 99 108 101 97 118 101 46 104 (97 110|101 97) 100 105 110 103 \]\}' -- the setting's name
    THEN regexp_replace(substring(tree FROM '^(?:[^}]*\}){7} (.*)\) :location -?\d+\}$'), '^(\{CONST [^}]*\}) \1$', '\1') ELSE tree END;

-- Values pass between the stores as text, which must read back the same, and a query with INTO is asked for one row.
-- Routers know the same, as routine.Unsuited, but not a store's own defaults.
CREATE FUNCTION cleave.require_exact_text() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('extra_float_digits')::int < 1 OR current_setting('array_nulls') <> 'on' OR current_setting('plpgsql.extra_errors') ~* 'all|too_many_rows' THEN
        RAISE feature_not_supported USING MESSAGE = 'code that uses several stores needs extra_float_digits above 0, array_nulls, ' -- unsupported.StoredCode
            'and no too_many_rows in plpgsql.extra_errors';
    END IF;
    RETURN true;
END $$;

-- Returns a type's name, if the present role can have a value of it back from that name and the value's text. Otherwise it returns null.
-- The role may lack USAGE on its schema, and a variable can hold what a domain's check would not pass. It has its caller's search_path, as those checks do.
CREATE FUNCTION cleave.readable_type(type regtype, printed text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    name pg_catalog.text := pg_catalog.format_type(type, -1);
BEGIN
    IF type OPERATOR(pg_catalog.<) 10000::pg_catalog.oid AND pg_catalog.strpos(name, 'reg') OPERATOR(pg_catalog.=) 0 THEN
        RETURN name;
    END IF;
    BEGIN
        EXECUTE pg_catalog.format(CASE WHEN printed IS NULL THEN 'SELECT %L::%s[]' ELSE 'SELECT %L::%s' END, printed, name);
        RETURN name;
    EXCEPTION WHEN OTHERS THEN
        RETURN NULL;
    END;
END $$;

-- Any role can change a setting, so its value is signed, and good for one transaction.
CREATE FUNCTION cleave.hand_triggers(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given), cleave.require_exact_text();
    PERFORM pg_relation_is_updatable(0::oid::regclass, false); -- takes a new lock, which brings the triggers of a table that is locked already up to date
    given := set_config('cleave.handing', cleave.time_signature('handing ' || pg_backend_pid()), true);
END $$;

-- Tells a connection only about itself, as cleave.is_broadcast does. A stand-in has no token, and must not have more than its caller's rights.
CREATE FUNCTION cleave.is_handing() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (current_setting('cleave.handing', true) = cleave.time_signature('handing ' || pg_backend_pid())) IS TRUE;
END $$;

-- Has the stand-ins fire and say nothing, for an insert that was deferred, and whose triggers its router has run already.
CREATE FUNCTION cleave.skip_triggers(given text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM pg_relation_is_updatable(0::oid::regclass, false);
    given := set_config('cleave.handing', cleave.time_signature('skipping ' || pg_backend_pid()), true);
END $$;

CREATE FUNCTION cleave.is_skipping() RETURNS boolean LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (current_setting('cleave.handing', true) = cleave.time_signature('skipping ' || pg_backend_pid())) IS TRUE;
END $$;

-- The stand-ins' function. Its last argument is the trigger's name. It has its caller's rights, and concat calls no cast.
CREATE FUNCTION cleave.note_trigger() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack    text;
    old_text text;
    new_text text;
BEGIN
    GET DIAGNOSTICS stack = PG_CONTEXT;
    IF NOT cleave.is_handing() THEN
        IF cleave.is_skipping() THEN
            RETURN NULL;
        END IF;
        PERFORM cleave.doom('42501', 'only a cleave router may set cleave.handing', 'Reset it.');
    ELSIF strpos(stack, E'\n') > 0 THEN
        PERFORM cleave.doom('0A000', format('a function has written %I.%I inside a statement whose triggers use several stores', TG_TABLE_SCHEMA, TG_TABLE_NAME), -- unsupported.StoredCode
            'Write that table in a statement of its own, or in an AFTER trigger.');
    END IF;
    IF TG_LEVEL = 'ROW' THEN
        old_text := nullif(concat(OLD), '');
        new_text := nullif(concat(NEW), '');
    END IF;
    IF TG_LEVEL = 'STATEMENT' AND TG_NAME ~ '_old_' THEN
        old_text := (SELECT concat(coalesce(array_agg(cleave_old.*), '{}')) FROM cleave_old);
    END IF;
    IF TG_LEVEL = 'STATEMENT' AND TG_NAME ~ '_new_' THEN
        new_text := (SELECT concat(coalesce(array_agg(cleave_new.*), '{}')) FROM cleave_new);
    END IF;
    RAISE INFO USING ERRCODE = 'CL050', MESSAGE = json_build_object(
        'Schema', TG_TABLE_SCHEMA, 'Table', TG_TABLE_NAME, 'Operation', TG_OP, 'Role', current_user, 'Arguments', TG_ARGV, 'Old', old_text, 'New', new_text,
        'Before', TG_WHEN = 'BEFORE');
    RETURN CASE WHEN TG_WHEN = 'BEFORE' AND TG_OP = 'DELETE' THEN OLD WHEN TG_WHEN = 'BEFORE' THEN NEW END;
END $$;

-- Ends the RETURNING list of a function's write, so that its router knows how far that has come if it fails.
CREATE FUNCTION cleave.note_row() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE INFO USING ERRCODE = 'CL052';
    RETURN true;
END $$;

-- The triggers that can be handed over, each with a name for its stand-in that changes with its definition. It sorts as its own does
-- among the others, and among the triggers that check keys, whether PostgreSQL's or cleave_key_*.
-- A partitioned table's row triggers fire only as their copies on its partitions.
CREATE FUNCTION cleave.handed_triggers(rel oid) RETURNS TABLE (trigger oid, stand_in name, enabled "char") LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT t.oid, concat(CASE WHEN tgtype & 2 <> 0 THEN 'cleave_after_' WHEN tgname < 'PK_ConstraintTrigger' THEN 'A_cleave_'
        WHEN tgname < 'RI_ConstraintTrigger' THEN 'Q_cleave_' ELSE 'cleave_later_' END, to_char(row_number() OVER (ORDER BY tgname), 'FM0000'), '_',
        CASE WHEN tgoldtable IS NOT NULL THEN 'old_' END, CASE WHEN tgnewtable IS NOT NULL THEN 'new_' END,
        left(md5(concat_ws(' ', t.oid, tgname, tgtype, tgattr, encode(tgargs, 'hex'), cleave.own_condition(tgqual::text), tgqual::text = cleave.own_condition(tgqual::text))), 16))::name,
        tgenabled
    FROM pg_trigger t JOIN pg_proc f ON f.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
    WHERE tgrelid = rel AND (relkind = 'r' OR relkind = 'p' AND tgtype & 1 = 0) AND NOT tgisinternal AND NOT tgdeferrable AND tgtype & 96 = 0
        AND (tgtype & 2 = 0 OR tgtype & 1 = 1 AND EXISTS (SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (rel, 'cleave_before_end')))
        AND pronamespace <> 'cleave'::regnamespace
$$;

-- Gives a table's triggers their own conditions back.
CREATE FUNCTION cleave.restore_conditions(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = rel AND tgqual::text <> cleave.own_condition(tgqual::text)) THEN
        UPDATE pg_trigger SET tgqual = CASE WHEN tgqual::text !~ '^(?:[^}]*\}){7} \{CONST [^[]*\[ 1 [^}]*\}\)' THEN cleave_own_condition(cleave.own_condition(tgqual::text)) END
        WHERE tgrelid = rel AND tgqual::text <> cleave.own_condition(tgqual::text);
        UPDATE pg_class SET relhastriggers = true WHERE oid = rel;
    END IF;
END $$;

-- Leaves a table's triggers as the application made them. The caller must have shut out its writers.
CREATE FUNCTION cleave.keep_triggers(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.remove_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = rel AND tgfoid = 'cleave.note_trigger'::regproc));
    PERFORM cleave.restore_conditions(rel);
END $$;

-- The catalog's users go on seeing the application's own conditions.
CREATE FUNCTION cleave.hide_conditions() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.claim_built_in('pg_get_triggerdef(oid)') OR NOT EXISTS (SELECT FROM pg_proc WHERE proname = 'cleave_trigger' AND prosrc ~ 'true, true') THEN
        PERFORM cleave.add_helpers($ddl$
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_condition(text) RETURNS pg_node_tree LANGUAGE internal STRICT AS 'byteasend';
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_trigger(definition text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE
            SET search_path = pg_catalog, pg_temp AS $body$
            DECLARE
                part text := $re$ WHEN \(COALESCE\(NULLIF\(\(?"?current_setting"?\('cleave\.h(?:an|ea)ding'::"?text"?, true\) = ''::"?text"?\)?, true\), ?$re$;
            BEGIN
                definition := regexp_replace(regexp_replace(definition, part || 'true\)\)', ''), part || 'true, true\)\)', ' WHEN (true)');
                RETURN regexp_replace(definition, part || '(.*)\)\) EXECUTE FUNCTION ', ' WHEN (\1) EXECUTE FUNCTION ');
            END $body$ $ddl$);
        PERFORM cleave.give_body('pg_get_triggerdef(oid)', 'SELECT pg_catalog.cleave_trigger(pg_catalog.pg_get_triggerdef($1))'),
            cleave.give_body('pg_get_triggerdef(oid, boolean)', 'SELECT pg_catalog.cleave_trigger(pg_catalog.pg_get_triggerdef($1, $2))'), cleave.replan();
    END IF;
END $$;

-- Gives a table's triggers their stand-ins, unless they have them. That holds no writer, so each that exists keeps its OID: PostgreSQL would
-- skip one that a cascade has queued, and that has gone. The replica role keeps the application's event triggers out of it.
CREATE FUNCTION cleave.stand_in_for_triggers(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '2s' AS $$
DECLARE
    t     pg_trigger;
    fresh oid;
    kept  oid[] := '{}';
    made  oid;
    blank text;
    own   text;
    role  text := current_setting('session_replication_role');
BEGIN
    FOR locked IN 0 .. 1 LOOP
        IF ARRAY(SELECT concat(stand_in, enabled) FROM cleave.handed_triggers(rel) ORDER BY stand_in)
            = ARRAY(SELECT concat(tgname, tgenabled) FROM pg_trigger WHERE tgrelid = rel AND tgfoid = 'cleave.note_trigger'::regproc ORDER BY tgname)
        THEN
            RETURN;
        END IF;
        PERFORM cleave.keep_steps_out(), cleave.lock_definition(rel);
    END LOOP;
    PERFORM set_config('session_replication_role', 'replica', true), cleave.hide_conditions(), cleave.restore_conditions(rel);
    FOR t IN SELECT g.* FROM cleave.handed_triggers(rel) JOIN pg_trigger g ON g.oid = trigger LOOP
        fresh := (cleave.add_triggers(rel, format($ddl$CREATE TRIGGER cleave_after AFTER INSERT ON cleave.mould
            WHEN (COALESCE(NULLIF(current_setting(%L, true) = '', true), true)) EXECUTE FUNCTION cleave.note_trigger()$ddl$,
            CASE WHEN t.tgtype & 2 = 0 THEN 'cleave.handing' ELSE 'cleave.heading' END)))[1];
        blank := (SELECT tgqual::text FROM pg_trigger WHERE oid = fresh);
        made := (SELECT s.oid FROM pg_depend JOIN pg_trigger s ON s.oid = objid AND s.tgfoid = 'cleave.note_trigger'::regproc
            WHERE (refclassid, refobjid, classid) = ('pg_trigger'::regclass, t.oid, 'pg_trigger'::regclass));
        IF made IS NULL THEN
            made := fresh;
            INSERT INTO pg_depend (classid, objid, objsubid, refclassid, refobjid, refobjsubid, deptype)
            VALUES ('pg_trigger'::regclass, made, 0, 'pg_trigger'::regclass, t.oid, 0, 'a');
        END IF;
        kept := kept || made;
        own := regexp_replace(t.tgqual::text, '^\{RELABELTYPE :arg (.*) :resulttype 16 [^{}]* :relabelformat 2 [^{}]*\}$', '\1'); -- a domain's, which would show there
        own := coalesce(regexp_replace(own, '^\{CONST [^[]*\[ 1 .*', '\& \&'), cleave.own_condition(blank));
        UPDATE pg_trigger SET tgqual = cleave_own_condition(concat(substring(blank FROM '^(?:[^}]*\}){7} '), own, ') :location -1}')) WHERE oid = t.oid;
        UPDATE pg_trigger SET tgname = (SELECT stand_in FROM cleave.handed_triggers(rel) WHERE trigger = t.oid), tgisinternal = true,
            tgtype = t.tgtype, tgattr = t.tgattr, tgenabled = t.tgenabled,
            tgnargs = t.tgnargs + 1, tgargs = t.tgargs || convert_to(t.tgname, getdatabaseencoding()) || '\x00'::bytea,
            tgoldtable = CASE WHEN t.tgoldtable IS NOT NULL THEN 'cleave_old' END, tgnewtable = CASE WHEN t.tgnewtable IS NOT NULL THEN 'cleave_new' END,
            tgqual = cleave_own_condition(format('{BOOLEXPR :boolop and :args ({BOOLEXPR :boolop not :args (%s) :location -1} %s) :location -1}', blank, own))
        WHERE oid = made;
    END LOOP;
    PERFORM cleave.remove_triggers(ARRAY(SELECT oid FROM pg_trigger WHERE tgrelid = rel AND tgfoid = 'cleave.note_trigger'::regproc AND oid <> ALL (kept)));
    PERFORM set_config('session_replication_role', role, true);
    UPDATE pg_class SET relhastriggers = true WHERE oid = rel;
END $$;

-- Follows DDL, which has shut out the writers of any table whose triggers it has changed.
CREATE FUNCTION cleave.follow_triggers(scope oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.stand_in_for_triggers(rel) FROM (SELECT unnest(scope) UNION SELECT relid FROM unnest(scope) root, pg_partition_tree(root)) family (rel)
    WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid = rel AND tgfoid = 'cleave.note_trigger'::regproc OFFSET 0);
END $$;

REVOKE ALL ON FUNCTION cleave.handed_triggers, cleave.restore_conditions, cleave.keep_triggers, cleave.hide_conditions, cleave.stand_in_for_triggers, cleave.follow_triggers FROM PUBLIC;
