-- Keeps a direct client from the two reads of a placeholder that no read guard stops: COPY TO, which plans nothing, and the row of a
-- sequence, for which PostgreSQL makes no statistics object. A relation has these guards only while the store does not own it.

-- Opening a table calls one function that a catalog names, the handler of its access method. So a placeholder has a method of
-- cleave's, whose handler may refuse and otherwise returns the original's. Its OID makes it built in, and no release uses those.
CREATE VIEW cleave.guard_methods AS SELECT oid AS guard, substr(amname, 14)::oid AS original FROM pg_am WHERE amname ^@ 'cleave_guard_';

-- A handler returns an address, so nobody may call these functions. It must be volatile and in SQL: no other kind takes its own
-- snapshot, and logical decoding has none. Decoding must not get past its one query: another would set the historic snapshot's command id.
-- The others whom that lets through have no query, or are guarded in another way.
CREATE FUNCTION cleave.add_guard_method(method oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.add_helpers(format($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_admission() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
        BEGIN
            IF to_regnamespace('cleave') IS NOT NULL THEN
                PERFORM cleave.admit_direct_open();
            END IF;
            RETURN true;
        END $body$;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_method_%1$s() RETURNS bigint LANGUAGE %2$I AS %3$s;
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_own_handler_%1$s() RETURNS bigint LANGUAGE sql SECURITY DEFINER RETURN CASE
            WHEN current_setting('cleave.pooled', true) IS NOT NULL OR current_setting('application_name') ~ '^(cleave( |$)|pg_dump$)'
                OR current_query() IS NULL
                OR current_query() !~* '^\s*copy\s+[^(\s]' AND EXISTS (SELECT FROM pg_get_replication_slots() WHERE active_pid = pg_backend_pid())
            THEN cleave_own_method_%1$s()
            WHEN cleave_own_admission() THEN cleave_own_method_%1$s() END $ddl$, method, lanname, concat_ws(', ', quote_literal(probin), quote_literal(prosrc))))
    FROM pg_am a JOIN pg_proc p ON p.oid = amhandler JOIN pg_language l ON l.oid = prolang WHERE a.oid = method;
    INSERT INTO pg_am SELECT coalesce(min(guard)::int, 9994) - 1, 'cleave_guard_' || method, ('cleave_own_handler_' || method)::regproc, 't' FROM cleave.guard_methods;
END $$;

-- A connection asks the handler once, and keeps the answer until the table's definition changes. So whatever would be refused
-- anyway is refused here. That leaves DDL, upkeep and questions about the catalog, which the operator's own tools need.
--
-- The handler is not told the table, but that has just been locked. A new owner's has the method for a moment longer.
CREATE FUNCTION cleave.admit_direct_open() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    statements text := concat_ws(';', cleave.bare_words(current_query()), (
        SELECT string_agg(cleave.bare_words(regexp_replace(frame, '"\n(PL/pgSQL|SQL) function .*', '')), ';')
        FROM regexp_split_to_table(substring(cleave.call_stack() FROM '"cleave_own_handler_[^\n]*(.*)'), '\nSQL statement "') frame));
    groups int[];
BEGIN
    IF cleave.is_relay() OR statements !~* '(^|;)\s*copy\M' AND statements
        ~* '(^|;)\s*(alter|analy[sz]e|cluster|comment|create|drop|grant|reassign|refresh|reindex|revoke|security|vacuum)\M|\m(pg_|information_schema)'
    THEN
        RETURN;
    END IF;
    groups := ARRAY(SELECT group_id FROM cleave.placements_in(ARRAY(
        SELECT rel FROM unnest(cleave.locked_relations(false)) rel WHERE (SELECT relam FROM pg_class WHERE oid = rel) IN (SELECT guard FROM cleave.guard_methods))));
    PERFORM cleave.refuse(grp) FROM unnest(groups) grp WHERE NOT coalesce(cleave.epoch(grp) > 0, cleave.is_ungrouped_here(grp));
    PERFORM cleave.refuse(0) WHERE groups = '{}'; -- the snapshot is older than the guard
END $$;

-- A volatile function shows its transaction what that has changed so far. DETACH PARTITION cannot bear that when it goes on to open the
-- tables of its foreign keys, so this opens them first. PostgreSQL's regression tests, with the method on every table, find no other such command.
CREATE FUNCTION cleave.open_before_detach() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_query() || cleave.call_stack() ~* '\mdetach\s' THEN
        PERFORM pg_relation_size(oid) FROM pg_class WHERE relam IN (SELECT guard FROM cleave.guard_methods) AND oid IN (
            SELECT unnest(ARRAY[conrelid, confrelid]) FROM pg_constraint JOIN pg_class p ON p.oid = confrelid WHERE relkind = 'p' OR relispartition);
    END IF;
END $$;

-- The relations whose guard is not as it should be. A TOAST table gets the method that its table has when it is made.
CREATE FUNCTION cleave.misguarded(scope oid[]) RETURNS TABLE (relation regclass, kind "char", group_id int, owned boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
    SELECT relation, kind, group_id, owned
    FROM (SELECT *, cleave.owns(group_id) AS owned FROM cleave.placements_in(scope) WHERE kind <> 'p' OFFSET 0) p
    WHERE CASE kind
        WHEN 'r' THEN owned = ((SELECT relam FROM pg_class WHERE oid = relation) = ANY (ARRAY(SELECT guard FROM cleave.guard_methods)))
        ELSE (SELECT min(stxname::text) FROM pg_statistic_ext WHERE stxrelid = relation)
            IS DISTINCT FROM CASE WHEN NOT owned THEN format('sequence_%s_%s', relation::oid, group_id) END END
$$;

-- A sequence's read guard is made on cleave.mould and handed over, as a trigger is. It is the write to pg_attribute that makes every backend see it.
CREATE FUNCTION cleave.guard_direct_reads(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    wanted record;
    seal   oid;
BEGIN
    SELECT *, format('sequence_%s_%s', rel::oid, group_id) AS name INTO wanted FROM cleave.misguarded(ARRAY[rel::oid]);
    IF wanted.kind = 'r' AND wanted.owned THEN
        UPDATE pg_class SET relam = original FROM cleave.guard_methods
        WHERE oid = ANY (ARRAY[rel::oid, (SELECT reltoastrelid FROM pg_class WHERE oid = rel)]) AND relam = guard;
    ELSIF wanted.kind = 'r' THEN
        PERFORM cleave.add_guard_method(relam) FROM pg_class WHERE oid = rel AND relam NOT IN (SELECT original FROM cleave.guard_methods);
        UPDATE pg_class SET relam = guard FROM cleave.guard_methods WHERE oid = rel AND relam = original;
    ELSIF wanted.kind = 'S' THEN
        PERFORM cleave.hush_capture(true);
        PERFORM cleave.retire_seals(ARRAY(SELECT oid FROM pg_statistic_ext WHERE stxrelid = rel));
        IF NOT wanted.owned THEN
            PERFORM cleave.run_own_ddl(format('CREATE STATISTICS cleave.%I ON (cleave.seal(%s)) FROM cleave.mould', wanted.name, wanted.group_id));
            UPDATE pg_statistic_ext SET stxrelid = rel WHERE (stxname, stxnamespace) = (wanted.name::name, 'cleave'::regnamespace) RETURNING oid INTO seal;
            UPDATE pg_depend SET refobjid = rel WHERE (classid, objid, refclassid) = ('pg_statistic_ext'::regclass, seal, 'pg_class'::regclass);
            UPDATE pg_attribute SET attname = attname WHERE attrelid = rel AND attnum = 1;
        END IF;
        PERFORM cleave.hush_capture(false);
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.add_guard_method, cleave.admit_direct_open, cleave.misguarded, cleave.guard_direct_reads FROM PUBLIC;
