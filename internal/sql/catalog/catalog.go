// Package catalog holds a picture of the application's schema, as the first store's system catalogs describe it.
package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

// Catalog is the schema at one moment. Nothing in it changes once Load has returned.
type Catalog struct {
	Version     int64          // of cleave.catalog
	Schema      int64          // the last Version that has changed more than groups or key triggers
	Groups      map[int]string // names by id, without group 0
	Relations   []*Relation    // by schema and name, without those of PostgreSQL and cleave
	ForeignKeys []*ForeignKey  // as declared, without the copies on partitions
	Settings    []string       // the custom settings that stored code names; one that ends in a dot begins a computed name
	Resets      []string       // the settings that it may reset; see ResetsIn
	AsksClient  bool           // stored code may call inet_client_addr, inet_client_port or current_query
	AsksRole    bool           // a stored expression may read a setting that FollowsRole
	Notifies    bool           // the application's stored code may send a notification
	TakesLocks  bool           // a function of the application's may take an advisory lock
	LocksTables bool           // one may run LOCK

	DriftedTypes []string // that some store defines otherwise, by name

	relations map[qualified]*Relation
	byOID     map[uint32]*Relation
	functions map[string][]*Function
	operators map[string][]*Function
	timeless  map[string]bool // types, by name
	domains   map[string]Clock
	checked   map[string]Clock
	quirks    map[string]Quirks
	source    *dump // as it was before linking
	standIns  map[int]*ForeignKey
	recalled  recalled

	alterations     []alteration // that have led to this Schema, oldest first
	generations     int          // of earlier catalogs whose objects it may have
	sorting         sync.Once
	sortedFunctions []*Function
}

type qualified struct{ schema, name string }

// Kind is pg_class.relkind.
type Kind string

// The kinds of relation.
const (
	Table            Kind = "r"
	PartitionedTable Kind = "p"
	View             Kind = "v"
	MaterializedView Kind = "m"
	Sequence         Kind = "S"
	ForeignTable     Kind = "f"
	Index            Kind = "i" // partitioned or not
)

// Relation is a table, view, sequence or index. Its OID is the first store's, and means nothing in any other.
type Relation struct {
	OID          uint32
	Schema, Name string
	Qualified    string // schema and name, quoted where SQL needs it
	Kind         Kind
	Owner        string
	Group        int         // 0 if in none; a partition has its root's
	Root         *Relation   // the top of its partition tree, the table of an index, or else itself
	Children     []*Relation // partitions, or tables that inherit from it
	System       bool        // in pg_catalog or information_schema; nothing but its name is loaded
	Unlogged     bool
	Cached       bool // a sequence that gives each connection several values at a time

	Columns      []*Column
	PrimaryKey   []*Column
	UniqueKeys   []*UniqueKey // the primary key and exclusion constraints too
	Checks       []*Check
	Triggers     []*Trigger // the application's own
	ForeignKeys  []*ForeignKey
	ReferencedBy []*ForeignKey
	RowSecurity  bool
	Outline      string // a table's cleave.outline
	Drift        *Drift // nil if it is the same in every store

	Query           Dependencies // of a view or materialized view
	Rules           Dependencies // of the rules on writes
	Policies        Dependencies
	HasRules        bool
	RuleEvents      Event // that they are on
	RuleSelects     bool  // an action of one is a query
	SecurityInvoker bool
	SecurityBarrier bool
}

// Column is one column of a relation.
type Column struct {
	Name      string
	Quoted    string
	Number    int    // attnum in the first store
	Type      string // as SQL, with its modifier, and with its schema unless that is pg_catalog
	TypeOID   uint32
	Category  string // pg_type.typcategory
	Domain    bool
	Base      *Column // of a domain: the Type, TypeOID, Category and Collation that it would have without one
	Collation string  // as SQL; empty unless it differs from the type's
	NotNull   bool
	Identity  bool
	Generated bool
	Granted   bool          // some role has INSERT on it by name
	Default   *Dependencies // of its default, identity or generation expression; nil if it has none
}

// UniqueKey is a unique index or an exclusion constraint.
type UniqueKey struct {
	Name       string
	Columns    []*Column // without expressions
	Primary    bool
	Plain      bool // unique over exactly Columns, for every row
	Deferrable bool
	Deferred   bool // at first
}

// Check is a check constraint. Its text is not loaded, because PostgreSQL locks the table to print it.
type Check struct {
	Name    string
	Columns []*Column
	Uses    Dependencies
}

// Event is a set of the ways to write a table.
type Event int

// The events, with the values that they have in pg_trigger.tgtype.
const (
	Insert Event = 4 << iota
	Delete
	Update
	Truncate
)

// Trigger is a trigger that is not disabled.
type Trigger struct {
	OID         uint32
	Name        string
	Events      Event
	Columns     []*Column // of UPDATE OF
	Row         bool
	Before      bool
	Conditional bool // it has WHEN
	Instead     bool
	Deferrable  bool
	Deferred    bool   // at first
	Transitions bool   // it has a transition table
	OldTable    string // their names
	NewTable    string
	Function    *Function
	Arguments   string // each with a comma after it
	When        Dependencies
}

// Action is what a foreign key does to the children of a parent that changes.
type Action string

// The actions, with the values that they have in pg_constraint.
const (
	NoAction   Action = "a"
	Restrict   Action = "r"
	Cascade    Action = "c"
	SetNull    Action = "n"
	SetDefault Action = "d"
)

// ForeignKey is a foreign key constraint.
type ForeignKey struct {
	OID                         uint32
	Name                        string
	Child, Parent               *Relation
	ChildColumns, ParentColumns []*Column
	OnDelete, OnUpdate          Action
	DeleteSets                  []*Column // those that ON DELETE SET NULL or SET DEFAULT changes
	MatchFull                   bool
	Deferrable, Deferred        bool
	Validated                   bool
	StandIn                     bool // routers enforce it, or are about to
	StandInID                   int  // what its notes call it
}

// Function is a function, procedure or aggregate.
type Function struct {
	OID           uint32
	Schema, Name  string
	Language      string
	Extension     string
	Builtin       bool
	Volatile      bool
	Immutable     bool
	Aggregate     bool // or a window function
	ReturnsSet    bool
	Strict        bool
	Variadic      bool
	Drifted       bool   // some store has other code for it
	TakesRelation bool   // its first argument is a regclass
	Arguments     string // as in CREATE FUNCTION
	Result        string // likewise; empty for a procedure
	Source        string
	Shared        string       // its source in every store but the first, if that may keep a keyword
	Definer       string       // its owner, if it runs as that role
	Path          []string     // its own search_path; nil if it runs under the caller's
	Sets          []string     // the names in its SET clauses
	Values        []string     `json:"-"` // those that they give
	Resets        []string     `json:"-"` // see ResetsIn
	Uses          Dependencies // of a SQL-standard body, of its arguments' defaults, or an aggregate's steps
}

// Dependencies is what an expression or query that PostgreSQL stores in parsed form refers to.
type Dependencies struct {
	Reads, Locks, Writes []*Relation
	Sequences            []*Relation
	Functions            []*Function
	Clock                Clock
	Notifies             bool // by a rule's NOTIFY
	Spells               bool // it may make a time of a text, which could be 'now'
	Fixed                bool // cleave.share_time leaves it as it is in every store
	ClassStatistics      bool // it reads pg_class.reltuples or its like
	TableOID             bool // it returns the column tableoid
	Xmin                 bool // it reads the column xmin or xmax
}

// Clock says whether a stored expression reads the transaction's time, and whether a store can give it another's.
type Clock int

// The clocks.
const (
	NoClock      Clock = iota
	SharedClock        // now(), which heeds the time that its store is told
	KeywordClock       // CURRENT_TIMESTAMP or its like, which cleave.share_time replaces in every store but the first
	OwnClock           // such a keyword that it leaves
)

// MayHoldTime says whether a value of the type of that name may be a time, or be made of one.
func (c *Catalog) MayHoldTime(typeName string) bool { return !c.timeless[typeName] }

// CheckClock says whether a value of a type of that name may pass a cast or a domain's check that reads the time or calls a function
// of the application's, and how the checks themselves read it. A table's rows are such a type if one of its columns is.
func (c *Catalog) CheckClock(typeName string) (_ Clock, checked bool) {
	clock, checked := c.checked[typeName]
	return clock, checked
}

// DefaultClock says how the default of a domain of that name may read the time.
func (c *Catalog) DefaultClock(typeName string) Clock { return c.domains[typeName] }

// Lookup resolves a relation's name as PostgreSQL does, given the effective search_path. Schema may be empty.
// It returns nil if there is no such relation.
func (c *Catalog) Lookup(path []string, schema, name string) *Relation {
	if schema != "" {
		return c.relations[qualified{schema, name}]
	}
	if r := c.relations[qualified{"pg_catalog", name}]; r != nil && !slices.Contains(path, "pg_catalog") {
		return r
	}
	for _, s := range path {
		if r := c.relations[qualified{s, name}]; r != nil {
			return r
		}
	}
	return nil
}

// Relation finds a relation by its OID in the first store, or returns nil.
func (c *Catalog) Relation(oid uint32) *Relation { return c.byOID[oid] }

// StandIn finds a foreign key by its StandInID, or returns nil.
func (c *Catalog) StandIn(id int) *ForeignKey { return c.standIns[id] }

// Functions returns every overload that a call by this name could mean. Schema may be empty.
func (c *Catalog) Functions(path []string, schema, name string) []*Function {
	var found []*Function
	for _, f := range c.functions[name] {
		if f.Schema == schema || schema == "" && (f.Schema == "pg_catalog" || slices.Contains(path, f.Schema)) {
			found = append(found, f)
		}
	}
	return found
}

// FunctionsNamed returns those of every schema.
func (c *Catalog) FunctionsNamed(name string) []*Function { return c.functions[name] }

// AllFunctions returns every function, by schema and name.
func (c *Catalog) AllFunctions() []*Function {
	c.sorting.Do(func() { c.sortedFunctions = c.sortFunctions() })
	return slices.Clone(c.sortedFunctions)
}

func (c *Catalog) sortFunctions() []*Function {
	var all []*Function
	for _, name := range slices.Sorted(maps.Keys(c.functions)) { // so that the work is the same in each run, and a statement's can be counted
		all = append(all, c.functions[name]...)
	}
	slices.SortFunc(all, func(a, b *Function) int {
		return cmp.Or(cmp.Compare(a.Schema, b.Schema), cmp.Compare(a.Name, b.Name), cmp.Compare(a.OID, b.OID))
	})
	return all
}

// Conversions stands for an operator whose functions are those of the application's casts and domains' checks.
const Conversions = "::"

// Operators returns the functions behind the operators of this name that are not built in.
func (c *Catalog) Operators(name string) []*Function { return c.operators[name] }

// Column finds a column by name, or returns nil.
func (r *Relation) Column(name string) *Column {
	for _, c := range r.Columns {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// HasRows says whether the relation stores rows, itself or in partitions.
func (r *Relation) HasRows() bool {
	return r.Kind == Table || r.Kind == PartitionedTable || r.Kind == MaterializedView || r.Kind == ForeignTable
}

func (r *Relation) String() string { return r.Qualified }
