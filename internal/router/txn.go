package router

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

func (s *session) begin(r *request) (string, error) {
	tx, tag := &s.tx, "BEGIN"
	if strings.HasPrefix(strings.ToLower(r.Shape), "start") {
		tag = "START TRANSACTION"
	}
	if tx.state == explicit {
		s.warn(sqlstate.ActiveTransaction, "there is already a transaction in progress")
	}
	fresh := tx.state == implicit && len(tx.Participants()) == 0 && len(tx.log) == 0
	tx.state = explicit
	if !fresh {
		_, err := s.setTransaction(r) // in a transaction, BEGIN still sets its modes
		return tag, err
	}
	tx.Begin = r.SQL
	if r.Isolation != "" {
		tx.Isolation = r.Isolation
	}
	return tag, nil
}

func (s *session) setTransaction(r *request) (string, error) {
	tx := &s.tx
	if r.alone && tx.state == implicit {
		s.warn(sqlstate.NoActiveTransaction, "SET TRANSACTION can only be used in transaction blocks")
	}
	if r.Isolation != "" && r.Isolation != tx.Isolation {
		if tx.Queried {
			return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
		}
		if len(tx.savepoints()) > 0 {
			return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
		}
		tx.Isolation = r.Isolation
	}
	if strings.Contains(strings.ToLower(r.Shape), "snapshot") && len(s.tx.View.Owners) > 1 {
		return "", sqlstate.Errorf(sqlstate.Unsupported, "a snapshot belongs to one store, and cannot be imported through a router")
	}
	if len(tx.savepoints()) > 0 && len(tx.Begun()) == 0 { // some store must say which modes may still change
		if _, err := tx.Exec(tx.Participant(s.tracker.AnyStore())); err != nil {
			return "", err
		}
	}
	tag := "SET"
	if strings.HasPrefix(strings.ToLower(r.Shape), "reset") {
		tag = "RESET"
	}
	return tag, s.runEverywhere(logged{query: r.plain(), mode: true})
}

func (s *session) setConstraints(r *request) (string, error) {
	if r.alone {
		s.warn(sqlstate.NoActiveTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
	}
	if len(s.tx.Participants()) == 0 { // some store must check the names
		if _, err := s.tx.Exec(s.tx.Participant(s.tracker.AnyStore())); err != nil {
			return "", err
		}
	}
	if err := cmp.Or(s.sequences.missEarlyTriggers(), s.tx.AwaitBarrierForConstraints()); err != nil {
		return "", err
	}
	if err := s.runEverywhere(logged{query: r.plain()}); err != nil {
		return "", err
	}
	return "SET CONSTRAINTS", s.keys.constraintsSet(r)
}

// end handles COMMIT and ROLLBACK.
func (s *session) end(r *request) (tag string, err error) {
	tx := &s.tx
	if tx.state != explicit {
		if r.Chain {
			return "", sqlstate.Errorf(sqlstate.NoActiveTransaction, "AND CHAIN can only be used in transaction blocks")
		}
		s.warn(sqlstate.NoActiveTransaction, "there is no transaction in progress")
	}
	commits := r.Kind == analyze.Commit && !tx.failed
	var chained *modes
	if r.Chain {
		chained = tx.modes(commits)
		if chained.begin, err = s.chainedBegin(); err != nil {
			return "", err
		}
	}
	if commits {
		fallback := tx.fallback
		var cut bool
		tag = "COMMIT"
		if cut, err = s.deferral.cutsOutput(s.commit); cut { // the client sees an earlier statement fail
			s.beginBlock(fallback)
			tx.failed = true
		}
	} else {
		if tag = "ROLLBACK"; r.Kind == analyze.Commit && tx.lostSavepoints != nil { // the client may take the error for handled
			err = errSavepointLost(tx.lostSavepoints[0])
		}
		if tx.failed {
			s.rollback()
		} else {
			err = s.rollBackKeepingIDs()
		}
	}
	if r.Chain && err == nil {
		s.beginBlock(chained)
		tx.Started, tx.failed = time.Now(), false
		s.startTimer()
	}
	return tag, err
}

// chainedBegin returns the transaction's BEGIN with the modes that it took from the session's defaults, if it may have changed those.
func (s *session) chainedBegin() (string, error) {
	if !s.tx.SettingsLast {
		return s.tx.Begin, nil
	}
	mode := func(setting, on, off string) string {
		value, set := s.settings.Values()[setting]
		if !set {
			value, _ = s.defaults.Value(setting)
		}
		if isOn.MatchString(value) {
			return on
		}
		return off
	}
	defaults, err := analyze.Statement{SQL: fmt.Sprintf("BEGIN ISOLATION LEVEL %s, %s, %s", s.tx.env.isolation,
		mode("default_transaction_read_only", "READ ONLY", "READ WRITE"), mode("default_transaction_deferrable", "DEFERRABLE", "NOT DEFERRABLE"))}.Tree()
	if err != nil {
		return "", err
	}
	own, err := analyze.Statement{SQL: s.tx.Begin}.Tree()
	if err != nil {
		return "", err
	}
	begin := own.GetTransactionStmt()
	for _, option := range defaults.GetTransactionStmt().Options {
		if !slices.ContainsFunc(begin.Options, func(n *pg.Node) bool { return n.GetDefElem().Defname == option.GetDefElem().Defname }) {
			begin.Options = append(begin.Options, option)
		}
	}
	return analyze.Print(own)
}

var isOn = regexp.MustCompile(`(?i)^(on|[ty1])`)

// beginBlock leaves the client in a transaction block, although the stores' transactions have just ended.
// With no modes it has the session's defaults.
func (s *session) beginBlock(m *modes) {
	tx := &s.tx
	tx.state, tx.Begin, tx.Isolation, tx.env, tx.fallback = explicit, "BEGIN", s.env.isolation, s.env, m
	if m != nil {
		tx.Begin, tx.Isolation, tx.log = m.begin, m.isolation, slices.Clone(m.set)
	}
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

// abort follows an error. As in PostgreSQL, locks and modes go at once unless a savepoint may bring the transaction back.
func (s *session) abort() {
	tx := &s.tx
	if tx.state != explicit {
		s.rollback()
		return
	}
	if len(tx.savepoints()) == 0 || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Lost) {
		kept, lost := tx.fallback, tx.lostSavepoints
		for _, at := range tx.savepoints() {
			kept, lost = tx.modes(false), append(lost, tx.log[at].savepoint)
		}
		s.rollback()
		s.beginBlock(kept)
		tx.lostSavepoints = lost
	}
	s.tx.Revealed(nil)                         // an error tells the client something too, such as that a key is taken
	tx.failed, tx.deadline = true, time.Time{} // any error stops PostgreSQL's timers
}
