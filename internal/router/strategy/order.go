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
	return err != nil || (st.StableReads() || analyze.Find[*pg.RangeVar](tree) != nil) &&
		!skipsLocked(tree) && KeysOf(st, c) == nil
}

// waitsForUpdates says whether a query has each row as its last writer left it. FOR KEY SHARE does not.
func waitsForUpdates(tree *pg.Node) bool {
	locks := analyze.Find[*pg.LockingClause](tree)
	return locks != nil && !slices.ContainsFunc(locks, func(l *pg.LockingClause) bool { return l.Strength < pg.LockClauseStrength_LCS_FORSHARE })
}

// BindsSnapshot says whether PostgreSQL takes a statement's snapshot at its Bind, as it does for a query that writes only in its functions,
// and whether any table is read under that snapshot.
func BindsSnapshot(st analyze.Statement) (binds, reads bool) {
	tree, err := st.Tree()
	writes := func(cte *pg.CommonTableExpr) bool { return cte.GetCtequery().GetSelectStmt() == nil }
	if err != nil || st.Kind != analyze.Select && st.Kind != analyze.Declare || slices.ContainsFunc(analyze.Find[*pg.CommonTableExpr](tree), writes) {
		return false, false
	}
	return true, st.StableReads() || analyze.Find[*pg.RangeVar](tree) != nil
}

func skipsLocked(tree *pg.Node) bool {
	return slices.ContainsFunc(analyze.Find[*pg.LockingClause](tree), func(l *pg.LockingClause) bool { return l.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip })
}

// HasOneSnapshot says whether a statement that is a whole transaction gives the same answer at REPEATABLE READ.
func HasOneSnapshot(p *analyze.Plan) bool {
	return !p.MayWrite && !p.Opaque && !p.Unknown && !p.State.AsksSetting && len(p.Rereads)+len(p.Writes)+len(p.Locks) == 0
}
