package join

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Under READ COMMITTED, the policies of a table that is written or locked run inside the final statement, later than the cut. That
// makes no difference if the tables which they read have not changed. So before it uses any fetched row, the statement proves that:
// by a digest of those tables on the cut and under its own snapshot, or by finding that another transaction has kept their writers out.

const steadyCursor = "cleave_join_steady"

// steadiness is what a plan must prove.
type steadiness struct {
	tables     []string
	betterHeld bool
}

// IsUnsteady says whether a final statement has failed that proof, before it had any effect but its statement triggers'.
func IsUnsteady(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.ConstraintName == "cleave_steady"
}

// findSteady comes before writeFinal.
func (c *compiler) findSteady(ctx context.Context, p *plan) error {
	if c.Cut == nil {
		return nil
	}
	var bound, tables []string
	unknown := false
	for _, root := range slices.Concat(c.Statement.Writes, c.Statement.Locks) {
		for _, table := range withPartitions(root) {
			reads, opaque := c.policyReads(table)
			if unknown = unknown || opaque; opaque || len(reads) > 0 {
				bound = append(bound, table.Qualified)
			}
			for _, read := range reads {
				tables = append(tables, read.Qualified)
			}
		}
	}
	if bound == nil {
		return nil
	}
	tables = slices.Compact(slices.Sorted(slices.Values(tables)))
	results, err := c.Stores.Exec(ctx, p.home, wire.Text(`SELECT cleave.is_better_held($1, $2)`, c.Token, literal.Array(tables)),
		wire.Text(`SELECT pg_catalog.bool_or(pg_catalog.row_security_active(cleave.relation(n[1], n[2])))
			FROM pg_catalog.unnest($1::pg_catalog.text[]) t, pg_catalog.parse_ident(t) n`, literal.Array(bound)))
	if err != nil {
		return err
	}
	throughView := contains(func(n *pg.RangeVar) bool { // whose owner's policies apply
		named := c.catalog.Lookup(c.path, n.Schemaname, n.Relname)
		return named != nil && named.Kind == catalog.View
	}, c.tree)
	switch {
	case !isTrue(results[1]) && !throughView:
	case unknown || c.Statement.Kind == analyze.Declare: // whose rows are judged as they are fetched, too late to start over
		return refusal(unsupported.Policy, hintRepeatable, "a policy of %s reads tables by dynamic SQL or for a cursor, and under READ COMMITTED would not see "+
			"the same moment as the other stores", strings.Join(bound, ", "))
	default:
		p.steady = &steadiness{tables, isTrue(results[0])}
	}
	return nil
}

func withPartitions(table *catalog.Relation) []*catalog.Relation {
	all := []*catalog.Relation{table}
	for i := 0; i < len(table.Children) && table.Kind == catalog.PartitionedTable; i++ {
		all = append(all, withPartitions(table.Children[i])...)
	}
	return all
}

// policyReads leaves out what volatile functions read, since PostgreSQL gives those snapshots of their own.
func (c *compiler) policyReads(table *catalog.Relation) (reads []*catalog.Relation, opaque bool) {
	if !table.RowSecurity {
		return nil, false
	}
	for _, r := range table.Policies.Reads {
		if !r.System {
			reads = append(reads, c.analyze("TABLE "+r.Qualified).Reads...)
		}
	}
	for _, f := range table.Policies.Functions {
		if !f.Builtin && !f.Volatile {
			routine := c.Cache.Routine(f, c.path)
			reads, opaque = append(reads, routine.Reads...), opaque || routine.Opaque
		}
	}
	return slices.DeleteFunc(reads, func(r *catalog.Relation) bool { return r.Kind == catalog.ForeignTable }), opaque
}

// requireSteady puts the proof ahead of the fetched rows in a scan's stand-in.
func (c *compiler) requireSteady(standIn *pg.Node) {
	proof, err := analyze.ParseExpression("(SELECT cleave.is_steady())")
	c.fail(err)
	for _, rows := range find[*pg.SelectStmt](standIn) {
		if from := rows.FromClause; len(from) == 1 && from[0].GetRangeFunction().GetAlias().GetAliasname() == "u" {
			rows.WhereClause = proof
		}
	}
}

// holdSteady comes before the cut. The tries take turns with the two proofs, since the writers may be kept out in vain.
func (r *runner) holdSteady(ctx context.Context, p *plan) {
	if p.steady != nil && p.steady.betterHeld == (r.Unsteady%2 == 0) {
		r.holder = r.Hold(ctx, p.home, p.steady.tables)
	}
}

// steadyOpening opens the digest's cursor on the cut.
func (c *compiler) steadyOpening(p *plan) string {
	return fmt.Sprintf("cleave.open_cursor('%s', 'SELECT cleave.expect_steady($1[1], $1[2]::pg_catalog.text[], NULL)', ARRAY[%s, %s])",
		steadyCursor, c.param(tokenParam, "pg_catalog.text"), literal.Text(literal.Array(p.steady.tables)))
}

// expectSteady follows the fetches.
func (r *runner) expectSteady(p *plan, to *wire.Batch) {
	if r.holder != "" {
		to.Queue(wire.Text(`SELECT cleave.expect_steady($1, $2, $3)`, r.Token, literal.Array(p.steady.tables), r.holder), nil)
	} else {
		to.Queue(wire.Query{SQL: "FETCH " + steadyCursor, Once: true}, nil)
	}
	to.Queue(wire.Text("CLOSE "+steadyCursor), nil)
	r.steadyOpen = false
}
