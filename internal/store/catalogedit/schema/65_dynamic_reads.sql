-- Has a store refuse dynamic SQL that asks about sessions, statistics or the log, and would be told of this store's alone. A router can judge
-- only the code that it sees, and this text may come from a row.
--
-- The planner consults a function's support function whenever it plans a call, in a view too, and dynamic SQL is planned each time that it runs.
-- So those built-in functions get a helper in that place. It takes the planner's request as a bigint, and 0 says that it has no advice.

-- Returns the statement that is being planned, if it is the application's and dynamic SQL has led to it.
CREATE FUNCTION cleave.dynamic_statement(stack text) RETURNS text LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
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

-- Says whether each of a statement's looks at sessions or locks is tied to its own process, which it would find in any store. Its advisory locks are
-- all in the first. One that names no such view or function has reached them through a view of the application's.
CREATE FUNCTION cleave.asks_only_of_itself(statement text) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT
RETURN (SELECT regexp_count(words, looks) BETWEEN 1 AND regexp_count(words, own) + regexp_count(words, '\m(\w+\.pid = \w+\.pid|using pid)\M')
        AND words ~ (CASE WHEN words ~ '\m(left|right|full) (outer )?join\M' THEN '(?=\mwhere\M(?!.*\mjoin\M)).*' ELSE '' END || own)
        AND words !~ (looks || '.*\m(or|union)\M') AND words !~ '\m(objid|classid|advisory)\M'
    FROM regexp_replace(regexp_replace(lower(statement), '"|\mpg_catalog"?\s*\.|/\*.*?\*/', '', 'g'), '\s*=\s*', ' = ', 'g') spaced,
        regexp_replace(spaced, '[\s()]+', ' ', 'g') words,
        (VALUES ('\mpg_(locks|lock_status|stat_(activity|ssl|gssapi|get_activity|get_backend_\w+)|\w*blocking_pids|(cancel|terminate)_backend)\M(?!\.)',
            '\m((where|and|on) ((\w+\.)?pid = pg_backend_pid|pg_backend_pid = (\w+\.)?pid)|pg_\w+ pg_backend_pid)\M')) patterns (looks, own));

CREATE FUNCTION cleave.admit_sessions(stack text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT cleave.asks_only_of_itself(cleave.dynamic_statement(stack)) THEN
        PERFORM cleave.doom('0A000', format('dynamic SQL would see only the sessions and locks of store %s', (SELECT store FROM cleave.meta)),
            'Ask for them in a statement of its own, and pass them as a value. For its own session, write pid = pg_backend_pid().');
    END IF;
    RETURN 0;
END $$;

CREATE FUNCTION cleave.admit_log(stack text) RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.dynamic_statement(stack) IS NOT NULL THEN
        PERFORM cleave.doom('0A000', format('dynamic SQL would get a position in the log of store %s, and clients know only the first store''s', (SELECT store FROM cleave.meta)),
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
        PERFORM cleave.doom('0A000', 'dynamic SQL would get sizes or statistics from one store only',
            'Send its query by itself. A function may ask for the size of a table that it names.');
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
            ('statistics', '^pg_((database|tablespace)_size|stat_get_(numscans|lastscan|tuples_\w+|(live|dead)_tuples|blocks_\w+|(mod|ins)_since_\w+|'
                '(auto)?(vacuum|analyze)_count|(last|total)_(auto)?(vacuum|analyze)_time))$')) s (subject, names)
        WHERE s.subject = 'statistics' OR NOT (SELECT first FROM cleave.meta)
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
