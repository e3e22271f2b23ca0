package routine

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// PostgreSQL takes a statement's rows one by one, and stops at the first error. A router takes each step for all the rows. So an error
// stands only once the steps that PostgreSQL would have taken ahead of it have been taken. The router rolls back to a savepoint, and
// takes them then. Where it cannot, the error is ErrUnordered.

// ErrUnordered takes the place of an error that an earlier row's might have preceded.
func ErrUnordered(later error) error {
	e := unsupported.StoredCode.Errorf("code that uses several stores has failed, and a router cannot tell whether an earlier row would have failed first")
	e.Detail, e.Hint = later.Error(), "Write one row at a time, or keep the tables in one group."
	return e
}

// hasOneRow says whether a write is sure to have no more.
func hasOneRow(c *catalog.Catalog, path []string, tree *pg.Node) bool {
	target, plain := targetOf(tree)
	if !plain {
		return false
	}
	if insert := tree.GetInsertStmt(); insert != nil {
		return insert.SelectStmt == nil || len(insert.SelectStmt.GetSelectStmt().GetValuesLists()) == 1 &&
			!slices.ContainsFunc(analyze.Find[*pg.FuncCall](insert.SelectStmt), func(n *pg.FuncCall) bool {
				schema, name := analyze.SplitName(n.Funcname)
				return slices.ContainsFunc(c.Functions(path, schema, name), func(f *catalog.Function) bool { return f.ReturnsSet })
			})
	}
	fixed := slices.Concat(fixedColumns(tree.GetUpdateStmt().GetWhereClause()), fixedColumns(tree.GetDeleteStmt().GetWhereClause()))
	table := c.Lookup(path, target.Schemaname, target.Relname)
	return table != nil && (table.Children == nil || table.Kind == catalog.PartitionedTable) && slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool {
		return key.Plain && !key.Deferrable && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return !slices.Contains(fixed, c.Name) })
	})
}

// fixedColumns returns those that a condition holds to one value.
func fixedColumns(condition *pg.Node) (names []string) {
	if and := condition.GetBoolExpr(); and.GetBoolop() == pg.BoolExprType_AND_EXPR {
		for _, term := range and.Args {
			names = append(names, fixedColumns(term)...)
		}
	}
	if test := condition.GetAExpr(); test.GetKind() == pg.A_Expr_Kind_AEXPR_OP && slices.Equal(strs(test.Name), []string{"="}) {
		for _, sides := range [][2]*pg.Node{{test.Lexpr, test.Rexpr}, {test.Rexpr, test.Lexpr}} {
			if ref := sides[0].GetColumnRef(); ref != nil && len(analyze.Find[*pg.ColumnRef](sides[1]))+len(analyze.Find[*pg.FuncCall](sides[1])) == 0 {
				_, name := analyze.SplitName(ref.Fields)
				names = append(names, name)
			}
		}
	}
	return names
}

// checksAtEnd says whether a statement can fail after its last row, other than by an AFTER trigger.
func checksAtEnd(p *analyze.Plan) bool {
	return p.Keys != nil || slices.ContainsFunc(p.Writes, func(table *catalog.Relation) bool {
		return slices.ContainsFunc(table.UniqueKeys, func(key *catalog.UniqueKey) bool { return key.Deferrable })
	})
}

// precedesChecks says whether a row's AFTER trigger may fire ahead of one of that row's own checks, which are triggers too.
func precedesChecks(p *analyze.Plan, name string) bool {
	return name < "RI_ConstraintTrigger" || cascades(p)
}

func cascades(p *analyze.Plan) bool { return len(cascadesOf(p.Changes)) > 0 }

// MayOweBefore says whether a statement from Handed could fail while its BEFORE triggers have yet to run for an earlier row, or that row to be stored.
func MayOweBefore(st analyze.Statement) bool { return !handedMemo(st).oneRow }

// MayOweAfter says whether it could fail while AFTER triggers that come first have yet to run.
func MayOweAfter(st analyze.Statement) bool { return handedMemo(st).owesAfter }

func owesAfter(p *analyze.Plan, oneRow bool) bool {
	return checksAtEnd(p) && slices.ContainsFunc(p.Handed, func(t analyze.Trigger) bool {
		return !t.Before && (t.Row && (!oneRow || precedesChecks(p, t.Name)) || cascades(p))
	})
}

// BeforeTriggers returns the plans of those that a statement leaves to the router.
func BeforeTriggers(c *analyze.Cache, p *analyze.Plan) (plans []*analyze.Plan) {
	for _, t := range p.Handed {
		if t.Before {
			plans = append(plans, c.Routine(t.Function, p.Path))
		}
	}
	return plans
}

// AheadOfChecks returns a statement's events without those that are sure to follow all its checks.
func AheadOfChecks(p *analyze.Plan, events []Event) []Event {
	var last *Event
	for i, e := range slices.Backward(events) {
		if e.Before {
			continue
		}
		t, known := triggerOf(p, e)
		if !known {
			return events[:i+1]
		}
		if t.Row && last == nil {
			last = &events[i]
		}
		if cascades(p) || t.Row && (precedesChecks(p, t.Name) || !sameText(e.Old, last.Old) || !sameText(e.New, last.New)) {
			return events[:i+1]
		}
	}
	return nil
}

func sameText(a, b *string) bool { return a == b || a != nil && b != nil && *a == *b }

// NeedsRows says whether an event's trigger could tell that its statement has been rolled back.
func NeedsRows(c *analyze.Cache, p *analyze.Plan, e Event) bool {
	t, known := triggerOf(p, e)
	if !known {
		return true
	}
	does := c.Routine(t.Function, p.Path)
	written := slices.Clone(p.Writes)
	for _, change := range cascadesOf(p.Changes) {
		written = append(written, change.Table.Root)
	}
	return slices.ContainsFunc(written, func(table *catalog.Relation) bool {
		return slices.Contains(tablesOf(does), table) ||
			slices.ContainsFunc(does.Keys, func(key *catalog.ForeignKey) bool { return looksForRows(does, key, table, nil) })
	})
}

// countedSQL returns a write whose every row tells the router that it has been stored, or "" if there is only one. PL/pgSQL stops a write
// with RETURNING INTO at its second.
func (w *writer) countedSQL(tree *pg.Node) string {
	if hasOneRow(w.catalog, w.path, tree) {
		return ""
	}
	var results *[]*pg.Node
	switch n := analyze.Unwrap(tree).(type) {
	case *pg.InsertStmt:
		results = &n.ReturningList
	case *pg.UpdateStmt:
		results = &n.ReturningList
	case *pg.DeleteStmt:
		results = &n.ReturningList
	case *pg.MergeStmt:
		results = &n.ReturningList
	default:
		return ""
	}
	note := pg.MakeFuncCallNode([]*pg.Node{pg.MakeStrNode("cleave"), pg.MakeStrNode("note_row")}, nil, 0)
	defer func(own []*pg.Node) { *results = own }(*results)
	*results = append(slices.Clip(*results), pg.MakeResTargetNodeWithVal(note, 0))
	return w.print(tree)
}

func errTooManyRows() error {
	e := sqlstate.Errorf("P0003", "query returned more than one row")
	e.Hint = "Make sure the query returns a single row, or use LIMIT 1."
	return e
}

// send runs a call. It returns the count that a handler is given with its error.
func (r *run) send(c *call, values []value) (_ Answer, failed string, _ error) {
	if c.counted == "" {
		a, err := r.session.Call(r.bound(c.sql, values))
		return a, failedCount, err
	}
	a, stored, err := r.session.Counted(r.bound(c.counted, values))
	switch {
	case err == nil:
		a.Columns = a.Columns[:len(a.Columns)-1]
		for i := range a.Rows {
			a.Rows[i] = a.Rows[i][:len(a.Columns)]
		}
		return a, failedCount, nil
	case stored < 2 || r.session.Catch(err) == nil:
		return a, failedCount, err
	case c.failsLate:
		return a, failedCount, ErrUnordered(err)
	}
	return a, stoppedCount, errTooManyRows() // it has failed only where PostgreSQL would not have come
}
