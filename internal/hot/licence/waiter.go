package licence

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/combine"
	"cleave/internal/base/rpc"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Method takes a Name. It succeeds once each order that has been shown under that licence is decided, or has failed its borrowers.
const Method = "shown/1"

const (
	callsAtOnce = 16
	callGap     = 500 * time.Microsecond // the answers come a batch at a time
	keptNames   = 64
)

var waitSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "cleave_hot_lent_wait_seconds", Help: "How long statements waited for the orders whose hot rows had been handed on.",
	Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
})

// Waiter serves all the statements of a process.
type Waiter struct {
	stores       *store.Set
	coordinators *rpc.Client
	seeded       func() []*store.Store
	marker       *xact.Marker
	known        *lru.Cache[Name, *standing]
}

// standing is what a process has to do with one licence.
type standing struct {
	calls, revocations combine.Lane[struct{}]
	revoked            atomic.Bool
	tidying            sync.Mutex
}

// NewWaiter returns a Waiter that works until the stores are closed.
func NewWaiter(stores *store.Set, coordinators *rpc.Client, seeded func() []*store.Store) *Waiter {
	w := &Waiter{stores: stores, coordinators: coordinators, seeded: seeded, marker: xact.NewMarker(stores)}
	w.known, _ = lru.New[Name, *standing](keptNames)
	return w
}

// Need is what a caller has to do with the orders that have been shown.
type Need bool

// The needs.
const (
	ToSee    Need = true
	ToFollow Need = false // its own writes must not show ahead of them
)

// Await waits for the orders that have been shown under a state's licences.
func (w *Waiter) Await(ctx context.Context, state *store.State, need Need) error {
	defer prometheus.NewTimer(waitSeconds).ObserveDuration()
	for _, name := range state.Marks[xact.LicenceMark] {
		if s := w.standingOf(Name(name)); !s.revoked.Load() {
			call := s.calls.Join(func(*struct{}) {})
			select {
			case <-call.Done:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			if call.Err == nil {
				continue
			}
		}
		if err := w.Revoke(ctx, Name(name), need); err != nil {
			return err
		}
	}
	return nil
}

// Revoke returns once no borrower can commit that has been shown an order which is still undecided.
//
// While the decider is down, a write of other tables strands the licence instead.
func (w *Waiter) Revoke(ctx context.Context, n Name, need Need) error {
	s := w.standingOf(n)
	if decider, err := w.stores.Get(n.decider()); err == nil && !s.revoked.Load() {
		revocation := s.revocations.Join(func(*struct{}) {})
		select {
		case <-revocation.Done:
		case <-decider.Down():
			if need == ToFollow {
				return w.strand(ctx, n)
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if !s.revoked.Load() {
			return sqlstate.Errorf(sqlstate.Retry, "store %s has no primary, and may have been committing orders that others have seen", decider.Name)
		}
	}
	if s.tidying.TryLock() {
		go func() {
			defer s.tidying.Unlock()
			w.tidy(n)
		}()
	}
	return nil
}

func (w *Waiter) standingOf(n Name) *standing {
	if s, known := w.known.Get(n); known {
		return s
	}
	s, ctx := &standing{}, w.stores.Context()
	decider, unknown := w.stores.Get(n.decider())
	s.calls.Width, s.calls.Run = callsAtOnce, func(*struct{}) (combine.Pace, error) {
		if unknown != nil {
			return combine.Pace{}, unknown
		}
		peer := cmp.Or(w.coordinators.Choose(decider.Index), w.coordinators.Choose())
		if peer == nil {
			return combine.Pace{}, rpc.ErrNotSent
		}
		_, err := peer.Call(ctx, Method, []byte(n))
		return combine.Pace{Unhurried: callGap}, err
	}
	s.revocations.Width, s.revocations.Run = 1, func(*struct{}) (combine.Pace, error) {
		if !s.revoked.Load() && n.DropAtLast(ctx, decider) {
			s.revoked.Store(true)
		}
		return combine.Pace{}, nil
	}
	if earlier, known, _ := w.known.PeekOrAdd(n, s); known {
		return earlier
	}
	return s
}

// tidy drops what is left of a revoked licence. Whoever next meets any of it tries again.
func (w *Waiter) tidy(n Name) {
	for _, at := range w.stores.All() {
		if g := at.Last(); g.Valid() && slices.Contains(g.State.Marks[xact.LicenceMark], string(n)) {
			if err := n.Drop(w.stores.Context(), at); err != nil {
				slog.Debug("cannot drop a licence", "store", at.Name, "error", err)
			}
		}
	}
}
