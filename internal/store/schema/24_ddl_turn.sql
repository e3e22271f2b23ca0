-- Schema changes take turns, by the row of cleave.catalog, which each writes once it has its own locks. So one first waits here,
-- where it holds up nobody. It does not keep the turn, or it would deadlock with a writer of its table that goes on to run DDL.
CREATE FUNCTION cleave.await_other_ddl(token text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    PERFORM FROM cleave.catalog FOR NO KEY UPDATE;
    RAISE SQLSTATE 'CL021';
EXCEPTION WHEN SQLSTATE 'CL021' OR serialization_failure OR read_only_sql_transaction THEN
    NULL;
END $$;
