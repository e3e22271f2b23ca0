package batch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// digestQuery returns a table's digest and the number of its last column. It follows a lock on that table.
func digestQuery(t shape.Target) wire.Query {
	matches, from := PlannedDigest(t, literal.Text(t.Digest))
	return wire.Query{SQL: fmt.Sprintf(`SELECT CASE WHEN %s THEN %s ELSE cleave.table_digest(%s::regclass, %d) END, planned[2] FROM %s`,
		matches, literal.Text(t.Digest), literal.Text(t.Table), t.Width, from)}
}

// PlannedDigest returns a condition under which a table surely has a digest, and what its query must select from.
//
// To work the digest out takes longer than a small batch's rows do. So the query keeps it in its plan, which PostgreSQL drops when the table
// changes. Only the functions and types that it uses can change apart from it.
func PlannedDigest(t shape.Target, digest string) (matches, from string) {
	const is = " OPERATOR(pg_catalog.=) "
	return "planned[1]" + is + digest + " AND (planned[3]" + is + "'{}' OR planned[4]" + is + "cleave.versions_of(planned[3]::pg_catalog.oid[]))",
		fmt.Sprintf("cleave.planned_digest(%s::pg_catalog.regclass, %d) planned", literal.Text(t.Table), t.Width)
}

// checkDigest refuses the members that were rehearsed under another definition of a table.
func (sh *share) checkDigest(t shape.Target, r wire.Result) {
	columns, _ := strconv.Atoi(string(r.Rows[0][1]))
	for _, m := range sh.members {
		if string(r.Rows[0][0]) != t.Digest && m.uses(func(spec *shape.Spec) bool { return slices.Contains(spec.Targets(), t) }) ||
			slices.ContainsFunc(m.Deferred.Steps, func(step Step) bool { return step.Columns != columns && m.specs[step.Spec].Target == t }) {
			m.refuse(fmt.Sprintf("The definition of %s has changed.", t.Table))
			m.reply.Code = Redefined
		}
	}
}

// checkDigestsAside is for a share that fires triggers, and whose connection therefore keeps no plan. It follows that share's locks.
func (sh *share) checkDigestsAside(ctx context.Context) error {
	g := sh.at.Last()
	if !g.Valid() || g.Run() != sh.server {
		return errNoPrimary
	}
	queries := &pgx.Batch{}
	queries.Queue(`SELECT cleave.begin_rehearsals('')`)
	var spoilt error
	for _, t := range slices.Concat(sh.targets, sh.logs) {
		queries.Queue(digestQuery(t).SQL).QueryRow(func(row pgx.Row) error {
			found := make([][]byte, 2)
			if err := row.Scan(&found[0], &found[1]); err != nil {
				return err
			}
			sh.mu.Lock()
			defer sh.mu.Unlock()
			if sh.checkDigest(t, wire.Result{Rows: [][][]byte{found}}); slices.ContainsFunc(sh.members, func(m *member) bool { return m.fate != pending }) {
				spoilt = errSpoilt
			}
			return nil
		})
	}
	err := g.Pool.SendBatch(ctx, queries).Close()
	return cmp.Or(err, spoilt)
}
