-- A materialized view takes no INSERT. So a transaction makes it a table, which no other transaction sees, and makes it a view again before it commits.
-- Meanwhile it passes for the target of a rewrite, whose rows logical decoding skips. That mark keeps its replica identity, since a published table needs one for DELETE.
CREATE FUNCTION cleave.open_view(rel oid) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH opened AS (UPDATE pg_class SET relkind = 'r', relhasrules = false, relispopulated = true, relreplident = 'f',
        relrewrite = CASE relrewrite WHEN 0 THEN ascii(relreplident)::oid ELSE relrewrite END WHERE oid = rel RETURNING reltoastrelid)
    UPDATE pg_class SET relrewrite = rel WHERE oid = (TABLE opened)
$$;

CREATE FUNCTION cleave.close_view(rel oid, filled boolean) RETURNS void LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    WITH closed AS (UPDATE pg_class SET relkind = 'm', relhasrules = true, relispopulated = filled, relrewrite = 0,
        relreplident = CASE relrewrite WHEN 0 THEN relreplident ELSE relrewrite::int::"char" END WHERE oid = rel RETURNING reltoastrelid)
    UPDATE pg_class SET relrewrite = 0 WHERE oid = (TABLE closed) AND relrewrite <> 0
$$;

-- An older snapshot has lost the view's old file, and sees the new rows only if they are frozen. A REFRESH writes them so, and for
-- this one the view's query is the view itself.
CREATE FUNCTION cleave.freeze_view(rel regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    itself text := 'cleave.refilled_' || rel::oid;
    query  pg_node_tree := (SELECT ev_action FROM pg_rewrite WHERE ev_class = rel);
    writes numeric := cleave.writes_beside(rel, NULL);
BEGIN
    PERFORM cleave.hush_capture(true), cleave.run_own_ddl(format('CREATE VIEW %s AS TABLE %s', itself, rel)), cleave.hush_capture(false);
    UPDATE pg_rewrite SET ev_action = (SELECT ev_action FROM pg_rewrite WHERE ev_class = to_regclass(itself)) WHERE ev_class = rel;
    PERFORM cleave.close_view(rel, true); -- which has the backend read the rule again
    PERFORM cleave.run_own_ddl(format('REFRESH MATERIALIZED VIEW %s', rel)), cleave.writes_beside(rel, writes); -- its indexes' code runs in the replica role
    UPDATE pg_rewrite SET ev_action = query WHERE ev_class = rel;
    PERFORM cleave.close_view(rel, true), cleave.hush_capture(true), cleave.run_own_ddl('DROP VIEW ' || itself), cleave.hush_capture(false);
END $$;

REVOKE ALL ON FUNCTION cleave.open_view, cleave.close_view, cleave.freeze_view FROM PUBLIC;
