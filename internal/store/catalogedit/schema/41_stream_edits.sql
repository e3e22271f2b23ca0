-- What a mover changes in a table's definition, so that its copy can take the owner's rows, or be emptied.

-- Runs a command that PostgreSQL itself confines to the table's owner, such as REINDEX or ANALYZE. From version 17 that
-- ignores the search_path, so the table's functions get the owner's as their own, which no other transaction sees.
CREATE FUNCTION cleave.maintain(rel oid, command text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    pathless oid[] := ARRAY(
        SELECT cleave.pathless(string_agg(cleave.trees_of(relid), ' ')) FROM (SELECT rel UNION SELECT relid FROM pg_partition_tree(rel)) t (relid));
    writes numeric := cleave.writes_beside(rel, NULL);
    ours   jsonb := cleave.set_locally(cleave.owners_settings(rel));
BEGIN
    PERFORM cleave.keep_function_ddl_out(pathless);
    UPDATE pg_proc SET proconfig = proconfig || ('search_path=' || cleave.owners_path(rel)) WHERE oid = ANY (pathless);
    EXECUTE command;
    PERFORM cleave.writes_beside(rel, writes), cleave.set_locally(ours);
    UPDATE pg_proc SET proconfig = nullif(trim_array(proconfig, 1), '{}') WHERE oid = ANY (pathless);
END $$;

-- A row that the owner has may fail a check of its table or domains: one that is NOT VALID, or one that reads the clock or a setting. It must
-- arrive all the same. A transaction lifts the checks for itself alone, and applies them again before it commits. A group's
-- first copy keeps those that should always hold, since the move can still be undone, and the rows put right.
CREATE FUNCTION cleave.apply_checks(rel oid, apply boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    every boolean := apply OR NOT EXISTS (SELECT FROM cleave.loads JOIN cleave.authority USING (group_id) WHERE relation = rel AND epoch = 0);
BEGIN
    PERFORM cleave.keep_grants_out();
    UPDATE pg_class SET relchecks = n FROM (SELECT count(*) FILTER (WHERE apply), bool_and(cleave.always_holds(k))
        FROM pg_constraint k WHERE conrelid = rel AND contype = 'c') c (n, holds)
    WHERE oid = rel AND relchecks <> n AND (every OR NOT holds);
    UPDATE pg_attribute SET attnotnull = apply -- which can be NOT VALID from version 18
    WHERE attrelid = rel AND attnum IN (SELECT conkey[1] FROM pg_constraint WHERE conrelid = rel AND contype = 'n' AND NOT convalidated);
    UPDATE pg_constraint k SET contype = CASE WHEN apply THEN 'c' ELSE 't' END::"char" -- a kind that no domain has
    WHERE contype = CASE WHEN apply THEN 't' ELSE 'c' END::"char" AND (every OR NOT cleave.always_holds(k))
        AND contypid = ANY (ARRAY(SELECT cleave.type_parts(atttypid) FROM pg_attribute WHERE attrelid = rel AND atttypid >= 16384));
END $$;

-- In the same way, a transaction makes a carried table's generated columns plain ones, and then generated again.
CREATE FUNCTION cleave.generate_columns(rel oid, generate boolean) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.keep_grants_out();
    UPDATE pg_attribute SET attgenerated = CASE WHEN generate THEN 's' ELSE '' END::"char"
    WHERE attrelid = rel AND attnum IN (
        SELECT jsonb_path_query(layout, '$.columns[*] ? (@.generated == true && @.virtual == false).num')::int2 FROM cleave.captured WHERE relation = rel)
$$;

-- Gives a table, or a TOAST table, a new and empty file, by trading files with a table that is then dropped.
CREATE FUNCTION cleave.discard_file(heap pg_class) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET default_tablespace = '' AS $$
DECLARE
    spare pg_class;
BEGIN
    EXECUTE format('CREATE TABLE cleave.discarded () USING %I %s', (SELECT amname FROM pg_am WHERE oid = heap.relam),
        (SELECT 'TABLESPACE ' || quote_ident(spcname) FROM pg_tablespace WHERE oid = heap.reltablespace));
    SELECT * INTO spare FROM pg_class WHERE oid = to_regclass('cleave.discarded');
    UPDATE pg_class SET relfilenode = CASE oid WHEN heap.oid THEN spare.relfilenode ELSE heap.relfilenode END,
        relpages = 0, reltuples = -1, relallvisible = 0
    WHERE oid IN (heap.oid, spare.oid);
    DROP TABLE cleave.discarded;
END $$;

REVOKE ALL ON FUNCTION cleave.maintain FROM PUBLIC;
