// Package analyze tells what a SQL statement is and which tables it can touch, using PostgreSQL's own parser.
package analyze

import (
	"sync/atomic"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Kind is a class of statements that a router treats alike.
type Kind int

// The kinds of statement.
const (
	Other Kind = iota // such as CHECKPOINT and REFRESH MATERIALIZED VIEW
	Select
	Insert
	Update
	Delete
	Merge
	CopyIn
	CopyOut
	Call
	Do
	Explain
	Lock
	Truncate
	Maintenance // VACUUM, ANALYZE, REINDEX, CLUSTER
	DDL
	Begin
	Commit
	Rollback
	Savepoint
	Release
	RollbackTo
	TwoPhase
	Set            // SET and RESET, and SET SESSION CHARACTERISTICS
	SetTransaction // also SET transaction_isolation and its like
	SetConstraints
	Show
	Discard
	Prepare
	Execute
	Deallocate
	Declare
	Fetch // and MOVE
	CloseCursor
	Listen
	Unlisten
	Notify
)

// Plan is what is known of every statement of one shape. It is shared, and only its memos may change.
type Plan struct {
	Kind  Kind
	Shape string // the statement without comments and values

	// Name is the savepoint, setting (in lower case), cursor, prepared statement or channel, and empty for ALL.
	// For Discard it is "plans", "sequences" or "temp". EXPLAIN EXECUTE and CREATE TABLE AS EXECUTE have the
	// prepared statement here, and a write WHERE CURRENT OF has the cursor.
	Name      string
	Local     bool   // SET LOCAL
	Chain     bool   // AND CHAIN
	Hold      bool   // WITH HOLD
	Isolation string // of Begin and SetTransaction, in lower case; empty if not given
	Inner     Kind   // of the statement inside Explain, Declare, Prepare, CopyOut or CREATE TABLE AS
	Params    int    // the highest $n

	// These are tables with rows, partitions standing for their root. They include what is reached through views,
	// rules, policies, functions, triggers, defaults and the foreign keys that PostgreSQL itself acts on. A table
	// is in Reads if its rows can affect the outcome other than by a constraint, so the target of an UPDATE is in
	// both Reads and Writes. For DDL and Maintenance, Writes has the relations that are named, of any kind.
	Reads, Writes, Locks []*catalog.Relation
	Sequences            []*catalog.Relation

	// Rereads has those of Reads that a volatile function may read at any time until the statement ends.
	Rereads []*catalog.Relation

	// Steady has those of Reads that its targets' defaults, checks, rules and views read, under the statement's own snapshot.
	Steady []*catalog.Relation

	// Drifted has the tables and views that it uses and that differ between stores.
	Drifted []*catalog.Relation

	// Stored has the unqualified names of the application's views and functions that it reaches.
	Stored []string

	// Sought is for MaySeek. An empty word stands for any name.
	Sought []string

	// Consults has the tables that the application's casts and domains' checks read. Any statement may run those.
	Consults []*catalog.Relation

	// Disturbs has the tables that it shuts to writers or empties, and the sequences that it sets.
	Disturbs []*catalog.Relation

	// Exclusions are those of its locks that keep a foreign key's children off their parents.
	Exclusions []Exclusion

	// Unproven are the keys between stores that are NOT VALID, and whose children it may update.
	Unproven []*catalog.ForeignKey
	Keys     []*catalog.ForeignKey // that it checks or sets off

	Changes        []Change  // its deletes and updates, and those of its functions, but not what foreign keys make of them
	Actions        []Change  // what they do make of them
	AfterTriggers  []Trigger // that it may fire and that cannot be deferred
	BeforeTriggers []Trigger // those for each row that it may fire, if it uses several groups
	Handed         []Trigger // those of them that a router runs, and that the rest of the plan leaves out; see Cache.Handing

	Opaque        bool // may touch tables that are not listed
	MayWrite      bool // may change data or schema; using a sequence or taking a lock does not count
	Blind         bool // a plain INSERT ... VALUES or COPY FROM that reads nothing
	Notes         bool // may make a write that a foreign key's stand-in must check
	Catches       bool // has an EXCEPTION block that would catch the violation of a foreign key
	DiffsView     bool // refreshes a materialized view CONCURRENTLY, by temporary tables that keep its store from preparing
	HiddenTiming  bool // runs SET CONSTRAINTS inside a function or DO block
	SessionState  bool // may change settings or create temporary objects out of sight
	Temp          bool // creates temporary objects
	HiddenDDL     bool // runs DDL inside a function or DO block, where it would reach one store only
	HiddenLock    bool // may run LOCK in dynamic SQL
	HiddenListen  bool // runs LISTEN, UNLISTEN or PREPARE there, which the router would not hear of
	Advisory      bool // takes or releases advisory locks
	SessionLock   bool // some of which outlast the transaction
	Notifies      bool
	LastValue     bool // calls currval or lastval
	SystemCatalog bool // reads pg_catalog or information_schema
	SequenceList  bool // may read the values of sequences that it finds in the catalog
	SequenceScan  bool // only selects from its Sequences, as from tables, and uses nothing else
	Unknown       bool // names a relation that the catalog lacks, such as a temporary table
	Private       bool // names schema cleave or a cleave.* setting
	NoTransaction bool // cannot run in a transaction block
	Commits       bool // a procedure or DO block of it may end the transaction
	LargeObjects  bool // uses large objects or logical messages, which are all in the first store
	TriggerDepth  bool // calls pg_trigger_depth
	RuleSelects   bool // writes a relation that has a rule which returns rows
	BackendPID    bool // calls pg_backend_pid

	// Outside names something that it may use, and whose work no rollback undoes. It must not run twice.
	Outside string

	Time  Time
	State State

	Settings []string   // those that it names, in lower case
	Missing  []string   // the names behind Unknown that may be those of temporary relations
	Hidden   []*pg.Node // the statements behind HiddenDDL
	Shadowed string     // a function that cleave stands in for, in whose place the search_path puts one of the application's

	SeenToWrite Flag // a store has found that it writes, although nothing here shows that

	// Memos let other packages keep work with the plan.
	Memo, StepMemo, HotMemo, LocalMemo, JoinMemo, ShareMemo, PointMemo, StampMemo, BarrierMemo, TimeMemo, RoutineMemo atomic.Value

	Path    []string // the search_path that names were resolved by
	Version int64    // of the catalog

	stableReads int // how many

	inserts []*catalog.Relation
	quiet   []*catalog.Relation // see NotifiesBeside
	values  []int               // which of the statement's literals a parameter can replace
}

// StableReads says whether a function that is not volatile reads a table, which it does under the statement's own snapshot.
func (p *Plan) StableReads() bool { return p.stableReads > 0 }

// Flag is a memo that starts as false. Unlike an atomic.Bool, it can be copied with its plan.
type Flag struct{ value atomic.Value }

// Load returns what Store was last given.
func (f *Flag) Load() bool { return f.value.Load() == true }

// Store may be called from any goroutine.
func (f *Flag) Store(set bool) { f.value.Store(set) }

// Exclusion is FOR UPDATE on rows of a table, or a lock of all of it in EXCLUSIVE mode or above.
type Exclusion struct {
	Table  *catalog.Relation
	Whole  bool
	Hidden bool // in a view or function
	Guess  bool // whose dynamic SQL may lock any table of the store that it runs in
}

// Change is a delete from a table, or an update of some of its columns.
type Change struct {
	Table   *catalog.Relation
	Deleted bool
	Columns []*catalog.Column
	Skips   bool // it is an upsert's, whose condition may leave a row locked and unchanged
}

// Trigger is a trigger with its table.
type Trigger struct {
	Table *catalog.Relation
	*catalog.Trigger
}

// Statement is one statement of a query string.
type Statement struct {
	SQL    string // without its semicolon
	Offset int    // of SQL in the whole string, in bytes
	*Plan

	Converted bool // from another encoding, which parameters have, so its constants cannot become those
}

// Literal is a constant taken out of a statement.
type Literal struct {
	Text string // the value, as a parameter in text format
	OID  uint32 // the type that PostgreSQL gives the constant; 0 for a string, whose type depends on its place
}
