-- A materialized view takes no INSERT. So a transaction makes it a table, which no other transaction sees, and makes it a view again before it commits.
CREATE FUNCTION cleave.open_view(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_class SET relkind = 'r', relhasrules = false, relispopulated = true WHERE oid = rel
$$;

CREATE FUNCTION cleave.close_view(rel oid, filled boolean) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    UPDATE pg_class SET relkind = 'm', relhasrules = true, relispopulated = filled WHERE oid = rel
$$;

REVOKE ALL ON FUNCTION cleave.open_view, cleave.close_view FROM PUBLIC;
