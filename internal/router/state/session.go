// Package state is what every part of a router sees of a session: its login, the settings in force, its pinned
// connections, its transaction and its output. It also plans a statement and finds its stores.
//
// What only one part needs is not here, but in that part's own private fields.
package state

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/base/contain"
	"cleave/internal/base/shortcut"
	"cleave/internal/pg/auth"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/trial"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Session is all that a part sees of its session. It has no way to the client's messages, nor to another part.
type Session struct {
	*Shared

	PID      uint32
	Login    auth.Login
	Startup  map[string]string // the settings that RESET goes back to
	Options  []string          // those of them that the client gave
	Settings *pool.Settings    // as of the last commit
	Defaults *pool.Defaults    // as of its login
	Env      *Env
	Channels []string     // that it listens on
	Off      shortcut.Set // that a test or an upgrade has it go without

	Tx         Transaction
	Attempt    Attempt
	Out        reply.Output
	Handing    *Handing                       // while a statement leaves its AFTER triggers to the router
	StoredRows int                            // how often the last statement has called cleave.note_row
	Doomed     error                          // ends the session at its next message
	Parsing    time.Time                      // when a Parse or Bind began what is not yet a transaction here, if that is timed
	Waited     time.Duration                  // for memory, by the statement whose timer has yet to start
	killed     atomic.Pointer[pgconn.PgError] // ends it at once; see kill

	Pinned         map[*store.Store]*pool.Conn // connections that hold its temporary objects, locks or cursors
	pins           pinState
	Cursors        map[string]Cursor
	TemporaryRules bool // it has made a rule on a temporary relation
	UnseenCursors  bool // a function may have opened or closed a cursor
}

// Analyze brings the transaction's view up to date, and returns the statements of a text with their plans.
func (s *Session) Analyze(sql string) ([]analyze.Statement, error) {
	var err error
	if s.Tx.View, err = s.Tracker.Current(s.Tx.Context()); err != nil {
		return nil, err
	}
	found, err := s.Planner().Get(sql, s.Env.Path)
	for i := range found {
		found[i].Converted = wire.NeedsConverting(found[i].SQL, s.Env.Encoding)
	}
	return found, err
}

// AnalyzeAgain returns a statement with the plan that it has now.
func (s *Session) AnalyzeAgain(st analyze.Statement) (analyze.Statement, error) {
	again, err := s.Analyze(st.SQL)
	if err == nil {
		st.Plan, st.Converted = again[0].Plan, again[0].Converted
	}
	return st, err
}

// CurrentCatalog is the latest that the transaction has loaded.
func (s *Session) CurrentCatalog() *catalog.Catalog {
	return cmp.Or(s.Tx.Analyzer, s.Tx.View.Analyzer).Catalog()
}

// CatalogInTransaction returns the schema as the transaction has changed it.
func (s *Session) CatalogInTransaction() (*catalog.Catalog, error) {
	if s.Tx.Analyzer == nil {
		results, err := s.Tx.Exec(s.Tx.Participant(s.Stores.First()), wire.Text(catalog.LoadSQL, s.Token(), s.Tx.View.Catalog.Stamps()))
		if err != nil {
			return nil, err
		}
		changed, err := catalog.Decode(results[0].Rows[0][0], s.Tx.View.Catalog)
		if err != nil {
			return nil, err
		}
		s.Tx.Analyzer = analyze.NewCache(changed)
	}
	return s.Tx.Analyzer.Catalog(), nil
}

// IsStale says whether a table comes from an older catalog than the one that the stores are told of.
func (s *Session) IsStale(table *catalog.Relation) bool {
	return s.Tx.View.Catalog.Relation(table.OID) != table
}

// HasOwnSchema says whether the session sees relations whose changes the schema's stamp does not show.
func (s *Session) HasOwnSchema() bool { return s.Tx.ChangedSchema || s.HasTemporary() }

// Application names the client in reports.
func (s *Session) Application() string {
	if name := s.Env.Reported["application_name"]; name != "" {
		return name
	}
	return s.Login.User
}

// Warn sends the client a warning.
func (s *Session) Warn(code, message string) {
	s.Out.Notice(&pgconn.Notice{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: code, Message: message})
}

// Kill stops the present statement, and lets no other run. Any goroutine may call it.
func (s *Session) Kill(cause *pgconn.PgError) {
	s.killed.CompareAndSwap(nil, cause)
	s.Tx.Interrupt(cause)
}

// ErrFault ends a session that has met a panic.
var ErrFault = sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because %v", contain.ErrPanic)

// Abandon follows a panic. The session's connections may have half a pipeline queued, so they must not commit, or serve another.
func (s *Session) Abandon() {
	s.Kill(ErrFault)
	for _, conn := range s.Pinned {
		conn.Close()
	}
	for _, p := range s.Tx.Participants() {
		if p.Conn() != nil && !p.Reserved() {
			p.Conn().Close()
		}
	}
}

// Death returns why the session has been killed, or nil.
func (s *Session) Death() error {
	if cause := s.killed.Load(); cause != nil {
		return cause
	}
	return nil
}

// NoRows answers a Describe that came with a statement which the router answers itself.
func (s *Session) NoRows(r *Request) {
	if r.Portal.Describe && !r.Simple {
		s.Out.Message('n', nil)
	}
}

// RecordStatement tells `cleave check` of a statement that has succeeded, and of what kept it from being deferred.
func (s *Session) RecordStatement(r *Request, obstacle string) {
	if s.Traffic.Statement(&s.Tx.Uses, s.Application(), r.Statement, s.pins.temporary) {
		s.Samples.Add(r.Plan, trial.Sample{Application: s.Application(), Query: r.Query, Login: s.Login, Role: s.Env.Role, Settings: s.Settings})
	}
	s.RecordObservation(r)
	if !r.Alone && s.Tx.IsLate() {
		s.Tx.Uses.Ran(r.Plan, obstacle)
	}
}

// RecordObservation tells it what the statement's dynamic SQL has used, once that is known.
func (s *Session) RecordObservation(r *Request) {
	if o := r.Observation; o != nil && o.After.Completed() {
		r.Observation = nil
		s.Traffic.Observed(s.Application(), r.Statement, o, s.Tx.View.Catalog)
	}
}

// Broadcasting tells a store that the transaction's next statements run on every store that they concern.
func (s *Session) Broadcasting() wire.Query {
	return wire.Text(`SELECT cleave.broadcast($1, true)`, s.Token())
}

// NoteRoles follows a change to roles, and has every router look their names up again if need be.
func (s *Session) NoteRoles() wire.Query {
	return wire.Text(`SELECT cleave.note_roles($1)`, s.Token())
}

// IsTrue takes a boolean in text format.
func IsTrue(value []byte) bool { return string(value) == "t" }

// QuotedName spells a relation's name as a statement has given it.
func QuotedName(rel *pg.RangeVar) string {
	return pgx.Identifier(slices.DeleteFunc([]string{rel.Schemaname, rel.Relname}, func(part string) bool { return part == "" })).Sanitize()
}

// LateTriggers returns what the deferrable triggers of a table and its partitions do.
func (s *Session) LateTriggers(rel *catalog.Relation) (plans []*analyze.Plan) {
	for _, t := range rel.Triggers {
		if t.Deferrable {
			plans = append(plans, s.Tx.View.Analyzer.Routine(t.Function, s.Env.Path))
		}
	}
	for _, child := range rel.Children {
		plans = append(plans, s.LateTriggers(child)...)
	}
	return plans
}

// Init readies a session that has not logged in. Its transactions borrow their connections through lender.
func (s *Session) Init(r *Shared, lender txn.Session, sink wire.Sink) {
	s.Shared, s.Env = r, &Env{}
	s.Tx.Tx, s.Tx.Notifies, s.Tx.Obscure = r.Transactions.New(lender, sink), NewByStore[bool](s), NewByStore[bool](s)
}

// ForgetTransaction is the last step of every transaction.
func (s *Session) ForgetTransaction(committed bool) {
	if !committed && s.Tx.Isolation == txn.Serializable {
		s.Traffic.RolledBack(&s.Tx.Uses, s.Application())
	}
	tx := &s.Tx
	maps.DeleteFunc(s.Cursors, func(_ string, c Cursor) bool { return !c.Held || !committed && c.Declared.Equal(tx.Started) })
	tx.Forget()
	if !tx.Plain {
		tx.Notifies.Clear()
		tx.Obscure.Clear()
	}
	tx.block = block{}
}
