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

-- Takes one step that lets cleave be removed beside the applications, and says whether to commit and call again. No open transaction may still
-- plan with cleave's built-ins. And dropping the schema would lock all tables with its triggers at once, and deadlock with their writers.
CREATE FUNCTION cleave.let_go() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS $$
DECLARE
    restored timestamptz := nullif(current_setting('cleave.restored', true), '');
    alone    boolean := current_setting('cleave.alone', true) IS NOT DISTINCT FROM 'on';
BEGIN
    PERFORM cleave.restore_body(oid) FROM pg_proc WHERE prosrc ^@ '-- cleave replaces '
        AND proname IN ('nextval', 'now', 'transaction_timestamp', 'statement_timestamp'); -- which cleave replaces again, if the removal is given up
    IF FOUND OR restored = 'infinity' THEN -- the time is taken after the commit
        PERFORM cleave.replan(), set_config('cleave.restored', CASE WHEN FOUND THEN 'infinity' ELSE to_json(clock_timestamp()) #>> '{}' END, false);
        RETURN true;
    END IF;
    PERFORM pg_sleep(0.1) WHERE clock_timestamp() < restored + '10 s' AND EXISTS (
        SELECT FROM pg_stat_activity WHERE datname = current_database() AND backend_type = 'client backend' AND xact_start < restored);
    IF FOUND THEN
        RETURN true;
    END IF;
    PERFORM cleave.run_own_ddl(drops) FROM (
        SELECT string_agg(format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), '; ') FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid JOIN pg_class c ON c.oid = tgrelid
        WHERE pronamespace = 'cleave'::regnamespace AND relnamespace <> pronamespace AND tgparentid = 0 AND tgrelid >= 16384 GROUP BY tgrelid LIMIT 1) t (drops);
    IF FOUND OR alone THEN
        RETURN FOUND;
    END IF;
    -- A stopped process's last statement may still be adding triggers. So look once more, under a lock that lasts until the schema is dropped.
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave steps', 0)), set_config('cleave.alone', 'on', true);
    RETURN cleave.let_go();
EXCEPTION WHEN lock_not_available THEN
    PERFORM pg_sleep(0.5);
    RETURN true;
END $$;

-- Drops the roles of cleave.key_actor, unless another database of the server uses them.
CREATE FUNCTION cleave.release_roles() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    actor regrole;
BEGIN
    FOR actor IN SELECT oid FROM pg_roles WHERE rolname ~ '^cleave_keys_[0-9a-f]{32}$' LOOP
        BEGIN
            PERFORM cleave.run_own_ddl(concat(string_agg(format('DROP FUNCTION %s; ', oid::regprocedure), ''), 'DROP ROLE ', actor))
            FROM pg_proc WHERE (pronamespace, proowner) = ('cleave'::regnamespace, actor);
        EXCEPTION WHEN dependent_objects_still_exist THEN
        END;
    END LOOP;
END $$;

-- Comes before cleave is removed, and undoes each edit that dropping its schema would leave behind.
CREATE FUNCTION cleave.release_built_ins() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.allow_unwatched_ddl(), cleave.release_signals(), cleave.release_roles(), cleave.release_dynamic_reads();
    PERFORM cleave.keep_triggers(tgrelid) FROM pg_trigger WHERE tgqual::text <> cleave.own_condition(tgqual::text) GROUP BY tgrelid;
    PERFORM cleave.restore_body(oid) FROM pg_proc WHERE prosrc ^@ '-- cleave replaces ';
    IF to_regproc('cleave_own_receive') IS NOT NULL THEN
        UPDATE pg_type SET typreceive = 'regclassrecv', typinput = 'regclassin' WHERE oid = 'regclass'::regtype;
    END IF;
    PERFORM cleave.release_time_words(), cleave.replan();
    UPDATE pg_class SET relam = original FROM cleave.guard_methods WHERE relam = guard;
    PERFORM cleave.set_tripwire();
    DELETE FROM pg_am WHERE oid IN (SELECT guard FROM cleave.guard_methods) OR amname = 'cleave_tripwire';
    PERFORM cleave.swap_sequence_data() WHERE to_regproc('cleave_sequence_data') IS NOT NULL;
    PERFORM cleave.release_slot_reads();
    PERFORM cleave.run_own_ddl('ALTER DOMAIN cleave_settable DROP CONSTRAINT guard') WHERE to_regtype('cleave_settable') IS NOT NULL;
    PERFORM cleave.run_own_ddl('DROP FUNCTION ' || string_agg(oid::regprocedure::text, ', ')) FROM cleave.helpers HAVING count(*) > 0;
    PERFORM cleave.run_own_ddl('DROP DOMAIN cleave_settable') WHERE to_regtype('cleave_settable') IS NOT NULL;
    -- A publication of all tables has cleave's too, so nothing may write those from here on.
    PERFORM cleave.run_own_ddl(format('DROP EVENT TRIGGER %I', evtname)) FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid
    WHERE pronamespace = 'cleave'::regnamespace AND EXISTS (SELECT FROM cleave.whole_publications);
    PERFORM cleave.widen_publications();
END $$;

REVOKE ALL ON FUNCTION cleave.release_signals, cleave.let_go, cleave.release_roles, cleave.release_built_ins FROM PUBLIC;
