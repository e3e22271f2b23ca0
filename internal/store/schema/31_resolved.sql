-- Lets a router learn what PostgreSQL has made of a statement's names, before it defers that. See hot/shape/resolved.go.

-- Has the rest of the transaction send its client the rewritten tree of each statement, which the server's log is spared.
-- To read a constant, the parser may run a domain's check, so nothing may be written.
CREATE FUNCTION cleave.show_trees(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM set_config('transaction_read_only', 'on', true), set_config('log_min_messages', 'fatal', true), set_config('client_min_messages', 'log', true),
        set_config('debug_pretty_print', 'off', true), set_config('debug_print_rewritten', 'on', true);
END $$;

-- Listed says that none of these can run the application's code, and that no type which is parsed from a text can hold a time, as 'now' is one.
-- Fixed says that all the functions are built in and immutable.
CREATE FUNCTION cleave.judge_resolved(functions oid[], operators oid[], types oid[], parsed oid[], volatile_names name[], OUT listed boolean, OUT fixed boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    SELECT bool_and(p.oid < 16384 OR pronamespace = 'cleave'::regnamespace
            OR lanname IN ('c', 'internal') AND prokind = 'f' AND (provolatile = 'i' OR proname = ANY (volatile_names))) IS NOT FALSE AND count(*) = cardinality(functions),
        bool_and(p.oid < 16384 AND provolatile = 'i') IS NOT FALSE
    INTO listed, fixed FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE p.oid = ANY (functions);
    listed := listed AND NOT EXISTS (SELECT FROM pg_type WHERE oid = ANY (parsed) AND typcategory NOT IN ('B', 'E', 'I', 'N', 'S', 'U'));
    IF cardinality(operators) > 0 THEN
        listed := listed AND operators <@ ARRAY(SELECT objid FROM pg_depend WHERE classid = 'pg_operator'::regclass AND objid = ANY (operators) AND deptype = 'e');
    END IF;
    IF cardinality(types) > 0 THEN
        listed := listed AND NOT EXISTS (
            WITH RECURSIVE parts (oid) AS (
                SELECT unnest(types) UNION SELECT greatest(typbasetype, typelem) FROM parts, LATERAL (SELECT * FROM pg_type t WHERE t.oid = parts.oid OFFSET 0) t)
            SELECT FROM parts, LATERAL (SELECT * FROM pg_type t WHERE t.oid = parts.oid OFFSET 0) t WHERE t.oid >= 16384
                AND (typtype NOT IN ('b', 'd', 'e') OR EXISTS (SELECT FROM pg_constraint WHERE contypid = t.oid AND cleave.is_code(conbin) OFFSET 0)));
    END IF;
END $$;

-- Returns some types with the fields of those that are rows in their place.
CREATE FUNCTION cleave.without_rows(types oid[]) RETURNS oid[] LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    RETURN ARRAY(SELECT coalesce(atttypid, t.oid) FROM pg_type t LEFT JOIN pg_attribute ON attrelid = typrelid AND attnum > 0 AND NOT attisdropped WHERE t.oid = ANY (types));
END $$;

-- Whether a publication has the table, or a partition of it.
CREATE FUNCTION cleave.is_published(rel regclass) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_publication) THEN
        RETURN false;
    END IF;
    RETURN EXISTS (SELECT FROM pg_publication p, pg_class c WHERE c.oid = ANY (rel::oid || ARRAY(SELECT relid::oid FROM pg_partition_tree(rel)))
        AND (puballtables OR (p.oid, c.oid) IN (SELECT prpubid, prrelid FROM pg_publication_rel)
            OR (p.oid, relnamespace) IN (SELECT pnpubid, pnnspid FROM pg_publication_namespace)));
END $$;

-- The writes that a table's publications are sure to allow: 'all', only 'inserts', or '' if it is in none. An update fails for want of a
-- replica identity, or if that does not suit a row filter or a column list. From PostgreSQL 18 it may not have an unpublished generated column.
CREATE FUNCTION cleave.published_writes(rel regclass) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
    IF NOT cleave.is_published(rel) THEN
        RETURN '';
    END IF;
    RETURN CASE WHEN (SELECT relkind = 'r' AND (relreplident = 'f' OR pg_get_replica_identity_index(rel) IS NOT NULL) FROM pg_class WHERE oid = rel)
        AND NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = rel AND num_nonnulls(prqual, prattrs) > 0)
        AND (current_setting('server_version_num')::int < 180000 OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = rel AND attgenerated <> ''))
    THEN 'all' ELSE 'inserts' END;
END $$;

-- It is called immutable so that the planner runs it. A change of a table's publications drops its plans.
CREATE FUNCTION cleave.planned_publishing(rel regclass) RETURNS text LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN cleave.published_writes(rel);
END $$;

-- Whether some slot's reader gets all tables, with no publication.
CREATE FUNCTION cleave.decodes_all() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_replication_slots WHERE plugin <> 'pgoutput' AND database = current_database());
END $$;
