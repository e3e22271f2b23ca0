package router

import (
	"slices"
	"strings"
	"time"

	"cleave/internal/move/traffic"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

type txState int

// Where a session stands.
const (
	noTransaction txState = iota
	implicit              // ends with the client's Sync or query string
	explicit
)

// transaction is a client's transaction: the stores' side of it, and what its client and the router's mechanisms have made of it.
type transaction struct {
	*txn.Tx
	block
	notifies byStore[bool] // the participant may have sent a notification
}

// block is cleared when a transaction ends.
type block struct {
	state  txState
	failed bool
	env    *env // the session's, before the transaction

	// log is what a store must run after BEGIN to catch up: settings and open savepoints, in order.
	log  []logged
	last *txn.Participant // where the last statement ran

	lostSavepoints []string // that went with a participant's connection, which has failed the transaction for good

	fallback *modes // what an error takes it back to, if not the session's defaults

	gives []string // see giveBodies

	lastSavepoint int
	timed         bool              // it may have set transaction_timeout
	commitsWithin bool              // a procedure may have committed changes to settings
	deadline      time.Time         // when that runs out, if the router times it
	shown         map[string]string // the values of the local settings that a store has answered, as far as they are known
	analyzer      *analyze.Cache    // of the schema as it has changed it, once a statement has needed that
	uses          traffic.Transaction
	cursorAt      *store.Store // has the cursor that a statement passes to a function
}

// modes are what AND CHAIN carries over.
type modes struct {
	begin, isolation string
	set              []logged
}

// modes leaves out those that were set under a savepoint, unless the transaction commits.
func (tx *transaction) modes(commits bool) *modes {
	log := tx.log
	if at := tx.savepoints(); at != nil && !commits {
		log = log[:at[0]]
	}
	return &modes{tx.Begin, tx.Isolation, slices.DeleteFunc(slices.Clone(log), func(l logged) bool { return !l.mode })}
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
	told         bool          // by tellBuiltIns
	origin       *setter       // if it may change settings for longer than the transaction
}

// setter is where a logged change of a setting was made.
type setter struct {
	by    *txn.Participant
	name  string // empty for RESET ALL
	sure  bool   // it is a SET or RESET. Any other was only seen after a statement, and may be local or no change at all.
	value string // that was seen
}

// subscription is a LISTEN or UNLISTEN, which takes effect when its transaction commits.
type subscription struct {
	channel string
	listen  bool
}

func (sub subscription) covers(channel string) bool {
	return sub.channel == "" || sub.channel == channel
}

func (tx *transaction) status() byte {
	switch {
	case tx.failed:
		return 'E'
	case tx.state != noTransaction:
		return 'T'
	}
	return 'I'
}

// record logs a statement, and has the participants other than ranAt run it before their next one.
func (tx *transaction) record(l logged, ranAt *txn.Participant) {
	tx.log, tx.shown = append(tx.log, l), nil
	tx.Owe(l.query, ranAt)
}

// isLate says whether another transaction could be waiting for one of this one's rows.
func (tx *transaction) isLate() bool {
	return slices.ContainsFunc(tx.Participants(), func(p *txn.Participant) bool { return tx.HasWritten(p.Store) })
}

func (s *sessionState) beginImplicit() {
	if tx := &s.tx; tx.state == noTransaction {
		tx.state, tx.Started, tx.Begin, tx.Isolation, tx.env = implicit, time.Now(), "BEGIN", s.env.isolation, s.env
		s.startTimer()
	}
}

// runEverywhere runs a statement, which may fire deferred triggers, in the participants that have begun, and logs it for those that will.
func (s *sessionState) runEverywhere(l logged) error {
	for _, p := range s.tx.Begun() {
		if _, err := s.tx.Exec(p, append([]wire.Query{l.query}, hideToken...)...); err != nil {
			return err
		}
	}
	s.tx.log = append(s.tx.log, l)
	return nil
}

// mayEndReadOnly is false for most transactions that are not READ ONLY.
func (s *sessionState) mayEndReadOnly() bool {
	const byDefault = "default_transaction_read_only"
	return strings.Contains(strings.ToLower(s.tx.Begin), "only") || s.env.reported[byDefault] == "on" || s.tx.env.reported[byDefault] == "on" ||
		slices.ContainsFunc(s.tx.log, func(l logged) bool { return l.mode && strings.Contains(strings.ToLower(l.query.SQL), "only") })
}

// hideToken follows deferred triggers, whose settings the router does not read back. These two would print parameters.
var hideToken = []wire.Query{{SQL: `SET LOCAL debug_print_plan = off`}, {SQL: `SET LOCAL log_parameter_max_length_on_error = 0`}}
