-- A primary decodes a commit before any standby has it. A reader that had got it would skip what takes its place after a failover.
-- So each function that reads a slot trades names with one that returns only once a majority has all that it has read.
-- The planner puts no body in place of a volatile function that returns a set.

CREATE VIEW cleave.slot_readers (name) AS
SELECT format('pg_logical_slot_%s_%schanges', how, form) FROM unnest('{get, peek}'::text[]) how, unnest('{"", binary_}'::text[]) form;

CREATE FUNCTION cleave.holds_slot_reads() RETURNS boolean LANGUAGE sql STABLE
RETURN pg_catalog.to_regproc('pg_catalog.pg_logical_slot_get_changes')::oid >= 16384;

CREATE FUNCTION cleave.swap_slot_readers() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reader text;
BEGIN
    FOR reader IN TABLE cleave.slot_readers LOOP
        UPDATE pg_proc SET proname = 'cleave_swapped' WHERE oid = to_regproc(reader);
        UPDATE pg_proc SET proname = reader WHERE oid = to_regproc('cleave_' || reader);
        UPDATE pg_proc SET proname = 'cleave_' || reader WHERE oid = to_regproc('cleave_swapped');
    END LOOP;
END $$;

-- It leaves them alone while a view, a standard body or a grant has one, since a dump would give that the other name.
-- Nor would a router of format 11 know it.
CREATE FUNCTION cleave.hold_slot_reads() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    built_ins oid[] := ARRAY(SELECT to_regproc(name) FROM cleave.slot_readers);
    call      text := ':funcid (' || array_to_string(built_ins, '|') || ') ';
BEGIN
    IF cleave.holds_slot_reads() OR EXISTS (SELECT FROM cleave.upgrade) OR EXISTS (SELECT FROM pg_proc WHERE oid = ANY (built_ins) AND proacl IS NOT NULL)
        OR EXISTS (SELECT FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ call) OR EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND prosqlbody::text ~ call)
    THEN
        RETURN;
    END IF;
    PERFORM cleave.add_helpers($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_await_standbys() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
        DECLARE
            quorum int := substring(current_setting('synchronous_standby_names') FROM '^ANY (\d+)');
            goal   pg_lsn := CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn() END;
        BEGIN
            WHILE goal IS NOT NULL AND quorum > (SELECT count(*) FROM pg_stat_get_wal_senders() WHERE sync_priority > 0 AND flush_lsn >= goal) LOOP
                PERFORM pg_sleep(0.001);
            END LOOP;
        END $body$; $ddl$ || string_agg(format($ddl$
        CREATE OR REPLACE FUNCTION pg_catalog.cleave_%1$s(%2$s) RETURNS SETOF record LANGUAGE plpgsql COST 1000 AS $body$
        DECLARE
            waits pg_catalog.bool := pg_catalog.to_regproc('pg_catalog.cleave_await_standbys') IS NOT NULL;
        BEGIN
            IF waits THEN -- so that one who gives up in an outage has consumed nothing
                PERFORM pg_catalog.cleave_await_standbys();
            END IF;
            RETURN QUERY SELECT * FROM pg_catalog.cleave_%1$s($1, $2, $3, VARIADIC $4);
            IF waits THEN
                PERFORM pg_catalog.cleave_await_standbys();
            END IF;
        END $body$ $ddl$, proname, pg_get_function_arguments(oid)), ';'))
    FROM pg_proc WHERE oid = ANY (built_ins);
    PERFORM cleave.swap_slot_readers(), cleave.replan();
END $$;

-- Those that a view or a grant has come to use stay, and wait no more once the helpers are gone.
CREATE FUNCTION cleave.release_slot_reads() RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT cleave.swap_slot_readers() WHERE cleave.holds_slot_reads() AND NOT EXISTS (SELECT FROM cleave.slot_readers JOIN pg_proc p ON p.oid = to_regproc(name)
        WHERE proacl IS NOT NULL OR EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid)))
$$;

REVOKE ALL ON FUNCTION cleave.holds_slot_reads, cleave.swap_slot_readers, cleave.hold_slot_reads, cleave.release_slot_reads FROM PUBLIC;
