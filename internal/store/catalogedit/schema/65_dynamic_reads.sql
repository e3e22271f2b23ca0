-- Has a store refuse dynamic SQL that asks about sessions, statistics or the log, and would be told of this store's alone. A router can judge
-- only the code that it sees, and this text may come from a row.
--
-- The planner consults a function's support function whenever it plans a call, in a view too, and dynamic SQL is planned each time that it runs.
-- So those built-in functions get a helper in that place. It takes the planner's request as a bigint, and 0 says that it has no advice.

-- Returns the statement that is being planned, if it is the application's and dynamic SQL has led to it.
CREATE FUNCTION cleave.dynamic_statement(stack text) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    head   text := (regexp_split_to_array(stack, '(^|\n)(PL/pgSQL|SQL) function '))[1];
    caller text := substring(substr(stack, length(head) + 1) FROM '^\n?([^\n]*)');
    name   text := substring(caller FROM '^SQL function "(.*)"');
BEGIN
    IF caller ~ '^PL/pgSQL function cleave[._]' OR stack !~ '(?n)^PL/pgSQL function (?!cleave\.).* at (EXECUTE|FOR over EXECUTE statement|OPEN|RETURN QUERY)$'
        AND head !~ '^SQL statement ".*"\n(SQL |PL/pgSQL )?(statement|expression|assignment) "' AND (head = '' OR caller <> '') -- nor has query_to_xml, or another language
    THEN
        RETURN NULL;
    ELSIF name IS NOT NULL THEN -- whose frame has neither its text nor its schema
        RETURN (SELECT head || string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), ';') FROM pg_proc
            WHERE proname = name::name AND pronamespace NOT IN ('cleave'::regnamespace, 'pg_catalog'::regnamespace));
    END IF;
    RETURN head;
END $$;

-- Says whether each query in a text without subqueries keeps only its own process's rows of the views or functions that `looks` matches.
-- A condition counts only as a whole operand of AND, in its WHERE or its joins.
CREATE FUNCTION cleave.keeps_to_itself(query text, looks text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    clauses text := regexp_replace(substring(query FROM '(' || looks || '.*)'), ' (group|order|having|window|limit|offset|fetch|for|into|returning|when|on conflict) .*', ' ');
    breaks  text := ' (?:;|union|intersect|except|sql (?:statement|expression)) '; -- the last is the next frame of a call stack
    names   text[] := '{}';
    own     text[] := '{pg_backend_pid}';
    parts   text[];
BEGIN
    IF clauses IS NULL THEN
        RETURN true;
    ELSIF query ~ breaks THEN
        RETURN (SELECT bool_and(cleave.keeps_to_itself(' ' || btrim(part) || ' ', looks)) FROM regexp_split_to_table(query, breaks) part);
    ELSIF clauses ~ ' or ' THEN
        RETURN false;
    ELSIF clauses ~ ' (left|right|full) (outer )?join ' THEN -- which keeps the rows that fail its condition
        clauses := replace(split_part(clauses, ' where ', 1), 'pg_backend_pid', '?') || ' where ' || split_part(clauses, ' where ', 2);
    END IF;
    FOR parts IN SELECT regexp_matches(clauses, '(' || looks || ')(?: as)?(?: (?!(?:where|on|using|join|inner|left|right|full|cross|natural) )(\w+))?', 'g') LOOP
        names := names || coalesce(parts[2], parts[1]);
    END LOOP;
    FOR pass IN 1..cardinality(names) LOOP
        FOR parts IN SELECT regexp_matches(clauses, ' (?:(?:where|and|on) (\w+\.pid|pid|pg_backend_pid) = (\w+\.pid|pid|pg_backend_pid)|using pid)'
            '(?= (?:(?:and|where|join|inner|left|right|full|cross|natural|,) |$))', 'g')
        LOOP
            parts := CASE WHEN parts[1] IS NULL OR 'pid' = ANY (parts) THEN names || array_remove(parts, 'pid') -- only one has the column, unless they are joined by it
                ELSE ARRAY[split_part(parts[1], '.', 1), split_part(parts[2], '.', 1)] END;
            own := CASE WHEN parts && own THEN own || array_remove(parts, NULL) ELSE own END;
        END LOOP;
    END LOOP;
    RETURN names <@ own;
END $$;

-- Says whether each of a statement's looks at sessions or locks is tied to its own process, which it would find in any store. Its advisory locks are
-- all in the first. One that names no such view or function has reached them through a view of the application's.
--
-- Parentheses are dropped where they only group operands of AND, or joins. What is in any others is judged by itself, and ties nothing outside them.
CREATE FUNCTION cleave.asks_only_of_itself(statement text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    looks  text := '\mpg_(?:locks|lock_status|stat_(?:activity|ssl|gssapi|get_activity|get_backend_\w+)|\w*blocking_pids|(?:cancel|terminate)_backend)\M(?!\.)';
    words  text := regexp_replace(lower(statement), $re$\me'([^'\\]|\\.|'')*'|'[^']*'|--[^\n]*|/\*([^*]|\*+[^*/])*\*+/|\mpg_catalog"?\s*\.$re$, ' ', 'g');
    around text[] := '{}'; -- what precedes each open parenthesis
    inside text := '';
    before text;
    piece  text;
BEGIN
    IF words !~ looks OR words ~ '\mpg_lock' AND statement ~* '\m(objid|classid|advisory)\M' THEN
        RETURN false;
    END IF;
    words := replace(regexp_replace(regexp_replace(words, '(?<![".])\mcase\M', '(case', 'g'), '(?<![".])\mend\M', ')', 'g'), '"', '');
    words := regexp_replace(regexp_replace(words, '[(),;]|[<>!=]+', ' \& ', 'g') || ' ', '\s+', ' ', 'g');
    words := regexp_replace(replace(words, 'pg_backend_pid ( )', 'pg_backend_pid'), looks || ' \( pg_backend_pid \)', 'itself', 'g');
    FOREACH piece IN ARRAY regexp_split_to_array(words, '(?=[()])') LOOP
        IF piece ^@ '(' THEN
            around := inside || around;
            inside := substr(piece, 2);
        ELSIF piece ^@ ')' AND around <> '{}' THEN
            before := around[1];
            around := around[2:];
            IF inside ~ '^ [\w.]+ $' OR inside !~ ' (select|table|insert|update|delete|merge|case|or) ' AND before ~ '(^| (where|and|on|join|(?<!distinct )from)) $'
                AND piece ~ '^\) ((and|where|on|using|join|inner|left|right|full|cross|natural|group|order|limit|for|into|returning|union|sql|;) |$)'
            THEN
                inside := rtrim(before) || rtrim(inside) || substr(piece, 2);
            ELSIF cleave.keeps_to_itself(inside, looks) THEN
                inside := before || '?' || substr(piece, 2);
            ELSE
                RETURN false;
            END IF;
        ELSE
            inside := inside || piece;
        END IF;
    END LOOP;
    RETURN around = '{}' AND cleave.keeps_to_itself(inside, looks);
END $$;

CREATE FUNCTION cleave.admit_sessions(stack text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.asks_only_of_itself(cleave.dynamic_statement(stack)) THEN
        PERFORM cleave.doom('0A000', format('dynamic SQL would see only the sessions and locks of store %s', (SELECT store FROM cleave.meta)), -- unsupported.OtherSessions
            'Ask for them in a statement of its own, and pass them as a value. For its own session, write pid = pg_backend_pid().');
    END IF;
    RETURN 0;
END $$;

CREATE FUNCTION cleave.admit_log(stack text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.dynamic_statement(stack) IS NOT NULL THEN
        PERFORM cleave.doom('0A000', format('dynamic SQL would get a position in the log of store %s, and clients know only the first store''s', (SELECT store FROM cleave.meta)), -- unsupported.StoreNumber
            'Get it in a statement of its own and pass it as a value.');
    END IF;
    RETURN 0;
END $$;

-- With a relation, it is refused only if that is another store's.
CREATE FUNCTION cleave.admit_statistics(stack text, rel oid DEFAULT NULL) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF cleave.dynamic_statement(stack) IS NULL THEN
        RETURN 0;
    END IF;
    rel := coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = rel), rel);
    rel := coalesce((SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid, deptype) = ('pg_class'::regclass, rel, 'pg_class'::regclass, 'i')), rel);
    IF (CASE WHEN rel IS NULL THEN EXISTS (SELECT FROM cleave.placements WHERE NOT cleave.owns(group_id))
        ELSE EXISTS (SELECT FROM cleave.placements_in(ARRAY[rel]) WHERE kind <> 'S' AND NOT cleave.owns(group_id)) END)
    THEN
        PERFORM cleave.doom('0A000', 'dynamic SQL would get sizes or statistics from one store only', -- unsupported.Statistics
            'Send its query by itself. A function may ask for the size of a table that it names.');
    END IF;
    RETURN 0;
END $$;

-- pg_stats and its kin call row_security_active. By then they have locked their catalog, which tells them from its other callers.
CREATE FUNCTION cleave.admit_columns(stack text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.dynamic_statement(stack) IS NOT NULL THEN
        PERFORM cleave.admit_statistics(stack) FROM pg_locks
        WHERE pid = pg_backend_pid() AND relation IN ('pg_statistic'::regclass, 'pg_statistic_ext_data'::regclass);
    END IF;
    RETURN 0;
END $$;

-- The helpers' test spares cleave's own queries nearly all the work.
CREATE FUNCTION cleave.guard_dynamic_reads() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    subject   text;
    built_ins oid[];
BEGIN
    FOR subject, built_ins IN SELECT s.subject, ARRAY(SELECT oid FROM pg_proc WHERE oid < 10000 AND proname ~ names AND prosupport = 0 ORDER BY oid FOR UPDATE)
        FROM (VALUES
            ('sessions', '^pg_(lock_status|stat_get_(activity|backend_idset)|\w*blocking_pids|(cancel|terminate)_backend)$'),
            ('log', '^pg_(current_wal_\w*lsn|switch_wal|create_restore_point|control_checkpoint)$'),
            ('columns', '^row_security_active$'),
            ('statistics', '^pg_((database|tablespace)_size|stat_get_(numscans|lastscan|tuples_\w+|(live|dead)_tuples|blocks_\w+|(mod|ins)_since_\w+|'
                '(auto)?(vacuum|analyze)_count|(last|total)_(auto)?(vacuum|analyze)_time))$')) s (subject, names)
        WHERE s.subject IN ('columns', 'statistics') OR NOT (SELECT first FROM cleave.meta)
    LOOP
        CONTINUE WHEN built_ins = '{}';
        PERFORM cleave.add_helpers(format($ddl$
            CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_support_%1$s(bigint) RETURNS bigint LANGUAGE plpgsql STABLE PARALLEL SAFE AS $body$
            DECLARE
                stack pg_catalog.text;
            BEGIN
                IF pg_catalog.current_setting('cleave.pooled', true) IS NULL THEN
                    RETURN 0;
                END IF;
                GET DIAGNOSTICS stack = PG_CONTEXT;
                IF (stack OPERATOR(pg_catalog.~) 'EXECUTE|OPEN|RETURN QUERY' OR pg_catalog.current_setting('cleave.uses', true) OPERATOR(pg_catalog.<>) '')
                    AND pg_catalog.to_regnamespace('cleave') IS NOT NULL
                THEN
                    RETURN cleave.admit_%1$s(cleave.call_stack());
                END IF;
                RETURN 0;
            END $body$ $ddl$, subject));
        UPDATE pg_proc SET prosupport = ('cleave_own_support_' || subject)::regproc WHERE oid = ANY (built_ins);
    END LOOP;
END $$;

CREATE FUNCTION cleave.release_dynamic_reads() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc SET prosupport = 0 WHERE prosupport::oid IN (TABLE cleave.helpers)
$$;

REVOKE ALL ON FUNCTION cleave.guard_dynamic_reads, cleave.release_dynamic_reads FROM PUBLIC;
