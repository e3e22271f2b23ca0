package backup

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// filledViewsSQL describes the materialized views that a store has filled. Only an owner or a superuser can refresh one, so the
// owner's session is the best guess at where that was done. A policy or a query may go by its user and its settings.
const filledViewsSQL = `
	SELECT jsonb_build_object('view', c.oid::regclass::text, 'had_rows', pg_relation_size(c.oid) > 0, 'login', CASE WHEN rolcanlogin THEN rolname END,
		'settings', (
			SELECT coalesce(jsonb_object_agg(name, substr(setting, length(name) + 2) ORDER BY setdatabase), '{}')
			FROM pg_db_role_setting, unnest(setconfig) setting, lower(split_part(setting, '=', 1)) name
			WHERE setrole = relowner AND rolcanlogin AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) AND ` + mayBeReadSQL + `
		))::text
	FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE relkind = 'm' AND relispopulated
		AND c.oid NOT IN (SELECT relation FROM cleave.members JOIN cleave.authority USING (group_id) WHERE state = 'follower') ORDER BY c.oid`

// filledViews returns the elements of refreshSQL's first argument.
func (m moment) filledViews(ctx context.Context) (filled []string, _ error) {
	for _, src := range m {
		rows, _ := src.conn.Query(ctx, filledViewsSQL)
		here, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if err != nil {
			return nil, err
		}
		filled = append(filled, here...)
	}
	return filled, nil
}

// refreshSQL fills materialized views, each in a session like its owner's. One can read another through a function, which the catalog
// does not show, so each that finds another empty is tried again. A custom setting cannot be made unknown again, so views that bring the fewest come first,
// and one that could find another's empty is left for a new session.
const refreshSQL = `
DECLARE
    pending jsonb[] := ARRAY(SELECT v FROM jsonb_array_elements(%s) WITH ORDINALITY a (v, n)
        ORDER BY (SELECT count(*) FROM jsonb_object_keys(v -> 'settings') name WHERE current_setting(name, true) IS NULL), n);
    refresh text;
    filled jsonb;
    were jsonb;
    has_rows boolean;
    brought text[] := '{}';
    stray text;
BEGIN
    FOR round IN 1 .. cardinality(pending) LOOP
        FOREACH filled IN ARRAY pending LOOP
            BEGIN
                stray := (SELECT min(name) FROM unnest(brought) name WHERE NOT filled -> 'settings' ? name AND EXISTS (SELECT FROM (
                    SELECT pg_get_viewdef(oid) FROM pg_class WHERE oid >= 16384 AND (relkind = 'v' OR oid = (filled ->> 'view')::regclass)
                    UNION ALL SELECT concat(prosrc, pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384
                    UNION ALL SELECT pg_get_expr(polqual, polrelid) FROM pg_policy) d (definition) WHERE strpos(lower(definition), name) > 0));
                IF stray IS NOT NULL THEN
                    RAISE 'it may go by the absence of %%, which this session has had; run this in a new session of its owner''s', stray;
                END IF;
                brought := brought || ARRAY(SELECT name FROM jsonb_object_keys(filled -> 'settings') name WHERE current_setting(name, true) IS NULL);
                were := (SELECT jsonb_object_agg(name, current_setting(name, true)) FROM jsonb_object_keys(filled -> 'settings') name);
                PERFORM set_config(key, value, true) FROM jsonb_each_text(filled -> 'settings');
                refresh := 'REFRESH MATERIALIZED VIEW ' || (filled ->> 'view');
                refresh := coalesce((
                    SELECT format('SET LOCAL SESSION AUTHORIZATION %%I; %%s; SET LOCAL SESSION AUTHORIZATION %%I', filled ->> 'login', refresh, rolname)
                    FROM pg_class c, pg_roles WHERE c.oid = (filled ->> 'view')::regclass AND rolname = session_user AND rolsuper
                        AND pg_get_userbyid(relowner) = filled ->> 'login' AND has_schema_privilege(relowner, relnamespace, 'USAGE')), refresh);
                PERFORM set_config('search_path', %s, true);
                EXECUTE refresh;
                SET LOCAL search_path = '';
                PERFORM set_config(key, value, true) FROM jsonb_each_text(were);
                pending := array_remove(pending, filled);
                EXECUTE format('SELECT EXISTS (TABLE %%s)', filled ->> 'view') INTO has_rows;
                IF (filled -> 'had_rows')::boolean AND NOT has_rows THEN
                    RAISE WARNING 'materialized view %% had rows, and has none now; if it goes by what an application sets, have that refresh it', filled ->> 'view';
                END IF;
            EXCEPTION WHEN object_not_in_prerequisite_state THEN
            WHEN OTHERS THEN
                pending := array_remove(pending, filled);
                PERFORM set_config('restore.failed', format(E'%%s\nREFRESH MATERIALIZED VIEW %%s: %%s', current_setting('restore.failed', true), filled ->> 'view', SQLERRM), false);
            END;
        END LOOP;
    END LOOP;
    IF pending <> '{}' THEN
        RAISE WARNING 'some materialized views read one that had no rows, so these are left to do: %%',
            ARRAY(SELECT 'REFRESH MATERIALIZED VIEW ' || (v ->> 'view') FROM unnest(pending) v);
    END IF;
END`

// unfilledSQL comes last, so that a view which cannot be filled costs nothing else.
const unfilledSQL = `DO $$ BEGIN
    IF current_setting('restore.failed', true) <> '' THEN
        RAISE 'all is restored, but these have failed:%', current_setting('restore.failed');
    END IF;
END $$;
`
