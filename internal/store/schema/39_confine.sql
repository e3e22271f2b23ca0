-- Runs the application's code with no more than its table's owner's rights.
--
-- The mover is a superuser, and a table can bring code with it: in checks, indexes, generated columns, statistics,
-- partition keys, domains and casts. Even a SELECT runs some of it, when the planner folds constants. SET ROLE is no
-- protection, since that code can undo it. So such a table is confined: rows reach and leave it through a temporary
-- table, and each statement on it runs inside an ANALYZE of another temporary table, the cell, which its owner owns.
-- There PostgreSQL switches to the owner, forbids what would outlast the statement, and restores the settings.

-- The expressions that reading, writing or analyzing a table's rows may evaluate, but for those of its domains.
CREATE FUNCTION cleave.trees_of(rel oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT concat(
            (SELECT string_agg(conbin, ' ') FROM pg_constraint WHERE conrelid = rel),
            (SELECT string_agg(concat(indexprs, indpred), ' ') FROM pg_index WHERE indrelid = rel),
            (SELECT string_agg(stxexprs, ' ') FROM pg_statistic_ext WHERE stxrelid = rel AND stxnamespace <> 'cleave'::regnamespace),
            (SELECT string_agg(partexprs, ' ') FROM pg_partitioned_table WHERE partrelid IN (SELECT relid FROM pg_partition_ancestors(rel))),
            (SELECT string_agg(adbin, ' ') FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                WHERE adrelid = rel AND attgenerated <> '')));
END $$;

-- Says whether some expressions may run anything but immutable functions that are built in or written in C.
CREATE FUNCTION cleave.is_code(trees text) RETURNS boolean LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN trees ~ ('\{(?!(VAR|CONST|FUNCEXPR|OPEXPR|SCALARARRAYOPEXPR|DISTINCTEXPR|NULLIFEXPR|BOOLEXPR|NULLTEST|BOOLEANTEST|RELABELTYPE'
            '|COLLATE(EXPR)?|ARRAY(EXPR)?|ARRAYCOERCEEXPR|CASE(EXPR|WHEN|TESTEXPR)?|WHEN|COALESCE(EXPR)?|MINMAX(EXPR)?|COERCETODOMAINVALUE) )')
        OR EXISTS (
            SELECT FROM regexp_matches(trees, ':(?:op)?funcid (\d+)', 'g') call LEFT JOIN pg_proc p ON p.oid = call[1]::oid
            WHERE (p.provolatile = 'i' AND (p.oid < 16384 OR p.prolang = (SELECT oid FROM pg_language WHERE lanname = 'c'))) IS NOT TRUE)
        OR EXISTS (SELECT FROM regexp_matches(trees, ':opno (\d+)', 'g') op WHERE op[1]::oid >= 16384); -- it may name a negator
END $$;

-- Says whether a write may run code for one of the table's types. A domain straight over a built-in type has none but its checks.
CREATE FUNCTION cleave.types_run_code(rel oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_attribute a,
            LATERAL (SELECT * FROM pg_type WHERE oid = a.atttypid OFFSET 0) t,
            LATERAL (SELECT * FROM pg_type WHERE oid = CASE WHEN t.typtype = 'b' AND t.typelem <> 0 THEN t.typelem ELSE t.oid END OFFSET 0) e
        WHERE a.attrelid = rel AND a.atttypid >= 16384 AND e.oid >= 16384 AND e.typtype NOT IN ('b', 'e')
            AND (t.typtype <> 'd' OR t.typbasetype >= 10000 OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid AND cleave.is_code(conbin) OFFSET 0)));
END $$;

CREATE FUNCTION cleave.runs_code(rel oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN cleave.is_code(nullif(cleave.trees_of(rel), '')) IS TRUE
        OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = rel AND ev_enabled IN ('A', 'R')) OR cleave.types_run_code(rel);
END $$;

-- Says whether the table's owner is kept from some of its rows, by a policy or by a privilege that it gave up.
CREATE FUNCTION cleave.shielded(rel oid) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT relrowsecurity AND relforcerowsecurity OR NOT has_schema_privilege(relowner, relnamespace, 'USAGE')
            OR NOT (SELECT bool_and(has_table_privilege(relowner, rel, p)) FROM unnest('{SELECT,INSERT,DELETE}'::text[]) p)
        FROM pg_class WHERE oid = rel);
END $$;

-- A statement on a table that is not confined holds (1668050483, table) shared, and a write holds (1668050483, 0) too.
-- DDL that gives the table code takes the first. CREATE INDEX CONCURRENTLY commits its index before any trigger can see
-- which table that is for, so it takes the second. So does ALTER DOMAIN, which may not see every table that has the domain.
CREATE FUNCTION cleave.await_unconfined(rel oid) RETURNS void LANGUAGE sql
RETURN pg_advisory_xact_lock(1668050483, rel::int);

CREATE FUNCTION cleave.enter_unconfined(rel oid, writing boolean) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock_shared(1668050483, rel::int), CASE WHEN writing THEN pg_advisory_xact_lock_shared(1668050483, 0) END;
    IF writing AND EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND NOT indisvalid AND num_nonnulls(indexprs, indpred) > 0) THEN
        RETURN NOT cleave.runs_code(rel);
    END IF;
    RETURN NOT (writing AND cleave.types_run_code(rel));
END $$;

-- The cell's index calls this, once for the cell's one row.
CREATE FUNCTION cleave.enter_cell(ignored int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN cleave.run_statement();
END $$;

CREATE FUNCTION cleave.run_statement() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE coalesce(pg_catalog.current_setting('cleave.statement', true), '');
    PERFORM pg_catalog.nextval('pg_temp.cleave_runs');
    RETURN false;
END $$;

-- Runs DDL on the session's temporary objects, which is of no concern to capture.
CREATE FUNCTION cleave.temporary_ddl(ddl text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM cleave.hush_capture(true);
    EXECUTE ddl;
    PERFORM cleave.hush_capture(false);
END $$;

-- Gives the session its table for rows in transit, unless it has it.
CREATE FUNCTION cleave.open_stage() RETURNS void LANGUAGE sql AS $$
    SELECT cleave.temporary_ddl('
        CREATE TEMP TABLE cleave_stage (key text COLLATE "C", n bigint) ON COMMIT DELETE ROWS;
        ALTER TABLE pg_temp.cleave_stage ALTER key SET STORAGE EXTERNAL;
        CREATE TEMP SEQUENCE cleave_runs;
        GRANT SELECT, INSERT, DELETE ON pg_temp.cleave_stage TO PUBLIC;
        GRANT USAGE ON pg_temp.cleave_runs TO PUBLIC')
    WHERE to_regclass('pg_temp.cleave_stage') IS NULL
$$;

-- The application's own functions in some expressions. Any may depend on settings, whatever it declares.
CREATE FUNCTION cleave.own_functions(trees text) RETURNS SETOF pg_proc LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT p.* FROM pg_proc p JOIN pg_language l ON l.oid = prolang
    WHERE p.oid = ANY (ARRAY(SELECT call[1]::oid FROM regexp_matches(trees, ':(?:op)?funcid (\d+)', 'g') call)) AND p.oid >= 16384
        AND lanname NOT IN ('c', 'internal') AND pronamespace <> 'cleave'::regnamespace
$$;

-- Those of them that look names up on their caller's search_path.
CREATE FUNCTION cleave.pathless(trees text) RETURNS SETOF oid LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT oid FROM cleave.own_functions(trees) WHERE NOT EXISTS (SELECT FROM unnest(proconfig) setting WHERE setting LIKE 'search\_path=%')
$$;

-- What ALTER ROLE or ALTER DATABASE gives a setting when the table's owner logs in.
CREATE FUNCTION cleave.owners_setting(rel oid, name text) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT substr(setting, length(name) + 2) FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE starts_with(lower(setting), lower(name) || '=') AND setrole IN (0, (SELECT relowner FROM pg_class WHERE oid = rel))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    ORDER BY setrole DESC, setdatabase DESC LIMIT 1
$$;

-- The relay prints values under settings of its own. A table's code must see those of its owner instead, of which null is the server's.
CREATE FUNCTION cleave.owners_settings(rel oid) RETURNS jsonb LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT jsonb_object_agg(name, cleave.owners_setting(rel, name))
    FROM unnest('{TimeZone,DateStyle,IntervalStyle,extra_float_digits,bytea_output,lc_monetary,lc_numeric,lc_time,default_text_search_config}'::text[]) name
$$;

-- Returns the values that the settings had.
CREATE FUNCTION cleave.set_locally(settings jsonb) RETURNS jsonb LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    were jsonb := (SELECT jsonb_object_agg(name, current_setting(name)) FROM jsonb_object_keys(settings) name);
BEGIN
    PERFORM set_config(key, value, true) FROM jsonb_each_text(settings);
    RETURN were;
END $$;

-- The search_path with which the table's owner logs in, and then the table's schema.
CREATE FUNCTION cleave.owners_path(rel oid) RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(', ', 'pg_catalog', nullif(coalesce(cleave.owners_setting(rel, 'search_path'),
        (SELECT setting FROM pg_file_settings WHERE lower(name) = 'search_path' AND applied),
        '"$user", public'), ''), relnamespace::regnamespace, 'pg_temp')
    FROM pg_class WHERE oid = rel
$$;

-- The mover's connection skips triggers and keys, and may write any placeholder. So a table's code must write no other table there.
-- This counts the transaction's writes to those, and fails if it is given an earlier count that differs.
CREATE FUNCTION cleave.writes_beside(rel oid, before numeric) RETURNS numeric LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    writes numeric := (
        SELECT coalesce(sum(pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)), 0)
        FROM pg_class WHERE oid = ANY (ARRAY(SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'))
            AND oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'cleave'::regnamespace
            AND coalesce(pg_partition_root(oid), oid) <> coalesce(pg_partition_root(rel), rel));
BEGIN
    IF writes <> before THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('a check, index or domain of table %s has written another table', rel::regclass),
            HINT = 'It would do so again for each row that is copied. Make that write in a trigger.';
    END IF;
    RETURN writes;
END $$;

-- Runs statements as a table's owner. With a view, they find every row of it in pg_temp.cleave_table.
CREATE FUNCTION cleave.as_owner(rel oid, with_view boolean, statements text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    owner regrole := (SELECT relowner FROM pg_class WHERE oid = rel);
    cell  text := 'pg_temp.cleave_cell_' || owner::oid;
    runs  bigint;
    was   regclass;
    writes numeric := cleave.writes_beside(rel, NULL);
BEGIN
    PERFORM cleave.open_stage();
    IF to_regclass(cell) IS NULL THEN
        PERFORM cleave.temporary_ddl(format('
            CREATE TABLE %1$s (n int); CREATE INDEX ON %1$s (n) WHERE cleave.enter_cell(n); INSERT INTO %1$s VALUES (0);
            ALTER TABLE %1$s ALTER n SET STATISTICS 0, OWNER TO %2$s', cell, owner));
    END IF;
    IF with_view THEN
        PERFORM cleave.temporary_ddl(format('CREATE TEMP VIEW cleave_table AS SELECT ctid, * FROM ONLY %s;
            GRANT SELECT, INSERT, DELETE ON pg_temp.cleave_table TO %s', rel::regclass, owner));
    END IF;
    was := cell;
    runs := nextval('pg_temp.cleave_runs');
    IF EXISTS (SELECT FROM cleave.pathless(concat(cleave.trees_of(rel), (SELECT string_agg(conbin, ' ') FROM pg_constraint WHERE contypid > 0)))) THEN
        statements := format('SELECT set_config(''search_path'', %L, true); ', cleave.owners_path(rel)) || statements;
    END IF;
    PERFORM set_config('cleave.statement', statements, true);
    EXECUTE 'ANALYZE ' || cell;
    PERFORM set_config('cleave.statement', '', true), cleave.writes_beside(rel, writes);
    IF currval('pg_temp.cleave_runs') <> runs + 1 OR to_regclass(cell) IS DISTINCT FROM was THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = format('the code of table %s has tampered with the mover''s session', rel::regclass);
    END IF;
    IF with_view THEN
        PERFORM cleave.temporary_ddl('DROP VIEW pg_temp.cleave_table');
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.await_unconfined, cleave.enter_unconfined, cleave.temporary_ddl, cleave.open_stage, cleave.owners_path,
    cleave.writes_beside, cleave.as_owner FROM PUBLIC;
