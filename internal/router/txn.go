package router

import (
	"slices"
	"strings"
	"time"

	"cleave/internal/move/traffic"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

type txState int

const (
	noTransaction txState = iota
	implicit              // ends with the client's Sync or query string
	explicit
)

// The isolation levels that differ from READ COMMITTED.
const (
	repeatableRead = "repeatable read"
	serializable   = "serializable"
)

// txn is a client's transaction. A store takes part from the first statement that needs it.
type txn struct {
	state     txState
	alone     bool // it is one statement
	failed    bool
	started   time.Time
	isolation string
	begin     string // the statement that starts it in a store
	env       *env   // the session's, before the transaction

	// log is what a store must run after begin to catch up: settings and open savepoints, in order.
	log          []logged
	participants []*participant
	last         *participant // where the last statement ran
	entered      []entry      // the groups that it has written or locked
	queried      bool         // a statement has taken a snapshot
	frozen       *view.View   // the view when its snapshots were taken, unless it is READ COMMITTED

	serialAt *store.Store // the one store whose tables a SERIALIZABLE transaction uses

	lastSavepoint   int
	changedSettings bool
	commitsWithin   bool              // a procedure may have committed some of them
	timed           bool              // it has set transaction_timeout
	settingsLast    bool              // some of those changes may outlast it
	setLocally      bool              // the router has answered some by itself
	shown           map[string]string // the values of those that a store has answered, as far as they are known
	resetAll        bool              // which takes the router's own settings too, in each participant that replays it
	changedSchema   bool
	analyzer        *analyze.Cache // of the schema as it has changed it, once a statement has needed that
	keys            foreignKeys
	uses            traffic.Transaction
	deferral        deferral
	clock           clock
	draws           []draw
	lastDrew        *participant // of the last of them
	cursorAt        *store.Store // has the cursor that a statement passes to a function
	signals         []string     // that a statement has left to the router
}

type logged struct {
	query        wire.Query
	savepoint    string        // if it makes one
	number       int           // of that savepoint
	env          *env          // the session's, at that savepoint
	subscription *subscription // in place of a query
	locals       []string      // the settings that it gives values until the transaction ends, if it does no more
	value        *string       // of the one, if the router has answered it
	mode         bool          // it is a SET TRANSACTION, which AND CHAIN carries over
}

type entry struct {
	group     int
	store     *store.Store
	evictions int // the group's, when it was entered
}

func (tx *txn) status() byte {
	switch {
	case tx.failed:
		return 'E'
	case tx.state == explicit:
		return 'T'
	}
	return 'I'
}

// participant returns the transaction's participant in a store, which has no connection until it is opened.
func (tx *txn) participant(at *store.Store) *participant {
	for _, p := range tx.participants {
		if p.store == at {
			return p
		}
	}
	p := &participant{store: at}
	tx.participants = append(tx.participants, p)
	return p
}

func (tx *txn) connected() bool {
	return slices.ContainsFunc(tx.participants, func(p *participant) bool { return p.conn != nil })
}

// begun returns the participants that have a transaction open in their store.
func (tx *txn) begun() []*participant {
	return slices.DeleteFunc(slices.Clone(tx.participants), func(p *participant) bool { return !p.begun })
}

// record logs a statement, and has the participants other than ranAt run it before their next one.
func (tx *txn) record(l logged, ranAt *participant) {
	tx.log, tx.shown = append(tx.log, l), nil
	tx.owe(l.query, ranAt)
}

func (tx *txn) owe(q wire.Query, except *participant) {
	for _, p := range tx.participants {
		if p.begun && p != except {
			p.owed = append(p.owed, q)
		}
	}
}

// plain returns a statement without parameters, for keeping.
func (r *request) plain() wire.Query { return wire.Query{SQL: r.SQL, Once: true} }

func (s *session) beginImplicit() {
	if tx := &s.tx; tx.state == noTransaction {
		tx.state, tx.started, tx.begin, tx.isolation, tx.env = implicit, time.Now(), "BEGIN", s.env.isolation, s.env
	}
}

func (s *session) begin(r *request) (string, error) {
	tx, tag := &s.tx, "BEGIN"
	if strings.HasPrefix(strings.ToLower(r.Shape), "start") {
		tag = "START TRANSACTION"
	}
	if tx.state == explicit {
		s.warn("25001", "there is already a transaction in progress")
	}
	fresh := tx.state == implicit && len(tx.participants) == 0 && len(tx.log) == 0
	tx.state = explicit
	if !fresh {
		_, err := s.setTransaction(r) // in a transaction, BEGIN still sets its modes
		return tag, err
	}
	tx.begin = r.SQL
	if r.Isolation != "" {
		tx.isolation = r.Isolation
	}
	return tag, nil
}

func (s *session) setTransaction(r *request) (string, error) {
	tx := &s.tx
	if r.alone && tx.state == implicit {
		s.warn("25P01", "SET TRANSACTION can only be used in transaction blocks")
	}
	if r.Isolation != "" && r.Isolation != tx.isolation {
		if tx.queried {
			return "", sqlstate.Errorf("25001", "SET TRANSACTION ISOLATION LEVEL must be called before any query")
		}
		tx.isolation = r.Isolation
	}
	if strings.Contains(strings.ToLower(r.Shape), "snapshot") && len(s.view.Owners) > 1 {
		return "", sqlstate.Errorf(sqlstate.Unsupported, "a snapshot belongs to one store, and cannot be imported through a router")
	}
	return "SET", s.runEverywhere(logged{query: r.plain(), mode: true})
}

func (s *session) setConstraints(r *request) (string, error) {
	if r.alone {
		s.warn("25P01", "SET CONSTRAINTS can only be used in transaction blocks")
	}
	if len(s.tx.participants) == 0 { // some store must check the names
		if _, err := s.exec(s.tx.participant(s.anyStore())); err != nil {
			return "", err
		}
	}
	if err := s.runEverywhere(logged{query: r.plain()}); err != nil {
		return "", err
	}
	return "SET CONSTRAINTS", s.constraintsSet(r)
}

// runEverywhere runs a statement in the participants that have begun, and logs it for those that will.
func (s *session) runEverywhere(l logged) error {
	for _, p := range s.tx.begun() {
		if _, err := s.exec(p, l.query); err != nil {
			return err
		}
	}
	s.tx.log = append(s.tx.log, l)
	return nil
}

// end handles COMMIT and ROLLBACK.
func (s *session) end(r *request) (tag string, err error) {
	tx := &s.tx
	if tx.state != explicit {
		if r.Chain {
			return "", sqlstate.Errorf("25P01", "AND CHAIN can only be used in transaction blocks")
		}
		s.warn("25P01", "there is no transaction in progress")
	}
	var next txn
	if r.Chain {
		next = txn{state: explicit, begin: tx.begin, isolation: tx.isolation}
		next.log = slices.DeleteFunc(slices.Clone(tx.log), func(l logged) bool { return !l.mode })
	}
	if r.Kind == analyze.Commit && !tx.failed {
		s.outputCut = false
		if tag, err = "COMMIT", s.commit(); s.outputCut { // the client sees an earlier statement fail
			s.tx = txn{state: explicit, failed: true, begin: "BEGIN", env: s.env}
		}
	} else {
		tag = "ROLLBACK"
		s.rollback()
	}
	if r.Chain && err == nil {
		next.started, next.env = time.Now(), s.env
		s.tx = next
	}
	return tag, err
}

func (s *session) endImplicit() error {
	switch s.tx.state {
	case implicit:
		return s.commit()
	case noTransaction:
		s.forgetPortals()
	case explicit:
	}
	return nil
}

// abort follows an error. As in PostgreSQL, locks go at once unless a savepoint may bring the transaction back.
func (s *session) abort() {
	tx := &s.tx
	if tx.state != explicit {
		s.rollback()
		return
	}
	if len(tx.savepoints()) == 0 || slices.ContainsFunc(tx.participants, (*participant).lost) {
		begin, isolation := tx.begin, tx.isolation
		s.rollback()
		s.tx = txn{state: explicit, begin: begin, isolation: isolation, env: s.env}
	}
	s.revealed(nil) // an error tells the client something too, such as that a key is taken
	tx.failed = true
}
