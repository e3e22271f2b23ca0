package store

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"
	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// The event triggers would run code that is half replaced. Those of cleave.watch_ddl come back as it now makes them.
const (
	unwatchSQL = `DO $$
		DECLARE name name;
		BEGIN
			FOR name IN SELECT evtname FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid WHERE pronamespace = 'cleave'::regnamespace LOOP
				EXECUTE format(CASE WHEN name ^@ 'cleave_capture' THEN 'ALTER EVENT TRIGGER %I DISABLE' ELSE 'DROP EVENT TRIGGER %I' END, name);
			END LOOP;
			DROP STATISTICS IF EXISTS cleave.dump_seal;
		END $$`
	rewatchSQL = `DO $$
		DECLARE name name;
		BEGIN
			PERFORM cleave.watch_ddl();
			FOR name IN SELECT evtname FROM pg_event_trigger WHERE evtname ^@ 'cleave_capture' LOOP
				EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', name);
			END LOOP;
		END $$`
)

// migrate brings the cleave schema from an older format to this one, while nothing else uses it.
func migrate(ctx context.Context, tx pgx.Tx) error {
	return changeSchema(ctx, tx, fmt.Sprintf(`UPDATE cleave.meta SET format = %d; SELECT cleave.regenerate()`, Format))
}

// MigrateInUse gives a store this format's tables and functions, unless it has them. It keeps its format's number and its generated code.
func MigrateInUse(ctx context.Context, tx pgx.Tx) error {
	if to, _, err := upgradeOf(ctx, tx.Conn()); err != nil || to >= Format {
		return err
	}
	return changeSchema(ctx, tx, fmt.Sprintf(`DELETE FROM cleave.upgrade; INSERT INTO cleave.upgrade VALUES (%d)`, Format))
}

// upgradeOf reads cleave.upgrade. To is 0 if there is none under way.
func upgradeOf(ctx context.Context, conn *pgx.Conn) (to int, admitted bool, err error) {
	var known bool
	if err = conn.QueryRow(ctx, `SELECT to_regclass('cleave.upgrade') IS NOT NULL`).Scan(&known); known {
		err = conn.QueryRow(ctx, `SELECT coalesce(max(format), 0), bool_or(admitted) IS TRUE FROM cleave.upgrade`).Scan(&to, &admitted)
	}
	return to, admitted, err
}

// changeSchema runs, in order:
//
//   - each later format's files migrations/NNNN/*.sql, which change tables and drop what cannot be replaced;
//   - the schema's statements that define code;
//   - the files migrations/NNNN/*.after.sql, which may use that code;
//   - last.
func changeSchema(ctx context.Context, tx pgx.Tx, last string) error {
	code, err := schemaCode()
	if err != nil {
		return err
	}
	var from int
	var watched bool
	if err := tx.QueryRow(ctx, `SELECT format, cleave.is_watched() FROM cleave.meta`).Scan(&from, &watched); err != nil || from >= Format {
		return err
	}
	begun, _, err := upgradeOf(ctx, tx.Conn())
	if err != nil {
		return err
	}
	steps, after := []script{{"keep the application's event triggers quiet", spareEventTriggers}}, []script(nil)
	if watched {
		steps = append(steps, script{"set the event triggers aside", unwatchSQL})
	}
	for format := max(from, begun) + 1; format <= Format; format++ {
		for _, s := range readScripts(fmt.Sprintf("migrations/%04d/*.sql", format)) {
			if strings.HasSuffix(s.name, ".after.sql") {
				after = append(after, s)
			} else {
				steps = append(steps, s)
			}
		}
	}
	steps = slices.Concat(steps, code, after, []script{{"end the migration", last}})
	if watched {
		steps = append(steps, script{"restore the event triggers", rewatchSQL})
	}
	return run(ctx, tx, steps)
}

// schemaCode returns codeOf each schema file.
var schemaCode = sync.OnceValues(func() (all []script, _ error) {
	for _, s := range readScripts(schemaPattern) {
		code, err := codeOf(s.sql)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.name, err)
		}
		all = append(all, script{s.name, code})
	}
	return all, nil
})

// replaceViewSQL leaves a view alone unless it differs, since replacing it shuts out its readers.
const replaceViewSQL = `DO $replace$ BEGIN
	CREATE VIEW cleave.draft %[2]s;
	IF pg_get_viewdef('cleave.draft'::regclass) IS DISTINCT FROM pg_get_viewdef(to_regclass('%[1]s')) THEN
		CREATE OR REPLACE VIEW %[1]s %[2]s;
	END IF;
	DROP VIEW cleave.draft;
END $replace$`

var create = regexp.MustCompile(`(?m)^CREATE (OR REPLACE )?`)

// codeOf returns the statements of a schema file that define functions, views and privileges, in a form that replaces
// what is there. DO blocks count among them.
func codeOf(sql string) (string, error) {
	tree, err := pg_query.Parse(sql)
	if err != nil {
		return "", err
	}
	var code strings.Builder
	for _, raw := range tree.Stmts {
		text := sql[raw.StmtLocation:]
		if raw.StmtLen > 0 {
			text = text[:raw.StmtLen]
		}
		switch raw.Stmt.Node.(type) {
		case *pg_query.Node_ViewStmt:
			name := "cleave." + raw.Stmt.GetViewStmt().View.Relname
			_, query, _ := strings.Cut(text, " VIEW "+name)
			text = fmt.Sprintf(replaceViewSQL, name, query)
		case *pg_query.Node_CreateFunctionStmt:
			if at := create.FindStringIndex(text); at != nil {
				text = "CREATE OR REPLACE " + text[at[1]:]
			}
		case *pg_query.Node_AlterFunctionStmt, *pg_query.Node_GrantStmt, *pg_query.Node_DoStmt:
		default:
			continue
		}
		code.WriteString(text + "\n;")
	}
	return code.String(), nil
}
