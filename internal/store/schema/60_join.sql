-- Helpers for statements that read several stores.

-- Prints a value so that any session reads it back exactly.
CREATE FUNCTION cleave.exact_text(value anyelement) RETURNS text LANGUAGE sql STABLE STRICT
SET search_path = pg_catalog SET extra_float_digits = 3 SET DateStyle = 'ISO' SET IntervalStyle = 'postgres'
AS $$ SELECT format('%s', value) $$;

-- Prints a view's query so that it means the same in any session.
CREATE FUNCTION cleave.view_text(view text) RETURNS text LANGUAGE sql STABLE
SET search_path = pg_catalog SET extra_float_digits = 3 SET DateStyle = 'ISO' SET IntervalStyle = 'postgres'
AS $$ SELECT cleave.unshared(pg_get_viewdef(view::regclass)) $$;

CREATE FUNCTION cleave.fail(code text, message text, hint text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE USING ERRCODE = code, MESSAGE = message, HINT = hint;
END $$;

-- Makes the checks that PostgreSQL would make on a view, for a statement in which its query has taken its place.
-- That query runs as the caller, so where row security applies, the caller must be the role that it would run as.
CREATE FUNCTION cleave.admit_to_view(view text, columns text[], runs_as text) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog AS $$
BEGIN
    IF NOT has_any_column_privilege(view, 'SELECT')
        OR EXISTS (SELECT FROM unnest(columns) c WHERE NOT has_column_privilege(view, c, 'SELECT'))
    THEN
        RAISE insufficient_privilege USING
            MESSAGE = format('permission denied for view %s', (SELECT relname FROM pg_class WHERE oid = view::regclass));
    END IF;
    IF runs_as <> '' AND runs_as <> current_user THEN
        RAISE feature_not_supported USING
            MESSAGE = format('view %s spans stores and reads a table with row security as role "%s"', view, runs_as),
            HINT = 'Set security_invoker on the view, or keep its tables in one store.';
    END IF;
END $$;

-- What the catalog that routers load takes from cleave's own tables. A router that has changed the schema on an
-- application's connection must load it there, and gives the token.
CREATE FUNCTION cleave.grouping(token text) RETURNS json LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT pg_has_role(session_user, current_user, 'MEMBER') THEN
        PERFORM cleave.require_token(token);
    END IF;
    RETURN json_build_object(
        'Version', (SELECT version FROM cleave.catalog),
        'Groups', (SELECT json_object_agg(id, name) FROM cleave.groups),
        'Members', (SELECT json_object_agg(relation::oid, group_id) FROM cleave.members),
        'StandIns', (SELECT json_object_agg(k.oid, s.id) FROM cleave.stand_ins s
            JOIN pg_constraint k ON (k.conrelid, k.conname) = (s.child, s.name)));
END $$;
