package txn

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/contain"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// A store finishes its participants in any order, while their deciders show them in the order of the decisions. So a snapshot
// counts only if it has every commit that was decided by then. See models/order.pml.

const (
	// triesBeforeCut is how often a reader hopes for such a moment before it has one made.
	triesBeforeCut = 2
	// While one try in hopeWeight+1 succeeds in its store, it goes on for up to hopeFor. A cut would hold up every commit, and in a sale
	// some reader of each few fails twice.
	hopeWeight, mostHope = 4, 64
	hopeFor              = 100 * time.Millisecond
	// firstCutWait is how long it then waits before it hopes again. A deferred check may hold a gate while it waits for the reader's own rows.
	firstCutWait = 300 * time.Millisecond
	// lastCutWait is reached after about ten seconds of those.
	lastCutWait = 2500 * time.Millisecond
	// MostWriteTries has every second one on a cut.
	MostWriteTries = 20
)

var (
	errCutIsSlow = errors.New("the cut is slow")

	// ErrNoOrder fails a statement that has got no such snapshot.
	ErrNoOrder = sqlstate.Errorf(sqlstate.Retry, "could not take a snapshot between cross-store commits")
	// ErrOutOfOrder ends one try of a write.
	ErrOutOfOrder = sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to concurrent cross-store commits")
)

var orderCuts = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_read_cuts_total", Help: "Cuts that reads of one store have asked for, because cross-store commits kept overlapping their snapshots.",
})

// Lags says whether a snapshot between two listings may lack such a commit. See barrier.Lags.
func (tx *Tx) Lags(at *store.Store, before, after xact.Listing, tables []string) (bool, error) {
	return tx.cluster.barrier.Lags(tx.ctx, at, before, after, tables)
}

// InOrder has a snapshot taken until one counts for the tables. Each call of take discards the last, and returns the listings around the new one.
func (tx *Tx) InOrder(p *Participant, tables []string, take func() (before, after xact.Listing, err error)) error {
	var before, after xact.Listing
	snapshot := func(context.Context) (err error) {
		before, after, err = take()
		return err
	}
	for wait := firstCutWait; wait < lastCutWait; wait += wait / 4 {
		hope, began := tx.cluster.hopes.Of(p.Store), time.Now()
		for try := 0; try < triesBeforeCut || hope.Load() > 0 && time.Since(began) < hopeFor; try++ {
			if err := snapshot(tx.ctx); err != nil {
				return err
			}
			if lags, err := tx.Lags(p.Store, before, after, tables); !lags {
				hope.Store(min(hope.Load()+hopeWeight, mostHope))
				return err
			}
			hope.Store(max(hope.Load()-1, 0))
		}
		if err := tx.onCut(wait, p.Store, tables, snapshot); !errors.Is(err, errCutIsSlow) {
			return err
		}
	}
	return ErrNoOrder
}

func (tx *Tx) onCut(wait time.Duration, at *store.Store, tables []string, snapshot func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(tx.ctx, wait, errCutIsSlow)
	defer cancel()
	orderCuts.Inc()
	placed := make([]xact.Table, len(tables))
	for i, name := range tables {
		placed[i] = xact.Table{Store: at, Name: name}
	}
	holds := slices.ContainsFunc(tx.participants, func(p *Participant) bool { return p.Writer || p.Locker })
	return tx.cluster.cutter.DoPaced(ctx, placed, !holds, snapshot)
}

const hasSnapshotSQL = `SELECT backend_xmin IS NOT NULL AND state IS DISTINCT FROM 'idle in transaction' FROM pg_stat_get_activity($1)`

// CutUntilSnapshot comes between a write's Bind and its Execute, when its backend has no snapshot. It returns on a cut, which lasts until
// the backend shows one or the write has ended. Confirm must follow the write.
func (tx *Tx) CutUntilSnapshot(p *Participant, tables []string) (confirm func() bool, _ error) {
	closed, verdict := make(chan struct{}), make(chan error, 1)
	running, end := context.WithCancel(context.Background())
	db, pid := p.conn.Primary.Pool, p.conn.PID
	contain.Go(func() {
		tried, outcome := false, contain.ErrPanic
		defer func() { verdict <- outcome }()
		outcome = tx.onCut(firstCutWait*3, p.Store, tables, func(context.Context) (err error) {
			if tried {
				return ErrOutOfOrder
			}
			tried = true
			close(closed)
			for taken := false; !taken && err == nil && running.Err() == nil; {
				err = db.QueryRow(tx.cluster.life, hasSnapshotSQL, pid).Scan(&taken)
			}
			return err
		})
	})
	select {
	case <-closed:
		return func() bool { end(); return <-verdict == nil }, nil
	case err := <-verdict:
		slog.Debug("a write has got no cut", "error", err)
		end()
		return nil, cmp.Or(context.Cause(tx.ctx), error(ErrOutOfOrder))
	}
}

// OrderSnapshot has a participant take the one snapshot of its transaction in that way, unless it has.
func (tx *Tx) OrderSnapshot(p *Participant, tables []string) error {
	if p.ordered || !xact.CrossedByName(p.Store.Last().State, store.AllTables) {
		return nil
	}
	restartable, taken := !p.begun, false
	p.ordered = true
	shown, err := tx.Exec(p, wire.Query{SQL: `SHOW transaction_deferrable`})
	if err != nil || tx.Isolation == Serializable && string(shown[0].Rows[0][0]) == "on" { // it may wait for the very commits that a cut holds
		return err
	}
	order := tx.InOrder
	if !restartable {
		order = tx.onceInOrder
	}
	return order(p, tables, func() (before, after xact.Listing, err error) {
		if taken {
			tx.Drop(p)
		}
		taken, p.ordered = true, true
		if _, err = tx.Exec(p); err != nil { // from here on it keeps its primary
			return before, after, err
		}
		if before, err = tx.List(p); err != nil {
			return before, after, err
		}
		listed, err := tx.Exec(p, wire.Query{SQL: xact.ListingSQL})
		if err == nil {
			after = xact.ParseListing(listed[0].Rows[0])
		}
		return before, after, err
	})
}

// onceInOrder is InOrder for a snapshot that cannot be taken again. It hopes only if a cut is slow and the store has been still meanwhile.
func (tx *Tx) onceInOrder(p *Participant, tables []string, take func() (before, after xact.Listing, err error)) error {
	var before, after xact.Listing
	taken := false
	snapshot := func(context.Context) (err error) {
		if taken {
			return errCutIsSlow
		}
		taken = true
		before, after, err = take()
		return err
	}
	last, err := tx.List(p)
	for wait := firstCutWait; err == nil && !taken; wait += wait / 4 {
		if wait >= lastCutWait {
			return ErrNoOrder
		}
		if err = tx.onCut(wait, p.Store, tables, snapshot); !errors.Is(err, errCutIsSlow) {
			return err
		}
		earlier := last
		if last, err = tx.List(p); err == nil && !taken && earlier.Adjoins(last) {
			err = snapshot(tx.ctx)
		}
	}
	if err != nil {
		return err
	}
	lags, err := tx.Lags(p.Store, before, after, tables)
	if lags {
		return ErrNoOrder
	}
	return err
}

// List takes a listing of the participant's primary, outside its transaction.
func (tx *Tx) List(p *Participant) (xact.Listing, error) {
	l, err := xact.List(tx.ctx, p.conn.Primary)
	if err != nil {
		return l, cmp.Or[error](context.Cause(tx.ctx), &wire.LostError{Cause: err.Error()})
	}
	return l, nil
}
