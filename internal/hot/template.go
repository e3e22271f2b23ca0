// Package hot takes the locks on much-updated counter rows out of the clients' hands.
//
// A row that every order updates stays locked from the UPDATE to the commit, across all the client's round trips.
// So a router answers such an update from a lock-free probe and defers it, with the plain inserts that go with it.
// At commit these statements, which are their stores' whole parts of the transaction, run in a batch with other
// transactions' parts and their decisions. One lock hold and one cross-store commit then serve many.
//
// Nothing rests on the probe. Every deferred statement runs as the client wrote it, under its user and settings, and a
// transaction whose statement turns out otherwise than answered is left out of the batch. Deferring moves a statement
// past later ones of its transaction, so a router does it only while those cannot tell: see router/defer.go.
package hot

import (
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Template is what is known of a counter update or a plain insert, whose values are all parameters.
type Template struct {
	SQL       string
	ParamOIDs []uint32
	Table     *catalog.Relation
	Returns   bool
	Obstacle  string // why it cannot be deferred, if it cannot
	Recipe    string // encoded; empty for an insert that cannot be merged with others

	Key   []int  // of an update: the parameters that pick its row, counted from 0
	Probe string // of an update: see PrepareUpdate

	Tag     string   // of an insert
	Draw    *Draw    // of an insert: see writeDraw
	Parents []Parent // of an insert: those that stand-ins guard

	// Companion is the hot table whose update the insert has been seen ahead of.
	Companion atomic.Pointer[catalog.Relation]

	plan       *analyze.Plan
	key        *catalog.UniqueKey
	keyTerms   []*pg.Node
	insert     *pg.InsertStmt
	provides   []Parent // the keys of parents that it inserts
	update     *pg.UpdateStmt
	counters   []string
	waste      atomic.Int32
	debt       atomic.Int32 // raised by each failure, and lowered by each commit
	restUntil  atomic.Int64
	doubtUntil atomic.Int64
}

// Parent says which parameters make up an inserted row's foreign key.
type Parent struct {
	Key    *catalog.ForeignKey
	Params []int
}

// IsUpdate tells a counter update from an insert.
func (t *Template) IsUpdate() bool { return t.update != nil }

// Recognize returns nil unless sql adds to columns of one row, picked by a unique key, or inserts a list of values.
func Recognize(sql string, plan *analyze.Plan, cat *catalog.Catalog) *Template {
	parsed, err := analyze.Parse(sql)
	if err != nil || len(parsed) != 1 {
		return nil
	}
	t := &Template{SQL: sql, plan: plan}
	target := func(name *pg.RangeVar) bool {
		t.Table = cat.Lookup(plan.Path, name.GetSchemaname(), name.GetRelname())
		return t.Table != nil && (t.Table.Kind == catalog.Table || t.Table.Kind == catalog.PartitionedTable)
	}
	update, insert := parsed[0].GetStmt().GetUpdateStmt(), parsed[0].GetStmt().GetInsertStmt()
	switch {
	case update != nil && target(update.GetRelation()) && t.readUpdate(update):
		t.checkUpdate(plan)
		t.checkTable(plan, catalog.Update)
	case insert != nil && plan.Blind && target(insert.GetRelation()) && t.readInsert(insert):
		t.checkTable(plan, catalog.Insert)
		t.Block(plan.Notes && hidesKeys(t.Table.Root), "a trigger or a partition can make a write that a foreign key between stores must check")
		if table, known := companions.Get(sql); known {
			t.Companion.Store(cat.Lookup(plan.Path, table[0], table[1]))
		}
	default:
		return nil
	}
	return t
}

// companions outlives the templates, which a schema change discards. The orders that have piled up behind that change
// must not each find out anew that their inserts belong in a batch.
var companions = newMemo[string, [2]string]()

// Precedes notes that the insert has been seen ahead of an update of the table.
func (t *Template) Precedes(table *catalog.Relation) {
	if t.Companion.Swap(table) != table {
		companions.Add(t.SQL, [2]string{table.Schema, table.Name})
	}
}

// Block notes an obstacle, unless there is one already.
func (t *Template) Block(when bool, obstacle string) {
	if when && t.Obstacle == "" {
		t.Obstacle = obstacle
	}
}

func (t *Template) readUpdate(u *pg.UpdateStmt) bool {
	t.update, t.Returns = u, len(u.GetReturningList()) > 0
	for _, item := range u.GetTargetList() {
		set := item.GetResTarget()
		if column := t.Table.Column(set.GetName()); column != nil && column.Category == "N" && addsTo(set.GetVal(), column.Name) {
			t.counters = append(t.counters, column.Name)
		}
	}
	equal, terms := map[string]int{}, map[string]*pg.Node{}
	for _, term := range conjuncts(u.GetWhereClause()) {
		if left, right, ok := operands(term, "="); ok {
			for _, sides := range [][2]*pg.Node{{left, right}, {right, left}} {
				if n, ok := parameter(sides[1]); ok {
					equal[columnName(sides[0])], terms[columnName(sides[0])] = n, term
				}
			}
		}
	}
	for _, key := range t.Table.UniqueKeys {
		if key.Plain && t.Key == nil && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { _, ok := equal[c.Name]; return !ok }) {
			t.key = key
			for _, c := range key.Columns {
				t.Key, t.keyTerms = append(t.Key, equal[c.Name]), append(t.keyTerms, terms[c.Name])
			}
		}
	}
	return t.counters != nil && t.Key != nil
}

func (t *Template) checkUpdate(plan *analyze.Plan) {
	u := t.update
	t.Block(u.GetWithClause() != nil || len(u.GetFromClause()) > 0 || !isPlain(u.GetWhereClause()), "it has more than plain expressions")
	t.Block(len(plan.Reads) != 1 || len(plan.Locks) > 0, "it reads another table, perhaps in a trigger")
	t.Block(len(plan.Sequences) > 0 || plan.Notes, "it uses a sequence or a foreign key between stores")
	for _, item := range u.GetTargetList() {
		set := item.GetResTarget()
		column := t.Table.Column(set.GetName())
		t.Block(len(set.GetIndirection()) > 0 || !isPlain(set.GetVal()), "it has more than plain expressions")
		t.Block(slices.ContainsFunc(t.Table.UniqueKeys, func(k *catalog.UniqueKey) bool { return slices.Contains(k.Columns, column) }) ||
			slices.ContainsFunc(t.Table.ForeignKeys, func(k *catalog.ForeignKey) bool { return slices.Contains(k.ChildColumns, column) }),
			"it changes a key")
	}
}

func (t *Template) readInsert(in *pg.InsertStmt) bool {
	source := in.GetSelectStmt().GetSelectStmt()
	rows := source.GetValuesLists()
	if len(rows) == 0 || in.GetOnConflictClause() != nil || in.GetWithClause() != nil || source.GetLimitCount() != nil || source.GetLimitOffset() != nil {
		return false
	}
	t.insert = in
	t.Tag, t.Returns = fmt.Sprintf("INSERT 0 %d", len(rows)), len(in.GetReturningList()) > 0
	var names []string
	for _, c := range in.GetCols() {
		names = append(names, c.GetResTarget().GetName())
	}
	if names == nil {
		for _, c := range t.Table.Columns {
			names = append(names, c.Name)
		}
	}
	for _, row := range rows {
		t.Block(!isPlain(row), "it has more than plain expressions")
		for _, key := range t.Table.Root.ReferencedBy {
			if params := paramsOf(key.ParentColumns, names, row); key.StandIn && params != nil && comparesAsText(key) && !hasInsertTriggers(t.Table.Root) {
				t.provides = append(t.provides, Parent{key, params})
			}
		}
	}
	for _, key := range t.Table.Root.ForeignKeys {
		t.Block(key.Deferrable, "its table has a deferrable constraint")
		for _, row := range rows {
			if key.StandIn {
				params := paramsOf(key.ChildColumns, names, row)
				t.Block(params == nil, "a foreign key between stores gets its value from a default or an expression")
				t.Parents = append(t.Parents, Parent{key, params})
			}
		}
	}
	return true
}

// hidesKeys says whether an insert can need a parent that the statement's values and the root's keys do not name.
func hidesKeys(r *catalog.Relation) bool {
	return hasInsertTriggers(r) || slices.ContainsFunc(r.Children, hasStandIns)
}

func hasStandIns(r *catalog.Relation) bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k *catalog.ForeignKey) bool { return k.StandIn }) || slices.ContainsFunc(r.Children, hasStandIns)
}

// paramsOf returns the parameters that a row of values gives to columns, or nil unless each column has one.
func paramsOf(columns []*catalog.Column, names []string, row *pg.Node) (params []int) {
	values := row.GetList().GetItems()
	for _, c := range columns {
		i := slices.Index(names, c.Name)
		if i < 0 || i >= len(values) || values[i].GetParamRef() == nil {
			return nil
		}
		params = append(params, int(values[i].GetParamRef().GetNumber())-1)
	}
	return params
}

// comparesAsText says whether the same text always makes the same value at both ends of a key.
func comparesAsText(key *catalog.ForeignKey) bool {
	for i, parent := range key.ParentColumns {
		a, b := parent.TypeOID, key.ChildColumns[i].TypeOID
		integers := slices.Contains(integerTypes, a) && slices.Contains(integerTypes, b)
		if !integers && (a != b || a != pgtype.UUIDOID && a != pgtype.TextOID) {
			return false
		}
	}
	return true
}

var (
	skipsRow = regexp.MustCompile(`(?i)\breturn\s+null\b`)
	speaks   = regexp.MustCompile(`(?i)\braise\s+(notice|info|warning)\b`)
)

// checkTable looks for whatever could tell the batch's transaction from the client's own.
func (t *Template) checkTable(plan *analyze.Plan, event catalog.Event) {
	t.Block(plan.Opaque || plan.SessionState || plan.Advisory || plan.Notifies || plan.LastValue || plan.Unknown || plan.Temp,
		"it runs code that the router cannot see through, or that uses the session")
	t.Block(len(plan.Writes) != 1, "a trigger writes another table")
	t.Block(t.Table.RowSecurity || t.Table.HasRules, "its table has row security or rules")
	t.Block(slices.ContainsFunc(t.Table.UniqueKeys, func(k *catalog.UniqueKey) bool { return k.Deferrable }), "its table has a deferrable constraint")
	for _, trigger := range t.Table.Triggers {
		if trigger.Events&event != 0 {
			source := trigger.Function.Source
			t.Block(trigger.Deferrable || speaks.MatchString(source) || trigger.Before && trigger.Row && skipsRow.MatchString(source),
				"trigger "+trigger.Name+" is deferrable, sends notices or may skip the row")
		}
	}
}

func conjuncts(n *pg.Node) []*pg.Node {
	if n.GetBoolExpr().GetBoolop() != pg.BoolExprType_AND_EXPR {
		return []*pg.Node{n}
	}
	var all []*pg.Node
	for _, arg := range n.GetBoolExpr().GetArgs() {
		all = append(all, conjuncts(arg)...)
	}
	return all
}

func operands(n *pg.Node, operators ...string) (left, right *pg.Node, ok bool) {
	e := n.GetAExpr()
	_, name := analyze.SplitName(e.GetName())
	return e.GetLexpr(), e.GetRexpr(), e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && e.GetLexpr() != nil && slices.Contains(operators, name)
}

func columnName(n *pg.Node) string {
	_, name := analyze.SplitName(n.GetColumnRef().GetFields())
	return name
}

func parameter(n *pg.Node) (index int, ok bool) {
	if cast := n.GetTypeCast(); cast != nil {
		n = cast.GetArg()
	}
	return int(n.GetParamRef().GetNumber()) - 1, n.GetParamRef() != nil
}

// addsTo says whether n is the column plus or minus something.
func addsTo(n *pg.Node, column string) bool {
	left, right, ok := operands(n, "+", "-")
	return ok && (isColumn(left, column) || isColumn(right, column))
}

// isColumn allows for ORMs, which wrap a counter in COALESCE.
func isColumn(n *pg.Node, column string) bool {
	if args := n.GetCoalesceExpr().GetArgs(); len(args) > 0 {
		n = args[0]
	}
	return columnName(n) == column
}

// isPlain says whether an expression depends only on its row, its parameters and the time.
func isPlain(n *pg.Node) bool {
	plain := true
	analyze.Walk(n, func(m proto.Message) bool {
		switch m := m.(type) {
		case *pg.FuncCall:
			_, name := analyze.SplitName(m.GetFuncname())
			plain = plain && slices.Contains([]string{"now", "abs", "timezone", "gen_random_uuid", "nextval"}, name)
		case *pg.SubLink, *pg.MultiAssignRef, *pg.CurrentOfExpr:
			plain = false
		}
		return plain
	})
	return plain
}
