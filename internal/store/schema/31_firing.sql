-- What rehearsals and batches need for a deferred write's triggers, policies and functions.

-- Whether the schema is still the one that a router's catalog shows.
CREATE FUNCTION cleave.is_as_planned(planned bigint) RETURNS boolean LANGUAGE plpgsql STABLE
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN (SELECT version - regroupings <= planned FROM cleave.catalog) AND NOT EXISTS (SELECT FROM cleave.strays WHERE NOT surveyed);
END $$;

-- Is cleave.open_table for a table that a trigger inserts into, and says whether the role that it runs as may. The client's own role
-- may be unable even to name that table.
CREATE FUNCTION cleave.open_log(token text, actor name, log text, files text) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    RETURN has_schema_privilege(actor, (parse_ident(log))[1], 'USAGE') AND has_table_privilege(actor, log, 'INSERT') AND cleave.open_table(log::regclass, files);
END $$;

CREATE FUNCTION cleave.may_draw(token text, actor name, sequence text) RETURNS boolean LANGUAGE plpgsql STABLE
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    RETURN has_sequence_privilege(actor, sequence, 'USAGE, UPDATE');
END $$;

-- Locks such tables for a batch.
CREATE FUNCTION cleave.lock_logs(token text, logs text[]) RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    EXECUTE format('LOCK %s IN ROW EXCLUSIVE MODE', array_to_string(logs::regclass[], ', '));
END $$;

-- Whether a superuser may plan a query of these columns. That runs the code of indexes, statistics and casts, so all of it must be PostgreSQL's or cleave's.
CREATE FUNCTION cleave.may_plan(rel regclass, columns name[]) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK ONLY %s IN ROW EXCLUSIVE MODE', rel);
    IF NOT cleave.enter_unconfined(rel, false) OR pg_relation_filenode(rel) IS NULL
            OR (SELECT count(*) FROM pg_attribute WHERE attrelid = rel AND attname = ANY (columns) AND atttypid < 16384) <> cardinality(columns) THEN
        RETURN false;
    ELSIF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = rel AND num_nonnulls(indexprs, indpred) > 0) AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = rel) THEN
        RETURN true;
    END IF;
    RETURN NOT EXISTS (
        SELECT FROM (
            SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = rel
            UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = rel AND stxnamespace <> 'cleave'::regnamespace
        ) code (class, oid), LATERAL (SELECT refclassid FROM pg_depend WHERE (classid, objid) = (class, code.oid) OFFSET 0) d
        WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass));
END $$;
REVOKE ALL ON FUNCTION cleave.may_plan FROM PUBLIC;

-- The highest value of a column behind the table's policies, or NULL if that cannot be asked.
CREATE FUNCTION cleave.highest_id(token text, rel regclass, id name) RETURNS bigint LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET constraint_exclusion = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    highest bigint;
BEGIN
    PERFORM cleave.require_token(token);
    IF cleave.may_plan(rel, ARRAY[id]) THEN
        EXECUTE format('SELECT %1$I FROM ONLY %2$s WHERE %1$I IS NOT NULL ORDER BY 1 DESC LIMIT 1', id, rel) INTO highest;
    END IF;
    RETURN highest;
END $$;

-- Whether any row has these values, as a unique index would find it behind the table's policies, or NULL if that cannot be asked.
-- With last, the one column may have any value up to that.
CREATE FUNCTION cleave.finds_row(token text, rel regclass, columns name[], given text[], last text) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET constraint_exclusion = off SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    condition text := 'true';
    present   boolean;
BEGIN
    PERFORM cleave.require_token(token);
    FOR i IN 1..cardinality(columns) LOOP
        condition := condition || format(CASE WHEN last IS NULL THEN ' AND %I = %L' ELSE ' AND %I BETWEEN %L::int8 AND %L::int8' END, columns[i], given[i], last);
    END LOOP;
    IF cleave.may_plan(rel, columns) THEN
        EXECUTE format('SELECT count(*) > 0 FROM ONLY %s WHERE %s', rel, condition) INTO present;
    END IF;
    RETURN present;
END $$;

-- Undoes cleave.let_triggers_fire.
CREATE FUNCTION cleave.hold_fire(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token), set_config('session_replication_role', 'replica', true);
END $$;

-- Runs a block that stands for a trigger, and returns the new row as that has left it, or NULL if it fails.
-- A DO has no parameters, so a cursor takes the rows there and another brings one back.
CREATE FUNCTION cleave.run_trigger(token text, block text, path text, INOUT new anyelement, old anyelement) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    cleave_rows refcursor := 'cleave_rows';
BEGIN
    PERFORM cleave.require_token(token);
    IF num_nulls(new) = 0 THEN
        OPEN cleave_rows FOR SELECT (new).* UNION ALL SELECT (old).*;
        block := format('DO %L', block);
        path := set_config('search_path', path, true);
        EXECUTE block;
        FETCH cleave_rows INTO new;
        CLOSE cleave_rows;
    END IF;
EXCEPTION WHEN OTHERS OR assert_failure THEN
    new := NULL;
END $$;
