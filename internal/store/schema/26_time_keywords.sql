-- CURRENT_TIMESTAMP and its like are syntax, which no row of the catalog governs. So in every store but the first, whose catalog is the one
-- that clients see, the application's functions and stored expressions call these functions in their place.

-- Definitions from before format 6 call this one and cleave.transaction_timestamp.
CREATE FUNCTION cleave.now() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE RETURN now();

-- Each has the name of the form that it replaces, so that result columns keep theirs.
DO $$
DECLARE
    create_function text := 'CREATE OR REPLACE FUNCTION cleave.%I(%s) RETURNS %s LANGUAGE sql STABLE PARALLEL SAFE RETURN %s';
    f record;
BEGIN
    FOR f IN SELECT * FROM (VALUES
        ('transaction_timestamp', 'timestamptz', false), ('current_date', 'date', false), ('current_timestamp', 'timestamptz', true),
        ('localtimestamp', 'timestamp', true), ('current_time', 'timetz', true), ('localtime', 'time', true)) v (name, type, rounds)
    LOOP
        EXECUTE format(create_function, f.name, '', f.type, 'pg_catalog.now()::' || f.type);
        IF f.rounds THEN
            EXECUTE format(create_function, f.name, 'int', f.type, format('pg_catalog.%1$I(pg_catalog.now()::%1$s, $1)', f.type));
        END IF;
    END LOOP;
END $$;

-- Returns SQL of the same length, with blanks for its comments and apostrophes for its strings. A routine's own body is no string.
CREATE FUNCTION cleave.bare_code(rest text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    letter  text := '[\w$\x80-\U0010ffff]';
    escaped text := $$'(?:[^'\\]|\\.|'')*'$$;
    pattern text := format($$--[^\n]*|/\*|'[^']*'|(?:"[^"]*")+|(?<!%1$s)(?:e%2$s(?:[ \t]*(?:--[^\n]*)?[\n\r](?:\s|--[^\n]*\n)*%2$s)*$$
        || '|\$(?:(?![\d$])(?:(?!\$)%1$s)+)?\$)|\$(?:function|procedure)x*\$(?=\n$)', letter, escaped);
    done  text := '';
    at    int;
    depth int;
    token text;
BEGIN
    LOOP
        at := regexp_instr(rest, pattern, 1, 1, 0, 'i');
        EXIT WHEN at = 0;
        token := regexp_substr(rest, pattern, 1, 1, 'i');
        done := done || left(rest, at - 1);
        rest := substr(rest, at + length(token));
        IF token = '/*' THEN
            depth := 1;
            WHILE depth > 0 AND rest ~ '/\*|\*/' LOOP
                at := regexp_instr(rest, '/\*|\*/');
                depth := depth + CASE substr(rest, at, 1) WHEN '/' THEN 1 ELSE -1 END;
                token := token || left(rest, at + 1);
                rest := substr(rest, at + 2);
            END LOOP;
        ELSIF token ~ '^\$' AND token !~ '^\$(function|procedure)x*\$$' THEN
            at := strpos(rest, token);
            at := CASE WHEN at > 0 THEN at + length(token) - 1 ELSE length(rest) END;
            token := token || left(rest, at);
            rest := substr(rest, at + 1);
        END IF;
        done := done || CASE WHEN token ~ '^(--|/\*)' THEN repeat(' ', length(token))
            WHEN token ~ '^"(pg_catalog|txid_current|pg_current_xact_id|pg_backend_pid|pid|pg_locks|pg_stat_\w+)"$' THEN token
            WHEN token ~ '^"' THEN '"' || repeat('_', length(token) - 2) || '"'
            ELSE repeat('''', length(token)) END;
    END LOOP;
    RETURN done || rest;
END $f$;

-- Says whether bare code ends in a whole expression, or in AS. A keyword that follows is then a column's label.
CREATE FUNCTION cleave.awaits_label(code text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    last text := lower(substring(right(code, 80) FROM '[\w$\x80-\U0010ffff.]*$'));
    head text;
BEGIN
    IF code ~* format('\mselect\s+into\s+(strict\s+)?%1$s(\s*[,.]\s*%1$s)*$', '([\w$\x80-\U0010ffff]+|"[^"]+")') THEN -- PL/pgSQL takes that clause out
        RETURN false;
    ELSIF right(code, 1) = ')' THEN
        head := left(code, -1);
        WHILE head ~ '\([^()]*\)' LOOP
            head := regexp_replace(head, '\([^()]*\)', '_', 'g');
        END LOOP;
        RETURN head !~* '\m(distinct\s+on|operator)\s*\([^(]*$';
    ELSIF last = '' THEN
        RETURN right(code, 1) IN ('''', '"', ']');
    END IF;
    RETURN last ~ '^(as|end|null|true|false|isnull|notnull|user|(current|session|system)_\w+|localtime(stamp)?)$' OR NOT (last ~ '\.\.$'
        OR last ~ '^(between|by|content|document|escape|next|passing|ref|return|set|value|version|zone)$'
        OR last ~ '^(assert|else?if|execute|if|perform|reverse|while)$' -- PL/pgSQL's
        OR last IN (SELECT word FROM pg_get_keywords() WHERE catcode IN ('R', 'T')));
END $f$;

-- Says whether the word between two pieces of bare code is a name that PL/pgSQL reads itself. To it, these keywords are names like any other.
CREATE FUNCTION cleave.names_variable(before text, after text) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT
RETURN after ~* '^\s*%\s*(row)?type\M'
    OR before ~* '(;|(?<![\w$.])(declare|begin|loop|for|foreach|open|close|fetch|move|exit|continue|diagnostics))$'
    OR before ~ '<<$' AND after ~ '^\s*>>'
    OR before ~* '\minto(\s+strict)?(\s*[\w$\x80-\U0010ffff."]+\s*,)*$|\mget\s+(\w+\s+)?diagnostics\M[^;]*,$';

-- Returns SQL that calls the functions of this file, of 26_process_id.sql, and with ids of 26_transaction_id.sql.
-- A schema that it takes out stays as a comment. Routers parse what this makes of a function, and so know of any keyword that it leaves.
CREATE FUNCTION cleave.shared(rest text, ids boolean DEFAULT true) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    code    text := cleave.bare_code(rest);
    pattern text := format('(?<![\w$\x80-\U0010ffff])(?:((?:(?:%1$s+|"[^"]+")\s*\.\s*)?"?pg_catalog"?\s*\.\s*)?'
        '"?(?:txid_current|pg_current_xact_id|pg_backend_pid)"?\s*\(\s*\)'
        '|(?:current_(?:timestamp|date|time)|localtime(?:stamp)?)(?!%1$s)(?:\s*\(\s*\d+\s*\))?)', '[\w$\x80-\U0010ffff]');
    done   text := '';
    passed text := '';
    at     int;
    before text;
    bare   text;
    token  text;
    schema text;
    word   text;
    typed  text;
BEGIN
    LOOP
        at := regexp_instr(code, pattern, 1, 1, 0, 'i');
        EXIT WHEN at = 0;
        bare := regexp_substr(code, pattern, 1, 1, 'i');
        before := rtrim(passed || left(code, at - 1), E' \t\n\r\f');
        token := substr(rest, at, length(bare));
        schema := left(token, coalesce(length((regexp_match(bare, pattern, 'i'))[1]), 0));
        word := lower(substring(bare FROM '(?i)^(?:current|local)\w+'));
        typed := CASE WHEN NOT ids OR done || left(rest, at) ~ '\nAS \$(function|procedure)x*\$' THEN -- in a source, where RETURN QUERY compares precisions
            regexp_replace(regexp_replace(word, '^current_(.*)', '\1tz'), '^local', '') || substring(bare FROM '\(.*') END;
        done := done || left(rest, at - 1) || CASE
            WHEN right(before, 2) ~ '(?<!\.)\.$' THEN token -- another schema's function, or a column
            WHEN word IS NULL AND CASE WHEN bare ~* 'pg_backend_pid'
                THEN cleave.finds_itself(split_part(before, ';', -1), split_part(substr(code, at + length(bare)), ';', 1)) ELSE NOT ids END THEN token
            WHEN word IS NULL THEN 'cleave.' || CASE WHEN schema = '' THEN '' WHEN schema = 'pg_catalog.' THEN ' '
                WHEN schema ~* '^"?pg_catalog"?\s*\.\s*$' THEN '/*' || schema || '*/'
                ELSE '/*x' || encode(convert_to(schema, 'UTF8'), 'hex') || '*/' END || substr(token, length(schema) + 1)
            WHEN bare LIKE '%)' THEN coalesce('CAST(/*cleave*/ cleave.' || token || ' AS pg_catalog.' || typed || ' /*cleave*/)', 'cleave.' || token)
            WHEN cleave.awaits_label(before) OR cleave.names_variable(before, substr(code, at + length(bare))) THEN token
            ELSE 'cleave.' || token || '()' END;
        passed := passed || left(code, at - 1 + length(bare));
        rest := substr(rest, at + length(bare));
        code := substr(code, at + length(bare));
    END LOOP;
    RETURN done || rest;
END $f$;

-- Is given the text of dynamic SQL as it runs. DDL stays as it is, since it would store the change.
CREATE FUNCTION cleave.shared_query(code text) RETURNS text LANGUAGE plpgsql STABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF concat(current_setting('cleave.now', true), current_setting('cleave.pid', true)) <> ''
        AND code COLLATE "C" ~* 'current_(date|time)|localtime|pg_backend_pid'
    THEN
        IF cleave.bare_code(code COLLATE "default") !~* '(^|;)\s*(create|alter)\M' THEN
            RETURN cleave.shared(code COLLATE "default", ids => false);
        END IF;
    END IF;
    RETURN code;
END $$;

-- Returns PL/pgSQL whose dynamic SQL goes through that. What follows EXECUTE may be a whole query without its SELECT.
CREATE FUNCTION cleave.shared_executes(source text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    code  text := cleave.bare_code(source);
    start text := '(;|(?<![\w$.])(begin|then|else|loop|in|query|for))\s*\mexecute(?![\w$])(?!\s*(:?=|\[|\.|cleave\.shared_query))';
    done  text := '';
    at    int;
    ends  int;
    nests int;
    depth int;
BEGIN
    LOOP
        at := regexp_instr(code, start, 1, 1, 1, 'i');
        EXIT WHEN at = 0;
        ends := at - 1;
        depth := 0;
        LOOP
            ends := regexp_instr(code, '[][();]|(?<![\w$.])(into|using|loop|case|end)(?![\w$])', ends + 1, 1, 0, 'i');
            nests := CASE WHEN substr(code, ends, 1) ~* '[[(c]' THEN 1 WHEN substr(code, ends, 1) ~* '[])e]' THEN -1 ELSE 0 END;
            EXIT WHEN ends = 0 OR depth = 0 AND nests <= 0;
            depth := depth + nests;
        END LOOP;
        EXIT WHEN ends = 0;
        done := done || CASE WHEN nests < 0 THEN left(source, ends - 1) -- it is a column, within an expression
            ELSE left(source, at - 1) || ' cleave.shared_query((SELECT ' || substr(source, at, ends - at) || ')::pg_catalog.text /*cleave*/)' END;
        source := substr(source, ends);
        code := substr(code, ends);
    END LOOP;
    RETURN done || source;
END $f$;

-- Undoes cleave.shared and cleave.shared_executes, in a function's source or in what PostgreSQL prints.
CREATE FUNCTION cleave.unshared(sql text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keyword text;
    schema  text;
BEGIN
    IF strpos(sql, 'cleave.') = 0 THEN
        RETURN sql;
    END IF;
    sql := replace(replace(sql, ' cleave.shared_query((SELECT ', ''), ')::pg_catalog.text /*cleave*/)', '');
    sql := regexp_replace(sql, 'CAST\(/\*cleave\*/ | AS pg_catalog\.time\w*\([\s\d]+\) /\*cleave\*/\)', '', 'g');
    FOREACH keyword IN ARRAY '{current_timestamp,current_date,current_time,localtimestamp,localtime}'::text[] LOOP
        sql := regexp_replace(sql, format('cleave\."%s"(\(\))?', keyword), upper(keyword), 'g');
        sql := regexp_replace(sql, format('cleave\.(%s)\M(\(\))?', keyword), '\1', 'gi');
    END LOOP;
    FOR schema IN SELECT m[1] FROM regexp_matches(sql, 'cleave\./\*x((?:[0-9a-f]{2})+)\*/', 'g') m LOOP
        sql := replace(sql, 'cleave./*x' || schema || '*/', convert_from(decode(schema, 'hex'), 'UTF8'));
    END LOOP;
    sql := regexp_replace(sql, 'cleave\./\*("?pg_catalog"?\s*\.\s*)\*/', '\1', 'gi');
    sql := regexp_replace(sql, 'cleave\. (?="?(now|transaction_timestamp|txid_current|pg_current_xact_id|pg_backend_pid)\M)', 'pg_catalog.', 'gi');
    RETURN regexp_replace(sql, 'cleave\.(?="?(now|transaction_timestamp|txid_current|pg_current_xact_id|pg_backend_pid)\M)', '', 'gi');
END $$;

-- The ids of the transaction and the process go the same way.
CREATE FUNCTION cleave.reads_time(tree text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN tree ~ ':funcid (2026|2943|5059) |SQLVALUEFUNCTION :op [0-8] ';

-- The statements that would define again each of the application's objects that may read the store's own time, and the
-- expressions that they parse. The catalog package's Clock must agree with this list.
--
-- A superuser runs them, so they must evaluate nothing. Validating a check would, even on an empty table.
CREATE FUNCTION cleave.time_readers(scope oid[]) RETURNS TABLE (original text, trees text) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    only_new boolean := cleave.is_broadcast(); -- of functions and domains, which no lock names
BEGIN
    RETURN QUERY WITH schemas AS (
        SELECT oid FROM pg_namespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cleave')
    ), rels AS (
        SELECT c.* FROM unnest(scope) rel, LATERAL (
            SELECT oid, oid::regclass AS name, relkind, reloptions, relnamespace FROM pg_class WHERE oid = rel OFFSET 0) c
        WHERE relnamespace IN (TABLE schemas)
    )
    SELECT pg_get_functiondef(p.oid), concat(prosqlbody, proargdefaults)
    FROM (SELECT * FROM pg_proc WHERE oid >= 16384 AND (NOT only_new OR cleave.is_recent(xmin)) OFFSET 0) p JOIN pg_language l ON l.oid = prolang
    WHERE pronamespace IN (TABLE schemas) AND lanname IN ('sql', 'plpgsql')
        AND (prosrc ~* '(?<!cleave\.)\m(execute|txid_current|pg_current_xact_id|pg_backend_pid|current_(date|time)|localtime)' OR cleave.reads_time(concat(prosqlbody, proargdefaults)))
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e'))
    UNION ALL
    SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', name, attname, pg_get_expr(adbin, adrelid)), adbin::text
    FROM rels r, LATERAL (SELECT * FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = r.oid OFFSET 0) d
    WHERE cleave.reads_time(adbin)
    UNION ALL
    SELECT format('ALTER DOMAIN %s SET DEFAULT %s', oid::regtype, pg_get_expr(typdefaultbin, 0)), typdefaultbin::text
    FROM pg_type WHERE typtype = 'd' AND (NOT only_new OR cleave.is_recent(xmin)) AND typnamespace IN (TABLE schemas) AND cleave.reads_time(typdefaultbin)
    UNION ALL
    SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %2$I; ALTER DOMAIN %1$s ADD CONSTRAINT %2$I CHECK (%3$s) NOT VALID; SELECT cleave.mark_check_valid(%5$L, %2$L, %4$L)',
        contypid::regtype, conname, pg_get_expr(conbin, 0), convalidated, contypid), conbin::text
    FROM pg_constraint WHERE contypid >= 16384 AND (NOT only_new OR cleave.is_recent(xmin)) AND connamespace IN (TABLE schemas) AND cleave.reads_time(conbin)
    UNION ALL
    SELECT format('ALTER TABLE %s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %3$s NOT VALID; '
        'SELECT cleave.mark_check_valid(%5$L, %2$L, %4$L)',
        name, conname, pg_get_constraintdef(k.oid), convalidated, r.oid), conbin::text
    FROM rels r, LATERAL (SELECT * FROM pg_constraint WHERE conrelid = r.oid OFFSET 0) k
    WHERE cleave.reads_time(conbin) AND coninhcount = 0 AND (relkind = 'p' OR relkind = 'r' AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = r.oid))
    UNION ALL
    SELECT concat(format('ALTER POLICY %I ON %s', polname, name),
        ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')'), concat(polqual, polwithcheck)
    FROM rels r, LATERAL (SELECT * FROM pg_policy WHERE polrelid = r.oid OFFSET 0) p WHERE cleave.reads_time(concat(polqual, polwithcheck))
    UNION ALL
    SELECT regexp_replace(pg_get_ruledef(w.oid), '^CREATE', 'CREATE OR REPLACE'), concat(ev_qual, ev_action)
    FROM rels r, LATERAL (SELECT * FROM pg_rewrite WHERE ev_class = r.oid AND ev_type <> '1' OFFSET 0) w
    WHERE cleave.reads_time(concat(ev_qual, ev_action)) AND ev_action !~ 'SQLVALUEFUNCTION :op [2468] '
    UNION ALL
    SELECT concat('CREATE OR REPLACE VIEW ', name, ' WITH (' || array_to_string(reloptions, ', ') || ')', ' AS ', pg_get_viewdef(r.oid)),
        ev_action::text
    FROM rels r, LATERAL (SELECT * FROM pg_rewrite WHERE ev_class = r.oid AND ev_type = '1' OFFSET 0) w
    WHERE relkind = 'v' AND cleave.reads_time(ev_action) AND ev_action !~ 'SQLVALUEFUNCTION :op [2468] '; -- its column would lose the precision
END $$;

-- Returns the type of a constant that holds values of a domain with checks, if there is one. Parsing it runs those.
CREATE FUNCTION cleave.checked_constant(trees text) RETURNS regtype LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE parts (whole, part) AS (
        SELECT m[1]::oid, m[1]::oid FROM regexp_matches(trees, ':consttype (\d+) [^{}]*:constisnull false', 'g') m
        UNION
        SELECT whole, within FROM parts JOIN pg_type t ON t.oid = part, LATERAL (
            VALUES (typelem), (typbasetype)
            UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid
            UNION ALL SELECT rngsubtype FROM pg_range WHERE part IN (rngtypid, rngmultitypid)) w (within)
        WHERE within >= 16384)
    SELECT min(whole) FROM parts JOIN pg_constraint ON contypid = part AND contype = 'c'
$$;

-- USING, IS DISTINCT FROM, NULLIF and a simple CASE are printed without their operator's schema. So a definition runs with the
-- schemas of its operators on the path, and must then call what it did before.
CREATE FUNCTION cleave.define_again(definition text, trees text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    schemas text := (SELECT string_agg(DISTINCT oprnamespace::regnamespace::text, ', ')
        FROM regexp_matches(trees, ':opno (\d+)', 'g') m JOIN pg_operator o ON o.oid = m[1]::oid WHERE oprnamespace <> 'pg_catalog'::regnamespace);
    list_calls text := $q$SELECT array_agg(refobjid ORDER BY refobjid) FROM pg_depend d
        WHERE refclassid IN ('pg_operator'::regclass, 'pg_proc'::regclass)
            AND NOT EXISTS (SELECT FROM pg_proc p WHERE p.oid = refobjid AND pronamespace = 'cleave'::regnamespace)$q$;
    before oid[];
    after  oid[];
BEGIN
    IF schemas IS NULL THEN
        PERFORM cleave.run_own_ddl(definition);
        RETURN;
    END IF;
    EXECUTE list_calls INTO before;
    PERFORM set_config('search_path', 'pg_catalog, ' || schemas || ', pg_temp', true), cleave.run_own_ddl(definition);
    SET LOCAL search_path = pg_catalog, pg_temp;
    EXECUTE list_calls INTO after;
    IF after IS DISTINCT FROM before THEN
        RAISE feature_not_supported USING MESSAGE = 'a definition that reads the time would use other operators or functions in this store', -- unsupported.TimeInDDL
            DETAIL = left(cleave.unshared(definition), 200), HINT = 'Write its comparisons with =, and cast their arguments.';
    END IF;
END $$;

-- Defines a PL/pgSQL routine for a moment, to hear PostgreSQL's own parser. That runs none of its code, but it must find the types that it declares.
CREATE FUNCTION cleave.has_bad_syntax(definition text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $$
DECLARE
    routine oid;
    path    text := (SELECT string_agg(quote_ident(nspname), ', ') || ', pg_temp' FROM pg_namespace WHERE nspname !~ '^pg_');
    earlier tid[] := ARRAY(SELECT ctid FROM pg_proc WHERE oid >= 16384);
BEGIN
    PERFORM cleave.run_own_ddl(definition);
    SELECT oid INTO routine FROM pg_proc WHERE oid >= 16384 AND ctid NOT IN (SELECT unnest(earlier));
    PERFORM set_config('check_function_bodies', 'on', true), set_config('search_path', path, true), plpgsql_validator(routine);
    RAISE 'to undo it';
EXCEPTION WHEN syntax_error THEN RETURN true; WHEN OTHERS THEN RETURN false;
END $$;

CREATE FUNCTION cleave.share_time(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET check_function_bodies = off
SET extra_float_digits = 3 SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' AS $$
DECLARE
    definition text;
    parsed     text;
    checked    regtype;
    before     text; -- of PL/pgSQL
BEGIN
    IF (SELECT first FROM cleave.meta) THEN
        RETURN;
    END IF;
    FOR definition, parsed, checked, before IN
        SELECT shared, trees, cleave.checked_constant(trees), CASE WHEN plpgsql THEN original END
        FROM cleave.time_readers(scope), regexp_like(original, '^CREATE[^\n]*\n( RETURNS [^\n]*\n)? LANGUAGE plpgsql\n') plpgsql,
            cleave.shared(CASE WHEN plpgsql THEN cleave.shared_executes(original) ELSE original END) shared
        WHERE shared <> original
    LOOP
        IF checked IS NOT NULL THEN
            RAISE feature_not_supported USING -- unsupported.TimeInDDL
                MESSAGE = format('a definition that reads the time cannot have a constant of type %s, which holds a domain with checks', checked),
                DETAIL = left(cleave.unshared(definition), 200), HINT = 'Write the value with ARRAY[...] or ROW(...), and not as a string.';
        ELSIF before IS NOT NULL AND cleave.has_bad_syntax(definition) AND NOT cleave.has_bad_syntax(before) THEN
            RAISE feature_not_supported USING MESSAGE = 'a routine uses the name of CURRENT_TIME or its like where cleave cannot tell it from the keyword', -- unsupported.TimeInDDL
                DETAIL = left(before, 200), HINT = 'Rename that variable, or put its name in double quotes.';
        END IF;
        PERFORM cleave.define_again(definition, parsed);
    END LOOP;
    PERFORM cleave.share_moddatetime();
END $$;
REVOKE ALL ON FUNCTION cleave.time_readers, cleave.define_again, cleave.has_bad_syntax, cleave.share_time FROM PUBLIC;
