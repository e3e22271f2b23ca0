package notify

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/base/crashpoint"
	"cleave/internal/pg/wire"
)

// PostgreSQL delivers notifications in the order of their commits, but each store's come over a connection of their own.
// So a router stamps a commit that may have notified before it acknowledges that. A hub that has heard something then
// asks every store for whatever else is on its way, and passes it all on in the order of the stamps.
//
// But others can see a commit, and follow it, before it is stamped. So it goes by the time of its claim if that is final,
// which is after all that it follows and before all that follows it.

const (
	stampChannel = "cleave.stamp"
	clockSQL     = `(extract(epoch FROM pg_catalog.clock_timestamp()) OPERATOR(pg_catalog.*) 1000000)::pg_catalog.int8`

	// patience is how long a store that hangs can delay the others' notifications, once.
	patience = 2 * time.Second
)

// Stamp follows a commit, on its connection. It writes no log, and so waits for no standby. Inside the transaction it would
// hold PostgreSQL's lock on the queue while they answer, even if the application had sent nothing.
var Stamp = wire.Query{SQL: `SELECT pg_catalog.pg_notify('` + stampChannel + `', ` + clockSQL + `::pg_catalog.text)`}

// heard is a notification that waits for its turn.
type heard struct {
	*pgconn.Notification
	process uint32 // in its store
	stamp   int64  // in microseconds by its store's clock, or 0
	claimed int64  // likewise, if its claim is final
	round   int    // the last that had begun when it came
}

func (h *Hub) hear(f *feed, n *pgconn.Notification) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.noteHeard(f); n.Channel == senderChannel {
		f.hearClaim(n.Payload)
		return
	}
	if n.Channel != stampChannel {
		next := heard{Notification: n, process: n.PID, round: h.round}
		if c := f.senders[n.PID]; c.final {
			next.claimed = c.time
		}
		f.heard = append(f.heard, next)
		n.PID = cmp.Or(f.senders[n.PID].as, n.PID)
		signal(h.news)
		return
	}
	stamp, _ := strconv.ParseInt(n.Payload, 10, 64)
	for i := range f.heard {
		if f.heard[i].process == n.PID && f.heard[i].stamp == 0 {
			f.heard[i].stamp = stamp
		}
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// flush returns once the feed has all that its store had committed when the round began.
func (h *Hub) flush(ctx context.Context, f *feed, conn *pgx.Conn, round int) error {
	var theirs int64
	sent := time.Now().UnixMicro()
	if err := conn.QueryRow(ctx, `SELECT `+clockSQL).Scan(&theirs); err != nil {
		return err
	}
	answered := time.Now().UnixMicro()
	h.mu.Lock()
	defer h.mu.Unlock()
	f.followClock(theirs, sent, answered)
	f.flushed = round
	signal(h.flushed)
	return nil
}

// followClock takes a reading of the store's clock, between two of the router's.
// The store's counts as right unless that proves it wrong, and is then corrected by no more than that proves.
func (f *feed) followClock(theirs, sent, answered int64) {
	ahead := theirs - min(max(theirs, sent), answered)
	for i := range f.heard {
		for _, at := range []*int64{&f.heard[i].stamp, &f.heard[i].claimed} {
			if *at > theirs+answered-sent { // it was read before the clock was set back
				*at += ahead - f.ahead
			}
		}
	}
	f.ahead = ahead
}

// merge passes notifications on, a round at a time.
func (h *Hub) merge(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.news:
		}
		if !contain.Runs(h.passOn) {
			h.forsake()
		}
	}
}

func (h *Hub) passOn() {
	began, asked, awaited := h.beginRound()
	if awaited != nil {
		defer close(awaited)
	}
	crashpoint.Hit("notify/round")
	for limit := time.After(patience); !h.deliverOnceFlushed(asked, began); {
		select {
		case <-h.flushed:
		case <-limit:
			asked = nil
		}
	}
}

func (h *Hub) beginRound() (began time.Time, asked []*feed, awaited chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.round++
	began, asked, awaited = time.Now(), h.askFeeds(), h.awaited
	h.awaited = nil
	return began, asked, awaited
}

// forsake follows a round that has panicked, and may have lost anything.
func (h *Hub) forsake() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tellAll(h.stores.First())
	for _, f := range h.feeds {
		f.heard = nil
	}
}

// CatchUp returns once the listeners have been given what was committed before the call, in every store that answers.
// One round fetches that, and the next passes on whatever had no stamp.
func (h *Hub) CatchUp(ctx context.Context) {
	if h.awaitRound(ctx) {
		h.awaitRound(ctx)
	}
}

// awaitRound says whether any notification is left for the next.
func (h *Hub) awaitRound(ctx context.Context) bool {
	h.mu.Lock()
	if h.awaited == nil {
		h.awaited = make(chan struct{})
	}
	awaited := h.awaited
	h.mu.Unlock()
	signal(h.news)
	select {
	case <-awaited:
	case <-ctx.Done():
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, f := range h.feeds {
		if len(f.heard) > 0 {
			return true
		}
	}
	return false
}

// askFeeds has the stores flushed if there are several or the round is awaited, and returns those that are worth waiting for.
func (h *Hub) askFeeds() (asked []*feed) {
	var used []*feed
	for s, f := range h.feeds {
		if h.inUse(s) {
			used = append(used, f)
		}
	}
	for _, f := range used {
		if (len(used) > 1 || h.awaited != nil) && f.flushed == f.asked {
			f.asked, asked = h.round, append(asked, f)
			f.wake()
		}
	}
	return asked
}

// stampByClaims stops at a commit with no final claim, since those behind it must not draw it ahead of what it follows.
func (f *feed) stampByClaims() {
	var latest int64
	for i := 0; i < len(f.heard) && f.heard[i].claimed != 0; i++ {
		latest = max(latest, f.heard[i].claimed)
		f.heard[i].stamp = latest
	}
}

// deliverOnceFlushed passes on what was acknowledged before the round began, and then the rest that had come by then.
func (h *Hub) deliverOnceFlushed(asked []*feed, began time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if slices.ContainsFunc(asked, func(f *feed) bool { return f.flushed < f.asked }) {
		return false
	}
	type turn struct {
		at   int64
		from *feed
	}
	var turns []turn
	for _, f := range h.feeds {
		if len(f.gaps) > 0 {
			continue
		}
		f.stampByClaims()
		at, due := began.UnixMicro(), false
		for _, n := range slices.Backward(f.heard) { // each was committed before those that follow it
			if n.stamp != 0 && n.stamp-f.ahead < at {
				at, due = n.stamp-f.ahead, true
			}
			if due = due || n.round < h.round; due {
				turns = append(turns, turn{at, f})
			}
		}
	}
	slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.at, b.at) })
	for _, t := range turns {
		h.deliver(t.from.heard[0].Notification)
		t.from.heard = t.from.heard[1:]
	}
	return true
}
