-- One now() for a transaction in every store.
--
-- PostgreSQL cannot be told a transaction's time. So in every store but the first, whose catalog is the one that clients
-- see, the application's functions and stored expressions call these functions in place of the built-in ones. They
-- give the store's own time unless a router has set another.

-- Policies and audit triggers trust now(), so a value of cleave.now is signed, and good for one transaction.
CREATE FUNCTION cleave.time_signature(micros text) RETURNS text LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN -- in SQL it would be planned anew for each statement
    RETURN (SELECT pg_catalog.encode(pg_catalog.sha256(pg_catalog.timestamptz_send(pg_catalog.now()) OPERATOR(pg_catalog.||)
        pg_catalog.textsend(micros OPERATOR(pg_catalog.||) ' now ' OPERATOR(pg_catalog.||) token)), 'hex') FROM cleave.meta);
END $$;
REVOKE ALL ON FUNCTION cleave.time_signature FROM PUBLIC;

CREATE FUNCTION cleave.set_time(given text, moment timestamptz) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    micros text := (extract(epoch FROM moment) * 1000000)::bigint;
BEGIN
    PERFORM cleave.require_token(given);
    PERFORM set_config('cleave.now', cleave.time_signature(micros) || micros, true);
END $$;

CREATE FUNCTION cleave.signed_time(setting text) RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE SECURITY DEFINER
RETURN CASE WHEN left(setting, 64) = cleave.time_signature(substr(setting, 65))
    THEN timestamptz 'epoch' + substr(setting, 65)::bigint * interval '1 microsecond' ELSE now() END;

CREATE FUNCTION cleave.now() RETURNS timestamptz LANGUAGE sql STABLE PARALLEL SAFE
RETURN CASE WHEN current_setting('cleave.now', true) <> '' THEN cleave.signed_time(current_setting('cleave.now')) ELSE now() END;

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
        EXECUTE format(create_function, f.name, '', f.type, 'cleave.now()::' || f.type);
        IF f.rounds THEN
            EXECUTE format(create_function, f.name, 'int', f.type, format('pg_catalog.%1$I(cleave.now()::%1$s, $1)', f.type));
        END IF;
    END LOOP;
END $$;

-- A time type reads 'now' and its like as the store's own time, so a router has this write its transaction's into a text that a
-- statement casts. It cannot tell every value's type, and any other passes through.
CREATE FUNCTION cleave.spelled(value text, moment timestamptz) RETURNS text LANGUAGE sql STABLE PARALLEL SAFE STRICT
RETURN CASE WHEN value COLLATE "C" !~* 'now|day|tomorrow' THEN value COLLATE "C" ELSE
    regexp_replace(regexp_replace(regexp_replace(regexp_replace(value COLLATE "C",
        '(?<![a-z])now(?![a-z])', to_char(moment, 'YYYY-MM-DD HH24:MI:SS.USOF'), 'gi'),
        '(?<![a-z])today(?![a-z])', to_char(moment, 'Mon DD YYYY'), 'gi'),
        '(?<![a-z])tomorrow(?![a-z])', to_char(moment::date + 1, 'Mon DD YYYY'), 'gi'),
        '(?<![a-z])yesterday(?![a-z])', to_char(moment::date - 1, 'Mon DD YYYY'), 'gi') END;
CREATE FUNCTION cleave.spelled(value anyelement, moment timestamptz) RETURNS anyelement LANGUAGE sql IMMUTABLE PARALLEL SAFE AS 'SELECT $1';

-- Returns SQL of the same length, with blanks for its comments and semicolons for its strings. A routine's own body is no string.
CREATE FUNCTION cleave.bare_code(rest text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    letter  text := '[\w$\x80-\U0010ffff]';
    escaped text := $$'(?:[^'\\]|\\.|'')*'$$;
    pattern text := format($$--[^\n]*|/\*|'[^']*'|(?:"[^"]*")+|(?<!%1$s)(?:e%2$s(?:[ \t]*(?:--[^\n]*)?[\n\r](?:\s|--[^\n]*\n)*%2$s)*$$
        || '|\$(?:(?![\d$])(?:(?!\$)%1$s)+)?\$)', letter, escaped);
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
            WHEN token ~ '^"(pg_catalog|now|transaction_timestamp|txid_current|pg_current_xact_id)"$' THEN token
            WHEN token ~ '^"' THEN '"' || repeat('_', length(token) - 2) || '"'
            ELSE repeat(';', length(token)) END;
    END LOOP;
    RETURN done || rest;
END $f$;

-- Returns SQL that calls the functions of this file. A schema that it takes out stays as a comment.
CREATE FUNCTION cleave.shared(rest text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $f$
DECLARE
    code    text := cleave.bare_code(rest);
    pattern text := format('(?<![\w$\x80-\U0010ffff])(?:((?:(?:%1$s+|"[^"]+")\s*\.\s*)?"?pg_catalog"?\s*\.\s*)?'
        '"?(?:now|transaction_timestamp|txid_current|pg_current_xact_id)"?\s*\(\s*\)'
        '|(?:current_(?:timestamp|date|time)|localtime(?:stamp)?)(?!%1$s)(?:\s*\()?)', '[\w$\x80-\U0010ffff]');
    done   text := '';
    at     int;
    before text;
    bare   text;
    token  text;
    schema text;
BEGIN
    LOOP
        at := regexp_instr(code, pattern, 1, 1, 0, 'i');
        EXIT WHEN at = 0;
        bare := regexp_substr(code, pattern, 1, 1, 'i');
        before := regexp_replace(left(code, at - 1), '\s+$', '');
        token := substr(rest, at, length(bare));
        schema := left(token, coalesce(length((regexp_match(bare, pattern, 'i'))[1]), 0));
        done := done || left(rest, at - 1) || CASE
            WHEN right(before, 2) ~ '(?<!\.)\.$' THEN token -- another schema's function, or a column
            WHEN bare LIKE '%)' THEN 'cleave.' || CASE WHEN schema = '' THEN '' WHEN schema = 'pg_catalog.' THEN ' '
                WHEN schema ~* '^"?pg_catalog"?\s*\.\s*$' THEN '/*' || schema || '*/'
                ELSE '/*x' || encode(convert_to(schema, 'UTF8'), 'hex') || '*/' END || substr(token, length(schema) + 1)
            WHEN right(before, 3) ~* '\mas$' THEN token
            ELSE 'cleave.' || token || CASE WHEN bare LIKE '%(' THEN '' ELSE '()' END END;
        rest := substr(rest, at + length(bare));
        code := substr(code, at + length(bare));
    END LOOP;
    RETURN done || rest;
END $f$;

-- Undoes cleave.shared, in a function's source or in what PostgreSQL prints.
CREATE FUNCTION cleave.unshared(sql text) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    keyword text;
    schema  text;
BEGIN
    IF strpos(sql, 'cleave.') = 0 THEN
        RETURN sql;
    END IF;
    FOREACH keyword IN ARRAY '{current_timestamp,current_date,current_time,localtimestamp,localtime}'::text[] LOOP
        sql := regexp_replace(sql, format('cleave\."%s"(\(\))?', keyword), upper(keyword), 'g');
        sql := regexp_replace(sql, format('cleave\.(%s)\M(\(\))?', keyword), '\1', 'gi');
    END LOOP;
    FOR schema IN SELECT m[1] FROM regexp_matches(sql, 'cleave\./\*x((?:[0-9a-f]{2})+)\*/', 'g') m LOOP
        sql := replace(sql, 'cleave./*x' || schema || '*/', convert_from(decode(schema, 'hex'), 'UTF8'));
    END LOOP;
    sql := regexp_replace(sql, 'cleave\./\*("?pg_catalog"?\s*\.\s*)\*/', '\1', 'gi');
    sql := regexp_replace(sql, 'cleave\. (?="?(now|transaction_timestamp|txid_current|pg_current_xact_id)\M)', 'pg_catalog.', 'gi');
    RETURN regexp_replace(sql, 'cleave\.(?="?(now|transaction_timestamp|txid_current|pg_current_xact_id)\M)', '', 'gi');
END $$;

-- The transaction's id goes the same way; see 26_transaction_id.sql.
CREATE FUNCTION cleave.reads_time(tree text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN tree ~ ':funcid (1299|2647|2943|5059) |SQLVALUEFUNCTION :op [0-8] ';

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
            SELECT oid, oid::regclass AS name, relkind, reloptions, relhassubclass, relnamespace FROM pg_class WHERE oid = rel OFFSET 0) c
        WHERE relnamespace IN (TABLE schemas)
    )
    SELECT pg_get_functiondef(p.oid), concat(prosqlbody, proargdefaults)
    FROM (SELECT * FROM pg_proc WHERE oid >= 16384 AND (NOT only_new OR cleave.is_recent(xmin)) OFFSET 0) p JOIN pg_language l ON l.oid = prolang
    WHERE pronamespace IN (TABLE schemas) AND lanname IN ('sql', 'plpgsql')
        AND (prosrc ~* '(?<!cleave\.)\m(now|transaction_timestamp|txid_current|pg_current_xact_id|current_(date|time)|localtime)' OR cleave.reads_time(concat(prosqlbody, proargdefaults)))
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_proc'::regclass, p.oid, 'e'))
    UNION ALL
    SELECT format('ALTER TABLE ONLY %s ALTER %I SET DEFAULT %s', name, attname, pg_get_expr(adbin, adrelid)), adbin::text
    FROM rels r, LATERAL (SELECT * FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE adrelid = r.oid OFFSET 0) d
    WHERE cleave.reads_time(adbin)
    UNION ALL
    SELECT format('ALTER DOMAIN %s SET DEFAULT %s', oid::regtype, pg_get_expr(typdefaultbin, 0)), typdefaultbin::text
    FROM pg_type WHERE typtype = 'd' AND (NOT only_new OR cleave.is_recent(xmin)) AND typnamespace IN (TABLE schemas) AND cleave.reads_time(typdefaultbin)
    UNION ALL
    SELECT format('ALTER TABLE %s DROP CONSTRAINT %2$I, ADD CONSTRAINT %2$I %3$s NOT VALID; '
        'UPDATE pg_catalog.pg_constraint SET convalidated = %4$L '
        'WHERE conrelid OPERATOR(pg_catalog.=) %5$L::pg_catalog.oid AND conname OPERATOR(pg_catalog.=) %2$L::pg_catalog.name',
        name, conname, pg_get_constraintdef(k.oid), convalidated, r.oid), conbin::text
    FROM rels r, LATERAL (SELECT * FROM pg_constraint WHERE conrelid = r.oid OFFSET 0) k
    WHERE cleave.reads_time(conbin) AND coninhcount = 0 AND NOT relhassubclass AND relkind = 'r'
    UNION ALL
    SELECT concat(format('ALTER POLICY %I ON %s', polname, name),
        ' USING (' || pg_get_expr(polqual, polrelid) || ')', ' WITH CHECK (' || pg_get_expr(polwithcheck, polrelid) || ')'), concat(polqual, polwithcheck)
    FROM rels r, LATERAL (SELECT * FROM pg_policy WHERE polrelid = r.oid OFFSET 0) p WHERE cleave.reads_time(concat(polqual, polwithcheck))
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
        RAISE feature_not_supported USING MESSAGE = 'a definition that reads the time would use other operators or functions in this store',
            DETAIL = left(cleave.unshared(definition), 200), HINT = 'Write its comparisons with =, and cast their arguments.';
    END IF;
END $$;

CREATE FUNCTION cleave.share_time(scope oid[] DEFAULT cleave.ddl_scope()) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off SET check_function_bodies = off
SET extra_float_digits = 3 SET DateStyle = 'ISO' SET IntervalStyle = 'postgres' AS $$
DECLARE
    definition text;
    parsed     text;
    checked    regtype;
BEGIN
    IF (SELECT first FROM cleave.meta) THEN
        RETURN;
    END IF;
    FOR definition, parsed, checked IN
        SELECT shared, trees, cleave.checked_constant(trees) FROM cleave.time_readers(scope), cleave.shared(original) shared WHERE shared <> original
    LOOP
        IF checked IS NOT NULL THEN
            RAISE feature_not_supported USING
                MESSAGE = format('a definition that reads the time cannot have a constant of type %s, which holds a domain with checks', checked),
                DETAIL = left(cleave.unshared(definition), 200), HINT = 'Write the value with ARRAY[...] or ROW(...), and not as a string.';
        END IF;
        PERFORM cleave.define_again(definition, parsed);
    END LOOP;
    -- The extension moddatetime is an updated_at trigger written in C.
    FOR definition IN SELECT oid::regprocedure FROM pg_proc WHERE proname = 'moddatetime' AND probin = '$libdir/moddatetime' AND pg_has_role(proowner, 'USAGE') LOOP
        PERFORM cleave.run_own_ddl(format('CREATE OR REPLACE FUNCTION %s RETURNS trigger LANGUAGE plpgsql AS %L', definition,
            'BEGIN RETURN pg_catalog.jsonb_populate_record(NEW, pg_catalog.jsonb_build_object(TG_ARGV[0], cleave.now())); END'));
    END LOOP;
END $$;
REVOKE ALL ON FUNCTION cleave.time_readers, cleave.define_again, cleave.share_time FROM PUBLIC;
