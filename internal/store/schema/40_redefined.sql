-- Which moving tables a change to a function or a dictionary can concern.

CREATE FUNCTION cleave.called_in(trees text) RETURNS oid[] LANGUAGE sql IMMUTABLE
RETURN ARRAY(SELECT call[1]::oid FROM regexp_matches(trees, ':(?:op)?funcid (\d+)', 'g') call WHERE call[1]::oid >= 16384);

-- PostgreSQL does not record what a body calls. But it gets to a function only by its name, by something that depends on it, such as an operator,
-- a cast or a view, or by SQL that it puts together. So this says no only if none of those can lead from the callers to the callee.
CREATE FUNCTION cleave.may_reach(callers oid[], callee oid) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
    WITH RECURSIVE reached (oid) AS (
        SELECT oid FROM pg_proc p WHERE oid >= 16384 AND pronamespace <> 'cleave'::regnamespace AND NOT proname ^@ 'cleave_'
            AND (proname::text COLLATE "C" !~ '^[a-z_][a-z0-9_]*$' OR EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid)
                AND classid NOT IN ('pg_trigger'::regclass, 'pg_event_trigger'::regclass)))
        UNION SELECT unnest(callers)
        UNION SELECT named.oid FROM reached JOIN pg_proc caller USING (oid),
            LATERAL (SELECT DISTINCT word[1]::name FROM regexp_matches(lower(caller.prosrc COLLATE "C"), '[a-z_][a-z0-9_]*', 'g') word) words,
            LATERAL (SELECT oid FROM pg_proc WHERE proname = word AND oid >= 16384 AND pronamespace <> 'cleave'::regnamespace OFFSET 0) named)
    SELECT EXISTS (SELECT FROM reached JOIN pg_proc p USING (oid) JOIN pg_language l ON l.oid = prolang WHERE p.oid = callee OR lanname NOT IN ('c', 'internal')
        AND (lanname NOT IN ('sql', 'plpgsql') OR prosrc ~* '\m(execute|ts_stat|ts_rewrite|connectby|xpath_table)\M|_to_xml|\m(dblink|crosstab|u&")'))
$$;

-- The captured tables whose rows or indexes may depend on a function or a dictionary that the command has changed. Nothing tells a function's old name.
CREATE FUNCTION cleave.redefined(tag text) RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH tables AS (
        SELECT relation, trees, cleave.called_in(trees) AS called FROM cleave.captured, cleave.trees_of(relation) trees
    ), changed AS (
        SELECT oid FROM pg_event_trigger_ddl_commands() JOIN pg_proc ON oid = objid AND prokind <> 'p' AND prorettype <> 'trigger'::regtype)
    SELECT relation FROM tables WHERE CASE
        WHEN tag ~ '^ALTER (EXTENSION|TEXT SEARCH)' THEN trees ~ ':consttype (3734|3769) ' OR called <> '{}'
        WHEN tag NOT IN ('CREATE FUNCTION', 'ALTER FUNCTION', 'ALTER ROUTINE') THEN false
        WHEN called && ARRAY(TABLE changed) THEN true
        WHEN EXISTS (SELECT FROM pg_proc used JOIN pg_language l ON l.oid = prolang WHERE used.oid = ANY (called) AND lanname NOT IN ('c', 'internal'))
        THEN EXISTS (SELECT FROM changed WHERE tag ^@ 'ALTER' AND concat(current_query(), cleave.call_stack()) ~* '\mrename\M'
            OR cleave.may_reach(ARRAY(SELECT DISTINCT unnest(called) FROM tables), oid)) END
$$;
