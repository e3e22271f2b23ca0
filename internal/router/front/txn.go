package front

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

func (s *session) begin(r *state.Request) (string, error) {
	tx, tag := &s.Tx, "BEGIN"
	if strings.HasPrefix(strings.ToLower(r.Shape), "start") {
		tag = "START TRANSACTION"
	}
	if tx.State == state.Explicit {
		s.Warn(sqlstate.ActiveTransaction, "there is already a transaction in progress")
	}
	fresh := tx.State == state.Implicit && len(tx.Participants()) == 0 && len(tx.Log) == 0
	tx.State = state.Explicit
	if !fresh {
		return tag, s.setModesOfBegin(r)
	}
	tx.Begin = r.SQL
	if r.Isolation != "" {
		tx.Isolation = r.Isolation
	}
	return tag, nil
}

// setModesOfBegin does what a BEGIN still does in a transaction. Each store has begun, or will have, and would warn of another.
func (s *session) setModesOfBegin(r *state.Request) error {
	tree, err := r.Tree()
	modes := tree.GetTransactionStmt().GetOptions()
	if err != nil || modes == nil {
		return err
	}
	set := *r
	set.Alone = false
	set.SQL, err = analyze.Print(&pg.Node{Node: &pg.Node_VariableSetStmt{
		VariableSetStmt: &pg.VariableSetStmt{Kind: pg.VariableSetKind_VAR_SET_MULTI, Name: "TRANSACTION", Args: modes},
	}})
	if err == nil {
		_, err = s.setTransaction(&set)
	}
	return err
}

func (s *session) setTransaction(r *state.Request) (string, error) {
	tx := &s.Tx
	if r.Alone && tx.State == state.Implicit {
		s.Warn(sqlstate.NoActiveTransaction, "SET TRANSACTION can only be used in transaction blocks")
	}
	if r.Isolation != "" && r.Isolation != tx.Isolation {
		if tx.Queried {
			return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must be called before any query")
		}
		if len(tx.Savepoints()) > 0 {
			return "", sqlstate.Errorf(sqlstate.ActiveTransaction, "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction")
		}
		tx.Isolation = r.Isolation
	}
	if strings.Contains(strings.ToLower(r.Shape), "snapshot") && len(s.Tx.View.Owners) > 1 {
		return "", unsupported.TwoPhase.Errorf("a snapshot belongs to one store, and cannot be imported through a router")
	}
	if len(tx.Savepoints()) > 0 && len(tx.Begun()) == 0 { // some store must say which modes may still change
		if _, err := tx.Exec(tx.Participant(s.Tracker.AnyStore())); err != nil {
			return "", err
		}
	}
	tag := "SET"
	if strings.HasPrefix(strings.ToLower(r.Shape), "reset") {
		tag = "RESET"
	}
	return tag, s.RunEverywhere(state.Logged{Query: r.Plain(), Mode: true, BeforeQueries: !tx.Queried})
}

func (s *session) setConstraints(r *state.Request) (string, error) {
	if r.Alone {
		s.Warn(sqlstate.NoActiveTransaction, "SET CONSTRAINTS can only be used in transaction blocks")
	}
	if len(s.Tx.Begun()) == 0 { // some store must check the names
		if _, err := s.Tx.Exec(s.Tx.Participant(s.Tracker.AnyStore())); err != nil {
			return "", err
		}
	}
	if err := cmp.Or(s.Sequences.MissEarlyTriggers(), s.Tx.AwaitBarrierForConstraints()); err != nil {
		return "", err
	}
	if err := s.executor.FireEarly(func() error { return s.RunEverywhere(state.Logged{Query: r.Plain()}) }); err != nil {
		return "", err
	}
	return "SET CONSTRAINTS", s.Keys.ConstraintsSet(r)
}

// end handles COMMIT and ROLLBACK.
func (s *session) end(r *state.Request) (tag string, err error) {
	tx := &s.Tx
	if tx.State != state.Explicit {
		if r.Chain {
			return "", sqlstate.Errorf(sqlstate.NoActiveTransaction, "AND CHAIN can only be used in transaction blocks")
		}
		s.Warn(sqlstate.NoActiveTransaction, "there is no transaction in progress")
	}
	commits := r.Kind == analyze.Commit && !tx.Failed
	var chained *state.Modes
	if r.Chain {
		chained = tx.Modes(commits)
		if chained.Begin, err = s.chainedBegin(); err != nil {
			return "", err
		}
	}
	if commits {
		fallback := tx.Fallback
		var cut bool
		tag = "COMMIT"
		if cut, err = s.Deferral.CutsOutput(s.commit); cut { // the client sees an earlier statement fail
			s.beginBlock(fallback)
			tx.Failed = true
		}
	} else {
		if tag = "ROLLBACK"; r.Kind == analyze.Commit && tx.LostSavepoints != nil { // the client may take the error for handled
			err = state.ErrSavepointLost(tx.LostSavepoints[0])
		}
		if tx.Failed {
			s.rollback()
		} else {
			err = s.rollBackKeepingIDs()
		}
	}
	if r.Chain && err == nil {
		s.beginBlock(chained)
		tx.Started, tx.Failed = time.Now(), false
		s.StartTimer()
	}
	return tag, err
}

// chainedBegin returns the transaction's BEGIN with the modes that it took from the session's defaults, if it may have changed those.
func (s *session) chainedBegin() (string, error) {
	if !s.Tx.SettingsLast {
		return s.Tx.Begin, nil
	}
	mode := func(setting, on, off string) string {
		value, set := s.Settings.Values()[setting]
		if !set {
			value, _ = s.Defaults.Value(setting)
		}
		if isOn.MatchString(value) {
			return on
		}
		return off
	}
	defaults, err := analyze.Statement{SQL: fmt.Sprintf("BEGIN ISOLATION LEVEL %s, %s, %s", s.Tx.Env.Isolation,
		mode("default_transaction_read_only", "READ ONLY", "READ WRITE"), mode("default_transaction_deferrable", "DEFERRABLE", "NOT DEFERRABLE"))}.Tree()
	if err != nil {
		return "", err
	}
	own, err := analyze.Statement{SQL: s.Tx.Begin}.Tree()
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
func (s *session) beginBlock(m *state.Modes) {
	tx := &s.Tx
	tx.State, tx.Begin, tx.Isolation, tx.Env, tx.Fallback = state.Explicit, "BEGIN", s.Env.Isolation, s.Env, m
	if m != nil {
		tx.Begin, tx.Isolation, tx.Log = m.Begin, m.Isolation, slices.Clone(m.Set)
	}
}

func (s *session) endImplicit() error {
	switch s.Tx.State {
	case state.Implicit:
		return s.commit()
	case state.NoTransaction:
		s.forgetPortals()
	case state.Explicit:
	}
	return nil
}

// abort follows an error. As in PostgreSQL, locks and modes go at once unless a savepoint may bring the transaction back.
func (s *session) abort() {
	tx := &s.Tx
	if tx.State != state.Explicit {
		s.rollback()
		return
	}
	if !tx.Failed {
		s.abortSubtransaction()
	}
	if len(tx.Savepoints()) == 0 || slices.ContainsFunc(tx.Participants(), (*txn.Participant).Lost) {
		kept, lost := tx.Fallback, tx.LostSavepoints
		for _, at := range tx.Savepoints() {
			kept, lost = tx.Modes(false), append(lost, tx.Log[at].Savepoint)
		}
		s.rollback()
		s.beginBlock(kept)
		tx.LostSavepoints = lost
	}
	s.Tx.Revealed(nil) // an error tells the client something too, such as that a key is taken
	s.StopTimers()
	tx.Failed = true
}
