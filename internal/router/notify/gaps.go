package notify

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// PostgreSQL keeps notifications only in memory, so nothing can replay those of a gap in a store's connection. A listener is told that it has
// missed some, unless the store is quiet: it is not the first, no table of its own has code that notifies, and it has no row in cleave.notified.
//
// A router writes that row before it first commits what may notify. So if a store has none once the hub listens again, no router's notification
// fell in the gap. A direct client's could, if it is the first that the store has ever sent. For that the listener gets a warning.
//
// A store that is down commits nothing, so LISTEN does not wait for it. But one that only this router cannot reach may commit anything.

// cutOffAfter is longer than a router takes to find a store that has come back.
const cutOffAfter = 3 * time.Second

// Outside is what the hub asks about a store.
type Outside struct {
	HasTriggers func(*store.Store) bool // or rules, on the tables that it owns, or casts, that may notify
	MayBeUp     func(*store.Store) bool // for other processes
}

// gap is a subscription that a store has not served all along.
type gap struct {
	channel  string
	listener Listener
}

// Foretell must succeed before a store commits what may notify.
func (h *Hub) Foretell(ctx context.Context, s *store.Store) error {
	if g := s.Last(); s.Index == 0 || g != nil && h.foretold.Of(s).Load() == g.Primary {
		return nil
	}
	waiting, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	err := s.Retry(waiting, func(g *store.Grant) error {
		_, err := g.Pool.Exec(waiting, `WITH noted AS (INSERT INTO cleave.notified VALUES (true) ON CONFLICT DO NOTHING) `+store.SyncSQL)
		if err == nil {
			h.foretold.Of(s).Store(g.Primary)
		}
		return err
	})
	if err == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return sqlstate.Errorf(sqlstate.Retry, "the transaction may notify, and store %s could not be told so: %v", s.Name, err)
}

// noteHeard follows any message of a store's. The row is for other routers, and for this one's successor.
func (h *Hub) noteHeard(f *feed) {
	if !f.hasSpoken {
		f.hasSpoken = true
		delete(h.quiet, f.store)
		contain.Go(func() { _ = h.Foretell(h.stores.Context(), f.store) })
	}
}

// noteGaps is for a new connection.
func (h *Hub) noteGaps(f *feed) {
	for channel, listeners := range h.listeners {
		for l, admitted := range listeners {
			if admitted {
				f.gaps = append(f.gaps, gap{channel, l})
			}
		}
	}
}

// review finds out whether a store is quiet, and tells the listeners of its first gaps. The feed hears their channels by now.
func (h *Hub) review(ctx context.Context, f *feed, conn *pgx.Conn, gaps int) error {
	var noted bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.notified)`).Scan(&noted); err != nil && sqlstate.Of(err) != sqlstate.UndefinedTable {
		return err
	} else if err != nil { // it has yet to be upgraded
		noted = true
	}
	quiet := !noted && h.seemsQuiet(f.store)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.quiet[f.store] = quiet && !f.hasSpoken
	told := map[Listener]bool{}
	for _, g := range f.gaps[:gaps] {
		if !h.listeners[g.channel][g.listener] || told[g.listener] {
			continue
		}
		if told[g.listener] = true; h.quiet[f.store] {
			g.listener.Doubt(f.store)
		} else {
			g.listener.Missed(f.store)
		}
	}
	f.gaps, f.reviewed = slices.Delete(f.gaps, 0, gaps), true
	signal(h.news)
	return nil
}

// seemsQuiet is all but the row. The routers of an older format write none.
func (h *Hub) seemsQuiet(s *store.Store) bool {
	return s.Index != 0 && !h.stores.Upgrading() && !h.HasTriggers(s)
}

// canDoWithout says whether a listener may be admitted ahead of a store.
func (h *Hub) canDoWithout(s *store.Store) bool {
	if !isDown(s) {
		return h.quiet[s] && h.feeds[s] == nil // in a failover
	}
	return !h.MayBeUp(s)
}

func isDown(s *store.Store) bool {
	select {
	case <-s.Down():
		return true
	default:
		return false
	}
}

// watchReach tells the listeners of a store that this router has been cut off from for a while.
func (h *Hub) watchReach(s *store.Store, step time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.cutOff[s] += step; !h.inUse(s) || !isDown(s) || !h.MayBeUp(s) {
		delete(h.cutOff, s)
	} else if h.cutOff[s] > cutOffAfter {
		h.tellAll(s)
	}
}

func (h *Hub) tellAll(s *store.Store) {
	for _, listeners := range h.listeners {
		for l, admitted := range listeners {
			if admitted {
				l.Missed(s)
			}
		}
	}
}

func (h *Hub) lose(s *store.Store, quiet bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f := h.feeds[s]; f != nil && h.inUse(s) {
		for i := 0; i < len(f.heard) && len(f.gaps) == 0; i++ {
			h.deliver(f.heard[i].Notification)
		}
		f.flushed = f.asked
		signal(h.flushed)
		if h.quiet[s] = h.quiet[s] && quiet; !h.quiet[s] {
			h.tellAll(s)
		}
	}
	delete(h.feeds, s)
}
