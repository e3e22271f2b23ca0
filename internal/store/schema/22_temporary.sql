-- CREATE TABLE (LIKE ... INCLUDING STATISTICS) copies a seal. cleave.repairs takes that off a lasting table, and this off a temporary one.
CREATE FUNCTION cleave.unseal_temporary() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    copies text := (
        SELECT string_agg(DISTINCT format('%s.%I', stxnamespace::regnamespace, stxname), ', ')
        FROM pg_event_trigger_ddl_commands() command JOIN pg_statistic_ext x ON stxrelid = command.objid
        JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = ('pg_statistic_ext'::regclass, x.oid, 'pg_proc'::regclass)
        WHERE schema_name = 'pg_temp' AND d.refobjid IN ('cleave.seal'::regproc, 'cleave.arrival'::regproc));
BEGIN
    IF copies IS NOT NULL THEN
        PERFORM cleave.hush_capture(true), cleave.run_own_ddl('DROP STATISTICS ' || copies), cleave.hush_capture(false);
    END IF;
END $$;
