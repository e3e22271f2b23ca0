package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/cross/routine"
)

// runnersSQL returns the roles that a function may run as or be called by, with what each lacks. $1 is the function, $2 its trigger's table or 0, and $3 all
// its tables, of which a caller that has no right to any would not get far. $4 and $5 are the Schemas and the Callers of routine.Needs, and $6 has the server's settings.
const runnersSQL = `
	SELECT rolname, CASE WHEN runs AND NOT has_language_privilege(r.oid, 'plpgsql', 'USAGE') THEN 'language plpgsql' ELSE coalesce((
			SELECT 'schema ' || min(s) FROM unnest(CASE WHEN runs THEN $4::text[] ELSE $5::text[] END) s WHERE NOT has_schema_privilege(r.oid, s, 'USAGE')), '') END,
		CASE WHEN logs_in AND rolname <> current_user THEN (
			SELECT json_object_agg(name, value ORDER BY rank) FROM (
				SELECT 'client_encoding', current_setting('server_encoding'), 0
				UNION ALL SELECT key, value, 1 FROM json_each_text($6)
				UNION ALL SELECT lower(split_part(item, '=', 1)), substr(item, strpos(item, '=') + 1), 2 + 2 * (setrole <> 0)::int + (setdatabase <> 0)::int
				FROM pg_db_role_setting, unnest(setconfig) item WHERE setrole IN (0, r.oid) AND setdatabase IN (0, d.oid)) s (name, value, rank)) END
	FROM pg_roles r, pg_proc f, pg_database d,
		LATERAL (SELECT CASE WHEN $2::oid <> 0 THEN EXISTS (
				SELECT FROM pg_class c WHERE c.oid = $2 AND has_schema_privilege(r.oid, relnamespace, 'USAGE')
					AND (has_any_column_privilege(r.oid, c.oid, 'INSERT, UPDATE') OR has_table_privilege(r.oid, c.oid, 'DELETE')))
			ELSE has_function_privilege(r.oid, f.oid, 'EXECUTE') AND has_schema_privilege(r.oid, pronamespace, 'USAGE') AND (prosecdef OR EXISTS (
				SELECT FROM unnest($3::oid[]) t WHERE has_any_column_privilege(r.oid, t, 'SELECT, INSERT, UPDATE') OR has_table_privilege(r.oid, t, 'DELETE'))) END) c (calls),
		LATERAL (SELECT CASE WHEN prosecdef THEN r.oid = proowner ELSE calls END, calls AND rolcanlogin AND has_database_privilege(r.oid, d.oid, 'CONNECT')) w (runs, logs_in)
	WHERE f.oid = $1 AND datname = current_database() AND rolname !~ '^pg_' AND (calls OR runs) ORDER BY 1`

// strangerSQL returns a login that cannot take a role. One with no right to call or fire that role's function cannot be told from one that has a way to.
const strangerSQL = `SELECT coalesce(max(rolname), '') FROM pg_roles WHERE rolcanlogin AND has_database_privilege(oid, current_database(), 'CONNECT')
	AND NOT pg_has_role(oid, $1::name, ` + routine.MayTake + `)`

// judgeRoles is routine.Survey's Roles.
func (m *move) judgeRoles(ctx context.Context, needs routine.Needs) error {
	if m.stores.First().Last().State.Upgrading {
		return errors.New("routers of the last release are still serving, and run code by other rules. Finish the upgrade first")
	}
	f, stranger := needs.Function, ""
	db, err := m.stores.First().Pool(ctx)
	if err == nil && f.Definer != "" {
		err = db.QueryRow(ctx, strangerSQL, f.Definer).Scan(&stranger)
	}
	if err != nil {
		return m.noteFailure(err)
	} else if stranger != "" {
		return routine.Stranger(f, stranger)
	}
	var table uint32
	var tables []uint32
	if needs.Table != nil {
		table = needs.Table.Root.OID
	}
	for _, t := range needs.Uses {
		tables = append(tables, t.OID)
	}
	rows, _ := db.Query(ctx, runnersSQL, f.OID, table, tables, needs.Schemas, needs.Callers, serverDefaults(ctx, db))
	runners, err := pgx.CollectRows(rows, pgx.RowToStructByPos[struct {
		Name, Lacks string
		Defaults    map[string]string
	}])
	for _, r := range runners {
		if r.Lacks != "" {
			return fmt.Errorf("role %s can run function %s.%s, and needs USAGE on %s for that", r.Name, f.Schema, f.Name, r.Lacks)
		}
		for _, name := range routine.Settings {
			if value, set := r.Defaults[name]; set && routine.Unsuited(name, value) != nil {
				return fmt.Errorf("in the sessions of role %s, %w by default", r.Name, routine.Unsuited(name, value))
			}
		}
	}
	return m.noteFailure(err)
}

// serverDefaults returns those of its files, which only a superuser may read. Recorded traffic shows their effect to anyone.
func serverDefaults(ctx context.Context, db *pgxpool.Pool) string {
	defaults := "{}"
	_ = db.QueryRow(ctx, `SELECT coalesce(json_object_agg(lower(name), setting), '{}')::text FROM pg_file_settings WHERE applied`).Scan(&defaults)
	return defaults
}

// noteFailure keeps an error that must end the check.
func (m *move) noteFailure(err error) error {
	if m.failure == nil {
		m.failure = err
	}
	return err
}
