package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
)

// column and layout are what cleave.layout returns. Names are quoted.
type column struct {
	Num       int
	Name      string
	Declared  string // its type as declared
	Type      string // its base type, with no modifier
	Generated bool
	Virtual   bool    // generated, and not stored
	Print     string  // what to print in place of its value, which %s stands for
	Binary    bool    // its binary form is the same in every store of one major version
	Fill      *string // its value in the rows that are older than it

	// For a column of the key:
	Equals    string
	Operand   string // the type that Equals takes, unless that is polymorphic
	Builtin   bool
	Collation string // its index's
	Exact     bool   // equal values print alike
}

type layout struct {
	Name        string
	Columns     []column
	Key         []column
	Constrained bool // rows with different keys can conflict
	Confined    bool // it may run the application's code
	Shielded    bool // its owner is kept from some of its rows
	View        bool // it is a materialized view
	Unfilled    bool // one that cannot be read until it is refreshed
	Carried     bool // the target takes the source's values for its generated columns
}

// end is a table as one store has it.
type end struct {
	OID     uint32
	Version int64
	Layout  layout
	KeyText string // the expression for the outbox key of row t
}

// table is one table, or one partition, in both stores. Its layout is the source's.
type table struct {
	layout
	source, target end
	rowBytes       atomic.Int64 // of the rows that the relay last copied
}

// schema is the group's tables at one version.
type schema struct {
	sourceStamp, targetStamp string
	bySource, byTarget       map[uint32]*table
}

type querier interface {
	Query(ctx context.Context, sql string, args ...any) (pgx.Rows, error)
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// stampSQL gives a value that changes whenever any table of a group does.
func stampSQL(group int) string {
	return fmt.Sprintf(`(SELECT concat(max(version), '/', count(*)) FROM cleave.captured WHERE group_id = %d)`, group)
}

func readEnds(ctx context.Context, db querier, group int) (ends []end, stamp string, err error) {
	if err := db.QueryRow(ctx, `SELECT `+stampSQL(group)).Scan(&stamp); err != nil {
		return nil, "", err
	}
	rows, _ := db.Query(ctx, `SELECT relation, version,
			(CASE WHEN cleave.runs_code(relation) THEN layout || '{"confined": true}' ELSE layout END
				|| jsonb_build_object('unfilled', (SELECT NOT relispopulated FROM pg_class WHERE oid = relation)))::text, cleave.outbox_key(layout, 't')
		FROM cleave.captured WHERE group_id = $1`, group)
	ends, err = pgx.CollectRows(rows, pgx.RowToStructByPos[end])
	return ends, stamp, err
}

// requireCurrent fails if DDL has changed one of the tables since they were read, or is about to. DDL that was rolled back leaves its xmax too.
func requireCurrent(ctx context.Context, db store.Execer, ends []end) error {
	oids, versions := make([]uint32, len(ends)), make([]int64, len(ends))
	for i, e := range ends {
		oids[i], versions[i] = e.OID, e.Version
	}
	_, err := db.Exec(ctx, `SELECT cleave.open_table(relation, e.version, 'ACCESS SHARE', true)
		FROM unnest($1::oid[], $2::int8[]) e (relation, version) LEFT JOIN cleave.captured c USING (relation)
		WHERE c.version IS DISTINCT FROM e.version OR c.xmax <> 0 AND (cleave.is_running(c.xmax) OR NOT cleave.is_latest('cleave.captured', c.ctid))`, oids, versions)
	return err
}

// readSchema pairs the source's tables, as the batch's snapshot shows them, with the target's of the same names. Names may have
// been swapped in one store and not yet in the other, but then the other has run that DDL too, which is not hidden.
func (s *session) readSchema() (*schema, error) {
	sources, sourceStamp, err := readEnds(s.ctx, s.from.lead, s.group)
	if err != nil {
		return nil, err
	}
	targets, targetStamp, err := readEnds(s.ctx, s.to.lead, s.group)
	if err == nil {
		err = cmp.Or(requireCurrent(s.ctx, s.from.pool, sources), requireCurrent(s.ctx, s.to.pool, targets))
	}
	if err != nil {
		return nil, err
	}
	if major(s.from.lead) != major(s.to.lead) { // the same bytes may mean another value, as those of an infinite interval do
		for _, e := range sources {
			for i := range e.Layout.Columns {
				e.Layout.Columns[i].Binary = false
			}
		}
	}
	return pairTables(sources, targets, &schema{sourceStamp, targetStamp, map[uint32]*table{}, map[uint32]*table{}})
}

func major(conn *pgx.Conn) string {
	version, _, _ := strings.Cut(conn.PgConn().ParameterStatus("server_version"), ".")
	return version
}

func pairTables(sources, targets []end, s *schema) (*schema, error) {
	unpaired := map[string]end{}
	for _, e := range targets {
		unpaired[e.Layout.Name] = e
	}
	for _, from := range sources {
		to, ok := unpaired[from.Layout.Name]
		if !ok {
			return nil, &SchemaError{from.Layout.Name, "the follower does not have it"}
		}
		if reason := differ(from.Layout, to.Layout); reason != "" {
			return nil, &SchemaError{from.Layout.Name, reason}
		}
		delete(unpaired, from.Layout.Name)
		t := &table{layout: from.Layout, source: from, target: to}
		t.Constrained, t.Carried = t.Constrained || to.Layout.Constrained, t.Carried || to.Layout.Carried
		t.Confined, t.Shielded = t.Confined || to.Layout.Confined, t.Shielded || to.Layout.Shielded
		s.bySource[from.OID], s.byTarget[to.OID] = t, t
	}
	for name := range unpaired {
		return nil, &SchemaError{name, "the owner does not have it"}
	}
	return s, nil
}

// differ names a column that only one of the layouts has. Their order does not matter.
func differ(owner, follower layout) string {
	only := func(who string, a, b []column) string {
		for _, c := range a {
			same := func(d column) bool { // versions of PostgreSQL differ in what they quote
				return strings.Trim(c.Name, `"`) == strings.Trim(d.Name, `"`) && c.Declared == d.Declared && c.Generated == d.Generated
			}
			if !slices.ContainsFunc(b, same) {
				return fmt.Sprintf("only the %s has column %s %s", who, c.Name, c.Declared)
			}
		}
		return ""
	}
	if reason := only("owner", owner.Columns, follower.Columns); reason != "" {
		return reason
	}
	return only("follower", follower.Columns, owner.Columns)
}

func (t *table) ends() [2]end { return [2]end{t.source, t.target} }

func (t *table) keyless() bool { return len(t.Key) == 0 }

// filledApart says that the rows which are older than a column have got another value in each store.
func (t *table) filledApart() bool {
	return slices.ContainsFunc(t.Columns, func(c column) bool {
		return c.Fill != nil && slices.ContainsFunc(t.target.Layout.Columns, func(d column) bool { return c.Name == d.Name && d.Fill != nil && *c.Fill != *d.Fill })
	})
}

// exact says that keys are equal only if their texts are.
func (t *table) exact() bool {
	return !slices.ContainsFunc(t.Key, func(c column) bool { return !c.Exact })
}

// collides says that a row may not fit in until the row of another key has gone.
func (t *table) collides() bool { return t.Constrained || !t.exact() }

// stored returns the columns that are copied. The target computes the generated ones, unless the table is carried.
func (t *table) stored() []column {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(c column) bool { return c.Virtual || c.Generated && !t.Carried })
}

// printed is the expression whose text reads back as the column's value in row t.
func (c column) printed() string { return fmt.Sprintf(cmp.Or(c.Print, "%s"), "t."+c.Name) }

// read is the expression for the column's value in a text. The application may have given a type of its own a cast from text.
func (c column) read(text string) string {
	if strings.Contains(c.Type, ".") {
		return fmt.Sprintf(`cleave.exact_value(NULL::%s, %s)`, c.Type, text)
	}
	return text + "::" + c.Type
}

func printed(columns []column) string {
	return list(columns, ", ", func(_ int, c column) string { return c.printed() })
}

func list(columns []column, separator string, item func(i int, c column) string) string {
	items := make([]string, len(columns))
	for i, c := range columns {
		items[i] = item(i, c)
	}
	return strings.Join(items, separator)
}

func names(columns []column) string {
	return list(columns, ", ", func(_ int, c column) string { return c.Name })
}
