package join

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// writeFinal rewrites the client's statement to run at home.
func (c *compiler) writeFinal(p *plan) {
	var slots []slot
	source := c.asParams(&slots)
	if c.tree.GetCopyStmt() != nil { // takes no parameters
		source = c.asSettings(&p.setters)
	}
	for _, g := range c.groupings {
		c.spellOut(g)
	}
	slotsOf := map[*scan]*[]slot{} // by sealed view
	for _, s := range c.scans {
		if s.definition != nil {
			slotsOf[s] = new([]slot)
		}
	}
	for _, s := range c.scans {
		if s.definition != nil { // it comes after the scans within it
			c.addFetch(p, s, c.viewFetch(s, *slotsOf[s]))
		}
		switch {
		case !s.shipped || s.live:
			continue
		case s.within != nil:
			c.replace(s, c.asParams(slotsOf[s.within]))
		default:
			if c.replace(s, source); p.steady != nil {
				c.requireSteady(s.node)
			}
		}
		s.dropSettled()
	}
	for _, g := range c.groupings {
		c.presort(g)
	}
	for _, r := range c.rechecks {
		if c.Cut != nil {
			c.recheck(r, source)
		} else {
			c.spareUnfetched(r, source)
			c.keepToTops(r, source)
		}
	}
	if c.err != nil {
		return
	}
	c.castOwnTypes()
	sql, err := analyze.Print(c.tree)
	if err != nil {
		c.fail(refusal(unsupported.Syntax, hintOneStore, "this statement over %s cannot be rewritten to span stores: %v", names(c.tables()), err))
		return
	}
	p.final = c.statement(sql, slots...)
	p.final.types = c.paramOIDs
	c.checkAtHome(sql, p.home)
	c.writeEnough(p, source, &slots)
	p.admit, p.alike = c.checks, c.alike
	for _, v := range c.views {
		var columns []string
		for _, col := range v.view.Columns {
			if v.used[col] {
				columns = append(columns, literal.Text(col.Name))
			}
		}
		sql := "SELECT cleave.admit_to_view(cleave.relation($1, $2), ARRAY[" + strings.Join(columns, ", ") + "]::pg_catalog.text[], $3, $4)"
		p.admit = append(p.admit, wire.Text(sql, v.view.Schema, v.view.Name, v.reader, v.runsAs))
	}
}

// castOwnTypes spells out the parameters' types that no OID can name in every store. The place that gave one its type may have gone to a fetch.
func (c *compiler) castOwnTypes() {
	typeOf := func(n *pg.Node) string {
		if i := int(n.GetParamRef().GetNumber()) - 1; i >= 0 && i < len(c.paramTypes) && strings.Contains(c.paramTypes[i], ".") {
			return c.paramTypes[i]
		}
		return ""
	}
	for _, target := range find[*pg.ResTarget](c.tree) {
		value := target.Val
		for value.GetCollateClause() != nil {
			value = value.GetCollateClause().Arg
		}
		if target.Name == "" && typeOf(value) != "" {
			target.Name = "?column?" // and not the type's
		}
	}
	analyze.Replace(c.tree, func(n *pg.Node) *pg.Node {
		if typeOf(n) == "" {
			return nil
		}
		cast, err := analyze.ParseExpression(fmt.Sprintf("$%d::%s", n.GetParamRef().Number, typeOf(n)))
		c.fail(err)
		return cast
	})
}

func (c *compiler) replace(s *scan, source arraySource) {
	if s.systemColumn != "" && !s.live {
		c.fail(refusal(unsupported.Storage, "Use the table's key in its place.",
			"system column %s of %s cannot be read in a statement that spans stores", s.systemColumn, s.table))
	}
	c.refuseInspection(s)
	c.refuseUnroundedWrite(s)
	tree, err := parseStatement("SELECT FROM " + s.standIn(source))
	if c.fail(err); err == nil {
		s.node.Node = tree.GetSelectStmt().FromClause[0].Node
	}
}

// dropSettled takes the scan's filters out of the statement. The planner would expect them to leave one row, and
// choose a nested loop.
func (s *scan) dropSettled() {
	for _, condition := range s.settled {
		condition.Node = &pg.Node_AConst{AConst: &pg.A_Const{Val: &pg.A_Const_Boolval{Boolval: &pg.Boolean{Boolval: true}}}}
	}
}

// checkAtHome refuses a statement whose triggers, rules or policies still need another store.
func (c *compiler) checkAtHome(sql string, home int) {
	away := slices.DeleteFunc(slices.Clone(c.analyze(sql).Reads), func(r *catalog.Relation) bool { return c.Owner(r) == home })
	if len(away) > 0 {
		c.fail(refusal(unsupported.StoredCode, hintOneStore, "a trigger, rule, policy or function behind this statement over %s reads another store's %s",
			names(c.tables()), names(away)))
	}
}
