-- Managed stores of formats 4 and 5 have functions of their own, with OIDs 9990-9992, in the place of the two that send signals.
CREATE FUNCTION cleave.release_signals() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    catalog regclass;
    tree    name;
BEGIN
    IF to_regproc('pg_toast.await_commit') IS NULL THEN
        RETURN;
    END IF;
    PERFORM cleave.add_helpers('CREATE FUNCTION pg_catalog.cleave_own_tree(text) RETURNS pg_node_tree LANGUAGE internal STRICT AS ''byteasend''');
    FOR catalog, tree IN SELECT attrelid, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE atttypid = 'pg_node_tree'::regtype AND relkind = 'r' AND c.oid < 16384
    LOOP -- stored expressions name a function by its OID
        EXECUTE format($sql$UPDATE %s SET %I = cleave_own_tree(replace(replace(%2$I, ':funcid 9991 ', ':funcid 2171 '), ':funcid 9992 ', ':funcid 2096 '))
            WHERE %2$I ~ ':funcid 999[12] '$sql$, catalog, tree);
    END LOOP;
    UPDATE pg_class SET relname = relname WHERE oid IN (SELECT ev_class FROM pg_rewrite WHERE ev_action ~ ':funcid (2171|2096) ');
    UPDATE pg_description SET objoid = CASE objoid WHEN 9991 THEN 2171 ELSE 2096 END WHERE classoid = 'pg_proc'::regclass AND objoid IN (9991, 9992);
    UPDATE pg_shdepend SET objid = CASE objid WHEN 9991 THEN 2171 ELSE 2096 END
    WHERE classid = 'pg_proc'::regclass AND objid IN (9991, 9992) AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database());
    WITH guards AS (DELETE FROM pg_proc WHERE oid BETWEEN 9990 AND 9992 RETURNING *)
    UPDATE pg_proc p SET pronamespace = g.pronamespace, proargtypes = g.proargtypes, proacl = g.proacl FROM guards g WHERE p.oid IN (2171, 2096) AND p.proname = g.proname;
END $$;

-- Comes before cleave is removed, and undoes each edit that dropping its schema would leave behind.
CREATE FUNCTION cleave.release_built_ins() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.allow_unwatched_ddl(), cleave.release_signals(), cleave.widen_publications();
    PERFORM cleave.restore_body(oid) FROM pg_proc WHERE prosrc ^@ '-- cleave replaces ';
    PERFORM cleave.release_time_words(), cleave.replan();
    UPDATE pg_class SET relam = original FROM cleave.guard_methods WHERE relam = guard;
    PERFORM cleave.set_tripwire();
    DELETE FROM pg_am WHERE oid IN (SELECT guard FROM cleave.guard_methods) OR amname = 'cleave_tripwire';
    PERFORM cleave.swap_sequence_data() WHERE to_regproc('cleave_sequence_data') IS NOT NULL;
    PERFORM cleave.run_own_ddl('DROP FUNCTION ' || string_agg(oid::regprocedure::text, ', ')) FROM cleave.helpers HAVING count(*) > 0;
END $$;

REVOKE ALL ON FUNCTION cleave.release_signals, cleave.release_built_ins FROM PUBLIC;
