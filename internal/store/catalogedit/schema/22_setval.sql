-- Puts a direct client's setval, and during a flip everyone's nextval, behind the fence.

-- The log's position at the last setval, after which a sequence may come to a value for the second time. See schema/30_draws.sql.
CREATE SEQUENCE cleave.last_setval;

CREATE FUNCTION cleave.note_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.set_sequence('cleave.last_setval', (pg_current_wal_insert_lsn() - '0/0')::bigint, true);
END $$;

-- A direct client's setval enters the sequence's group as a write does. A router has cleave.confirm_uses do that, and is
-- stopped here only behind the fence.
CREATE FUNCTION cleave.admit_setval(seq regclass) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.serves_router() THEN
        PERFORM cleave.refuse(group_id) FROM (SELECT group_id FROM cleave.placed WHERE relation = seq OFFSET 0) p
        WHERE cleave.epoch(group_id) < 0 OR cleave.epoch(group_id) = 0 -- cleave.retire_copy sets that before it uses the sequences up
            AND EXISTS (SELECT FROM cleave.authority a WHERE a.group_id = p.group_id AND state IN ('fenced', 'handed'));
    ELSIF NOT cleave.is_relay() THEN
        PERFORM cleave.enter(group_id) FROM cleave.placements_in(ARRAY[seq::oid]) WHERE kind = 'S' AND (guarded OR NOT cleave.owns(group_id));
    END IF;
    PERFORM pg_advisory_xact_lock_shared(cleave.setval_lock(seq)), cleave.note_setval() FROM pg_class
    WHERE oid = seq AND relpersistence = 'p' AND relnamespace <> 'cleave'::regnamespace AND NOT current_setting('transaction_read_only')::boolean;
END $$;

-- Until format 11, the receive function's helper took every caller for a superuser.
CREATE FUNCTION cleave.guards_fast_path() RETURNS boolean LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT count(*) = 2 FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
        AND (proname = 'cleave_own_input' OR proname = 'cleave_own_receive' AND prosrc ~ 'session_user')
$$;

CREATE FUNCTION cleave.guard_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.replace_setval() WHERE to_regtype('pg_catalog.cleave_settable') IS NULL AND cleave.is_superuser();
    PERFORM cleave.guard_fast_path() WHERE NOT cleave.guards_fast_path() AND cleave.is_superuser();
    -- Only once it is needed, since this helper cannot report a bad name softly.
    IF (EXISTS (SELECT FROM cleave.split) OR EXISTS (SELECT FROM pg_auth_members WHERE roleid = 'pg_write_all_data'::regrole)) AND cleave.is_superuser() THEN
        UPDATE pg_type SET typinput = to_regproc('cleave_own_input') WHERE oid = 'regclass'::regtype AND typinput = 'regclassin'::regproc;
    END IF;
END $$;

-- The protocol's fast-path call plans nothing, and has no query. But the sequence passes its type's receive or input function, and each
-- gets a helper in its place, as in cleave.share_time_words.
--
-- A name means what its caller's search_path and rights make of it, so the input's helper runs as the caller. PL/pgSQL takes no cstring,
-- which passes as a name: both end at a zero byte. It is made a text at once, since a plan would copy only a name's 64 bytes.
CREATE FUNCTION cleave.guard_fast_path() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM FROM pg_type WHERE oid = 'regclass'::regtype FOR UPDATE;
    IF cleave.guards_fast_path() THEN -- a rival has made it
        RETURN;
    END IF;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_regclassrecv(bigint) RETURNS regclass LANGUAGE internal STRICT AS 'regclassrecv';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_query_text() RETURNS text LANGUAGE internal STABLE PARALLEL SAFE AS 'current_query';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_receive(bigint) RETURNS regclass LANGUAGE plpgsql STRICT SECURITY DEFINER
        SET search_path = pg_catalog, pg_temp AS $body$
        DECLARE
            rel regclass := cleave_own_regclassrecv($1);
        BEGIN
            IF cleave_query_text() IS NULL THEN
                IF (SELECT type = 'sequence' AND schema IN ('cleave', '"cleave"') FROM pg_identify_object('pg_class'::regclass, rel, 0))
                    AND (SELECT pg_has_role(session_user, nspowner, 'MEMBER') FROM pg_namespace WHERE nspname = 'cleave') IS NOT TRUE
                THEN
                    RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', rel);
                END IF;
                PERFORM cleave_sequence(rel) FROM pg_sequence WHERE seqrelid = rel;
            END IF;
            RETURN rel;
        END $body$;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_input(name) RETURNS regclass LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE AS $body$
        DECLARE
            spelled pg_catalog.text := $1;
            rel     pg_catalog.regclass := pg_catalog.regclassin(pg_catalog.textout(spelled));
            stack   pg_catalog.text;
        BEGIN
            IF pg_catalog.cleave_query_text() IS NULL THEN
                GET DIAGNOSTICS stack = PG_CONTEXT; -- a deeper call is for a constant, such as the guard's own
                PERFORM pg_catalog.cleave_sequence(rel) FROM pg_catalog.pg_identify_object(1259, rel::pg_catalog.oid, 0) -- in pg_class
                WHERE type OPERATOR(pg_catalog.=) 'sequence' AND pg_catalog.strpos(stack, pg_catalog.chr(10)) OPERATOR(pg_catalog.=) 0;
            END IF;
            RETURN rel;
        END $body$ $ddl$);
    UPDATE pg_type SET typreceive = to_regproc('cleave_own_receive') WHERE oid = 'regclass'::regtype;
END $$;

-- setval has no hook, so its two forms are given a body that asks cleave.admit_setval first. It also keeps cleave's own
-- sequences from the members of pg_write_all_data, who need no grant. Anyone can call what the body calls, so the guard is its argument's domain.
CREATE FUNCTION cleave.replace_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.add_helpers(format('ALTER FUNCTION %s RENAME TO cleave_own_setval', oid::regprocedure)) -- as format 11 has them
    FROM cleave.helpers JOIN pg_proc USING (oid) WHERE proname = 'cleave_setval' AND proargtypes[0] = 'regclass'::regtype;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_setval(regclass, bigint) RETURNS bigint LANGUAGE internal STRICT AS 'setval_oid';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE internal STRICT AS 'setval3_oid';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_nextval(regclass) RETURNS bigint LANGUAGE internal STRICT AS 'nextval_oid';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_sequence(regclass) RETURNS regclass LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $body$
        DECLARE
            place text;
        BEGIN
            IF to_regnamespace('cleave') IS NOT NULL AND to_regproc('cleave.admit_setval') IS NOT NULL THEN
                place := (pg_identify_object('pg_class'::regclass, $1, 0)).schema; -- which no old snapshot hides
                IF place IS NULL THEN
                    RAISE internal_error USING MESSAGE = format('could not open relation with OID %s', $1::oid);
                ELSIF place IN ('cleave', '"cleave"') AND (SELECT pg_has_role(nspowner, 'USAGE') FROM pg_namespace WHERE nspname = 'cleave') IS NOT TRUE THEN
                    RAISE insufficient_privilege USING MESSAGE = format('permission denied for sequence %s', $1);
                END IF;
                PERFORM cleave.admit_setval($1);
            END IF;
            RETURN $1;
        END $body$ $ddl$);
    PERFORM cleave.add_helpers(format($ddl$
        CREATE DOMAIN pg_catalog.cleave_settable AS regclass CONSTRAINT guard CHECK (VALUE IS NULL OR pg_catalog.cleave_sequence(VALUE) IS NOT NULL);
        ALTER DOMAIN pg_catalog.cleave_settable OWNER TO %I$ddl$, pg_get_userbyid(10))) WHERE to_regtype('cleave_settable') IS NULL;
    -- With USAGE a role could keep a value, or give one this type by ALTER TYPE. A cast takes none.
    WITH private AS (UPDATE pg_type SET typacl = ARRAY[makeaclitem(10, 10, 'USAGE', false)] WHERE oid = to_regtype('cleave_settable') AND typacl IS NULL RETURNING oid, typacl)
    INSERT INTO pg_init_privs SELECT oid, 'pg_type'::regclass, 0, 'i', typacl FROM private;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_setval(cleave_settable, bigint) RETURNS bigint LANGUAGE internal STRICT AS 'setval_oid';
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_setval(cleave_settable, bigint, boolean) RETURNS bigint LANGUAGE internal STRICT AS 'setval3_oid';
        -- The planner puts no body into itself. A recursive SQL function among the arguments could bring a second call there.
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_support_setval(bigint) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE
        SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lc_messages = 'C' AS $body$
        DECLARE
            stack text;
        BEGIN
            GET DIAGNOSTICS stack = PG_CONTEXT;
            IF stack ~ '^[^\n]*(\nSQL function ".*" during inlining)?\nSQL function "setval" during inlining' THEN
                RAISE feature_not_supported USING MESSAGE = 'an argument of setval would call setval past the fence'; -- unsupported.Unplanned
            END IF;
            RETURN 0;
        END $body$ $ddl$);
    UPDATE pg_proc SET prosupport = 'cleave_own_support_setval'::regproc WHERE proname = 'setval' AND oid < 16384;
    PERFORM cleave.give_body('setval(regclass, bigint)', 'SELECT pg_catalog.cleave_setval($1, $2)'),
        cleave.give_body('setval(regclass, bigint, boolean)', 'SELECT pg_catalog.cleave_setval($1, $2, $3)'), cleave.replan();
END $$;

-- An aggregate calls its functions past the planner, and so without their bodies. One that is older than cleave blocks a move.
CREATE VIEW cleave.unplanned_calls (aggregate, function) AS
SELECT aggfnoid::oid, proname FROM pg_catalog.pg_aggregate
    JOIN pg_catalog.pg_proc f ON f.oid IN (aggtransfn, aggfinalfn, aggcombinefn, aggmtransfn, aggminvtransfn, aggmfinalfn)
WHERE pronamespace = 'pg_catalog'::regnamespace AND proname IN ('setval', 'nextval', 'cleave_nextval');

CREATE FUNCTION cleave.refuse_unplanned_calls() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.fail('0A000', format('aggregate %s would call %s past the fence', object_identity, function), -- unsupported.Unplanned
        'Give it a function of your own that makes the call.')
    FROM pg_event_trigger_ddl_commands() JOIN cleave.unplanned_calls ON aggregate = objid;
END $$;

-- What nextval's body does: whether it asks the fence, and whose draws it counts since when (see cleave.watch_draws).
CREATE VIEW cleave.nextval_body AS
SELECT prosrc ~ 'cleave_fenced' AS fenced, substring(prosrc FROM '\{[0-9,]*\}')::oid[] AS watched, substring(prosrc FROM '-- since ([0-9.]+)')::numeric AS since
FROM pg_proc WHERE proname = 'nextval' AND oid < 16384;

CREATE FUNCTION cleave.write_nextval(fenced boolean, watched oid[], since numeric) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence text := CASE WHEN fenced THEN 'pg_catalog.cleave_fenced($1)' ELSE '$1' END;
BEGIN
    PERFORM CASE
        WHEN watched IS NOT NULL THEN cleave.give_body('nextval(regclass)',
            format('SELECT pg_catalog.cleave_nextval(pg_catalog.cleave_watched(%s, %L)) -- since %s', sequence, watched, since))
        WHEN fenced THEN cleave.give_body('nextval(regclass)', format('SELECT pg_catalog.cleave_nextval(%s)', sequence))
        ELSE cleave.restore_body('nextval(regclass)') END;
END $$;

-- A flip reads its sequences some time before it uses them up. Meanwhile this is 1, and nextval asks as setval does. See models/sequences.pml.
CREATE SEQUENCE cleave.any_fenced MINVALUE 0;
SELECT setval('cleave.any_fenced', 0);
GRANT SELECT ON cleave.any_fenced TO PUBLIC;

-- Follows a step that has changed a group's state. Its lock puts two groups' flips in order.
CREATE FUNCTION cleave.flag_fences() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave plans', 0));
    RETURN cleave.set_sequence('cleave.any_fenced', EXISTS (SELECT FROM cleave.authority WHERE state IN ('fenced', 'handed'))::int, true) = 1;
END $$;

-- Gives nextval the body that looks at that flag, unless it has it.
CREATE FUNCTION cleave.guard_nextval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave plans', 0));
    IF (SELECT fenced FROM cleave.nextval_body) OR to_regproc('pg_catalog.cleave_sequence') IS NULL THEN
        RETURN;
    END IF;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_fenced(regclass) RETURNS regclass LANGUAGE plpgsql STRICT AS $body$
        BEGIN
            IF pg_catalog.to_regnamespace('cleave') IS NULL THEN
                RETURN $1;
            ELSIF pg_catalog.pg_sequence_last_value('cleave.any_fenced') OPERATOR(pg_catalog.=) 1 THEN
                RETURN pg_catalog.cleave_sequence($1);
            END IF;
            RETURN $1;
        END $body$ $ddl$);
    PERFORM cleave.write_nextval(true, watched, since), cleave.replan() FROM cleave.nextval_body;
END $$;

-- The plans that have the body may keep it.
CREATE FUNCTION cleave.unguard_nextval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.flag_fences() THEN
        PERFORM cleave.write_nextval(false, watched, since) FROM cleave.nextval_body;
    END IF;
END $$;

-- cleave's own setval, which passes that guard.
CREATE FUNCTION cleave.set_sequence(seq regclass, value bigint, called boolean) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF has_function_privilege(to_regprocedure('pg_catalog.cleave_own_setval(regclass, bigint, boolean)'), 'EXECUTE') IS NOT TRUE THEN
        RETURN setval(seq, value, called);
    END IF;
    RETURN cleave_own_setval(seq, value, called);
END $$;

REVOKE ALL ON FUNCTION cleave.note_setval, cleave.guard_setval, cleave.guards_fast_path, cleave.guard_fast_path, cleave.replace_setval, cleave.refuse_unplanned_calls, cleave.write_nextval, cleave.guard_nextval, cleave.unguard_nextval, cleave.flag_fences, cleave.set_sequence FROM PUBLIC;
