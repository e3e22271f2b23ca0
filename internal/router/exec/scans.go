package exec

import (
	"errors"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/router/versions"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Only the store's parser learns whether dynamic SQL whose text is computed names xmin. So every table that such a statement
// scans is taken to have had its xmin read. The answer waits for that check.

var countScans = wire.Query{SQL: `SELECT * FROM cleave.scanned_tables()`}

// scans are a store's counts around a statement.
type scans struct {
	in            *txn.Participant
	of            *state.Request // nil for deferred triggers
	before, after wire.Result
	once          bool // it is no stored code, so it leaves no claim for the sake of its next run
}

func (x *Executor) computesSQL(p *txn.Participant, r *state.Request) bool {
	if r.Kind == analyze.Fetch {
		return x.conns.Of(p).ranComputed
	}
	if r.State.ComputesSQL || !r.State.PassesText {
		return r.State.ComputesSQL && !r.NoTransaction
	}
	texts := analyze.Strings(r.Query.SQL)
	for _, value := range r.Query.Params {
		texts = append(texts, string(value))
	}
	return x.Tx.View.Analyzer.MayLeadToXmin(texts)
}

// queueBeforeScans goes ahead of a statement.
func (x *Executor) queueBeforeScans(p *txn.Participant, r *state.Request) {
	if !x.computesSQL(p, r) {
		return
	}
	x.scans, x.conns.Of(p).ranComputed = &scans{in: p, of: r, once: r.Kind == analyze.Do}, true
	if x.withhold(r); r.Commits && r.Alone { // see queueBeforeUses
		p.Conn().QueueSilent(&resetCounts)
	} else {
		p.Conn().QueueInto(&countScans, &x.scans.before)
	}
}

// queueAfterScans follows it.
func (x *Executor) queueAfterScans(p *txn.Participant, r *state.Request) {
	if x.scans != nil && x.scans.in == p && r.Kind != analyze.CopyIn {
		p.Conn().QueueInto(&countScans, &x.scans.after)
	}
}

// watchingScans runs what fires a participant's deferred triggers.
func (x *Executor) watchingScans(p *txn.Participant, fire func() error) error {
	if !x.conns.Of(p).ranComputed {
		return fire()
	}
	before, err := x.Tx.Exec(p, countScans)
	if err != nil {
		return err
	}
	err = fire()
	x.scans = &scans{in: p, before: before[0]}
	return x.ConfirmFailure(x.confirmScans(err))
}

// confirmScans takes the outcome of the statement.
func (x *Executor) confirmScans(err error) error {
	s := x.scans
	if x.scans = nil; s == nil {
		return err
	} else if err != nil {
		x.failedScans = s
		return err
	}
	if s.after.Tag == "" {
		results, err := x.Tx.Exec(s.in, countScans)
		if err != nil {
			return err
		}
		s.after = results[0]
	}
	return x.claimScanned(s)
}

func (x *Executor) claimScanned(s *scans) error {
	earlier := map[string][2]int{}
	for _, row := range s.before.Rows {
		earlier[string(row[0])] = countsOf(row)
	}
	for _, row := range s.after.Rows {
		was, is := earlier[string(row[0])], countsOf(row)
		if table := x.Tx.View.Catalog.Named(string(row[0])); table != nil && (is[0] > was[0] || is[1] > was[1]) && !x.Versions.Exempts(table) {
			if err := x.takeAsRead(s.in.Store, table, s.once); err != nil {
				return explainComputed(err)
			}
		}
	}
	return nil
}

func countsOf(row [][]byte) (counts [2]int) {
	for i := range counts {
		counts[i], _ = strconv.Atoi(string(row[i+1]))
	}
	return counts
}

func (x *Executor) takeAsRead(at *store.Store, table *catalog.Relation, once bool) error {
	if err := x.claimSeen(at, table, once); err != nil || at.Index == 0 {
		return err
	}
	if analyze.HoldsIDs(table) || x.shown.id && x.hasWritten(table) {
		return unlikeID(table)
	}
	x.shown.xmin = append(x.shown.xmin, table)
	return x.claim(at, table, versions.Read.Once(once), unlikeID)
}

func explainComputed(err error) error {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok && e.Code == sqlstate.Unsupported {
		e.Detail = "The statement may have scanned that table, and has dynamic SQL that could name xmin, since its text is computed or comes from a table."
	}
	return err
}
