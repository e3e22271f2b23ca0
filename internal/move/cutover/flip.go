package cutover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/crashpoint"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

var stalls = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name:    "cleave_flip_stall_seconds",
	Help:    "How long each attempt at a flip kept writers waiting, as the mover saw it.",
	Buckets: prometheus.ExponentialBuckets(0.004, 2, 11),
}, []string{"outcome"})

// Relay is the stream of changes from the source to the target.
type Relay interface {
	// Drain returns once the target has all that the source had committed at the call.
	Drain(ctx context.Context) error
	// Hurry relays what there is now.
	Hurry(ctx context.Context)
	// Estimate says how long a drain would take, or zero if that is unknown.
	Estimate() time.Duration
}

// RefusalError reports a flip that must not go ahead. The source still owns the group.
type RefusalError struct{ Err error }

func (e *RefusalError) Error() string { return e.Err.Error() }

func (e *RefusalError) Unwrap() error { return e.Err }

// Plan is one flip to be made.
type Plan struct {
	Stores         *store.Set
	Source, Target *store.Store
	Group          int
	Relay          Relay
	MayEvict       bool // if the group is never without a slow writer
	// Check runs shortly before each stall. A RefusalError ends the flip, and any other error delays it.
	Check func(context.Context) error
	// Dragged is how long earlier runs for the same request have waited for a quick drain.
	Dragged time.Duration
	// Observe is told of each new state, and must not block.
	Observe func(Flip)
}

// Run flips the group, waiting for as long as that takes. If ctx ends, Run first ends any stall that it began; the
// stores then tell which of them owns the group.
func Run(ctx context.Context, p Plan) (Flip, error) {
	r := &run{Plan: p}
	defer r.hangUp()
	start := time.Now()
	f, action := Start(p.MayEvict)
	f.Dragged = p.Dragged
	var ev Event
	for action.Step != Done && action.Step != Refused {
		p.Observe(f)
		if ctx.Err() != nil {
			return f, errors.Join(context.Cause(ctx), r.leave(ctx, action.Step))
		}
		before := f.Step
		if action.Step == Hold { // so that the drain behind the fence has only the open writers' rows left
			go p.Relay.Hurry(ctx)
		}
		ev = r.perform(ctx, action)
		ev.At = time.Since(start)
		f, action = f.Next(ev)
		r.record(before, f)
	}
	if action.Step == Refused && !ev.Refusal {
		return f, &RefusalError{fmt.Errorf("the flip gave up: %s", f.Waiting)}
	}
	return f, ev.Err
}

// run is what one attempt learns from the stores and passes from step to step.
type run struct {
	Plan
	source    *store.Grant  // a stall never outlasts the primary that it began on
	from, to  *pgxpool.Conn // for the steps of a stall, which they have rehearsed
	epoch     int64
	attempt   int64
	sequences json.RawMessage
	awaited   []fence.Writer // the slow writers that the flip is waiting for
	lostOnce  bool           // a hand-over has been refused, as it is beside a long statement that draws ids
	took      []slog.Attr    // each step's time, since the last measurement
}

func (r *run) leave(ctx context.Context, next Step) error {
	if next == Check || next == Measure {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Deadline)
	defer cancel()
	_, err := Conclude(ctx, r.Stores, r.Source, r.Group)
	return err
}

func (r *run) record(before Step, f Flip) {
	switch {
	case f.Step == Retire && before != Retire:
		stalls.WithLabelValues("flipped").Observe(f.Stall.Seconds())
		slog.Info("flipped", "group", r.Group, "to", r.Target.Name, "stall", f.Stall, "attempts", f.Attempts, slog.GroupAttrs("took", r.took...))
	case f.Step == Check && before == Settle:
		stalls.WithLabelValues("backed_off").Observe(f.Stall.Seconds())
		slog.Warn("the flip backed off", "group", r.Group, "stall", f.Stall, "reason", f.Waiting, slog.GroupAttrs("took", r.took...))
	}
}

func (r *run) perform(ctx context.Context, a Action) (ev Event) {
	if a.Pause > 0 {
		select {
		case <-ctx.Done():
			return Event{Err: ctx.Err()}
		case <-time.After(a.Pause):
		}
	}
	limited := ctx
	if a.Limit > 0 {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, a.Limit)
		defer cancel()
	}
	start := time.Now()
	ev = r.do(limited, a)
	if a.Step == Check || a.Step == Measure {
		r.took = nil
	}
	if ev.Err == nil {
		r.took = append(r.took, slog.Duration(string(a.Step), time.Since(start).Round(100*time.Microsecond)))
		crashpoint.Hit("flip/" + string(a.Step))
	}
	return ev
}

func (r *run) do(ctx context.Context, a Action) (ev Event) {
	switch a.Step {
	case Check:
		ev.Err = r.check(ctx)
		_, ev.Refusal = errors.AsType[*RefusalError](ev.Err)
	case Measure:
		ev = r.measure(ctx)
	case Hold:
		ev.Err = store.DurablyOn(r.from.Conn(), func(conn *pgx.Conn) (err error) {
			r.attempt, err = fence.Hold(ctx, conn, r.Group, r.epoch, r.Target.Name)
			return err
		})
	case Await:
		ev.Err = r.awaitRouters(ctx, r.attempt)
	case Evict:
		ev.Err = r.evict(ctx)
	case Fence:
		ev.Err = fence.Raise(ctx, r.from, r.Group, r.attempt, a.Limit*9/10)
	case Drain:
		var both errgroup.Group
		both.Go(func() error { return fence.Rehearse(ctx, r.from, r.Group) })
		both.Go(func() error { return r.Relay.Drain(ctx) })
		ev.Err = both.Wait()
	case HandOver:
		ev.Err = store.DurablyOn(r.from.Conn(), func(conn *pgx.Conn) (err error) {
			r.sequences, err = fence.HandOver(ctx, conn, r.Group, r.attempt)
			return err
		})
		r.lostOnce = r.lostOnce || errors.Is(ev.Err, fence.ErrLost)
	case TakeOver:
		ev.Err = store.DurablyOn(r.to.Conn(), func(conn *pgx.Conn) error { return fence.TakeOver(ctx, conn, r.Group, r.epoch, r.sequences) })
		r.Target.Kick()
	case Settle:
		var record fence.Record
		record, ev.Err = Conclude(ctx, r.Stores, r.Source, r.Group)
		ev.Moved = record.State != store.Owner
	case Retire:
		ev.Err = r.retire(ctx)
	default:
	}
	return ev
}

func (r *run) check(ctx context.Context) (err error) {
	if err := r.Check(ctx); err != nil {
		return err
	}
	// A dead router's lease must run out before the stall, not in it.
	if err := r.Source.Announce(ctx); err != nil {
		return err
	}
	if r.source, err = r.Source.Await(ctx); err != nil {
		return err
	}
	// An earlier mover, or a Hold of ours that arrived late, may have left a flip half done.
	record, err := Conclude(ctx, r.Stores, r.Source, r.Group)
	if err == nil && (record.State != store.Owner || record.Peer != r.Target.Name) {
		return &RefusalError{fence.ErrLost}
	}
	if r.epoch = record.Epoch; err != nil {
		return err
	}
	target, err := r.Target.Pool(ctx)
	if err != nil {
		return err
	}
	r.hangUp()
	if r.from, err = fence.Ready(ctx, r.source.Pool, r.Group); err == nil {
		r.to, err = fence.Ready(ctx, target, r.Group)
	}
	return err
}

func (r *run) hangUp() {
	for _, conn := range []*pgxpool.Conn{r.from, r.to} {
		if conn != nil {
			conn.Release()
		}
	}
	r.from, r.to = nil, nil
}

func (r *run) measure(ctx context.Context) (ev Event) {
	blockers, err := r.blockers(ctx, lastPatience)
	if err != nil {
		return Event{Err: err}
	}
	if len(blockers) > 0 {
		ev.Blocker = blockers[0].Description
		if len(stillOpen(r.awaited, blockers)) == 0 {
			ev.Relayed, r.awaited = len(r.awaited) > 0, blockers
		}
	}
	start := time.Now()
	if err := r.Relay.Drain(ctx); errors.Is(err, context.DeadlineExceeded) {
		ev.Backlog, ev.Drain = true, r.Relay.Estimate()
	} else {
		ev.Err, ev.Drain = err, time.Since(start)
	}
	for _, at := range r.Stores.All() {
		if isShaken(at) {
			ev.Shaken = at.Name
		}
	}
	return ev
}

// isShaken says whether writes may be waiting for a store's next primary, or behind those that have.
func isShaken(at *store.Store) bool {
	select {
	case <-at.Down():
		return false
	default:
		g := at.Last()
		return g != nil && (at.Index == 0 || g.State.Seeded) && (!g.Valid() || time.Since(g.Since) < backlogLasts)
	}
}

// blockers returns the writers that a hold would not drain. Where writers queue for a row, the one whose turn it is may be
// old too, but it is gone by a second look.
func (r *run) blockers(ctx context.Context, age time.Duration) ([]fence.Writer, error) {
	before, err := fence.SlowWriters(ctx, r.source.Pool, r.Group, age, r.lostOnce)
	if err != nil || len(before) == 0 {
		return nil, err
	}
	time.Sleep(pollEvery)
	after, err := fence.SlowWriters(ctx, r.source.Pool, r.Group, age, r.lostOnce)
	return stillOpen(before, after), err
}

func stillOpen(before, now []fence.Writer) []fence.Writer {
	return slices.DeleteFunc(slices.Clone(now), func(w fence.Writer) bool {
		return !slices.ContainsFunc(before, func(seen fence.Writer) bool { return seen.ID == w.ID })
	})
}

func (r *run) awaitRouters(ctx context.Context, version int64) error {
	return r.source.AwaitRouters(ctx, func(l store.RouterLease) bool {
		return l.Seen >= version && slices.ContainsFunc(l.Held, func(g int32) bool { return int(g) == r.Group })
	})
}

func (r *run) evict(ctx context.Context) error {
	version, err := fence.Evict(ctx, r.source.Pool, r.Group, r.attempt)
	if err != nil {
		return err
	}
	slog.Warn("the flip fails the writers that are still open", "group", r.Group)
	return r.awaitRouters(ctx, version)
}

func (r *run) retire(ctx context.Context) error {
	r.hangUp() // so that the pool lends the backend that knows the group
	db, err := r.Source.Pool(ctx)
	if err != nil {
		return err
	}
	if err := fence.RetireCopy(ctx, db, r.Group, r.epoch); err != nil {
		return err
	}
	if err := r.Source.Announce(ctx); err != nil {
		return fmt.Errorf("tell the routers: %w", err)
	}
	return nil
}
