package shape

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/pg/literal"
)

// To an insert, a table's policies are further checks. The rehearsal evaluates them, and the batch stores the row by an INSERT under
// the client's role and settings, which PostgreSQL holds to them again. A row that any of them may refuse is left to the statement itself.
// An update is run in the same way. Its batch must also lock the row under those settings, and so takes only the orders that agree on them.

// Policy is one for any command but DELETE.
type Policy struct {
	Command    string // as in pg_policy
	Permissive bool
	Roles      []string // none stands for all
	Using      string
	Check      string
}

const errRowSecurity Obstacle = "its table has row security or rules"

// A use is one way in which a statement's row meets the policies for a command.
type use struct {
	command string
	isNew   bool
}

var toInsert, toSee, toFind, toUpdate = use{"a", true}, use{"r", false}, use{"w", false}, use{"w", true}

func (c *code) judgePolicies() {
	for _, p := range c.table.Policies {
		c.judge(c.parse(cmp.Or(p.Check, "true")))
		c.judge(c.parse(cmp.Or(p.Using, "true")))
	}
}

// policiesOfUpdate returns the condition that a stored row passes them, and the numbers of the columns that they read. Their verdict must
// last until the commit: the update changes none of those columns, and they read no time.
func (w *splitter) policiesOfUpdate(p *Probe, ts *triggers) (passes string, read []int) {
	if !w.table.RowSecurity {
		return "true", nil
	}
	ts.judgePolicies()
	c := newCode(w.writer)
	c.Kind, c.draw, w.called = Update, nil, c // so that nothing is volatile
	c.judgePolicies()
	passes, w.called = w.policies(toFind, toSee, toUpdate), nil
	if read, w.err = w.table.numbersIn(passes), cmp.Or(w.err, c.err); c.calls != nil {
		p.guard = " WHERE " + w.asPlanned()
	}
	w.block(c.timeUses > 0 || c.clock || slices.ContainsFunc(read, func(column int) bool { return slices.Contains(p.Sets, column) }), errRowSecurity)
	p.Calls, p.Settings = true, slices.Compact(slices.Sorted(slices.Values(c.query.Rereads)))                                                       // PostgreSQL applies them to the rehearsal too
	w.block(slices.ContainsFunc(p.Settings, func(name string) bool { return name == "application_name" || name == "search_path" }), errRowSecurity) // a batch has its own
	return passes, read
}

// policiesOfInsert takes in those for reading if the statement is held to them too, or if that costs nothing.
func (w *writer) policiesOfInsert(r *Insertion) string {
	r.Visible = w.Returns || r.Skips || !slices.ContainsFunc(w.table.Policies, func(p Policy) bool { return p.Command != "*" || p.Using == "" })
	if r.Visible {
		return w.policies(toInsert, toSee)
	}
	return w.policies(toInsert)
}

// policies returns the condition that a row passes them.
func (w *writer) policies(uses ...use) string {
	t := w.table
	if !t.RowSecurity {
		return "true"
	}
	w.block(w.Table.Children != nil, errRowSecurity)
	terms := []string{"pg_catalog.current_setting('row_security')::pg_catalog.bool"}
	for _, u := range uses {
		terms = append(terms, w.passes(u))
	}
	return fmt.Sprintf("CASE WHEN pg_catalog.row_security_active(%s::pg_catalog.regclass) THEN %s ELSE true END", literal.Text(t.Table), strings.Join(slices.Compact(terms), " AND "))
}

func (w *writer) passes(u use) string {
	some, all := []string{"false"}, []string{}
	for _, p := range w.table.Policies {
		expression := p.Using
		if u.isNew {
			expression = cmp.Or(p.Check, p.Using)
		}
		if p.Command != u.command && p.Command != "*" || expression == "" {
			continue
		}
		applies := []string{strconv.FormatBool(len(p.Roles) == 0)}
		for _, role := range p.Roles {
			applies = append(applies, fmt.Sprintf("pg_catalog.pg_has_role(%s, 'USAGE')", literal.Text(role)))
		}
		term := fmt.Sprintf("CASE WHEN %s THEN %s IS TRUE ELSE %t END", strings.Join(applies, " OR "), w.now(w.parse(expression), w.columnsOf(w.Table.Name)), !p.Permissive)
		if p.Permissive {
			some = append(some, term)
		} else {
			all = append(all, term)
		}
	}
	return strings.Join(append(all, "("+strings.Join(some, " OR ")+")"), " AND ")
}

// findsRow returns the condition that a stored row has these values, whatever the policies hide, or NULL if the store cannot tell.
// See cleave.finds_row for last.
func (w *writer) findsRow(columns []int, values []string, last string) string {
	var names, texts []string
	for i, at := range columns {
		names, texts = append(names, w.table.Columns[at].Name), append(texts, values[i]+"::pg_catalog.text")
	}
	return fmt.Sprintf("cleave.finds_row(%s, %s::pg_catalog.regclass, %s, ARRAY[%s], (%s)::pg_catalog.text)",
		w.need(Need{Kind: Token}), literal.Text(w.table.Table), literal.Text(literal.Array(names)), strings.Join(texts, ", "), last)
}

// hiddenKeys returns the conditions that no row behind the policies has one of a new row's unique keys.
func (w *writer) hiddenKeys(r *Insertion) (terms []string) {
	if !w.table.RowSecurity {
		return nil
	}
	for _, u := range r.uniques {
		w.block(!u.spelt, errRowSecurity)
		var values []string
		for _, at := range u.columns {
			values = append(values, ColumnName(w.table.Columns[at].Number))
		}
		terms = append(terms, "NOT "+w.findsRow(u.columns, values, "NULL"))
	}
	return slices.Compact(terms)
}

// unusedBehindPolicies is one of unusedIDs. A Joint asks for the highest id once for all its seats, and that nearly always settles it.
func (w *writer) unusedBehindPolicies(slot Slot) string {
	c, token := w.table.Columns[slot.Column], w.need(Need{Kind: Token})
	return fmt.Sprintf(`CASE WHEN coalesce(%[1]s, cleave.last_drawn(%[2]s, %[3]s::pg_catalog.regclass) + 1) > (SELECT cleave.highest_id(%[2]s, %[4]s::pg_catalog.regclass, %[5]s)) THEN true
		ELSE (SELECT cleave_first IS NOT NULL AND NOT %[6]s FROM (SELECT coalesce(%[1]s, cleave.last_drawn(%[2]s, %[3]s::pg_catalog.regclass) + 1) AS cleave_first OFFSET 0) cleave_next) END`,
		ColumnName(c.Number), token, literal.Text(slot.Sequence.Qualified), literal.Text(w.table.Table), literal.Text(c.Name),
		w.findsRow([]int{slot.Column}, []string{"cleave_first"}, fmt.Sprintf("CASE WHEN %s IS NULL THEN cleave_first + %d END", ColumnName(c.Number), idWindow)))
}
