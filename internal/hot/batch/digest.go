package batch

import (
	"fmt"
	"slices"
	"strconv"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
)

// digestQuery returns a table's digest and the number of its last column. It follows a lock on that table.
//
// To work the digest out takes longer than a small batch's rows do. So the query keeps it in its plan, which PostgreSQL drops when the table
// changes. Only the functions and types that it uses can change apart from it.
func digestQuery(t shape.Target) wire.Query {
	return wire.Text(fmt.Sprintf(`SELECT CASE WHEN planned[1] = $1 AND (planned[3] = '{}' OR planned[4] = cleave.versions_of(planned[3]::oid[]))
		THEN $1 ELSE cleave.table_digest(%[1]s::regclass, %[2]d) END, planned[2] FROM cleave.planned_digest(%[1]s::regclass, %[2]d) planned`,
		literal.Text(t.Table), t.Width), t.Digest)
}

// checkDigest refuses the members that were rehearsed under another definition of a table.
func (sh *share) checkDigest(t shape.Target, r wire.Result) {
	columns, _ := strconv.Atoi(string(r.Rows[0][1]))
	for _, m := range sh.members {
		if string(r.Rows[0][0]) != t.Digest && m.uses(func(spec *shape.Spec) bool { return slices.Contains(spec.Targets(), t) }) ||
			slices.ContainsFunc(m.Deferred.Steps, func(step Step) bool { return step.Columns != columns && m.specs[step.Spec].Target == t }) {
			m.refuse(fmt.Sprintf("The definition of %s has changed.", t.Table))
		}
	}
}
