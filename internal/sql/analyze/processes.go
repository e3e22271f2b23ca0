package analyze

import (
	"cmp"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Outside the first store a session has two process ids: its own, which pg_backend_pid() gives, and that of its connection, which is
// in the store's views. A call gives the second only where it looks itself up, as in WHERE pid = pg_backend_pid(), which shows neither.
// Code that gets at the views' ids in any other way could tell the two apart. cleave.finds_itself must agree with this file.

var (
	processView     = regexp.MustCompile(`\bpg_(locks|stat_(activity|ssl|gssapi|progress_\w+))\b`)
	processFunction = regexp.MustCompile(`\bpg_(stat_get_(activity|backend_(idset|pid|io|wal)|progress_info)|lock_status|\w*blocking_pids|(cancel|terminate)_backend)\b`)
	quotedSelf      = regexp.MustCompile(`\b(where|and|or|on|not)[\s(]+(\w+\.)*pid\s*(=|<>|!=)\s*pg_backend_pid\(\)|count\(\*\)`)
	quotedPID       = regexp.MustCompile(`\bpid\b|[*%]|json`)
)

// processQuery is a query that has some of those views in its own FROM. A write's FROM or USING stands as a SELECT.
type processQuery struct {
	*pg.SelectStmt
	names      []string    // of the views
	sessions   []string    // those of them that are pg_stat_activity
	conditions []*pg.Node  // what AND, OR and NOT join, in its WHERE and its joins
	ties       [][2]string // each row of the first has the pid of the second, where "" is its own process
	renames    bool        // a column may be compared without being named
}

func processQueries(tree *pg.Node) (queries []processQuery) {
	Walk(tree, func(m message) bool {
		q := processQuery{SelectStmt: asQuery(m)}
		if q.from(q.GetFromClause()...); q.names != nil {
			q.where(q.WhereClause)
			q.tie(q.WhereClause, q.names)
			queries = append(queries, q)
		}
		return true
	})
	return queries
}

func asQuery(m message) *pg.SelectStmt {
	switch n := m.(type) {
	case *pg.SelectStmt:
		return n
	case *pg.UpdateStmt:
		return &pg.SelectStmt{FromClause: n.FromClause, WhereClause: n.WhereClause, TargetList: slices.Concat(n.TargetList, n.ReturningList)}
	case *pg.DeleteStmt:
		return &pg.SelectStmt{FromClause: n.UsingClause, WhereClause: n.WhereClause, TargetList: n.ReturningList}
	case *pg.MergeStmt:
		return &pg.SelectStmt{FromClause: []*pg.Node{n.SourceRelation}, TargetList: append([]*pg.Node{n.JoinCondition}, n.MergeWhenClauses...)}
	}
	return nil
}

func (q *processQuery) from(items ...*pg.Node) {
	for _, item := range items {
		if view := item.GetRangeVar(); processView.MatchString(view.GetRelname()) {
			q.names, q.renames = append(q.names, cmp.Or(view.Alias.GetAliasname(), view.Relname)), q.renames || view.Alias.GetColnames() != nil
			if view.Relname == activityView {
				q.sessions = append(q.sessions, q.names[len(q.names)-1])
			}
		} else if join := item.GetJoinExpr(); join != nil {
			first := len(q.names)
			q.from(join.Larg)
			second := len(q.names)
			q.from(join.Rarg)
			q.where(join.Quals)
			filtered := map[pg.JoinType][]string{pg.JoinType_JOIN_INNER: q.names[first:], pg.JoinType_JOIN_LEFT: q.names[second:], pg.JoinType_JOIN_RIGHT: q.names[first:second]}[join.Jointype]
			q.tie(join.Quals, filtered)
			byPID := join.IsNatural || slices.ContainsFunc(join.UsingClause, func(n *pg.Node) bool { return n.GetString_().GetSval() == "pid" })
			ofViews := processView.MatchString(join.Larg.GetRangeVar().GetRelname()) && processView.MatchString(join.Rarg.GetRangeVar().GetRelname())
			if q.renames = q.renames || byPID && !ofViews; byPID && ofViews {
				q.ties = append(q.ties, [2]string{q.names[first], q.names[second]}, [2]string{q.names[second], q.names[first]})
			}
		}
	}
}

func (q *processQuery) where(condition *pg.Node) {
	for _, part := range condition.GetBoolExpr().GetArgs() {
		q.where(part)
	}
	q.conditions = append(q.conditions, condition)
}

// tie notes the ids that a condition makes equal, for the views whose rows it filters.
func (q *processQuery) tie(condition *pg.Node, filtered []string) {
	if and := condition.GetBoolExpr(); and.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, part := range and.Args {
			q.tie(part, filtered)
		}
	}
	e := condition.GetAExpr()
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || e.Name[0].GetString_().GetSval() != "=" {
		return
	}
	owners := func(n *pg.Node) []string {
		switch view, column := SplitName(n.GetColumnRef().GetFields()); {
		case isOwnPID(n):
			return []string{""}
		case column != "pid":
			return nil
		case view == "": // only one has the column, unless they are joined by it
			return q.names
		default:
			return []string{view}
		}
	}
	for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
		for _, view := range owners(sides[0]) {
			if other := owners(sides[1]); other != nil && slices.Contains(filtered, view) {
				q.ties = append(q.ties, [2]string{view, other[0]})
			}
		}
	}
}

// findsOthers says whether a query may depend on which other sessions there are.
func (q processQuery) findsOthers() bool {
	own := map[string]bool{"": true}
	for range q.names {
		for _, tie := range q.ties {
			own[tie[0]] = own[tie[0]] || own[tie[1]]
		}
	}
	return slices.ContainsFunc(q.sessions, func(name string) bool { return !own[name] })
}

// hasPID says whether a column, or a whole row, may have an id of the views.
func (q *processQuery) hasPID(n *pg.Node) bool {
	fields := n.GetColumnRef().GetFields()
	if len(fields) == 0 || len(fields) > 1 && !slices.Contains(q.names, fields[len(fields)-2].GetString_().GetSval()) {
		return false
	}
	name := fields[len(fields)-1].GetString_().GetSval()
	return name == "" || name == "pid" || name == "leader_pid" || slices.Contains(q.names, name)
}

func isOwnPID(n *pg.Node) bool {
	_, name := SplitName(n.GetFuncCall().GetFuncname())
	return name == backendPID
}

// matched returns the operands of the conditions that compare an id of the views with another, or with the call.
func (q *processQuery) matched() (operands []*pg.Node) {
	column := func(n *pg.Node) bool { return q.hasPID(n) && ColumnName(n) == "pid" }
	for _, condition := range q.conditions {
		e := condition.GetAExpr()
		if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Contains([]string{"=", "<>"}, e.Name[0].GetString_().GetSval()) {
			continue
		}
		if column(e.Lexpr) && (column(e.Rexpr) || isOwnPID(e.Rexpr)) || isOwnPID(e.Lexpr) && column(e.Rexpr) {
			operands = append(operands, e.Lexpr, e.Rexpr)
		}
	}
	return operands
}

// SelfLookups returns the places where a statement's process finds itself in its store, with the calls of pg_backend_pid among them.
func SelfLookups(tree *pg.Node) (found []*pg.Node) {
	for _, q := range processQueries(tree) {
		found = append(found, q.matched()...)
	}
	for _, call := range Find[*pg.FuncCall](tree) {
		if signalsItself(call) {
			found = append(found, call.Args[0])
		}
	}
	return found
}

func signalsItself(call *pg.FuncCall) bool {
	_, name := SplitName(call.Funcname)
	return (name == "pg_cancel_backend" || name == "pg_terminate_backend" || name == "pg_blocking_pids") && call.Args != nil && isOwnPID(call.Args[0])
}

func seesPIDs(tree *pg.Node) bool {
	harmless := SelfLookups(tree)
	for _, link := range Find[*pg.SubLink](tree) {
		for _, target := range link.Subselect.GetSelectStmt().GetTargetList() {
			if link.SubLinkType == pg.SubLinkType_EXISTS_SUBLINK {
				harmless = append(harmless, target.GetResTarget().GetVal())
			}
		}
	}
	return slices.ContainsFunc(processQueries(tree), func(q processQuery) bool {
		return q.renames || slices.ContainsFunc(Find[*pg.Node](q.SelectStmt), func(n *pg.Node) bool { return q.hasPID(n) && !slices.Contains(harmless, n) })
	}) || slices.ContainsFunc(Find[*pg.FuncCall](tree), func(call *pg.FuncCall) bool {
		schema, name := SplitName(call.Funcname)
		return processFunction.MatchString(name) && !signalsItself(call) || schema == "cleave" && name == "signal" // as the router has rewritten it
	})
}

// quotesPIDs stands in for seesPIDs with the strings of dynamic SQL, in lower case.
func quotesPIDs(text string) bool {
	return processFunction.MatchString(text) || processView.MatchString(text) && quotedPID.MatchString(quotedSelf.ReplaceAllString(text, ""))
}

// hidesPIDs does so with a stored query, of which the catalog has only what it uses.
func hidesPIDs(d catalog.Dependencies) bool {
	return slices.ContainsFunc(d.Reads, func(r *catalog.Relation) bool { return r.System && processView.MatchString(r.Name) })
}
