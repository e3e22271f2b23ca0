-- Comes before cleave is removed, and undoes each edit that dropping its schema would leave behind.
CREATE FUNCTION cleave.release_built_ins() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.restore_body(oid) FROM pg_proc WHERE prosrc ^@ '-- cleave replaces ';
    PERFORM cleave.replan();
    UPDATE pg_class SET relam = 2 WHERE relam = 9993;
    DELETE FROM pg_am WHERE oid = 9993;
    PERFORM cleave.run_own_ddl('DROP FUNCTION ' || string_agg(oid::regprocedure::text, ', ')) FROM cleave.helpers HAVING count(*) > 0;
END $$;

REVOKE ALL ON FUNCTION cleave.release_built_ins FROM PUBLIC;
