package view

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/base/shortcut"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/dialect"
	"cleave/internal/store"
)

// Tracker follows the stores and publishes views. It implements store.Router.
type Tracker struct {
	Stores *store.Set

	id      string
	current atomic.Pointer[View]
	blind   atomic.Bool // the catalog may have changed unacknowledged, and is being loaded
	behind  atomic.Bool // some store has shown a later version of it
	reload  chan struct{}
	writers sync.Map // group -> *atomic.Int64: transactions that have entered it

	histories store.ByStore[history]
	backedOff sync.Map // when, by group

	mu       sync.Mutex
	states   []*store.State // by store index
	seen     []int64        // likewise
	catalog  *catalog.Catalog
	analyzer *analyze.Cache
}

// Follow starts to track a cluster until ctx ends. The caller closes Stores.
func Follow(ctx context.Context, c *config.Cluster, name string) (*Tracker, error) {
	t := &Tracker{
		id: name + "/" + rand.Text()[:8], reload: make(chan struct{}, 1),
		states: make([]*store.State, 1), seen: make([]int64, 1),
	}
	t.current.Store(&View{replaced: make(chan struct{})})
	t.blind.Store(true)
	t.mu.Lock() // no observation before Stores is set
	defer t.mu.Unlock()
	var err error
	if t.Stores, err = store.Open(c, t); err != nil {
		return nil, err
	}
	t.Stores.AllowIdling()
	contain.Keep(ctx, func() { t.loadCatalogs(ctx) })
	contain.Keep(ctx, func() { t.rescueFlips(ctx) })
	go t.Stores.Each(ctx, t.noteMembership)
	return t, nil
}

// noteMembership publishes a view when a store joins the set, and when it leaves.
func (t *Tracker) noteMembership(ctx context.Context, _ *store.Store) {
	renew := func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.states[0] != nil {
			t.publish()
		}
	}
	renew()
	<-ctx.Done()
	renew()
}

func (t *Tracker) makeRoom(s *store.Store) {
	for len(t.states) <= s.Index {
		t.states, t.seen = append(t.states, nil), append(t.seen, 0)
	}
}

// ID implements store.Router.
func (t *Tracker) ID() string { return t.id }

// Observe implements store.Router.
func (t *Tracker) Observe(s *store.Store, state *store.State, lapsed bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.makeRoom(s)
	previous := t.states[s.Index]
	t.states[s.Index] = state
	t.histories.Of(s).observe(previous, state, lapsed)
	t.compareCatalogs()
	if s.Index == 0 && t.catalogIsOld() {
		if lapsed {
			t.blind.Store(true)
		}
		select {
		case t.reload <- struct{}{}:
		default:
		}
	}
	if lapsed || previous.Version != state.Version {
		t.publish()
	}
	if previous != nil && previous.Version != state.Version {
		t.lookForOwners(state)
	}
}

// lookForOwners visits the stores to which a store's groups may have gone while this router rested on them.
func (t *Tracker) lookForOwners(state *store.State) {
	for _, a := range state.Authority {
		if t.Latest().Place(a.Group).Store != nil {
			continue
		}
		for _, s := range t.Stores.All() {
			if a.Peer == s.Name || a.Peer == "" && !s.Last().Valid() {
				s.Kick()
			}
		}
	}
}

func (t *Tracker) compareCatalogs() {
	t.behind.Store(t.catalog == nil || slices.ContainsFunc(t.states, func(s *store.State) bool { return s != nil && s.Catalog > t.catalog.Version }))
}

func (t *Tracker) catalogIsOld() bool {
	return t.catalog == nil || t.catalog.Version < t.states[0].Catalog
}

// publish makes a new view. The first store's version counts as acted on only with the catalog that goes with it.
func (t *Tracker) publish() {
	old := t.current.Load()
	v := &View{Catalog: t.catalog, Analyzer: t.analyzer, Stamp: old.Stamp, replaced: make(chan struct{})}
	stores := slices.SortedFunc(slices.Values(t.Stores.All()), func(a, b *store.Store) int { return a.Index - b.Index })
	t.makeRoom(stores[len(stores)-1])
	v.locate(stores, t.states, old)
	if v.Epochs != old.Epochs || v.Catalog != old.Catalog {
		v.Stamp++
	}
	t.current.Store(v)
	for i, state := range t.states {
		switch {
		case state == nil:
		case i > 0:
			t.seen[i] = state.Version
		case !t.catalogIsOld():
			t.seen[i] = state.Version
			t.blind.Store(false)
		}
	}
	close(old.replaced)
}

// Ack implements store.Router. A writer counts itself in before it looks at the view, and this reads the count after
// the view was published, so no writer can be inside a group that is reported as held, but for one that is bound to fail.
func (t *Tracker) Ack(s *store.Store) (seen int64, held []int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.makeRoom(s)
	for group, p := range t.current.Load().places {
		if p.Store != s {
			continue
		}
		idle := t.count(group).Load() == 0
		if idle && !p.Open || p.Evicting {
			held = append(held, int32(group))
			t.histories.Of(s).yielded.Store(stillYielding)
		}
		if !idle {
			s.Want() // a writer may have deferred all its statements, and so hold no connection
		}
	}
	return t.seen[s.Index], append(held, t.unqueued(s)...)
}

func (t *Tracker) loadCatalogs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.reload:
		}
		t.mu.Lock()
		old := t.catalogIsOld()
		t.mu.Unlock()
		if !old {
			continue
		}
		if err := t.loadCatalog(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot load the catalog", "error", err) // the next renewal asks again
		}
	}
}

func (t *Tracker) loadCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	first := t.Stores.First()
	g, err := first.Await(ctx)
	if err != nil {
		return err
	}
	if err := dialect.Learn(ctx, g.Pool); err != nil {
		return err
	}
	loaded, err := sharedCatalog(ctx, g, t.Latest().Catalog)
	if err != nil {
		return err
	}
	analyzer := analyze.NewCache(loaded)
	off, _ := shortcut.Off(nil) // each login reports a mistake
	if earlier := t.Latest().Analyzer; earlier != nil && !off.Has(shortcut.LastingPlans) {
		_ = contain.Call(func() error { analyzer = earlier.Next(loaded); return nil }) // or else it starts empty
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.catalog, t.analyzer = loaded, analyzer
	t.publish()
	t.compareCatalogs()
	first.Kick()
	return nil
}

// AnyStore is the first store, unless that is down and another with the schema is up.
func (t *Tracker) AnyStore() *store.Store {
	for _, at := range t.Latest().Seeded {
		if at.Last().Valid() {
			return at
		}
	}
	for _, at := range t.Stores.All() {
		if at.Resting() {
			return at
		}
	}
	return t.Stores.First()
}
