package shape

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/sql/analyze"
)

// An insert into a table with row security is deferred if its policies are plain: they read only the row, the role and custom settings.
//
// The rehearsal evaluates them, only to learn whether the statement must run at once for its error. PostgreSQL itself enforces them when
// the batch inserts the row, as the same role. Nothing looks behind a policy with another's rights. PostgreSQL also applies them to the rehearsal's own
// looks at the table, so its connection must have the settings that they read.

// Policy is one of row security's. An expression is empty if the policy has none for that purpose.
type Policy struct {
	Permissive    bool
	Roles         []uint32 // 0 is PUBLIC
	Admits, Shows string   // a new row; a stored one
}

// policies returns the condition that the role may both insert a row and see it, and an expression for each setting that it gives the Spec.
func (w *writer) policies(spec *Spec) (passes string, settings []string) {
	if spec.RowSecurity = w.table.RowSecurity; !spec.RowSecurity {
		return "", nil
	}
	earlier := len(w.query.Rereads)
	w.repeats = true
	admits, shows := w.combine(func(p Policy) string { return p.Admits }), w.combine(func(p Policy) string { return p.Shows })
	w.repeats = false
	read := slices.Compact(slices.Sorted(slices.Values(w.query.Rereads[earlier:])))
	w.block(slices.ContainsFunc(read, func(name string) bool { return !strings.Contains(name, ".") }), ErrPolicy)
	// Its casts and operators may heed any style. A batch's inserts keep its own search_path, which only current_schema could show.
	spec.Settings = slices.DeleteFunc(append(read, styles...), func(name string) bool { return name == "search_path" })
	for _, name := range spec.Settings {
		settings = append(settings, "pg_catalog.current_setting("+literal.Text(name)+", true)")
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.row_security_active(%s::pg_catalog.regclass) THEN pg_catalog.current_setting('row_security')::pg_catalog.bool AND %s AND %s ELSE true END",
		literal.Text(w.table.Table), admits, shows), settings
}

// combine returns the condition that one of the role's permissive policies holds, and all of its restrictive ones.
// It evaluates every permissive one, since PostgreSQL may come first to one that raises an error.
func (w *writer) combine(expression func(Policy) string) string {
	some, all := []string{"false"}, []string{"true"}
	for _, p := range w.table.Policies {
		if expression(p) == "" {
			continue
		}
		applies := []string{fmt.Sprint(slices.Contains(p.Roles, 0))}
		for _, role := range p.Roles {
			if role != 0 {
				applies = append(applies, fmt.Sprintf("pg_catalog.pg_has_role(%d::pg_catalog.oid, 'USAGE')", role))
			}
		}
		term := fmt.Sprintf("CASE WHEN %s THEN %s IS TRUE ELSE %t END", strings.Join(applies, " OR "), w.plainPolicy(expression(p)), !p.Permissive)
		if p.Permissive {
			some = append(some, term)
		} else {
			all = append(all, term)
		}
	}
	return "(true = ANY (ARRAY[" + strings.Join(some, ", ") + "])) AND " + strings.Join(all, " AND ")
}

// plainPolicy returns an expression as the rehearsal evaluates it. The batch must get the same result.
func (w *writer) plainPolicy(expression string) string {
	n, timeUses := w.parse(expression), w.timeUses
	w.block(len(analyze.Find[*pg.SubLink](n)) > 0, ErrPolicy)
	for _, keyword := range analyze.Find[*pg.SQLValueFunction](n) {
		w.block(keyword.GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_SCHEMA, ErrPolicy)
	}
	for _, call := range analyze.Find[*pg.FuncCall](n) {
		schema, name := analyze.SplitName(call.GetFuncname())
		w.block(name != "current_setting" && !slices.ContainsFunc(w.catalog.Functions(nil, schema, name), w.isPure), ErrPolicy)
	}
	text := w.now(n, w.columnsOf(""))
	w.block(w.timeUses > timeUses, ErrPolicy)
	return text
}

// lacks returns the condition that a unique index has no entry that meets a condition, whatever rows the policies hide.
//
// PostgreSQL counts the searches of an index and the entries that they read, before any policy has dropped a row. So one search that has read
// none is proof. A policy may have narrowed it by the index's columns, but the new row passes that, and so would any with its key. A first
// search marks the dead entries, which a second skips.
func (t *Table) lacks(u Unique, condition string) string {
	reads := fmt.Sprintf("(pg_catalog.pg_stat_get_xact_numscans(%[1]s::pg_catalog.regclass) + 2 * pg_catalog.pg_stat_get_xact_tuples_returned(%[1]s::pg_catalog.regclass))", literal.Text(u.Name))
	proved := fmt.Sprintf("(%[1]s + 1 = CASE WHEN NOT EXISTS (SELECT FROM %[2]s WHERE %[3]s OFFSET 0) THEN %[1]s END) IS TRUE", reads, t.Table, condition)
	return fmt.Sprintf("CASE WHEN %[1]s THEN true ELSE %[1]s END", proved)
}
