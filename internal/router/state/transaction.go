package state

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
	NoTransaction txState = iota
	Implicit              // ends with the client's Sync or query string
	Explicit
)

// Transaction is a client's transaction: the stores' side of it, and what its client and the router's mechanisms have made of it.
type Transaction struct {
	*txn.Tx
	block
	Notifies ByStore[bool] // the participant may have sent a notification
	Obscure  ByStore[bool] // it has run code that could, although nothing points to that
	Nesting  int           // of the statements whose stored code the router is running
}

// block is cleared when a transaction ends.
type block struct {
	State  txState
	Failed bool
	Plain  bool // it is one statement with the plain program, and none of the session's parts has heard of it
	Env    *Env // the session's, before the transaction

	// log is what a store must run after BEGIN to catch up: settings and open savepoints, in order.
	Log  []Logged
	Last *txn.Participant // where the last statement ran

	LostSavepoints []string // that went with a participant's connection, which has failed the transaction for good

	Fallback *Modes // what an error takes it back to, if not the session's defaults

	gives []string // see GiveBodies

	LastSavepoint int
	Pipelined     bool              // an Execute has run to its end
	SentHeld      bool              // a store has been sent notifications that the router held
	Timed         bool              // it may have set transaction_timeout
	CommitsWithin bool              // a procedure may have committed changes to settings
	Deadline      time.Time         // when that runs out, if the router times it
	Shown         map[string]string // the values of the local settings that a store has answered, as far as they are known
	Analyzer      *analyze.Cache    // of the schema as it has changed it, once a statement has needed that
	Uses          traffic.Transaction
	CursorAt      *store.Store // has the cursor that a statement passes to a function
}

// Modes are what AND CHAIN carries over.
type Modes struct {
	Begin, Isolation string
	Set              []Logged
}

// Modes leaves out those that were set under a savepoint, unless the transaction commits.
func (tx *Transaction) Modes(commits bool) *Modes {
	log := tx.Log
	if at := tx.Savepoints(); at != nil && !commits {
		log = log[:at[0]]
	}
	return &Modes{tx.Begin, tx.Isolation, slices.DeleteFunc(slices.Clone(log), func(l Logged) bool { return !l.Mode })}
}

// Logged is an entry of a transaction's log.
type Logged struct {
	Query         wire.Query
	Savepoint     string        // if it makes one
	Number        int           // of that savepoint
	Env           *Env          // the session's, at that savepoint
	Subscription  *Subscription // in place of a query
	Notification  string        // likewise, a NOTIFY that the router holds
	Notified      bool          // likewise: those have been sent
	Locals        []string      // the settings that it gives values until the transaction ends, if it does no more
	Value         *string       // of the one, if the router has answered it
	Resets        bool          // it is part of a RESET
	Mode          bool          // it is a SET TRANSACTION, which AND CHAIN carries over
	BeforeQueries bool          // and it has come before the first query
	told          bool          // by TellBuiltIns
	Origin        *Setter       // if it may change settings for longer than the transaction
}

// Setter is where a logged change of a setting was made.
type Setter struct {
	By    *txn.Participant
	Name  string // empty for RESET ALL
	Sure  bool   // it is a SET or RESET. Any other was only seen after a statement, and may be local or no change at all.
	Value string // that was seen
	Named bool   // by a set_config for the session, in the statement's select list

	Source Source // as that showed it

	// What the statement's code says that it may have done.
	MayLast, MayBeLocal bool
	MaySet              bool // other than by RESET
}

// Source is what is known of a setting's pg_settings.source.
type Source int

// The zero Source tells nothing.
const (
	NotSet Source = iota + 1
	SetByClient
	PerhapsSet // to the value that the router had given the connection
)

// Subscription is a LISTEN or UNLISTEN, which takes effect when its transaction commits.
type Subscription struct {
	Channel string
	Listen  bool
}

// Covers says whether it is about a channel.
func (sub Subscription) Covers(channel string) bool {
	return sub.Channel == "" || sub.Channel == channel
}

// Status is what ReadyForQuery tells the client.
func (tx *Transaction) Status() byte {
	switch {
	case tx.Failed:
		return 'E'
	case tx.State != NoTransaction:
		return 'T'
	}
	return 'I'
}

// Record logs a statement, and has the participants other than RanAt run it before their next one.
func (tx *Transaction) Record(l Logged, ranAt *txn.Participant) {
	tx.Log, tx.Shown = append(tx.Log, l), nil
	tx.Owe(l.Query, ranAt)
}

// IsLate says whether another transaction could be waiting for one of this one's rows.
func (tx *Transaction) IsLate() bool {
	return slices.ContainsFunc(tx.Participants(), func(p *txn.Participant) bool { return tx.HasWritten(p.Store) })
}

// BeginImplicit begins a transaction, unless one is open. No store hears of that yet.
func (s *Session) BeginImplicit() {
	if tx := &s.Tx; tx.State == NoTransaction {
		tx.State, tx.Started, tx.Begin, tx.Isolation, tx.Env = Implicit, time.Now(), "BEGIN", s.Env.Isolation, s.Env
		s.StartTimer()
	}
}

// RunEverywhere runs a statement, which may fire deferred triggers, in the participants that have begun, and logs it for those that will.
func (s *Session) RunEverywhere(l Logged) error {
	for _, p := range s.Tx.Begun() {
		if _, err := s.Tx.Exec(p, append([]wire.Query{l.Query}, HideToken...)...); err != nil {
			return err
		}
	}
	s.Tx.Log = append(s.Tx.Log, l)
	return nil
}

// MayEndReadOnly is false for most transactions that are not READ ONLY.
func (s *Session) MayEndReadOnly() bool {
	const byDefault = "default_transaction_read_only"
	return strings.Contains(strings.ToLower(s.Tx.Begin), "only") || s.Env.Reported[byDefault] == "on" || s.Tx.Env.Reported[byDefault] == "on" ||
		slices.ContainsFunc(s.Tx.Log, func(l Logged) bool { return l.Mode && strings.Contains(strings.ToLower(l.Query.SQL), "only") })
}

// HideToken follows deferred triggers, whose settings the router does not read back. These two would print parameters.
var HideToken = []wire.Query{{SQL: `SET LOCAL debug_print_plan = off`}, {SQL: `SET LOCAL log_parameter_max_length_on_error = 0`}}
