// Package notify gives a router's clients the notifications of every store, over one connection to each.
package notify

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/combine"
	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// Listener is one client. Its methods must not block or call the hub.
type Listener interface {
	Notify(n *pgconn.Notification)
	// Missed says that notifications may have been lost, because a store's connection was, or was not there in time.
	Missed(s *store.Store)
	// Doubt says that it was, but that no notification is known to have come from that store.
	Doubt(s *store.Store)
}

// Hub listens on every store, from the first call of Listen until the stores are closed.
type Hub struct {
	Outside

	stores *store.Set
	start  sync.Once

	news, flushed chan struct{} // wake merge

	claims    store.ByStore[combine.Queue[claim]]
	lastClaim atomic.Uint32
	foretold  store.ByStore[atomic.Pointer[store.Primary]]

	mu        sync.Mutex
	listeners map[string]map[Listener]bool // by channel; true once Listen has returned
	feeds     map[*store.Store]*feed
	spare     map[*store.Store]bool // not in use when last asked, so listeners have not waited for them
	quiet     map[*store.Store]bool // as far as it knows
	cutOff    map[*store.Store]time.Duration
	round     int
	awaited   chan struct{} // closed after the next round, if anyone waits for that
}

type feed struct {
	store    *store.Store
	channels map[string]bool // that its connection listens on
	changed  map[string]bool // those that may have got their first listener since, or lost their last
	changing map[string]bool // those of the commands that it is running
	wake     context.CancelFunc
	lost     chan struct{}

	senders map[uint32]claim // by process

	gaps                []gap // what it has heard waits until those have been reviewed
	reviewed, hasSpoken bool

	heard          []heard
	asked, flushed int   // rounds
	ahead          int64 // its store's clock, in microseconds
}

// NewHub returns a hub with no listeners.
func NewHub(stores *store.Set) *Hub {
	h := &Hub{
		stores: stores, news: make(chan struct{}, 1), flushed: make(chan struct{}, 1),
		listeners: map[string]map[Listener]bool{}, feeds: map[*store.Store]*feed{}, spare: map[*store.Store]bool{},
		quiet: map[*store.Store]bool{}, cutOff: map[*store.Store]time.Duration{},
	}
	h.claims.Init = func(_ *store.Store, q *combine.Queue[claim]) { q.Width = 1 }
	return h
}

// sparePatience is how long Listen waits for a connection to a store that is not in use.
const sparePatience = 100 * time.Millisecond

// Listen returns once l will hear of whatever commits later in any store, or else be told that it has missed some.
func (h *Hub) Listen(ctx context.Context, channel string, l Listener) error {
	h.mu.Lock()
	if h.listeners[channel] == nil {
		h.listeners[channel] = map[Listener]bool{}
		h.noteChanged(channel)
	}
	h.listeners[channel][l] = false
	h.mu.Unlock()
	h.start.Do(func() {
		life := h.stores.Context()
		contain.Keep(life, func() { h.merge(life) })
		contain.Keep(life, func() { h.watch(life) })
		go h.stores.Each(life, h.follow)
	})
	began := time.Now()
	for pause := 200 * time.Microsecond; !h.admit(channel, l, time.Since(began) < sparePatience); pause = min(2*pause, 50*time.Millisecond) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
	return nil
}

// Carries says whether a notification on a channel may be on its way.
func (h *Hub) Carries(channel string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.feeds {
		if f.channels[channel] || f.changing[channel] || slices.ContainsFunc(f.heard, func(n heard) bool { return n.Channel == channel }) {
			return true
		}
	}
	return false
}

// Unlisten takes l off a channel, or off all if channel is empty.
func (h *Hub) Unlisten(channel string, l Listener) {
	h.mu.Lock()
	defer h.mu.Unlock()
	names := []string{channel}
	if channel == "" {
		names = slices.Collect(maps.Keys(h.listeners))
	}
	for _, name := range names {
		if delete(h.listeners[name], l); len(h.listeners[name]) == 0 {
			delete(h.listeners, name)
			h.noteChanged(name)
		}
	}
}

func (h *Hub) noteChanged(channel string) {
	for _, f := range h.feeds {
		f.changed[channel] = true
		f.wake()
	}
}

// admit counts l as listening, if the channel is heard in every store that it needs and, while patient, in the others that are connected.
func (h *Hub) admit(channel string, l Listener, patient bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	var behind []*feed
	for _, s := range h.stores.All() {
		switch used := h.inUse(s); {
		case h.hears(s, channel) && (!used || h.feeds[s].reviewed):
		case used && !h.canDoWithout(s), !used && patient && h.feeds[s] != nil:
			return false
		case used && h.feeds[s] != nil:
			behind = append(behind, h.feeds[s])
		}
	}
	for _, f := range behind {
		f.gaps = append(f.gaps, gap{channel, l})
		f.wake()
	}
	if _, ok := h.listeners[channel][l]; ok {
		h.listeners[channel][l] = true
	}
	return true
}

func (h *Hub) hears(s *store.Store, channel string) bool {
	return h.feeds[s] != nil && h.feeds[s].channels[channel]
}

// inUse says whether the store has the schema. If it has just got it, those who listen and do not hear it are told.
func (h *Hub) inUse(s *store.Store) bool {
	if !h.isSeeded(s) {
		h.spare[s] = true
		return false
	}
	if h.spare[s] {
		if delete(h.spare, s); h.feeds[s] != nil {
			h.feeds[s].wake() // for its review
		}
		for channel, listeners := range h.listeners {
			for l, admitted := range listeners {
				if admitted && !h.hears(s, channel) {
					l.Missed(s)
				}
			}
		}
	}
	return true
}

// watch looks after the stores that this router cannot reach, since those may be in use or come into use.
func (h *Hub) watch(ctx context.Context) {
	const step = store.Lease / 2
	for ; ctx.Err() == nil; sleep.For(ctx, step) {
		for _, s := range h.stores.All() {
			h.watchReach(s, step)
		}
	}
}

// isSeeded asks the first store's roll about a store that has not answered yet.
func (h *Hub) isSeeded(s *store.Store) bool {
	if g := s.Last(); g != nil && g.State.Seeded {
		return !s.HasLeft()
	}
	first := h.stores.First().Last()
	return first == nil || first.State.Roll[s.Name].Seeded && !s.HasLeft()
}

func (h *Hub) follow(ctx context.Context, s *store.Store) {
	h.mu.Lock()
	h.spare[s] = true // if it has just joined, no listener has waited for it
	h.mu.Unlock()
	for ctx.Err() == nil {
		g, err := s.Await(ctx)
		if err != nil {
			return
		}
		c, f := g.ConnConfig(), &feed{store: s, lost: make(chan struct{}), senders: map[uint32]claim{}, channels: map[string]bool{}, changed: map[string]bool{}}
		c.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { h.hear(f, n) }
		if conn, err := pgx.ConnectConfig(ctx, c); err == nil {
			quiet := false
			contain.Runs(func() { // after a panic, anything may be missing
				h.feed(ctx, s, f, conn)
				quiet = h.seemsQuiet(s)
			})
			close(f.lost)
			_ = conn.Close(ctx)
			h.lose(s, quiet)
		}
		time.Sleep(store.Lease / 10)
	}
}

// feed keeps a connection's channels in step with the listeners, until the connection fails.
func (h *Hub) feed(ctx context.Context, s *store.Store, f *feed, conn *pgx.Conn) {
	for first := true; ctx.Err() == nil && !conn.IsClosed(); first = false {
		waiting, wake := context.WithCancel(ctx)
		h.mu.Lock()
		used := h.inUse(s) // before it hears more, which may be too late
		if first && used {
			h.noteGaps(f)
		}
		if first {
			for channel := range h.listeners {
				f.changed[channel] = true
			}
		}
		script, added := h.changesOf(f)
		h.feeds[s], f.wake = f, wake
		round, isAsked := f.asked, f.flushed < f.asked
		gaps, isDue := len(f.gaps), len(f.gaps) > 0 || used && !f.reviewed
		h.mu.Unlock()
		var err error
		switch {
		case script != "":
			if _, err = conn.Exec(ctx, script); err == nil {
				h.noteListening(f, added)
			}
		case isDue:
			err = h.review(ctx, f, conn, gaps)
		case isAsked:
			err = h.flush(ctx, f, conn, round)
		default:
			for err == nil {
				err = conn.PgConn().WaitForNotification(waiting)
			}
			if waiting.Err() != nil {
				err = nil
			}
		}
		if wake(); err != nil {
			return
		}
	}
}

// changesOf returns the commands that bring a feed in step. The channels that those leave count as left from now on.
func (h *Hub) changesOf(f *feed) (script string, added []string) {
	var sql strings.Builder
	f.changed[stampChannel], f.changed[senderChannel] = true, true
	for channel := range f.changed {
		wanted := h.listeners[channel] != nil || len(h.listeners) > 0 && (channel == stampChannel || channel == senderChannel)
		switch {
		case wanted && !f.channels[channel]:
			sql.WriteString("LISTEN " + pgx.Identifier{channel}.Sanitize() + ";")
			added = append(added, channel)
		case !wanted && f.channels[channel]:
			sql.WriteString("UNLISTEN " + pgx.Identifier{channel}.Sanitize() + ";")
			delete(f.channels, channel)
		}
	}
	f.changing, f.changed = f.changed, map[string]bool{}
	return sql.String(), added
}

func (h *Hub) noteListening(f *feed, added []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, channel := range added {
		f.channels[channel] = true
	}
	if !f.channels[senderChannel] { // it will miss the ends of its claims
		clear(f.senders)
	}
}

func (h *Hub) deliver(n *pgconn.Notification) {
	for l := range h.listeners[n.Channel] {
		l.Notify(n)
	}
}
