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
	if err != nil {
		return false
	}
	clauses := analyze.Find[*pg.LockingClause](tree)
	if clauses == nil || slices.ContainsFunc(clauses, func(l *pg.LockingClause) bool { return l.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip }) {
		return false
	}
	query := tree.GetSelectStmt()
	if len(st.Reads) != 1 || len(query.GetFromClause()) != 1 || analyze.Find[*pg.SubLink](tree) != nil {
		return true
	}
	return tableOf(query.FromClause[0].GetRangeVar(), st, c) != st.Reads[0] ||
		!givesKey(query.WhereClause, st.Reads[0], pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_OP_ANY)
}

// HasOneSnapshot says whether a statement that is a whole transaction gives the same answer at REPEATABLE READ.
func HasOneSnapshot(p *analyze.Plan) bool {
	return !p.MayWrite && !p.Opaque && !p.Unknown && !p.State.AsksSetting && len(p.Rereads)+len(p.Writes)+len(p.Locks) == 0
}
