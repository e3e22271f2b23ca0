package catalog

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// LoadSQL returns the catalog as one value. Its parameters are the router's token, which a superuser does not need, and
// the Stamps of a catalog that the caller has.
//
//go:embed load.sql
var LoadSQL string

// Querier is a pool, a connection or a transaction.
type Querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// Load reads a store's catalog in one snapshot. It takes no lock on the application's tables.
func Load(ctx context.Context, q Querier) (*Catalog, error) {
	var text []byte
	if err := q.QueryRow(ctx, LoadSQL, "", "{}").Scan(&text); err != nil {
		return nil, fmt.Errorf("load the catalog: %w", err)
	}
	return Decode(text, nil)
}

// Decode makes a catalog of what LoadSQL returned, and of what has not changed in an earlier one, which may be nil.
func Decode(text []byte, earlier *Catalog) (*Catalog, error) {
	var d dump
	if err := json.Unmarshal(text, &d); err != nil {
		return nil, fmt.Errorf("decode the catalog: %w", err)
	}
	for i := range d.Functions {
		d.Functions[i].named = settingsIn(d.Functions[i].Source, usesSettings)
		d.Functions[i].Resets = ResetsIn(d.Functions[i].Source)
	}
	if err := d.complete(cmp.Or(earlier, &Catalog{source: &dump{}}).source); err != nil {
		return nil, err
	}
	c := &Catalog{
		source:    &d,
		Version:   d.Grouping.Version,
		Schema:    d.Grouping.Schema,
		Groups:    d.Grouping.Groups,
		relations: make(map[qualified]*Relation, len(d.Relations)),
		byOID:     make(map[uint32]*Relation, len(d.Relations)),
		functions: make(map[string][]*Function, len(d.Functions)),
		operators: map[string][]*Function{},
		timeless:  make(map[string]bool, len(d.Timeless)),
		domains:   d.Domains,
		checked:   d.Checked,
		quirks:    d.Quirks,
	}
	for _, name := range d.Timeless {
		c.timeless[name] = true
	}
	l := linker{Catalog: c, dump: d.forLinking(), functionByOID: make(map[uint32]*Function, len(d.Functions))}
	l.linkRelations()
	l.linkFunctions()
	l.linkColumns()
	l.linkConstraints()
	l.linkTriggers()
	l.linkRules()
	l.linkDrift()
	c.followAlterations(earlier)
	c.keepUnchanged(earlier)
	return c, nil
}

// dump is what load.sql returns.
type dump struct {
	Grouping struct {
		Version, Schema   int64
		Groups            map[int]string
		Members, StandIns map[uint32]int
		Drift             []Drift
		Altered           struct {
			Version int64
			Tables  map[uint32]string
		}
	}
	Pieces []piece
	Stamps []int64
	Loaded []bool // by piece

	Relations   []relationRow
	Inherits    []inheritsRow
	Columns     []columnRow
	Keys        []keyRow
	Checks      []checkRow
	Triggers    []triggerRow
	ForeignKeys []foreignKeyRow
	Rules       []ruleRow
	Policies    []part
	Functions   []functionRow
	Timeless    map[uint32]string // the types that have no time in them
	Domains     map[string]Clock  // those whose default may read the time
	Checked     map[string]Clock  // see CheckClock
	Quirks      map[string]Quirks
	TypeStamp   int64 // of enums' labels, and of the fields of composite types that are no table's
	Operators   []struct {
		Name     string
		Function uint32
	}
}

type (
	relationRow struct {
		Relation
		Partition bool
		IndexOf   uint32
		Options   []string
	}
	inheritsRow struct{ Child, Parent uint32 }
	columnRow   struct {
		Column
		part
	}
	keyRow struct {
		UniqueKey
		part
	}
	checkRow struct {
		Check
		part
	}
	triggerRow struct {
		Trigger
		part
		Type        int
		FunctionOID uint32
	}
	foreignKeyRow struct {
		ForeignKey
		ChildOID, ParentOID                     uint32
		ChildNumbers, ParentNumbers, SetNumbers []int
	}
	ruleRow struct {
		Event string // as in ev_type
		part
		Query bool
	}
	functionRow struct {
		Function
		part
		Settings []string
		named    []string // the settings in its source
	}
)

// part holds the references of a dumped object, before they become pointers.
type part struct {
	Relation  uint32
	Numbers   []int
	Tree      *tree // nil if it has none
	Sequences []uint32
}

type linker struct {
	*Catalog
	dump          *dump
	functionByOID map[uint32]*Function
}

func (l linker) linkRelations() {
	up := map[uint32]uint32{}
	partition := map[uint32]bool{}
	for i := range l.dump.Relations {
		row := &l.dump.Relations[i]
		r := &row.Relation
		r.SecurityInvoker = optionIsOn(row.Options, "security_invoker")
		r.SecurityBarrier = optionIsOn(row.Options, "security_barrier")
		l.byOID[r.OID] = r
		l.relations[qualified{r.Schema, r.Name}] = r
		partition[r.OID] = row.Partition
		if row.IndexOf != 0 {
			up[r.OID] = row.IndexOf
		}
		if !r.System && r.Kind != Index {
			l.Relations = append(l.Relations, r)
		}
	}
	for _, row := range l.dump.Inherits {
		parent := l.byOID[row.Parent]
		parent.Children = append(parent.Children, l.byOID[row.Child])
		if partition[row.Child] {
			up[row.Child] = row.Parent
		}
	}
	for oid, r := range l.byOID {
		for l.byOID[up[oid]] != nil {
			oid = up[oid]
		}
		r.Root = l.byOID[oid]
		r.Group = l.dump.Grouping.Members[oid]
	}
}

func optionIsOn(options []string, name string) bool {
	for _, o := range options {
		if value, ok := strings.CutPrefix(strings.ToLower(o), name+"="); ok {
			return value == "on" || strings.IndexAny(value, "ty1") == 0
		}
	}
	return false
}

func (l linker) linkFunctions() {
	for i := range l.dump.Functions {
		row := &l.dump.Functions[i]
		f := &row.Function
		l.functionByOID[f.OID] = f
		l.functions[f.Name] = append(l.functions[f.Name], f)
		for _, s := range row.Settings {
			name, value, _ := strings.Cut(s, "=")
			if f.Sets, f.Values = append(f.Sets, name), append(f.Values, value); name == "search_path" {
				f.Path = SplitPath(value)
			}
		}
	}
	for i := range l.dump.Functions {
		row := &l.dump.Functions[i]
		l.depend(&row.Uses, row.part)
		l.noteSettings(row.named)
		l.recalled.noteSource(&row.Function)
		l.Resets = slices.Compact(slices.Sorted(slices.Values(append(l.Resets, row.Resets...))))
		l.AsksClient = l.AsksClient || row.Schema != "pg_catalog" && AsksClient.MatchString(row.Source) // which has cleave's helpers too
		l.Notifies = l.Notifies || notifies.MatchString(row.Source)
		l.TakesLocks = l.TakesLocks || row.Schema != "pg_catalog" && row.Schema != "cleave" && advisory.MatchString(row.Source)
		l.LocksTables = l.LocksTables || row.Schema != "pg_catalog" && row.Schema != "cleave" && lockStatement.MatchString(row.Source)
	}
	for _, row := range l.dump.Operators {
		if f := l.functionByOID[row.Function]; f != nil {
			l.operators[row.Name] = append(l.operators[row.Name], f)
		}
	}
}

func (l linker) linkColumns() {
	for i := range l.dump.Columns {
		row := &l.dump.Columns[i]
		r := l.byOID[row.Relation]
		r.Columns = append(r.Columns, &row.Column)
		if row.Tree != nil || row.Identity {
			row.Default = &Dependencies{}
			l.depend(row.Default, row.part)
		}
	}
}

func (l linker) linkConstraints() {
	for i := range l.dump.Keys {
		row := &l.dump.Keys[i]
		r := l.byOID[row.Relation]
		row.Columns = r.numbered(row.Numbers)
		r.UniqueKeys = append(r.UniqueKeys, &row.UniqueKey)
		if row.Primary {
			r.PrimaryKey = row.Columns
		}
	}
	for i := range l.dump.Checks {
		row := &l.dump.Checks[i]
		r := l.byOID[row.Relation]
		row.Columns = r.numbered(row.Numbers)
		l.depend(&row.Uses, row.part)
		if r.Root.Kind != PartitionedTable && (r.Kind != Table || r.Root != r || r.Children != nil) {
			row.Uses.keepOwnClock()
		}
		r.Checks = append(r.Checks, &row.Check)
	}
	l.standIns = map[int]*ForeignKey{}
	for i := range l.dump.ForeignKeys {
		row := &l.dump.ForeignKeys[i]
		k := &row.ForeignKey
		k.Child, k.Parent = l.byOID[row.ChildOID], l.byOID[row.ParentOID]
		if k.Parent == nil {
			continue
		}
		k.ChildColumns, k.ParentColumns = k.Child.numbered(row.ChildNumbers), k.Parent.numbered(row.ParentNumbers)
		k.StandInID, k.StandIn = l.dump.Grouping.StandIns[k.OID]
		k.DeleteSets = k.Child.numbered(row.SetNumbers)
		k.Child.ForeignKeys = append(k.Child.ForeignKeys, k)
		k.Parent.ReferencedBy = append(k.Parent.ReferencedBy, k)
		l.ForeignKeys = append(l.ForeignKeys, k)
		if k.StandIn {
			l.standIns[k.StandInID] = k
		}
	}
}

// The other bits of pg_trigger.tgtype.
const (
	triggerOfRow   = 1
	triggerBefore  = 2
	triggerInstead = 64
)

func (l linker) linkTriggers() {
	for i := range l.dump.Triggers {
		row := &l.dump.Triggers[i]
		r, t := l.byOID[row.Relation], &row.Trigger
		if t.Function = l.functionByOID[row.FunctionOID]; t.Function == nil {
			t.Function = &Function{OID: row.FunctionOID, Volatile: true} // in a temporary schema
		}
		t.Events = Event(row.Type) & (Insert | Delete | Update | Truncate)
		t.Row, t.Before, t.Instead = row.Type&triggerOfRow != 0, row.Type&triggerBefore != 0, row.Type&triggerInstead != 0
		t.Columns = r.numbered(row.Numbers)
		l.depend(&t.When, row.part)
		t.When.keepOwnClock()
		r.Triggers = append(r.Triggers, t)
	}
}

func (l linker) linkRules() {
	for _, row := range l.dump.Rules {
		r := l.byOID[row.Relation]
		if row.Query {
			l.depend(&r.Query, row.part)
			if row.Tree.roundsTime || r.Kind == MaterializedView {
				r.Query.keepOwnClock()
			}
			r.Query.Reads = slices.DeleteFunc(r.Query.Reads, func(read *Relation) bool { return read == r })
		} else {
			r.HasRules, r.RuleSelects = true, r.RuleSelects || row.Tree.actionSelects
			r.RuleEvents |= map[string]Event{"2": Update, "3": Insert, "4": Delete}[row.Event]
			if l.depend(&r.Rules, row.part); row.Tree.roundsTime {
				r.Rules.keepOwnClock()
			}
		}
	}
	for _, row := range l.dump.Policies {
		l.depend(&l.byOID[row.Relation].Policies, row)
	}
}

func (r *Relation) numbered(numbers []int) []*Column {
	var columns []*Column
	for _, n := range numbers {
		if i := slices.IndexFunc(r.Columns, func(c *Column) bool { return c.Number == n }); i >= 0 {
			columns = append(columns, r.Columns[i])
		}
	}
	return columns
}
