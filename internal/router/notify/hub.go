// Package notify gives a router's clients the notifications of every store, over one connection to each.
package notify

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/store"
)

// Listener is one client. Its methods must not block or call the hub.
type Listener interface {
	Notify(n *pgconn.Notification)
	// Missed says that notifications may have been lost, because a store's connection was.
	Missed(s *store.Store)
}

// Hub listens on every store, from the first call of Listen until the stores are closed.
type Hub struct {
	stores *store.Set
	start  sync.Once

	news, flushed chan struct{} // wake merge

	mu        sync.Mutex
	listeners map[string]map[Listener]bool // by channel
	feeds     map[*store.Store]*feed
	round     int
}

type feed struct {
	channels []string // that its connection listens on
	wake     context.CancelFunc
	lost     chan struct{}

	senders map[uint32]uint32 // see Claim
	changes []func()          // see onceHeard

	heard          []heard
	asked, flushed int   // rounds
	ahead          int64 // its store's clock, in microseconds
}

// NewHub returns a hub with no listeners.
func NewHub(stores *store.Set) *Hub {
	return &Hub{
		stores: stores, news: make(chan struct{}, 1), flushed: make(chan struct{}, 1),
		listeners: map[string]map[Listener]bool{}, feeds: map[*store.Store]*feed{},
	}
}

// Listen returns once l will hear of whatever commits later in any store that has the schema.
func (h *Hub) Listen(ctx context.Context, channel string, l Listener) error {
	h.mu.Lock()
	if h.listeners[channel] == nil {
		h.listeners[channel] = map[Listener]bool{}
	}
	h.listeners[channel][l] = true
	h.wakeFeeds()
	h.mu.Unlock()
	h.start.Do(func() {
		go h.merge(h.stores.Context())
		for _, s := range h.stores.All() {
			go h.follow(h.stores.Context(), s)
		}
	})
	for pause := 200 * time.Microsecond; !h.covers(channel); pause = min(2*pause, 50*time.Millisecond) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(pause):
		}
	}
	return nil
}

// Unlisten takes l off a channel, or off all if channel is empty.
func (h *Hub) Unlisten(channel string, l Listener) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for name, listeners := range h.listeners {
		if channel == "" || channel == name {
			if delete(listeners, l); len(listeners) == 0 {
				delete(h.listeners, name)
			}
		}
	}
	h.wakeFeeds()
}

func (h *Hub) wakeFeeds() {
	for _, f := range h.feeds {
		f.wake()
	}
}

func (h *Hub) covers(channel string) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !slices.ContainsFunc(h.stores.All(), func(s *store.Store) bool {
		return h.inUse(s) && (h.feeds[s] == nil || !slices.Contains(h.feeds[s].channels, channel))
	})
}

// inUse asks the first store's roll about a store that has not answered yet.
func (h *Hub) inUse(s *store.Store) bool {
	if g := s.Last(); g != nil && g.State.Seeded {
		return true
	}
	first := h.stores.First().Last()
	return first == nil || first.State.Roll[s.Name].Seeded
}

func (h *Hub) follow(ctx context.Context, s *store.Store) {
	for {
		g, err := s.Await(ctx)
		if err != nil {
			return
		}
		c, f := g.ConnConfig(), &feed{lost: make(chan struct{}), senders: map[uint32]uint32{}}
		c.OnNotification = func(_ *pgconn.PgConn, n *pgconn.Notification) { h.hear(f, n) }
		if conn, err := pgx.ConnectConfig(ctx, c); err == nil {
			h.feed(ctx, s, f, conn)
			close(f.lost)
			_ = conn.Close(ctx)
			h.lose(s)
		}
		time.Sleep(store.Lease / 10)
	}
}

// feed keeps a connection's channels in step with the listeners, until the connection fails.
func (h *Hub) feed(ctx context.Context, s *store.Store, f *feed, conn *pgx.Conn) {
	var have []string
	for ctx.Err() == nil && !conn.IsClosed() {
		waiting, wake := context.WithCancel(ctx)
		h.mu.Lock()
		want := slices.Sorted(maps.Keys(h.listeners))
		if want != nil {
			want = append(want, stampChannel)
		}
		f.channels = slices.DeleteFunc(slices.Clone(have), func(channel string) bool { return h.listeners[channel] == nil })
		h.feeds[s], f.wake = f, wake
		round, isAsked, changes := f.asked, f.flushed < f.asked, len(f.changes)
		h.mu.Unlock()
		var err error
		switch {
		case !slices.Equal(have, want):
			_, err = conn.Exec(ctx, script("UNLISTEN ", have, want)+script("LISTEN ", want, have))
			have = want
		case isAsked || changes > 0:
			err = h.flush(ctx, f, conn, round, changes)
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

func script(command string, channels, except []string) (sql string) {
	for _, channel := range channels {
		if !slices.Contains(except, channel) {
			sql += command + pgx.Identifier{channel}.Sanitize() + ";"
		}
	}
	return sql
}

func (h *Hub) deliver(n *pgconn.Notification) {
	for l := range h.listeners[n.Channel] {
		l.Notify(n)
	}
}

func (h *Hub) lose(s *store.Store) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if f := h.feeds[s]; f != nil && h.inUse(s) {
		for _, n := range f.heard {
			h.deliver(n.Notification)
		}
		f.flushed = f.asked
		signal(h.flushed)
		for _, channel := range f.channels {
			for l := range h.listeners[channel] {
				l.Missed(s)
			}
		}
	}
	delete(h.feeds, s)
}
