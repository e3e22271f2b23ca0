-- From version 17 a superuser can switch event triggers off, and routers would not hear of that session's DDL. So the catalogs refuse it.
--
-- An insert or an update first loads the predicates of its catalog's indexes. One that folds to true is never cached, so its functions
-- run each time, and the index counts as a whole one. A drop only deletes, but it searches pg_init_privs, by its index's comparison function.

CREATE FUNCTION cleave.add_watch_helpers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.add_helpers($helpers$
        CREATE FUNCTION pg_catalog.cleave_folded_setting(text) RETURNS text LANGUAGE internal IMMUTABLE STRICT PARALLEL SAFE AS 'show_config_by_name';

        -- It runs in the middle of a command, which a volatile function would disturb. Readers come here too, but have no such lock.
        -- A router's session meets cleave.reconcile instead, and a backend that drops its temporary tables as it exits has no query.
        CREATE FUNCTION pg_catalog.cleave_refuse_if_writing() RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF current_setting('application_name') <> 'cleave' AND current_setting('cleave.catalog', true) IS NULL AND current_query() IS NOT NULL
                AND to_regnamespace('cleave') IS NOT NULL AND EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
                    AND relation < 16384 AND NOT relation::regclass::text ^@ 'pg_largeobject') THEN
                PERFORM cleave.require_event_triggers();
            END IF;
            RETURN true;
        END $body$;

        CREATE FUNCTION pg_catalog.cleave_compare_if_watched(a oid, b oid) RETURNS int LANGUAGE plpgsql STABLE PARALLEL SAFE AS $body$
        BEGIN
            IF pg_catalog.current_setting('event_triggers') OPERATOR(pg_catalog.=) 'off' THEN
                PERFORM pg_catalog.cleave_refuse_if_writing();
            END IF;
            RETURN pg_catalog.btoidcmp(a, b);
        END $body$;

        CREATE OPERATOR CLASS pg_catalog.cleave_watched FOR TYPE oid USING btree AS
            OPERATOR 1 <, OPERATOR 2 <=, OPERATOR 3 =, OPERATOR 4 >=, OPERATOR 5 >, FUNCTION 1 cleave_compare_if_watched;
    $helpers$ || format('ALTER OPERATOR CLASS cleave_watched USING btree OWNER TO %s; ALTER OPERATOR FAMILY cleave_watched USING btree OWNER TO %1$s', 10::regrole));
END $$;

-- pg_upgrade does not carry these edits, so each move puts them back.
CREATE FUNCTION cleave.refuse_unwatched_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.watch_switches() WHERE cleave.is_split();
    IF current_setting('server_version_num')::int < 170000 OR NOT cleave.is_split() THEN
        RETURN;
    END IF;
    PERFORM FROM pg_index WHERE indrelid = 'pg_init_privs'::regclass AND indpred IS NULL FOR UPDATE; -- a rival waits here
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM cleave.add_watch_helpers();
    PERFORM cleave.add_helpers('CREATE DOMAIN cleave.predicate AS boolean DEFAULT (cleave_folded_setting(''event_triggers'') = ''on'' OR cleave_refuse_if_writing())');
    UPDATE pg_index SET indpred = (SELECT typdefaultbin FROM pg_type WHERE oid = to_regtype('cleave.predicate')) WHERE indexrelid IN (
        SELECT DISTINCT ON (indrelid) indexrelid FROM pg_index JOIN pg_class c ON c.oid = indrelid
        WHERE indexrelid < 16384 AND relkind = 'r' AND NOT relisshared AND relname !~ '^pg_(largeobject|statistic$|statistic_ext_data)'
            AND indexrelid <> ALL ('{pg_amproc_fam_proc_index, pg_rewrite_rel_rulename_index, pg_trigger_tgrelid_tgname_index}'::regclass[]) -- no backend reloads these
        ORDER BY indrelid, indisprimary, indexrelid);
    PERFORM cleave.add_helpers('DROP DOMAIN cleave.predicate');
    PERFORM cleave.compare_dropped_by('cleave_watched');
END $$;

CREATE FUNCTION cleave.compare_dropped_by(class name) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_index SET indclass = concat_ws(' ', c.oid, indclass[1], indclass[2])::oidvector FROM pg_opclass c JOIN pg_am m ON m.oid = opcmethod
    WHERE indrelid = 'pg_init_privs'::regclass AND (opcnamespace, opcname, amname) = ('pg_catalog'::regnamespace, class, 'btree') AND indclass[0] <> c.oid
$$;

CREATE FUNCTION cleave.allow_unwatched_ddl() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    UPDATE pg_index SET indpred = NULL WHERE indexrelid < 16384 AND indpred IS NOT NULL;
    IF EXISTS (SELECT FROM pg_opfamily WHERE (opfnamespace, opfname) = ('pg_catalog'::regnamespace, 'cleave_watched')) THEN
        PERFORM cleave.compare_dropped_by('oid_ops'), cleave.run_own_ddl('DROP OPERATOR FAMILY pg_catalog.cleave_watched USING btree');
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.add_watch_helpers, cleave.refuse_unwatched_ddl, cleave.compare_dropped_by, cleave.allow_unwatched_ddl FROM PUBLIC;
