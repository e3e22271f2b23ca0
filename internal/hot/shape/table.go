// Package shape says which statements can be answered before they run, and writes the queries that answer them.
//
// Such a statement is rehearsed: one query, which locks and changes nothing, works out on the client's own login all
// that the statement would store or return, and whether PostgreSQL would refuse it. What is deferred is then values,
// which mean the same later and on any connection. Whatever is not on a list of things known to allow that is an
// Obstacle, and runs at once.
package shape

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

//go:embed table.sql
var tableSQL string

// Obstacle is why a statement cannot be deferred. It is a metric's label, so it names nothing of the application's.
type Obstacle string //nolint:errname // it is a label first

func (o Obstacle) Error() string { return string(o) }

// Table is a table as one store defines it.
type Table struct {
	Target
	Present  Target // whose digest leaves out any columns that are added later
	Relation *catalog.Relation
	Obstacle Obstacle
	Files    string      // that hold its rows. TRUNCATE and VACUUM FULL change them, and no catalog tells of that.
	Stale    atomic.Bool // a rehearsal has found other files
	Columns  []*Column
	Checks   []string
	Unproven bool // a stored row may break one of those
	Uniques  []Unique
	Indexes  []Index
	Triggers []Trigger

	RowSecurity bool // so only an insert can be deferred
	Policies    []Policy

	// PublishedWrites is as cleave.published_writes returns it.
	PublishedWrites string
	// PlainParents are the tables that it refers to and that run none of the application's code.
	PlainParents []string
	// ClosedParents are those that no client may look into for a key's sake: a query of one could run its owner's code, or meet a policy.
	ClosedParents []string
}

// Column is a column of a Table.
type Column struct {
	Name, Quoted string
	Number       int
	Type         string // as declared
	Base         string // under any domains
	BaseOID      uint32
	Typmod       int
	Category     string
	Binary       bool   // it has a binary form, without which not even a null can be sent in one
	Portable     bool   // its binary form means the same in every store, and an explicit cast can stand for an assignment
	Collation    string // empty if its type has none
	NotNull      bool
	Generated    bool
	Identity     bool
	Default      string // or its generation expression
	DomainChecks []string
}

// Unique is a unique index.
type Unique struct {
	Name, Predicate string
	NullsEqual      bool
	Terms           []string
	Equals          []string // the operator for each term
}

// Index is an index that may refuse a row: an expression of its may fail, or its entry may be too large.
type Index struct {
	Predicate string
	Terms     []string
	Bounded   bool // its entries must fit in a part of a page
}

// Trigger is one of the application's. Language is empty if its function has settings that could matter.
type Trigger struct{ Name, Definition, Source, Language string }

// decodeTable takes what tableSQL has returned. Merges says that its feeds may get several transactions as one.
func decodeTable(text []byte, rel *catalog.Relation, store string, merges bool) (*Table, error) {
	target := Target{Store: store, Table: rel.Qualified, Group: rel.Group}
	t := &Table{Target: target, Present: target, Relation: rel}
	if err := json.Unmarshal(text, t); err != nil {
		return nil, err
	}
	t.Published, t.Present.Published = t.PublishedWrites != "", t.PublishedWrites != ""
	if t.Obstacle == "" && t.Published && !merges {
		t.Obstacle = ErrPublished
	}
	if !slices.EqualFunc(t.Columns, rel.Columns, func(a *Column, b *catalog.Column) bool { return a.Name == b.Name }) {
		t.Obstacle = ErrRedefined
	}
	if rel.Drift != nil && (rel.Drift.Columns != nil || rel.Drift.Rows || rel.Drift.Code) || !t.hasRowKey() {
		t.Obstacle = ErrDrifted
	}
	if t.Obstacle == "" && bytes.Contains(text, []byte("'::money")) {
		t.Obstacle = ErrMoney
	}
	return t, nil
}

// hasRowKey says whether the store still enforces RowKey, if there is one.
func (t *Table) hasRowKey() bool {
	key := RowKey(t.Relation)
	return key == nil || slices.ContainsFunc(t.Uniques, func(u Unique) bool {
		return u.Predicate == "" && slices.EqualFunc(u.Terms, key, func(term string, c *catalog.Column) bool {
			i := t.index(c.Name)
			return i >= 0 && t.Columns[i].Quoted == term
		})
	})
}

// IsOutdated says whether a rehearsal has failed because its table has other files than its definition, or is published otherwise.
func IsOutdated(err error) bool { return sqlstate.Of(err) == "CL031" }

// index returns a column's place, or -1.
func (t *Table) index(name string) int {
	return slices.IndexFunc(t.Columns, func(c *Column) bool { return c.Name == name })
}

func (t *Table) indexes(columns []*catalog.Column) (places []int) {
	for _, c := range columns {
		places = append(places, t.index(c.Name))
	}
	return places
}

// RowKey returns the columns that name a table's rows: its primary key, or a key that can stand for one.
func RowKey(rel *catalog.Relation) []*catalog.Column {
	var found []*catalog.Column
	for _, key := range rel.UniqueKeys {
		if key.Plain && (key.Primary || found == nil && !slices.ContainsFunc(key.Columns, func(c *catalog.Column) bool { return !c.NotNull })) {
			found = key.Columns
		}
	}
	return found
}

// Keys returns a probe that only names the table's rows. Its query says whether the role may lock any.
func (t *Table) Keys() (*Probe, error) {
	w, change := &writer{}, &Change{}
	w.admit(t, false)
	for _, i := range t.indexes(RowKey(t.Relation)) {
		if w.err == nil {
			change.Key = append(change.Key, field(t.Columns[i]))
			w.block(field(t.Columns[i]).Carrier == 0, ErrType)
		}
	}
	return &Probe{Query: Query{SQL: "SELECT " + may("UPDATE", t.Table) + " AND " + may("SELECT", t.Table)}, Table: t, Spec: &Spec{Target: t.Target, Update: change}}, w.err
}

func (c *Column) hasOwnCollation() bool {
	return c.Collation != "" && c.Collation != `pg_catalog."default"`
}

// assign returns a value as an assignment to the column would store it.
func (c *Column) assign(value, as string) string {
	switch {
	case c.Typmod >= 0 && c.BaseOID == varcharOID: // an explicit cast would cut it short
		value = fmt.Sprintf(`pg_catalog."varchar"((%s)::pg_catalog.varchar, %d, false)`, value, c.Typmod)
	case c.Typmod >= 0 && c.BaseOID == bpcharOID:
		value = fmt.Sprintf(`pg_catalog.bpchar((%s)::pg_catalog.bpchar, %d, false)`, value, c.Typmod)
	}
	if c.Collation != "" {
		return fmt.Sprintf("((%s)::%s COLLATE %s)", value, as, c.Collation)
	}
	return fmt.Sprintf("(%s)::%s", value, as)
}

// target finds a table whose rows a statement uses. Under ONLY, a partitioned one has none.
func target(name *pg.RangeVar, plan *analyze.Plan, cat *catalog.Catalog) *catalog.Relation {
	rel := cat.Lookup(plan.Path, name.GetSchemaname(), name.GetRelname())
	if rel == nil || rel.Kind != catalog.Table && (rel.Kind != catalog.PartitionedTable || !name.GetInh()) {
		return nil
	}
	return rel
}

func aliasOf(name *pg.RangeVar) string {
	if alias := name.GetAlias().GetAliasname(); alias != "" {
		return alias
	}
	return name.GetRelname()
}
