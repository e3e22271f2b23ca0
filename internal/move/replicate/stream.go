package replicate

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// Options tunes a Stream. The zero value suits most.
type Options struct {
	// Workers is how many connections to each store the relay may use at once. The backfill has as many again.
	// The default suits the stores' max_connections.
	Workers int

	chunkBytes  int64              // of a table's pages in one chunk of the copy or of a verification
	windowKeys  int                // that the relay merges in memory
	rotateBytes int64              // of outbox in one slot
	mayLose     time.Duration      // to DDL, before a batch is relayed in slices
	mostEntries int64              // of a batch that is not, since it holds one snapshot of the owner
	mostTallied int64              // of a keyless table's changes in one statement, whose array of rows holds 67 million
	staleKeys   int64              // that are looked for in one pass over a copy
	label       string             // ends the name of each connection
	at          func(point string) // called at the dangerous moments
}

// Stream copies and relays one group from its owner to its follower.
type Stream struct {
	group          int
	source, target *store.Store
	options        Options
	id             string
	epoch          *int64 // the target's, from the first claim on; only Run uses it
	meter          meter
	throttle       *throttle
	verifications  atomic.Int32 // under way
	drains         atomic.Int32 // likewise
	yields         yieldCounts
	builders       builders
	readers        readers

	mu      sync.Mutex
	session *session      // nil between sessions
	ended   error         // why Run returned
	changed chan struct{} // closed and replaced when either of those changes
}

// New describes a stream. Nothing happens until Run.
func New(group int, source, target *store.Store, o Options) *Stream {
	o.Workers = cmp.Or(o.Workers, min(workersFor(source), workersFor(target)))
	o.chunkBytes = cmp.Or(o.chunkBytes, 16<<20)
	o.windowKeys = cmp.Or(o.windowKeys, 400_000)
	o.rotateBytes = cmp.Or(o.rotateBytes, 256<<10)
	o.mayLose = cmp.Or(o.mayLose, time.Second)
	o.mostEntries = cmp.Or(o.mostEntries, 4<<20)
	o.mostTallied = cmp.Or(o.mostTallied, 16<<20)
	o.staleKeys = cmp.Or(o.staleKeys, 1<<placeBits)
	if o.at == nil {
		o.at = crashpoint.Hit
	}
	return &Stream{
		group: group, source: source, target: target, options: o, id: rand.Text()[:12],
		meter: meter{group: fmt.Sprint(group)}, throttle: newThrottle(), changed: make(chan struct{}),
	}
}

// Run takes the stream over from any other mover, and works until ctx ends. It rides out faults and failovers of either
// store. It ends early only with ErrNotFollower, ErrSuperseded or ErrNotInstalled. Call it once.
func (st *Stream) Run(ctx context.Context) error {
	retry := pauses(20*time.Millisecond, time.Second)
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		s, err := st.connect(ctx)
		if err == nil {
			retry.Reset()
			st.publish(s, nil)
			err = s.run()
			st.publish(nil, nil)
		} else if final := named(err); final != err { //nolint:errorlint // asks whether it was wrapped
			return struct{}{}, backoff.Permanent(final)
		}
		if ctx.Err() == nil {
			st.report(err)
		}
		return struct{}{}, err
	}, backoff.WithBackOff(retry), backoff.WithMaxElapsedTime(0))
	st.publish(nil, err)
	return err
}

func (st *Stream) publish(s *session, ended error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.session, st.ended = s, ended
	close(st.changed)
	st.changed = make(chan struct{})
}

func (st *Stream) report(err error) {
	if errors.Is(named(err), ErrNotFollower) { // every flip ends the stream so
		err = nil
	}
	if st.meter.noteProblem(err) && !passing(err) {
		slog.Warn("the stream is held up", "group", st.group, "source", st.source.Name, "target", st.target.Name, "error", err)
	}
}

// during runs f in the current session, and again after a fault that passes. It returns as soon as ctx ends, but lets
// f run on, since cancelling a query would cost the session.
func (st *Stream) during(ctx context.Context, f func(*session) error) error {
	for {
		st.mu.Lock()
		s, ended, changed := st.session, st.ended, st.changed
		st.mu.Unlock()
		if ended != nil {
			return fmt.Errorf("the stream has stopped: %w", ended)
		}
		var result chan error
		if s != nil && s.ctx.Err() == nil {
			result, changed = make(chan error, 1), nil
			go func() { result <- s.check(f(s)) }()
		}
		select {
		case err := <-result:
			if !endsSession(err) && !passing(err) {
				return err
			}
			if errors.Is(err, errBacklog) {
				sleep.For(ctx, batchEvery/5)
			}
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
		case <-changed:
		case <-ctx.Done():
			if problem := st.meter.read().Problem; problem != "" {
				return fmt.Errorf("%w; the stream is held up: %s", context.Cause(ctx), problem)
			}
			return context.Cause(ctx)
		}
	}
}

// Drain returns once the target durably has every change that the source committed before the call. It works while the
// stream is paused.
func (st *Stream) Drain(ctx context.Context) error {
	st.drains.Add(1)
	defer st.drains.Add(-1)
	return st.during(ctx, func(s *session) error { return s.drain(ctx) })
}

// SetPaused stops or resumes the copy and the relay. The outbox grows meanwhile, except during a verification.
func (st *Stream) SetPaused(paused bool) {
	if paused != st.throttle.isPaused() {
		st.meter.foresee((*forecast).restart)
	}
	st.throttle.setPaused(paused)
}

// SetLimit caps the rows that are copied or read again in a second, slows verifying to match, and builds one index at a time. With 0 there is only the adaptive throttle.
func (st *Stream) SetLimit(rowsPerSecond int) {
	if rowsPerSecond != st.throttle.rowsPerSecond() {
		st.meter.foresee((*forecast).restart)
	}
	st.throttle.setLimit(rowsPerSecond)
}

// Progress returns the latest figures. It does not wait.
func (st *Stream) Progress() Progress {
	p := st.meter.read()
	if p.Paused = st.throttle.isPaused(); p.Paused {
		p.Left = 0
	}
	return p
}

func pauses(first, longest time.Duration) *backoff.ExponentialBackOff {
	b := backoff.NewExponentialBackOff()
	b.InitialInterval, b.MaxInterval = first, longest
	b.Reset()
	return b
}
