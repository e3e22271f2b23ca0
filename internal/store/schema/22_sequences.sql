-- Keeps a sequence from being used in a store that does not own it. No trigger or seal sees one.

-- Sets the sequences of placeholders to their last value, so that nextval fails rather than repeat a value of the owner's.
CREATE FUNCTION cleave.exhaust_sequences(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
DECLARE
    s record;
BEGIN
    scope := ARRAY(SELECT seq FROM unnest(scope) seq WHERE (SELECT true FROM pg_sequence WHERE seqrelid = seq));
    -- A sequence that cycles has no last value. It never leaves the first store: see cleave.require_no_cycle.
    IF NOT (SELECT first FROM cleave.meta) THEN
        UPDATE pg_sequence SET seqcycle = false WHERE seqcycle AND seqrelid = ANY (ARRAY(
            SELECT relation FROM cleave.placements_in(scope) WHERE (SELECT seqcycle FROM pg_sequence WHERE seqrelid = relation)));
    END IF;
    FOR s IN
        SELECT p.relation, p.group_id, bound FROM cleave.placements_in(scope) p, LATERAL (SELECT * FROM pg_sequence WHERE seqrelid = p.relation OFFSET 0) q,
            LATERAL (SELECT CASE WHEN q.seqincrement > 0 THEN q.seqmax ELSE q.seqmin END) AS b (bound)
        WHERE CASE WHEN p.kind = 'S' AND p.guarded AND coalesce(cleave.epoch(p.group_id), 0) = 0
            THEN pg_sequence_last_value(q.seqrelid) IS DISTINCT FROM bound END
    LOOP
        PERFORM pg_advisory_xact_lock_shared(1668050482, s.group_id);
        IF coalesce(cleave.epoch(s.group_id), 0) = 0 THEN
            PERFORM cleave.set_sequence(s.relation, s.bound, true);
        END IF;
    END LOOP;
END $$;

-- Comes before DDL that may narrow the range of these sequences, or of these tables' identities. It takes the placeholders among
-- them to their start, which every range has. That locks out nextval until they have been used up again.
CREATE FUNCTION cleave.rewind(relations oid[], new_start text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    PERFORM cleave.hush_capture(true);
    PERFORM cleave.run_own_ddl(format('ALTER SEQUENCE %s RESTART WITH %s', p.relation,
        least(greatest(trunc(coalesce(nullif(new_start, '')::numeric, seqstart)), seqmin), seqmax)))
    FROM cleave.placements_in(ARRAY(
        SELECT unnest(rel || ARRAY(SELECT objid FROM pg_depend WHERE (refclassid, refobjid, classid, deptype) = ('pg_class'::regclass, rel, 'pg_class'::regclass, 'i')))
        FROM unnest(relations) rel)) p
    JOIN pg_sequence ON seqrelid = p.relation WHERE p.guarded AND NOT cleave.owns(p.group_id);
    PERFORM cleave.hush_capture(false);
END $$;

-- A router calls this with each relation that a statement's name may mean.
CREATE FUNCTION cleave.rewind_placeholders(token text, names text, new_start text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token), cleave.rewind(ARRAY(SELECT to_regclass(name)::oid FROM string_to_table(names, chr(1)) name), new_start);
END $$;

-- A router hears of a function's DDL only once it has run in one store. There these event triggers go around it, and take the
-- names from the call stack. The trigger's function has no search_path of its own, so that it can tell the caller's.
CREATE FUNCTION cleave.around_range_change() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
    PERFORM cleave.rewind_for_function(TG_EVENT, pg_catalog.current_schemas(false));
END $$;

CREATE FUNCTION cleave.rewind_for_function(event text, path name[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    stack     text := substring(cleave.call_stack() FROM 'function (?:cleave\.)?around_range_change[^\n]*\n(.*)');
    statement text := substring(split_part(stack, E'"\nPL/pgSQL function ', 1) FROM '^SQL statement "(.*)');
    word      text := '(?:"(?:[^"]|"")+"|[[:alpha:]_][\w$]*)';
    named     oid[];
BEGIN
    IF (statement ~* '\m(maxvalue|minvalue|as|type)\M' AND NOT cleave.runs_own_ddl(stack) AND cleave.serves_router()) IS NOT TRUE THEN
        RETURN;
    END IF;
    named := ARRAY(
        SELECT (SELECT c.oid FROM unnest(CASE cardinality(name) WHEN 1 THEN session_user || array_remove(path, 'cleave') ELSE name[1:1]::name[] END) WITH ORDINALITY s (schema, n)
            JOIN pg_class c ON relnamespace = to_regnamespace(quote_ident(schema)) AND relname = name[cardinality(name)]::name ORDER BY n LIMIT 1)
        FROM regexp_matches(statement, format('\malter\s+(?:table|sequence)\s+(?:if\s+exists\s+)?(?:only\s+)?(%1$s(?:\s*\.\s*%1$s)?)', word), 'gi') m,
            parse_ident(m[1]) name);
    IF event = 'ddl_command_start' THEN
        PERFORM cleave.rewind(named, substring(statement FROM '(?i)\mstart\s+(?:with\s+)?(-?[0-9]+)'));
    ELSE
        PERFORM cleave.exhaust_sequences(ARRAY(SELECT relation FROM unnest(cleave.locked_relations()) relation WHERE relation = ANY (named) OR EXISTS (
            SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, relation, 'i') AND refobjid = ANY (named))));
    END IF;
END $$;

-- A direct client's setval enters the sequence's group as a write does. A router has cleave.confirm_uses do that.
CREATE FUNCTION cleave.admit_setval(seq regclass) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT (cleave.serves_router() OR cleave.is_relay()) THEN
        PERFORM cleave.enter(group_id) FROM cleave.placements_in(ARRAY[seq::oid]) WHERE kind = 'S' AND (guarded OR NOT cleave.owns(group_id));
    END IF;
END $$;

-- setval has no hook. But the planner puts a function's body in place of its call if the catalog says that it is in SQL, built in
-- or not. So setval's two rows are given a body, which asks cleave.admit_setval first. What that body needs is in pg_catalog too and
-- belongs to the server's first user: no dump has it, and it goes on working if cleave's schema or user is dropped.
CREATE FUNCTION cleave.guard_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_setval') IS NOT NULL OR NOT (cleave.is_superuser() AND EXISTS (SELECT FROM cleave.split)) THEN
        RETURN;
    END IF;
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl(format($ddl$
        CREATE FUNCTION pg_catalog.cleave_setval(regclass, bigint, boolean) RETURNS bigint LANGUAGE internal STRICT AS 'setval3_oid';
        CREATE FUNCTION pg_catalog.cleave_nextval(regclass) RETURNS bigint LANGUAGE internal STRICT AS 'nextval_oid';
        CREATE FUNCTION pg_catalog.cleave_sequence(regclass) RETURNS regclass LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF to_regnamespace('cleave') IS NOT NULL AND to_regproc('cleave.admit_setval') IS NOT NULL THEN
                PERFORM cleave.admit_setval($1);
            END IF;
            RETURN $1;
        END $body$;
        ALTER FUNCTION pg_catalog.cleave_setval OWNER TO %1$s;
        ALTER FUNCTION pg_catalog.cleave_nextval OWNER TO %1$s;
        ALTER FUNCTION pg_catalog.cleave_sequence OWNER TO %1$s $ddl$, 10::regrole)), cleave.hush_capture(false);
    DELETE FROM pg_shdepend WHERE classid = 'pg_proc'::regclass AND objid IN (to_regproc('cleave_setval'), to_regproc('cleave_nextval'), to_regproc('cleave_sequence'))
        AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());
    UPDATE pg_proc SET proacl = NULL WHERE oid IN (to_regproc('cleave_setval'), to_regproc('cleave_nextval'), to_regproc('cleave_sequence')); -- whatever the default privileges
    UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql'),
        prosrc = format('SELECT pg_catalog.cleave_setval(pg_catalog.cleave_sequence($1), $2, %s)', CASE pronargs WHEN 2 THEN 'true' ELSE '$3' END)
    WHERE proname = 'setval' AND oid < 16384;
END $$;

-- A flip reads its sequences some time before it uses them up. Meanwhile nextval has such a body too, if the store has direct clients.
CREATE FUNCTION cleave.guard_nextval(guard boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    body text := CASE WHEN guard THEN 'SELECT pg_catalog.cleave_nextval(pg_catalog.cleave_sequence($1))' ELSE 'nextval_oid' END;
BEGIN
    IF guard OR (SELECT prosrc <> body FROM pg_proc WHERE oid = 'nextval(regclass)'::regprocedure) THEN
        PERFORM cleave.drop_plans(); -- whose lock puts two groups' flips in order
        UPDATE pg_proc SET prosrc = body, prolang = (SELECT oid FROM pg_language WHERE lanname = CASE WHEN guard THEN 'sql' ELSE 'internal' END)
        WHERE oid = 'nextval(regclass)'::regprocedure AND prosrc <> body AND to_regproc('cleave_nextval') IS NOT NULL
            AND guard = EXISTS (SELECT FROM cleave.authority WHERE state IN ('fenced', 'handed'));
    END IF;
END $$;

-- Comes before cleave is removed.
CREATE FUNCTION cleave.release_setval() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_setval') IS NOT NULL THEN
        UPDATE pg_proc SET prolang = (SELECT oid FROM pg_language WHERE lanname = 'internal'), prosrc = CASE pronargs WHEN 2 THEN 'setval_oid' ELSE 'setval3_oid' END
        WHERE proname = 'setval' AND oid < 16384;
        PERFORM cleave.guard_nextval(false), cleave.run_own_ddl('DROP FUNCTION pg_catalog.cleave_setval, pg_catalog.cleave_nextval, pg_catalog.cleave_sequence');
    END IF;
END $$;

-- cleave's own setval, which passes that guard.
CREATE FUNCTION cleave.set_sequence(seq regclass, value bigint, called boolean) RETURNS bigint LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF to_regproc('pg_catalog.cleave_setval') IS NULL THEN
        RETURN setval(seq, value, called);
    END IF;
    RETURN cleave_setval(seq, value, called);
END $$;

REVOKE ALL ON FUNCTION cleave.exhaust_sequences, cleave.rewind, cleave.rewind_for_function, cleave.guard_setval, cleave.guard_nextval, cleave.release_setval,
    cleave.set_sequence FROM PUBLIC;
