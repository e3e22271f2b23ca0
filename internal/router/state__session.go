package router

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/auth"
	"cleave/internal/pg/wire"
	"cleave/internal/router/reply"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// sessionState is all that a part sees of its session. It has no way to the client's messages, nor to another part.
type sessionState struct {
	*shared

	pid      uint32
	login    auth.Login
	startup  map[string]string // the settings that RESET goes back to
	options  []string          // those of them that the client gave
	settings *pool.Settings    // as of the last commit
	defaults *pool.Defaults    // as of its login
	env      *env
	channels []string // that it listens on

	tx      transaction
	attempt attempt
	out     reply.Output
	doomed  error                          // ends the session at its next message
	killed  atomic.Pointer[pgconn.PgError] // ends it at once; see kill

	pinned         map[*store.Store]*pool.Conn // connections that hold its temporary objects, locks or cursors
	pins           pinState
	cursors        map[string]cursor
	temporaryRules bool // it has made a rule on a temporary relation
	unseenCursors  bool // a function may have opened or closed a cursor
}

func (s *sessionState) analyze(sql string) ([]analyze.Statement, error) {
	var err error
	if s.tx.View, err = s.tracker.Current(s.tx.Context()); err != nil {
		return nil, err
	}
	found, err := cmp.Or(s.tx.analyzer, s.tx.View.Analyzer).Get(sql, s.env.path)
	for i := range found {
		found[i].Converted = wire.NeedsConverting(found[i].SQL, s.env.encoding)
	}
	return found, err
}

func (s *sessionState) analyzeAgain(st analyze.Statement) (analyze.Statement, error) {
	again, err := s.analyze(st.SQL)
	if err == nil {
		st.Plan, st.Converted = again[0].Plan, again[0].Converted
	}
	return st, err
}

// currentCatalog is the latest that the transaction has loaded.
func (s *sessionState) currentCatalog() *catalog.Catalog {
	return cmp.Or(s.tx.analyzer, s.tx.View.Analyzer).Catalog()
}

// catalogInTransaction returns the schema as the transaction has changed it.
func (s *sessionState) catalogInTransaction() (*catalog.Catalog, error) {
	if s.tx.analyzer == nil {
		results, err := s.tx.Exec(s.tx.Participant(s.stores.First()), wire.Text(catalog.LoadSQL, s.token, s.tx.View.Catalog.Stamps()))
		if err != nil {
			return nil, err
		}
		changed, err := catalog.Decode(results[0].Rows[0][0], s.tx.View.Catalog)
		if err != nil {
			return nil, err
		}
		s.tx.analyzer = analyze.NewCache(changed)
	}
	return s.tx.analyzer.Catalog(), nil
}

// isStale says whether a table comes from an older catalog than the one that the stores are told of.
func (s *sessionState) isStale(table *catalog.Relation) bool {
	return s.tx.View.Catalog.Relation(table.OID) != table
}

// hasOwnSchema says whether the session sees relations whose changes the schema's stamp does not show.
func (s *sessionState) hasOwnSchema() bool { return s.tx.ChangedSchema || s.hasTemporary() }

func (s *sessionState) application() string {
	if name := s.env.reported["application_name"]; name != "" {
		return name
	}
	return s.login.User
}

func (s *sessionState) warn(code, message string) {
	s.out.Notice(&pgconn.Notice{Severity: "WARNING", SeverityUnlocalized: "WARNING", Code: code, Message: message})
}

// kill stops the present statement, and lets no other run. Any goroutine may call it.
func (s *sessionState) kill(cause *pgconn.PgError) {
	s.killed.CompareAndSwap(nil, cause)
	s.tx.Interrupt(cause)
}

// death returns why the session has been killed, or nil.
func (s *sessionState) death() error {
	if cause := s.killed.Load(); cause != nil {
		return cause
	}
	return nil
}

// noRows answers a Describe that came with a statement which the router answers itself.
func (s *sessionState) noRows(r *request) {
	if r.portal.Describe && !r.simple {
		s.out.Message('n', nil)
	}
}

// recordStatement tells `cleave check` of a statement that has succeeded, and of what kept it from being deferred.
func (s *sessionState) recordStatement(r *request, obstacle string) {
	s.traffic.Statement(&s.tx.uses, s.application(), r.Plan, s.pins.temporary)
	if !r.alone && s.tx.isLate() {
		s.tx.uses.Ran(r.Plan, obstacle)
	}
}

// broadcasting tells a store that the transaction's next statements run on every store that they concern.
func (s *sessionState) broadcasting() wire.Query {
	return wire.Text(`SELECT cleave.broadcast($1, true)`, s.token)
}

// noteRoles follows a change to roles, and has every router look their names up again if need be.
func (s *sessionState) noteRoles() wire.Query {
	return wire.Text(`SELECT cleave.note_roles($1)`, s.token)
}

func isTrue(value []byte) bool { return string(value) == "t" }

func quotedName(rel *pg.RangeVar) string {
	return pgx.Identifier(slices.DeleteFunc([]string{rel.Schemaname, rel.Relname}, func(part string) bool { return part == "" })).Sanitize()
}

// lateTriggers returns what the deferrable triggers of a table and its partitions do.
func (s *sessionState) lateTriggers(rel *catalog.Relation) (plans []*analyze.Plan) {
	for _, t := range rel.Triggers {
		if t.Deferrable {
			plans = append(plans, s.tx.View.Analyzer.Routine(t.Function, s.env.path))
		}
	}
	for _, child := range rel.Children {
		plans = append(plans, s.lateTriggers(child)...)
	}
	return plans
}

// start readies a session that has not logged in. Its transactions borrow their connections through lender.
func (s *sessionState) start(r *shared, lender txn.Session, sink wire.Sink) {
	s.shared, s.env = r, &env{}
	s.tx.Tx, s.tx.notifies = r.transactions.New(lender, sink), newByStore[bool](s)
}

// forgetTransaction is the last step of every transaction.
func (s *sessionState) forgetTransaction(committed bool) {
	tx := &s.tx
	maps.DeleteFunc(s.cursors, func(_ string, c cursor) bool { return !c.held || !committed && c.declared.Equal(tx.Started) })
	tx.Forget()
	clear(tx.notifies)
	tx.block = block{}
}
