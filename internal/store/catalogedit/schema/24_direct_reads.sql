-- Keeps a direct client from the two reads of a placeholder that no read guard stops: COPY TO, which plans nothing, and the row of a
-- sequence, for which PostgreSQL makes no statistics object. A table has its guard only while the store does not own it, and a sequence also while it is moving.

-- Opening a table calls one function that a catalog names, the handler of its access method. So a placeholder has a method of
-- cleave's, whose handler may refuse and otherwise returns the original's. Its OID makes it built in, and no release uses those.
CREATE VIEW cleave.guard_methods AS SELECT oid AS guard, substr(amname, 14)::oid AS original FROM pg_am WHERE amname ^@ 'cleave_guard_';

-- A handler returns an address, so nobody may call these functions. It must be volatile and in SQL: no other kind takes its own
-- snapshot, and logical decoding has none. Decoding must not get past its one query: another would set the historic snapshot's command id.
-- The others whom that lets through have no query, or are guarded in another way.
CREATE FUNCTION cleave.add_guard_method(method oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.add_helpers(format($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_admission() RETURNS tid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF to_regnamespace('cleave') IS NULL THEN
                RETURN NULL;
            END IF;
            RETURN cleave.admit_direct_open();
        END $body$;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_forget(tid[]) RETURNS int LANGUAGE sql STRICT SET search_path = pg_catalog, pg_temp AS $body$
            WITH gone AS (DELETE FROM pg_constraint WHERE ctid = ANY ($1) RETURNING 1) SELECT 0 / (count(*) = cardinality($1))::int FROM gone $body$;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_method_%1$s() RETURNS bigint LANGUAGE %2$I AS %3$s;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_handler_%1$s() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN CASE
            WHEN current_setting('cleave.pooled', true) IS NOT NULL OR current_setting('application_name') ~ '^(cleave(?! feed)( |$)|pg_dump$)'
                OR current_query() IS NULL
                OR current_query() !~* '^\s*copy\s+[^(\s]' AND EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pg_backend_pid())
            THEN cleave_own_method_%1$s()
            WHEN coalesce(cleave_own_forget(cleave_own_admission()), 0) = 0 THEN cleave_own_method_%1$s() END $ddl$, method, lanname, concat_ws(', ', quote_literal(probin), quote_literal(prosrc))))
    FROM pg_am a JOIN pg_proc p ON p.oid = amhandler JOIN pg_language l ON l.oid = prolang WHERE a.oid = method;
    INSERT INTO pg_am SELECT coalesce(min(guard)::int, 9994) - 1, 'cleave_guard_' || method, ('cleave_own_handler_' || method)::regproc, 't' FROM cleave.guard_methods
    HAVING bool_or(original = method) IS NOT TRUE;
    PERFORM cleave.guard_sizes(), cleave.guard_dynamic_reads();
END $$;

CREATE FUNCTION cleave.provide_guard_methods(tables oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.add_guard_method(relam) FROM (
        SELECT relam FROM pg_class WHERE oid = ANY (tables) AND relkind IN ('r', 'm') EXCEPT SELECT unnest(ARRAY[guard, original]) FROM cleave.guard_methods) m;
END $$;

-- Gives a group's tables those methods as it is handed over, or their own again. Its locks keep out a rewrite or a GRANT, which would fail on
-- those rows, and admit autovacuum. It waits for none, and leaves any rest to cleave.guard_direct_reads.
CREATE FUNCTION cleave.switch_methods(grp int, guarded boolean) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    relations oid[] := ARRAY(SELECT relation FROM cleave.placed WHERE group_id = grp);
BEGIN
    EXECUTE (SELECT concat('LOCK cleave.catalog_turns IN SHARE MODE NOWAIT;', 'LOCK ' || string_agg('ONLY ' || oid::regclass, ', ') || ' IN ROW EXCLUSIVE MODE NOWAIT')
        FROM pg_class WHERE oid = ANY (relations) AND relkind = 'r');
    UPDATE pg_class c SET relam = CASE WHEN guarded THEN guard ELSE original END FROM cleave.guard_methods
    WHERE relam IN (guard, original) AND c.ctid = ANY (ARRAY(SELECT ctid FROM pg_class WHERE oid = ANY (relations) AND relkind IN ('r', 'm') FOR UPDATE SKIP LOCKED));
EXCEPTION WHEN lock_not_available OR out_of_memory THEN
    NULL;
END $$;

-- A backend keeps the handler's answer until the table's definition changes. So this writes a decoy for each table: a foreign key's row
-- whose removal, by cleave_own_forget, is such a change. Writing it in two steps is none. No other transaction ever sees one.
CREATE FUNCTION cleave.plant_decoys(tables oid[]) RETURNS tid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    places tid[];
BEGIN
    WITH planted AS (
        INSERT INTO pg_constraint SELECT decoy.*
        FROM (SELECT tbl, pg_nextoid('pg_constraint', 'oid', 'pg_constraint_oid_index') AS id FROM unnest(tables) tbl) t, pg_constraint model,
            jsonb_populate_record(model, jsonb_build_object('oid', id, 'conname', 'cleave_decoy_' || id, 'conrelid', tbl)) decoy
        WHERE model.conrelid = 'pg_am'::regclass AND model.contype = 'p' RETURNING ctid)
    SELECT array_agg(ctid) INTO places FROM planted;
    WITH armed AS (UPDATE pg_constraint SET contype = 'f' WHERE ctid = ANY (places) RETURNING ctid) SELECT array_agg(ctid) INTO places FROM armed;
    IF cardinality(places) IS DISTINCT FROM cardinality(tables) THEN -- others take a VACUUM for ended, and may strike its rows out
        RAISE serialization_failure USING MESSAGE = 'could not open a table that another store owns', HINT = 'Run the statement again.';
    END IF;
    RETURN places;
END $$;

-- Returns the decoys that the handler removes last of all, so that the backend forgets the tables when its command ends.
--
-- A command that fails drops that change unheard, but not an earlier one. So every other call makes one at once, which has PostgreSQL
-- open the table over again. That can call the handler within itself, for a table that is open: the outer call answers for both.
CREATE FUNCTION cleave.admit_once(tables oid[]) RETURNS tid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.call_stack() ~ '"cleave_own_handler_.*"cleave_own_handler_' THEN
        RETURN NULL;
    ELSIF current_setting('cleave.reopening', true) = md5(tables::text) THEN
        PERFORM set_config('cleave.reopening', 'no', true);
        RETURN CASE WHEN cleave.call_stack() !~ 'function cleave\.open_before_detach' THEN cleave.plant_decoys(tables || cleave.hold_tripwire()) END;
    END IF;
    PERFORM cleave_own_forget(cleave.plant_decoys(tables)), set_config('cleave.reopening', md5(tables::text), true);
    RETURN NULL;
END $$;

-- The handler is not told its table, but that has just been locked. A new owner's has the method for a moment longer.
CREATE FUNCTION cleave.locked_placeholders() RETURNS TABLE (relation oid, group_id int, open boolean) LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT relation, group_id, coalesce(cleave.epoch(group_id) > 0, cleave.is_ungrouped_here(group_id)) FROM cleave.placements_in(ARRAY(
        SELECT rel FROM unnest(cleave.locked_relations(false)) rel WHERE (SELECT relam FROM pg_class WHERE oid = rel) IN (SELECT guard FROM cleave.guard_methods)))
$$;

CREATE FUNCTION cleave.is_upkeep(statements text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN statements ~* '(^|;)\s*(alter|analy[sz]e|cluster|comment|create|drop|grant|reassign|refresh|reindex|revoke|security|vacuum)\M';

-- Refuses all but DDL, upkeep and questions about the catalog, which the operator's own tools need. It admits those only if the connection
-- will ask again, even one that may not read the table yet. ANALYZE and its like end with the table open and no event trigger, so they must stand alone.
CREATE FUNCTION cleave.admit_direct_open() RETURNS tid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    statements text := concat_ws(';', cleave.bare_words(current_query()), (
        SELECT string_agg(cleave.bare_words(regexp_replace(frame, '"\n(PL/pgSQL|SQL) function .*', '')), ';')
        FROM regexp_split_to_table(substring(cleave.call_stack() FROM '"cleave_own_handler_[^\n]*(.*)'), '\nSQL statement "') frame));
    tables  oid[];
    grp     int;
BEGIN
    IF cleave.is_relay() THEN
        RETURN NULL;
    END IF;
    SELECT array_agg(relation ORDER BY relation), CASE count(*) WHEN 0 THEN 0 ELSE min(group_id) FILTER (WHERE NOT open) END
    INTO tables, grp FROM cleave.locked_placeholders();
    IF statements ~* '(^|;)\s*copy\M' OR NOT cleave.is_upkeep(statements) AND statements !~* '\m(pg_|information_schema)'
        OR tables IS NULL AND current_setting('transaction_isolation') <> 'read committed' -- the snapshot is older than the guard
    THEN
        PERFORM cleave.refuse(grp) WHERE grp IS NOT NULL;
    END IF;
    IF grp IS NULL OR (SELECT backend_type FROM pg_stat_get_activity(pg_backend_pid())) = 'parallel worker' THEN
        RETURN NULL;
    ELSIF current_setting('transaction_read_only')::boolean OR statements ~* '(^|;)\s*(analy[sz]e|cluster|reassign|reindex)\M'
        AND (statement_timestamp() <> transaction_timestamp() OR cleave.bare_words(current_query()) !~* '^\s*(analy[sz]e|cluster|reassign|reindex)\M[^;]*[;\s]*$')
    THEN
        PERFORM cleave.refuse(grp);
    END IF;
    RETURN cleave.admit_once(tables || ARRAY(SELECT reltoastrelid FROM pg_class WHERE oid = ANY (tables) AND reltoastrelid <> 0 ORDER BY 1));
END $$;

CREATE VIEW cleave.opened_by_detach AS
SELECT oid FROM pg_class WHERE relam IN (SELECT guard FROM cleave.guard_methods) AND oid IN (
    SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint JOIN pg_class p ON p.oid = confrelid WHERE relkind = 'p' OR relispartition);

-- DDL hears of the decoys while it still has the table open, and so keeps it.
CREATE FUNCTION cleave.forget_after_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('cleave.reopening', true) <> '' THEN
        PERFORM cleave_own_forget(cleave.plant_decoys(array_agg(relation)))
        FROM (SELECT relation FROM cleave.locked_placeholders() UNION TABLE cleave.opened_by_detach) t HAVING count(*) > 0;
    END IF;
END $$;

-- A volatile function shows its transaction what that has changed so far. DETACH PARTITION cannot bear that when it goes on to open the
-- tables of its foreign keys, so this opens them first. PostgreSQL's regression tests, with the method on every table, find no other such command.
CREATE FUNCTION cleave.open_before_detach() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM cleave.guard_methods) THEN
        RETURN; -- as in seeding, whose query is the whole schema
    ELSIF current_query() || cleave.call_stack() ~* '\mdetach\s' THEN
        PERFORM cleave_pg_relation_size(oid, 'main') FROM cleave.opened_by_detach;
    END IF;
END $$;

-- The relations whose guard is not as it should be. A TOAST table gets the method that its table has when it is made.
CREATE FUNCTION cleave.misguarded(scope oid[]) RETURNS TABLE (relation regclass, kind "char", group_id int, owned boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
    SELECT relation, kind, group_id, owned
    FROM (SELECT *, cleave.owns(group_id) AS owned FROM cleave.placements_in(scope) WHERE kind <> 'p' OFFSET 0) p
    WHERE CASE
        WHEN kind <> 'S' THEN owned = ((SELECT relam FROM pg_class WHERE oid = relation) = ANY (ARRAY(SELECT guard FROM cleave.guard_methods)))
            OR NOT owned AND NOT EXISTS (SELECT FROM pg_class c JOIN pg_am a ON a.oid = relam WHERE c.oid = to_regclass('cleave.tripwire') AND amname = 'cleave_tripwire')
        ELSE (SELECT min(stxname::text) FROM pg_statistic_ext WHERE stxrelid = relation)
            IS DISTINCT FROM CASE WHEN guarded THEN format('sequence_%s_of_%s', relation::oid, group_id) END END
$$;

-- pg_sequences reads a sequence by a function, which no read guard sees. So that gets a body. Its helper claims to be immutable, so that
-- a call with a constant, as in the fence, pays only when it is planned. Such a plan ends when its sequence's guard changes.
CREATE FUNCTION cleave.guard_last_values() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.claim_built_in('pg_sequence_last_value(regclass)') THEN
        PERFORM cleave.add_helpers($ddl$CREATE OR REPLACE FUNCTION pg_catalog.cleave_shown(regclass) RETURNS regclass LANGUAGE plpgsql IMMUTABLE STRICT AS $body$
        BEGIN
            IF pg_catalog.current_setting('cleave.pooled', true) IS NULL AND pg_catalog.to_regnamespace('cleave') IS NOT NULL
                AND NOT pg_catalog.starts_with($1::pg_catalog.text, 'cleave.')
            THEN
                PERFORM cleave.admit_last_value($1);
            END IF;
            RETURN $1;
        END $body$ $ddl$);
        PERFORM cleave.give_body('pg_sequence_last_value(regclass)', 'SELECT pg_catalog.pg_sequence_last_value(pg_catalog.cleave_shown($1))'), cleave.replan();
    END IF;
    -- A function that returns a record takes no body, so this one of version 18 swaps names with a helper that calls it. pg_dump
    -- asks it about every sequence, and fails on a null only for one that it dumps.
    IF to_regproc('pg_get_sequence_data')::oid < 16384 THEN
        PERFORM cleave.add_helpers($ddl$
            CREATE FUNCTION pg_catalog.cleave_sequence_data(sequence_oid regclass, OUT last_value bigint, OUT is_called boolean) LANGUAGE sql STRICT
            BEGIN ATOMIC
                SELECT * FROM pg_get_sequence_data(cleave_shown($1))
                WHERE current_setting('application_name') <> 'pg_dump' OR current_setting('cleave.pooled', true) IS NOT NULL
                    OR current_setting('cleave.relay', true) = 'on' OR NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = $1);
            END $ddl$);
        PERFORM cleave.swap_sequence_data(), cleave.replan();
    END IF;
END $$;

CREATE FUNCTION cleave.swap_sequence_data() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_proc SET proname = 'cleave_swapped' WHERE oid = to_regproc('pg_get_sequence_data');
    UPDATE pg_proc SET proname = 'pg_get_sequence_data' WHERE oid = to_regproc('cleave_sequence_data');
    UPDATE pg_proc SET proname = 'cleave_sequence_data' WHERE oid = to_regproc('cleave_swapped');
$$;

CREATE FUNCTION cleave.admit_last_value(seq regclass) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.reads_directly(cleave.call_stack()) THEN
        PERFORM cleave.refuse(group_id) FROM cleave.placements_in(ARRAY[seq::oid]) WHERE NOT cleave.owns(group_id) OR cleave.epoch(group_id) < 0;
    END IF;
END $$;

CREATE FUNCTION cleave.reads_directly(stack text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN current_setting('cleave.pooled', true) IS NULL AND current_setting('application_name') !~ '^(cleave( |$)|pg_dump$)'
        AND NOT cleave.is_relay() AND stack !~ 'function cleave\.';
END $$;

-- Spares an owner's sequence the read guard, except that no direct client can tell whether a frozen one's target has opened. It is no more immutable than cleave.seal.
CREATE FUNCTION cleave.shows_sequences(grp int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN cleave.epoch(grp) > 0 OR cleave.epoch(grp) < 0 AND NOT cleave.reads_directly(cleave.call_stack());
END $$;

-- A sequence's read guard is made on cleave.mould and handed over, as a trigger is. It is the write to pg_attribute that makes every backend see it.
CREATE FUNCTION cleave.guard_direct_reads(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted record;
    seal   oid;
BEGIN
    SELECT *, format('sequence_%s_of_%s', rel::oid, group_id) AS name INTO wanted FROM cleave.misguarded(ARRAY[rel::oid]);
    IF wanted.kind <> 'S' AND wanted.owned THEN
        UPDATE pg_class SET relam = original FROM cleave.guard_methods
        WHERE oid = ANY (ARRAY[rel::oid, (SELECT reltoastrelid FROM pg_class WHERE oid = rel)]) AND relam = guard;
    ELSIF wanted.kind <> 'S' THEN
        PERFORM cleave.provide_guard_methods(ARRAY[rel]);
        UPDATE pg_class SET relam = guard FROM cleave.guard_methods WHERE oid = rel AND relam = original;
    ELSIF wanted.kind = 'S' THEN
        PERFORM cleave.hush_capture(true);
        PERFORM cleave.retire_seals(ARRAY(SELECT oid FROM pg_statistic_ext WHERE stxrelid = rel));
        IF (SELECT guarded FROM cleave.placements_in(ARRAY[rel::oid])) THEN
            PERFORM cleave.guard_last_values() WHERE NOT wanted.owned; -- an owner waits for cleave.foretell
            PERFORM cleave.run_own_ddl(format('CREATE STATISTICS cleave.%I ON (CASE WHEN cleave.shows_sequences(%s) THEN 0 ELSE cleave.seal(%2$s) END) FROM cleave.mould',
                wanted.name, wanted.group_id));
            UPDATE pg_statistic_ext SET stxrelid = rel, stxnamespace = 'pg_catalog'::regnamespace -- so that no dump has it, which would not restore
            WHERE (stxname, stxnamespace) = (wanted.name::name, 'cleave'::regnamespace) RETURNING oid INTO seal;
            UPDATE pg_depend SET refobjid = rel WHERE (classid, objid, refclassid) = ('pg_statistic_ext'::regclass, seal, 'pg_class'::regclass);
            UPDATE pg_attribute SET attname = attname WHERE attrelid = rel AND attnum = 1;
        END IF;
        PERFORM cleave.hush_capture(false);
    END IF;
    PERFORM cleave.set_tripwire() WHERE wanted.kind <> 'S';
END $$;

-- Comes after an upgrade.
CREATE FUNCTION cleave.renew_direct_guards() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.guard_sizes(), cleave.guard_dynamic_reads(), cleave.set_tripwire() FROM cleave.guard_methods LIMIT 1;
    PERFORM cleave.guard_last_values() WHERE cleave.has_body('pg_sequence_last_value(regclass)');
END $$;

REVOKE ALL ON FUNCTION cleave.add_guard_method, cleave.provide_guard_methods, cleave.switch_methods, cleave.plant_decoys, cleave.admit_once, cleave.locked_placeholders, cleave.admit_direct_open,
    cleave.is_upkeep, cleave.guard_last_values, cleave.swap_sequence_data, cleave.renew_direct_guards, cleave.misguarded, cleave.guard_direct_reads FROM PUBLIC;
