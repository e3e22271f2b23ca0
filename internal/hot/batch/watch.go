package batch

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/store"
)

// A stranger in a row's xmax may be a rival who has drawn later ids under that lock, or only a foreign key's check. To tell them
// apart, the queue sets a watch before it draws the first id for a table's rows:
//
//   - It marks the table, so that routers ask it before they lock those rows, or report that afterwards.
//   - It has the store count the draws from those sequences that pass no router, and such inserts into the tables that the ids go to.
//
// While that is not in place, the watch is lax, and takes every stranger for a rival.

const (
	watchWait  = time.Second // a request waits this long for a watch to be set
	renewEvery = time.Second
	watchLife  = 4 * time.Second // after which its mark may have run out
	retryAfter = 100 * time.Millisecond
)

// watch is that of one hot table.
type watch struct {
	*Service
	census
	store, table string

	mu        sync.Mutex
	wanted    []string // sequences and tables of its store; only ever appended to
	elsewhere []string // those of other stores
	set       coverage
	began     time.Time     // the last attempt to set it
	setting   chan struct{} // closed at that attempt's end; nil from then on
	lax       bool
	spell     int64 // differs after it has been lax
}

// coverage is what a watch has been set for.
type coverage struct {
	relations int // the first so many that are wanted
	catalog   int64
	at        time.Time
}

// watchOf takes a shape.Target's Name.
func (s *Service) watchOf(name string) *watch {
	w, known := s.watches.Load(name)
	if !known {
		at, _, _ := strings.Cut(name, "\x00")
		table, _ := shape.SplitRowName(name)
		w, _ = s.watches.LoadOrStore(name, &watch{Service: s, store: at, table: table})
	}
	return w.(*watch) //nolint:forcetypeassert // the map holds nothing else
}

// mask goes over the store's number for the outsiders. Two traces then have the same only if the watch has not been lax between them.
func (w *watch) mask() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.lax {
		return rand.Int64() //nolint:gosec // it need only differ
	}
	return w.spell
}

// awaitWatches comes before a request is queued.
func (s *Service) awaitWatches(c *call) {
	feeds := c.Into
	if c.Want == queue.Commit {
		for _, row := range c.Deferred.Inserts {
			for _, h := range row.Hidden {
				spec := c.specs[row.Spec]
				feeds = append(feeds, Feed{Store: spec.Store, Relation: spec.Table}, Feed{Store: spec.Store, Relation: h.Sequence})
			}
		}
	}
	for _, spec := range c.specs {
		if spec.Update != nil && feeds != nil {
			s.watchOf(spec.Name()).await(feeds)
		}
	}
}

// await returns once the watch covers the feeds, or is lax.
func (w *watch) await(feeds []Feed) {
	asked, catalog := time.Now(), int64(0)
	if c := w.Picture().Catalog; c != nil {
		catalog = c.Schema
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range feeds {
		if f.Store == w.store && !slices.Contains(w.wanted, f.Relation) {
			w.wanted = append(w.wanted, f.Relation)
		} else if f.Store != w.store && !slices.Contains(w.elsewhere, f.Relation) {
			w.elsewhere = append(w.elsewhere, f.Relation)
		}
	}
	for relations := len(w.wanted); ; {
		covers := w.set.relations >= relations && w.set.catalog >= catalog && asked.Sub(w.set.at) < watchLife
		if age := time.Since(w.began); w.setting == nil && (age > renewEvery || w.lax && age > retryAfter || !w.lax && !covers) {
			w.began, w.setting = time.Now(), make(chan struct{})
			all, fresh, next := slices.Clone(w.wanted), w.wanted[w.set.relations:], coverage{len(w.wanted), max(catalog, w.set.catalog), w.began}
			w.start(func() { w.attempt(all, fresh, next) })
		}
		if covers || w.lax {
			return
		}
		setting := w.setting
		w.mu.Unlock()
		select {
		case <-setting:
		case <-time.After(watchWait - time.Since(asked)):
		}
		if w.mu.Lock(); time.Since(asked) >= watchWait {
			w.slacken()
		}
	}
}

func (w *watch) slacken() { w.lax, w.spell = true, w.spell+1 }

// attempt sets the watch or renews it. Fresh are the relations that it has not covered so far.
func (w *watch) attempt(relations, fresh []string, next coverage) {
	err := w.establish(relations, fresh)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		slog.Debug("cannot watch a hot table", "store", w.store, "table", w.table, "error", err)
		w.slacken()
	} else {
		// Whoever was let in meanwhile has wanted no more than this covers, and has had the mark.
		w.set, w.lax = next, w.lax && (len(w.wanted) > next.relations || time.Since(next.at) > watchLife)
	}
	close(w.setting)
	w.setting = nil
}

func (w *watch) establish(relations, fresh []string) error {
	at, err := w.Stores.Get(w.store)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(w.Stores.Context(), store.HoldLimit)
	defer cancel()
	g, err := at.Await(ctx)
	if err != nil {
		return err
	}
	var both contain.Group
	both.Go(func() error { return watchInserts(ctx, g, relations, fresh) })
	both.Go(func() error {
		if err := w.Committer.MarkQueued(ctx, at, g, w.table); err != nil {
			return err
		}
		return g.AwaitRouters(ctx, func(l store.RouterLease) bool {
			return !slices.Contains(l.Held, at.Unqueued(w.table)) && !slices.Contains(l.Held, at.Unqueued(store.AllTables))
		})
	})
	return both.Wait()
}

// watchInserts gives tables their triggers, and waits out the transactions that may be writing them with none.
func watchInserts(ctx context.Context, g *store.Grant, relations, fresh []string) error {
	var changed bool
	if err := g.Pool.QueryRow(ctx, `SELECT cleave.watch_inserts($1)`, relations).Scan(&changed); err != nil {
		return err
	}
	if changed {
		fresh = relations
	}
	for writers := []string(nil); len(fresh) > 0; {
		if err := g.Pool.QueryRow(ctx, `SELECT cleave.feeders($1, $2)`, fresh, writers).Scan(&writers); err != nil || len(writers) == 0 {
			return err
		}
		if !sleep.For(ctx, 5*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}
