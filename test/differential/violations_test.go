package differential_test

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

// expect runs a statement on the plain server, and returns what the router must have answered. A router may differ in two
// ways: it may refuse keys whose order it cannot keep, and of a statement's violations it may report any.
func (p *pair) expect(s statement, routed error, tally *tally) (answer, error) {
	got, _ := errors.AsType[*pgconn.PgError](routed)
	if got != nil && got.Code == sqlstate.Unsupported && strings.Contains(got.Message, "the order of foreign keys") {
		tally.refused++
		p.t.Log(s.sql, ": ", got.Message)
		_, _ = p.ask(p.plain, statement{sql: "SELECT 1/0"}) // fails the transaction here too
		return answer{Error: got.Code}, nil
	}
	hidden := isViolation(got) && s.sql != "COMMIT" && p.hasHiddenViolation(s, got)
	want, err := p.ask(p.plain, s)
	if hidden && err != nil {
		tally.otherViolation++
		want.Error = got.Code
	}
	return want, err
}

func isViolation(e *pgconn.PgError) bool { return e != nil && strings.HasPrefix(e.Code, "23") }

// hasHiddenViolation says whether PostgreSQL reports another kind of violation, and comes to this one once the constraints
// that it reports first are lifted. It leaves no trace.
func (p *pair) hasHiddenViolation(s statement, sought *pgconn.PgError) bool {
	do := func(sql string) {
		_, err := p.plain.Exec(p.t.Context(), sql).ReadAll()
		require.NoError(p.t, err, sql)
	}
	begin, undo, alone := "SAVEPOINT probe", "ROLLBACK TO probe; RELEASE probe", p.plain.TxStatus() == 'I'
	if alone {
		begin, undo = "BEGIN", "ROLLBACK"
	}
	do(begin)
	defer do(undo)
	for lifted := range 20 {
		do("SAVEPOINT attempt")
		_, err := p.ask(p.plain, s)
		if err == nil && alone {
			_, err = p.ask(p.plain, statement{sql: "SET CONSTRAINTS ALL IMMEDIATE"})
		}
		found, _ := errors.AsType[*pgconn.PgError](err)
		switch {
		case !isViolation(found), lifted == 0 && found.Code == sought.Code:
			return false
		case found.Code == sought.Code && found.TableName == sought.TableName && found.ConstraintName == sought.ConstraintName:
			return true
		}
		do("ROLLBACK TO attempt; " + lift(found))
	}
	return false
}

// lift switches off one constraint and no action that succeeds. It edits the catalog, because ALTER TABLE refuses a table
// that has deferred checks.
func lift(v *pgconn.PgError) string {
	const reload = `; UPDATE pg_class SET relname = relname WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'p')`
	switch v.Code {
	case "23502":
		return fmt.Sprintf(`UPDATE pg_attribute SET attnotnull = false WHERE attrelid = '%s'::regclass AND attname = '%s'`, v.TableName, v.ColumnName) + reload
	case "23505":
		return fmt.Sprintf(`UPDATE pg_index SET indisready = false WHERE indexrelid = '%s'::regclass`, v.ConstraintName) + reload
	}
	side := `check`
	if strings.HasPrefix(v.Message, "update or delete") {
		side = `noaction|restrict|setdefault`
	}
	return fmt.Sprintf(`UPDATE pg_trigger SET tgenabled = 'D' WHERE tgfoid::regproc::text ~ '%s'
		AND tgconstraint IN (SELECT oid FROM pg_constraint WHERE conname = '%s')`, side, v.ConstraintName) + reload
}
