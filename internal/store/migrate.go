package store

import (
	"context"
	"fmt"
	"regexp"
	"strings"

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

// migrate brings the cleave schema from an older format to this one. In order, it runs
//
//   - each later format's files migrations/NNNN/*.sql, which change tables and drop what cannot be replaced;
//   - the schema's statements that define code;
//   - the files migrations/NNNN/*.after.sql, which may use that code;
//   - cleave.regenerate.
func migrate(ctx context.Context, tx pgx.Tx) error {
	var from int
	var watched bool
	if err := tx.QueryRow(ctx, `SELECT format, cleave.is_watched() FROM cleave.meta`).Scan(&from, &watched); err != nil || from >= Format {
		return err
	}
	steps, after := []script{{"keep the application's event triggers quiet", spareEventTriggers}}, []script(nil)
	if watched {
		steps = append(steps, script{"set the event triggers aside", unwatchSQL})
	}
	for format := from + 1; format <= Format; format++ {
		for _, s := range readScripts(fmt.Sprintf("migrations/%04d/*.sql", format)) {
			if strings.HasSuffix(s.name, ".after.sql") {
				after = append(after, s)
			} else {
				steps = append(steps, s)
			}
		}
	}
	for _, s := range readScripts(schemaPattern) {
		code, err := codeOf(s.sql)
		if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		steps = append(steps, script{s.name, code})
	}
	steps = append(steps, after...)
	steps = append(steps, script{"regenerate", fmt.Sprintf(`UPDATE cleave.meta SET format = %d; SELECT cleave.regenerate()`, Format)})
	if watched {
		steps = append(steps, script{"restore the event triggers", rewatchSQL})
	}
	return run(ctx, tx, steps)
}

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
		case *pg_query.Node_CreateFunctionStmt, *pg_query.Node_ViewStmt:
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
