package join

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
)

// Under READ COMMITTED, a fetch takes its snapshot by opening a cursor during the cut. Procedures and direct clients commit past the
// gates, so all of a store's cursors are opened by one statement, whose STABLE functions share its snapshot.

// opening returns the call that opens a cursor for a query, in which each parameter has a cast. They become constants, so that the
// planner can hash a long list.
func (c *compiler) opening(cursor, sql string) string {
	tree, err := parseStatement(sql)
	c.fail(err)
	var values []string
	places := map[int]int{}
	for _, cast := range paramCasts(tree) {
		values = append(values, c.textOf(cast))
		places[int(cast.Arg.GetParamRef().Number)] = len(values)
	}
	form := analyze.ReplaceParams(strings.ReplaceAll(sql, "%", "%%"), func(number int) string { return fmt.Sprintf("%%%d$L", places[number]) })
	return fmt.Sprintf("cleave.open_cursor(%s, pg_catalog.format(%s, VARIADIC ARRAY[%s]::pg_catalog.text[]), NULL)",
		literal.Text(cursor), literal.Text(form), strings.Join(values, ", "))
}

func paramCasts(tree *pg.Node) (casts []*pg.TypeCast) {
	for _, cast := range find[*pg.TypeCast](tree) {
		if cast.Arg.GetParamRef() != nil {
			casts = append(casts, cast)
		}
	}
	return casts
}

// textOf prints a parameter with its cast, and fails for a value that would not read back the same.
func (c *compiler) textOf(cast *pg.TypeCast) string {
	value := c.printCast(cast)
	if schema, name := analyze.SplitName(cast.TypeName.Names); isCarrier(name) && (schema == "" || schema == "pg_catalog") {
		return "cleave.exact_text(" + value + ")"
	}
	_, typ, _ := strings.Cut(value, "::")
	return fmt.Sprintf("cleave.checked_text(%s, (SELECT cleave.misprints(pg_catalog.pg_typeof(NULL::%s))))", value, typ)
}

func (c *compiler) printCast(cast *pg.TypeCast) string {
	sql, err := analyze.PrintExpression(&pg.Node{Node: &pg.Node_TypeCast{TypeCast: cast}})
	c.fail(err)
	return sql
}

// ownExtras differ between fetches, so an opening has them once more for each.
var ownExtras = []extra{allowanceParam, turnParam, proofParam}

// writeOpenings joins the fetches' calls into a statement for each store.
func (c *compiler) writeOpenings(p *plan) {
	calls := map[int][]string{}
	for scan, f := range p.fetches {
		if f == nil || !f.onCut {
			continue
		}
		calls[f.store] = append(calls[f.store], analyze.ReplaceParams(strings.TrimPrefix(f.query.sql, "SELECT "), func(number int) string {
			if i := slices.IndexFunc(ownExtras, func(e extra) bool { return c.number(e) == number }); i >= 0 {
				number = c.number(extras) + len(ownExtras)*scan + i
			}
			return fmt.Sprint("$", number)
		}))
	}
	if p.steady != nil {
		calls[p.home] = append(calls[p.home], c.steadyOpening(p))
	}
	p.openings = map[int]statement{}
	for store, list := range calls {
		p.openings[store] = c.statement("SELECT " + strings.Join(list, ", "))
	}
}

// declare opens the cursors.
func (r *runner) declare(ctx context.Context, p *plan) error {
	pipelines := r.closings(p, 0)
	for store, opening := range p.openings {
		q := r.bind(opening, nil)
		for scan := range r.fetched {
			values := r.extrasOf(&r.fetched[scan])
			for _, e := range ownExtras {
				q.Append(values[e], pgtype.TextOID, textFormat)
			}
		}
		pipelineTo(pipelines, store).Queue(q, nil)
	}
	err := r.send(ctx, pipelines)
	r.declared, r.steadyOpen = err == nil, p.steady != nil
	return err
}
