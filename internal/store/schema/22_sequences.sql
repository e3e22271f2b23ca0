-- Keeps a sequence from being used in a store that does not own it. No trigger or read guard sees one.

-- Sets the sequences of placeholders to their last value, so that nextval fails rather than repeat a value of the owner's.
CREATE FUNCTION cleave.exhaust_sequences(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
DECLARE
    s record;
BEGIN
    scope := ARRAY(SELECT seq FROM unnest(scope) seq WHERE (SELECT true FROM pg_sequence WHERE seqrelid = seq));
    PERFORM cleave.stop_cycling(scope) WHERE NOT (SELECT first FROM cleave.meta);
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
    PERFORM cleave.rewind_for_function(TG_EVENT, pg_catalog.current_schemas(true));
END $$;

-- Statements without their strings and comments, of which one may have another inside.
CREATE FUNCTION cleave.bare_words(statements text) RETURNS text LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $body$
    SELECT regexp_replace(statements, concat_ws('|', $$("[^"]*"(?:"[^"]*")*|\m\w+\$[\w$]*)$$, $$\m[eE]'(?:[^'\\]|\\.|'')*'$$, $$'[^']*'$$,
        $re$\$\w*\$(?:[^$]|\$(?!\w*\$))*\$\w*\$ ?$re$, $$--[^\n\r]*$$, format($$/\*(?:%1$s|/\*(?:%1$s)*\*/)*\*/$$, $$[^*/]|\*(?!/)|/(?!\*)$$)), $$\1 $$, 'g')
$body$;

-- What a name in a function's statement stands for, given the path that an event trigger has found.
CREATE FUNCTION cleave.relation_on(path name[], written text) RETURNS oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT c.oid FROM parse_ident(written) name,
        unnest(CASE cardinality(name) WHEN 1 THEN session_user || array_remove(path, 'cleave') ELSE name[1:1]::name[] END) WITH ORDINALITY s (schema, n),
        pg_class c
    WHERE relnamespace = to_regnamespace(quote_ident(schema)) AND relname = name[cardinality(name)]::name ORDER BY relpersistence <> 't', n LIMIT 1
$$;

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
    -- Only a sequence that the command itself uses may be touched, since that counts as a use even if the command fails.
    statement := cleave.bare_words(statement);
    named := ARRAY(
        SELECT sequence
        FROM regexp_matches(statement, format('\malter\s+(?:table|sequence)\s+(?:if\s+exists\s+)?(?:only\s+)?(%1$s(?:\s*\.\s*%1$s)?)([^;]*)', word), 'gi') m,
            LATERAL (SELECT oid, relkind FROM pg_class WHERE oid = cleave.relation_on(path, m[1])) rel,
            LATERAL (
                SELECT rel.oid WHERE rel.relkind = 'S' AND m[2] ~* '\m(maxvalue|minvalue|as)\M'
                UNION ALL
                SELECT objid FROM regexp_matches(m[2], format('\malter\s+(?:column\s+)?(%s)\s+(?:(?:set\s+data\s+)?type|[^,]*\mset\s+m(?:ax|in)value)\M', word), 'gi') col
                JOIN pg_attribute ON attrelid = rel.oid AND attname = (parse_ident(col[1]))[1]::name
                JOIN pg_depend ON (refclassid, refobjid, refobjsubid, classid, deptype) = ('pg_class'::regclass, attrelid, attnum, 'pg_class'::regclass, 'i')
            ) narrowed (sequence));
    IF event = 'ddl_command_start' THEN
        PERFORM cleave.rewind(named, substring(statement FROM '(?i)\mstart\s+(?:with\s+)?(-?[0-9]+)'));
    ELSE
        PERFORM cleave.exhaust_sequences(named);
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.exhaust_sequences, cleave.rewind, cleave.rewind_for_function FROM PUBLIC;
