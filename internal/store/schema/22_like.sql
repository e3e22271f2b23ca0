-- CREATE TABLE (LIKE ... INCLUDING STATISTICS) copies a read guard into the new table's schema. This takes it off.
CREATE FUNCTION cleave.unseal_copy() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    copies text := (
        SELECT string_agg(DISTINCT format('%s.%I', stxnamespace::regnamespace, stxname), ', ')
        FROM pg_event_trigger_ddl_commands() command JOIN pg_statistic_ext x ON stxrelid = command.objid
        JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_statistic_ext'::regclass, x.oid, 'pg_proc'::regclass)
        WHERE stxnamespace <> 'cleave'::regnamespace AND d.refobjid IN ('cleave.seal'::regproc, 'cleave.arrival'::regproc));
BEGIN
    IF copies IS NOT NULL THEN
        PERFORM cleave.hush_capture(true), cleave.run_own_ddl('DROP STATISTICS ' || copies), cleave.hush_capture(false);
    END IF;
END $$;
