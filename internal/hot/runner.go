package hot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

var (
	batchParts = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "cleave_hot_batch_parts", Help: "Transactions in each committed batch.", Buckets: prometheus.ExponentialBuckets(1, 2, 10),
	})
	batchSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
		Name: "cleave_hot_batch_seconds", Buckets: prometheus.ExponentialBuckets(0.0005, 2, 12),
		Help: "How long each committed batch took to prepare its other stores, to be decided, and to finish.",
	}, []string{"stage"})
	batchesRedone = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cleave_hot_batches_redone_total", Help: "Batches that were rolled back, to run again without some transactions.",
	})
)

// errUndecided tells the committer that a batch's decision was not made. cleave.check_batch raises it too.
var errUndecided = sqlstate.Errorf("CL004", "the batch must run again")

// runner runs one lane's batches.
type runner struct {
	*Batcher
	lane     *lane
	origin   Origin
	settings *pool.Settings
	decider  *store.Store
	waited   bool // the last batch found the lane's row held; only a row's lane uses it
}

// trial is one attempt at a batch.
type trial struct {
	batch  []*waiter
	others []*Step   // outside the decider
	own    []*Step   // in it
	ids    []xact.ID // that its decision commits

	sent bool  // its decision was, and was not refused
	err  error // of its decision

	began, prepared, decided time.Time
}

// commit settles every part of a batch: each is committed, refused or sent to another lane.
func (r *runner) commit(ctx context.Context, batch []*waiter) {
	for start := time.Now(); len(batch) > 0; batchesRedone.Inc() {
		if batch = dropAbandoned(batch); len(batch) == 0 {
			return
		}
		t := r.plan(batch)
		err := r.attempt(ctx, t)
		batch = t.batch
		switch code := sqlstate.Of(err); {
		case err == nil:
			t.deliver()
			return
		case errors.Is(err, errFree):
			r.handBack(r.lane, batch)
			return
		case code == sqlstate.OutcomeUnknown || code == "" && t.sent:
			finish(batch, errors.New(err.Error())) // each router asks the decider
			return
		case time.Since(start) > store.HoldLimit || ctx.Err() != nil || code == sqlstate.StaleEpoch:
			finish(batch, ErrAlone)
			return
		case t.atFault():
			batch = r.evict(batch)
		case code == "": // a connection was lost before the decision
			time.Sleep(briefWait / 4)
		case setApart(t):
		case len(batch) <= 1 && isWait(code):
			for _, w := range batch {
				r.divert(w, "")
			}
			return
		case len(batch) <= 1:
			finish(batch, ErrAlone)
			return
		default: // refused for the sake of a part that the error does not name
			half := len(batch) / 2
			r.commit(ctx, slices.Clip(batch[:half]))
			batch = batch[half:]
		}
	}
}

func (r *runner) plan(batch []*waiter) *trial {
	t := &trial{batch: batch, began: time.Now()}
	for _, w := range batch {
		t.ids = append(t.ids, w.ID)
		w.steps = make([]Step, len(w.Statements))
		for i := range w.steps {
			s := &w.steps[i]
			if s.Statement, s.owner = &w.Statements[i], w; s.Store == r.decider.Name {
				t.own = append(t.own, s)
			} else {
				t.others = append(t.others, s)
			}
		}
	}
	return t
}

// attempt runs the batch once. A main lane locks the hot rows only after every other store has prepared.
func (r *runner) attempt(ctx context.Context, t *trial) error {
	if r.lane.row == "" {
		if r.markHeld(r.lane, t.own); t.atFault() {
			return errUndecided
		}
		return r.across(t, func() { r.lane.decisions.Do(t, func(ready []*trial) { r.decide(ctx, ready) }) })
	}
	conn, err := r.pools.Get(ctx, r.decider, r.origin.Login, r.settings, pool.Batch)
	if err != nil {
		return err
	}
	defer release(conn)
	if err := r.awaitRow(conn, t); err != nil {
		return err
	}
	r.turns[r.decider].Lock()
	endTurn := sync.OnceFunc(r.turns[r.decider].Unlock)
	defer endTurn()
	defer time.AfterFunc(idleLimit, endTurn).Stop() // by then the store has freed the rows of a batch that is held up
	if err := seize(conn, t); err != nil {
		return err
	}
	if *t = *r.plan(r.evict(t.batch)); len(t.batch) == 0 {
		return errUndecided
	}
	r.cross(r.lane, t.own)
	return r.across(t, func() {
		defer endTurn()
		r.conclude(&flight{conn: conn}, []*trial{t})
	})
}

// across prepares the trial's other stores, calls decide, and finishes them.
func (r *runner) across(t *trial, decide func()) error {
	timed := func(ids ...xact.ID) error {
		crashpoint.Hit("hot/executed")
		t.ids, t.prepared = append(t.ids, ids...), time.Now()
		decide()
		t.decided = time.Now()
		return t.err
	}
	if len(t.others) == 0 {
		return timed()
	}
	err := r.participants.Commit(&r.origin, r.settings, t.others, r.decider, func(id xact.ID) error {
		if timed(id) != nil && !t.sent {
			return errUndecided
		}
		return t.err
	})
	if t.err != nil && !t.sent {
		return t.err
	}
	return err
}

func (t *trial) atFault() bool {
	return slices.ContainsFunc(t.own, hasFault) || slices.ContainsFunc(t.others, hasFault)
}

func hasFault(s *Step) bool { return s.Fault != nil }

// evict settles the parts that have a step at fault, and returns the others.
func (r *runner) evict(batch []*waiter) []*waiter {
	return slices.DeleteFunc(batch, func(w *waiter) bool {
		for _, s := range w.steps {
			switch {
			case s.Fault == nil:
				continue
			case errors.Is(s.Fault, errHeld):
				r.divert(w, s.Row)
			case errors.Is(s.Fault, errBlocked):
				r.divert(w, "")
			default:
				w.done <- s.Fault
			}
			return true
		}
		return false
	})
}

// deliver gives each part the results that its client waits for.
func (t *trial) deliver() {
	for _, w := range t.batch {
		w.results = awaitedResults(w.steps)
	}
	finish(t.batch, nil)
	batchParts.Observe(float64(len(t.batch)))
	batchSeconds.WithLabelValues("prepare").Observe(t.prepared.Sub(t.began).Seconds())
	batchSeconds.WithLabelValues("decide").Observe(t.decided.Sub(t.prepared).Seconds())
	batchSeconds.WithLabelValues("finish").Observe(time.Since(t.decided).Seconds())
}

// awaitedResults returns nil if any is missing, as when the decider committed and its answer was lost.
func awaitedResults(steps []Step) (results []wire.Result) {
	for _, s := range steps {
		switch {
		case s.Answered != "":
		case s.Result.Tag == "":
			return nil
		default:
			results = append(results, wire.Result{Rows: s.Result.Rows, Tag: s.Result.Tag})
		}
	}
	return results
}
