package join

import (
	"context"
	"slices"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
)

// Probe lets a read of one row by a unique key do without a barrier.
//
// A transaction that is visible anywhere is at least prepared everywhere. So if the key has a row, and no transaction
// that is under way has locked or changed it, then a barrier would find nothing to wait for that could change the answer.
// Nor would it for a row that the reader's own transaction has written.
type Probe struct {
	Query wire.Query // goes ahead of the statement
	// Holds says whether its result lets the statement's answer stand.
	Holds func(wire.Result) bool
}

// ProbeFor returns the probe for a statement that reads one table, or nil if it has none or they have been of no use.
// The statement returns one row at most, and no value in that row can make it fail.
func ProbeFor(ctx context.Context, r Request) (*Probe, error) {
	p, err := planProbe(ctx, &r)
	if p == nil {
		return nil, err
	}
	return &Probe{(&runner{Request: &r}).bind(p.final, nil), p.probeHolds}, nil
}

func (p *plan) probeHolds(result wire.Result) bool {
	holds := len(result.Rows) == 1 && isTrue(result)
	if !holds {
		p.misses.Add(1)
	} else if p.misses.Load() != 0 {
		p.misses.Store(0)
	}
	return holds
}

// planProbe returns nil if a statement has no probe that is of use.
func planProbe(ctx context.Context, r *Request) (*plan, error) {
	if len(r.Query.Params) < r.Statement.Params {
		return nil, nil
	}
	r.Query.SQL = r.Statement.SQL
	own := r.Query
	if r.generalize(); r.lists != nil {
		return nil, nil
	}
	plans, key := plansOf(r.Statement.Plan), r.key()+"probe"
	p, ok := plans.Get(key)
	if !ok || time.Since(p.made) > p.lifetime() {
		c := &compiler{Request: r, catalog: r.Cache.Catalog(), path: r.Statement.Path}
		s, err := c.onlyScan(ctx, own)
		if err != nil {
			return nil, err
		}
		p = &plan{made: time.Now()}
		if s == nil || !c.writeProbe(s, p) || c.err != nil || p.final.uses[c.number(clockParam)] {
			p.misses.Store(maxMisses)
		}
		plans.Add(key, p)
	}
	if p.misses.Load() >= maxMisses {
		return nil, nil
	}
	return p, nil
}

// writeProbe says whether each of the statement's conditions gives a column its value, and those cover a unique key.
func (c *compiler) writeProbe(s *scan, p *plan) bool {
	if len(s.values) != len(conjuncts(c.tree.GetSelectStmt().WhereClause)) || s.enforcedSQL() == "" {
		return false
	}
	p.final = c.statement("SELECT (" + madeHereSQL("t.xmin") + " OR " + quietSQL("t.xmax") + ") AND " + s.enforcedSQL() + s.selection(nil))
	return true
}

// onlyScan reports a mistake in the statement from the client's own text.
func (c *compiler) onlyScan(ctx context.Context, own wire.Query) (_ *scan, err error) {
	if c.tree, err = parseStatement(c.Query.SQL); err != nil || !c.isPointRead() {
		return nil, err
	}
	if _, err := c.Stores.ParamTypes(ctx, c.anyStore(), own); err != nil {
		return nil, err
	}
	if err := c.loadParamTypes(ctx); err != nil {
		return nil, withoutPosition(err)
	}
	c.query(&scope{}, c.tree, nil)
	if c.err != nil || len(c.scans) != 1 || !c.mayBeOptimistic() {
		return nil, nil
	}
	return c.scans[0], c.findAnonymous(ctx, c.scans[0])
}

// filtersOneTable says whether the statement is a query of those rows of its one table that its WHERE lets through.
func (c *compiler) filtersOneTable() bool {
	n := c.tree.GetSelectStmt()
	if n == nil || len(n.FromClause) != 1 || n.WhereClause == nil || n.WithClause != nil || n.IntoClause != nil || find[*pg.SubLink](c.tree) != nil {
		return false
	}
	from := n.FromClause[0].GetRangeVar()
	return from != nil && c.catalog.Lookup(c.path, from.Schemaname, from.Relname) == c.Statement.Reads[0]
}

// isPointRead says whether the statement selects plain columns of one table by nothing but equalities.
func (c *compiler) isPointRead() bool {
	n := c.tree.GetSelectStmt()
	if !c.filtersOneTable() || find[*pg.FuncCall](c.tree) != nil || n.HavingClause != nil ||
		len(slices.Concat(n.GroupClause, n.DistinctClause, n.LockingClause, n.WindowClause)) > 0 {
		return false
	}
	computed := func(node *pg.Node) bool {
		value := node.GetSortBy().GetNode()
		if target, ok := analyze.Unwrap(node).(*pg.ResTarget); ok {
			value = target.Val
		}
		return value.GetColumnRef() == nil && value.GetAConst() == nil && value.GetParamRef() == nil
	}
	return !slices.ContainsFunc(slices.Concat(n.TargetList, n.SortClause), computed) &&
		!slices.ContainsFunc(conjuncts(n.WhereClause), func(part *pg.Node) bool { return !isEquality(part.GetAExpr()) })
}

// madeHereSQL is true only if the row with this xmin was written by the running transaction.
func madeHereSQL(xmin string) string {
	return "coalesce(" + xmin + " = pg_catalog.pg_current_xact_id_if_assigned()::pg_catalog.xid, false)"
}

// quietSQL is true only if no transaction that is under way has locked or changed the row with this xmax.
func quietSQL(xmax string) string {
	return "CASE WHEN " + xmax + " = 0 THEN true ELSE cleave.has_ended(" + xmax + ") END"
}
