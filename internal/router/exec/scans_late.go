package exec

import (
	"context"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/router/versions"
	"cleave/internal/sql/analyze"
)

// No count of scans in a statement's own pipeline can follow its error, or come ahead of a held cursor's or a procedure's commit.

// excludeBatches comes before those last two, which may run only where no table has an xmin to give away.
func (x *Executor) excludeBatches(p *txn.Participant, until wire.Query) error {
	p.Conn().QueueSilent(&until)
	if err := x.Tx.Send(p, nil); err != nil {
		return err
	}
	table, err := x.Versions.AnyBatched(x.Tx.Context(), p.Store, x.Tracker.Latest().Catalog)
	if err != nil {
		return sqlstate.Errorf(sqlstate.Retry, "could not ask store %s which tables it has batched: %v", p.Store.Name, err)
	} else if table == nil {
		return nil
	}
	e := unsupported.Xmin.Errorf("dynamic SQL could read the xmin that rows of %s share, since they were committed in a batch", table)
	e.Detail = "Its text is computed or comes from a table, and a held cursor or a procedure that commits cannot be checked afterwards."
	e.Hint = declareVersions
	return e
}

func admitBatches(p *txn.Participant) {
	if _, err := p.Conn().Exec(context.Background(), versions.Admit); err != nil {
		p.Conn().Close()
	}
}

var failAgain = wire.Query{SQL: `DO 'BEGIN RAISE ''the transaction has failed''; END'`}

// ConfirmFailure takes a statement's outcome once it is final. An error that its code raises, or that comes of a value, could rest on
// the xmin of any table that it has scanned. The counts outlast a rollback, so the store makes the one that the client would have to.
func (x *Executor) ConfirmFailure(failure error) error {
	s := x.failedScans
	if x.failedScans = nil; s == nil || !sqlstate.IsRefusal(failure) || sqlstate.Of(failure) == sqlstate.Unsupported ||
		s.in.Conn() == nil || s.in.Conn().TxStatus != 'E' {
		return failure
	}
	if table, err := x.Versions.AnyBatched(x.Tx.Context(), s.in.Store, x.Tracker.Latest().Catalog); table == nil && err == nil {
		return failure
	}
	undo := wire.Query{SQL: `ROLLBACK AND CHAIN`, Once: true}
	if open := x.Tx.Savepoints(); open != nil {
		undo = x.Tx.Log[open[len(open)-1]].Command("ROLLBACK TO")
	}
	results, _ := s.in.Conn().Exec(context.Background(), undo, countScans, failAgain)
	if len(results) < 2 {
		return sqlstate.Errorf(sqlstate.Retry, "could not ask store %s what a statement that has failed has read", s.in.Store.Name)
	}
	s.after, s.once = results[1], true
	if err := x.claimScanned(s); err != nil {
		return err
	}
	return x.confirmNamed(s, failure)
}

// confirmNamed is for a scan by ctid after an insert, which shows only in a lock that the error has released.
func (x *Executor) confirmNamed(s *scans, failure error) error {
	if s.of == nil || slices.Contains([]string{"23", "42"}, sqlstate.Of(failure)[:2]) {
		return failure
	}
	cat, texts := x.Tx.View.Catalog, append(analyze.Strings(s.of.Query.SQL), x.storedStrings(s.of)...)
	for _, table := range slices.DeleteFunc(analyze.TablesNamedIn(cat, texts...), x.Versions.Exempts) {
		if refusal := x.claimSeen(s.in.Store, table, true); refusal != nil {
			return explainComputed(refusal)
		}
	}
	return failure
}
