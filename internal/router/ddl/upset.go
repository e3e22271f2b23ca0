package ddl

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// cleave's guards and event triggers let another session's schema change fail a statement with an internal error, where one
// PostgreSQL would hardly ever do so. Such a statement has been upset, and runs again.

// upsetTries is how often that may happen before the client hears of it.
const upsetTries = 10

func upset(statement *pg.Node, err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || !strings.HasPrefix(e.Code, "XX") {
		return false
	}
	// It had to open a placeholder anew while its own change to the catalog was half made, and the guard showed it that half.
	// See catalogedit/schema/24_direct_reads.sql.
	tripped := strings.HasPrefix(e.Where, `SQL function "cleave_own_handler_`)
	// A concurrent index build lets go of its table before its event triggers run, and so long before it commits its row of the catalog.
	collided := strings.HasPrefix(e.Routine, "simple_heap_") && e.Where == "" && locksItsTable(statement)
	return tripped || collided
}

// locksItsTable says whether a statement may change a table's indexes, and waits for the table first.
func locksItsTable(n *pg.Node) bool {
	dropped := []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_MATVIEW, pg.ObjectType_OBJECT_SCHEMA}
	return n.GetAlterTableStmt() != nil || n.GetIndexStmt() != nil || slices.Contains(dropped, n.GetDropStmt().GetRemoveType()) ||
		n.GetTruncateStmt() != nil || n.GetVacuumStmt() != nil || n.GetClusterStmt() != nil || n.GetReindexStmt() != nil
}

// ExplainUpset is for a statement that the router does not run again.
func ExplainUpset(r *state.Request, err error) error {
	if strings.HasPrefix(sqlstate.Of(err), "XX") {
		if tree, _ := r.Tree(); upset(tree, err) { // it has been parsed before
			return sqlstate.Errorf(sqlstate.Retry, "another schema change got in this one's way: %v", err)
		}
	}
	return err
}

// runUntilNotUpset runs a statement that commits by itself. An index is half made only before its first commit, so it has left nothing.
func (d *Runner) runUntilNotUpset(p *txn.Participant, r *state.Request) (string, error) {
	tree, _ := r.Tree() // it has been parsed before
	for try, start := 1, d.Out.Mark(); ; try++ {
		tag, err := d.executor.RunSelfCommitting(p, r)
		if !upset(tree, err) || try == upsetTries || !d.Out.Retract(start) {
			return tag, ExplainUpset(r, err)
		}
	}
}
