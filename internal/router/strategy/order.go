package strategy

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// LocksByScan says whether a query locks rows that it does not find by a unique key, so that its snapshot decides which they are.
// SKIP LOCKED does not count: it may leave any row out.
func LocksByScan(st analyze.Statement, c *catalog.Catalog) bool {
	tree, err := st.Tree()
	return err == nil && analyze.Find[*pg.LockingClause](tree) != nil && !skipsLocked(tree) && KeysOf(st, c) == nil
}

func skipsLocked(tree *pg.Node) bool {
	return slices.ContainsFunc(analyze.Find[*pg.LockingClause](tree), func(l *pg.LockingClause) bool { return l.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip })
}

// HasOneSnapshot says whether a statement that is a whole transaction gives the same answer at REPEATABLE READ.
func HasOneSnapshot(p *analyze.Plan) bool {
	return !p.MayWrite && !p.Opaque && !p.Unknown && !p.State.AsksSetting && len(p.Rereads)+len(p.Writes)+len(p.Locks) == 0
}
