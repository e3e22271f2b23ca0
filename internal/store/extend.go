package store

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/combine"
	"cleave/internal/base/timing"
)

// Most renewals hold nothing. A coordinator makes those for all routers in one replicated write, and reads the state afterwards, so
// each is a renewal as any other: it is timed from before the router asked. Such an extension only moves a lease's beat and its
// version forward, and so does no harm however late it comes. One that holds anything, and any that fails, the router writes itself.
// So does each of a few routers with what is urgent. See models/lease.pml.

// ExtendMethod is the name under which coordinators serve Set.Extend.
const ExtendMethod = "extend"

const (
	extendEvery    = timing.RenewEvery / 3 // the pace of a coordinator's writes
	hurriedEvery   = 4 * time.Millisecond  // and while one is urgent
	extendPatience = timing.RenewEvery
	extendRest     = time.Second // after a failure
)

var errNotExtended = errors.New("the lease was not extended")

// Proxy sends a request to Extend, in a coordinator that reaches the store with that index.
type Proxy func(ctx context.Context, store int, method string, request []byte) ([]byte, error)

// ExtendThrough has a router's leases extended by a coordinator from now on.
func (set *Set) ExtendThrough(proxy Proxy) { set.proxy.Store(&proxy) }

type extensionRequest struct {
	Format  int
	Store   string
	Started time.Time // the primary that the router follows
	Router  string    // empty if it wants only the state
	Seen    int64     // the version that it has acted on
	Known   int64     // and the one whose details it has
	Urgent  bool
}

// extensionFor returns nil if the router must renew by itself.
func (s *renewer) extensionFor(last *Grant, idle bool) *extensionRequest {
	if !s.renewed || !s.routine && s.peers <= FewRouters || time.Since(s.unextended) < extendRest {
		return nil
	}
	r := &extensionRequest{Format: Format, Store: s.Name, Started: last.started, Known: last.State.Version, Urgent: !s.routine}
	if idle {
		return r
	}
	seen, held := s.router.Ack(s.Store)
	if !last.Valid() || len(held) > 0 || s.holdsAt == seen {
		return nil
	}
	r.Router, r.Seen = s.router.ID(), seen
	return r
}

// extend returns the grant that follows the last, or nil if the router must renew by itself.
func (s *renewer) extend(ctx context.Context, last *Grant, idle bool) *Grant {
	proxy := s.set.proxy.Load()
	if proxy == nil {
		return nil
	}
	r := s.extensionFor(last, idle)
	if r == nil || !s.reachesPrimary(ctx) {
		return nil
	}
	next := &Grant{sent: time.Now(), State: &State{}, givenUp: idle, idle: idle}
	ask := func(ctx context.Context, r extensionRequest) ([]byte, error) {
		request, _ := json.Marshal(r) //nolint:errchkjson // nothing in it can fail
		return (*proxy)(ctx, s.Index, ExtendMethod, request)
	}
	patience := extendPatience
	if s.peers > FewRouters { // their own writes would make the next extension later still
		patience *= 2
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	outcome := make(chan error, 1)
	go func() {
		defer cancel()
		reply, err := ask(asking, *r)
		if err == nil {
			err = json.Unmarshal(reply, next.State)
		}
		outcome <- err
	}()
	kicked := s.awaitCause(asking, s.conn, next.sent.Add(patience))
	if kicked && s.peers > FewRouters { // the next one can follow only when this is written
		if s.Kick(); !r.Urgent {
			_, _ = ask(asking, extensionRequest{Format: Format, Store: s.Name, Started: r.Started, Known: r.Known, Urgent: true})
		}
		<-asking.Done()
		kicked = false
	}
	cancel()
	if err := <-outcome; err != nil && !kicked {
		s.unextended = time.Now()
		return nil
	}
	if kicked {
		return nil
	}
	if next.State.Version == r.Known {
		next.State.takeDetails(last.State)
	}
	return next
}

// reachesPrimary keeps a router that is cut off from a store from keeping its lease, and with that its locks.
func (s *renewer) reachesPrimary(ctx context.Context) bool {
	if !s.routine && time.Since(s.reached) < timing.RenewEvery {
		return true
	}
	if s.reached = time.Now(); s.answered.Swap(false) {
		return true
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.amongOthers(renewTimeout))
	defer cancel()
	return s.conn.Ping(ctx) == nil
}

// NoteAnswer says that a connection has just had an answer from the primary, which spares the next extension its ping.
func (p *Primary) NoteAnswer() {
	if s := p.Store; !s.answered.Load() && s.Last().Primary == p {
		s.answered.Store(true)
	}
}

// extensions is a coordinator's end.
type extensions struct {
	once sync.Once
	lane combine.Lane[extension]
}

type extension struct {
	asked    []extensionRequest
	extended []string // routers
	started  time.Time
	state    []byte // without the details, if all who have asked have those
}

// Extend extends a router's lease, and returns the store's state.
func (set *Set) Extend(_ context.Context, request []byte) ([]byte, error) {
	var r extensionRequest
	if err := json.Unmarshal(request, &r); err != nil || r.Format != Format {
		return nil, errors.Join(errNotExtended, err)
	}
	s, err := set.Get(r.Store)
	if err != nil {
		return nil, err
	}
	lane := &s.extensions.lane
	s.extensions.once.Do(func() { lane.Width, lane.Run = int(extendPatience/extendEvery), s.extendAll })
	round := lane.Join(func(e *extension) { e.asked = append(e.asked, r) })
	if r.Urgent {
		lane.Hurry(round)
	}
	<-round.Done
	if round.Err != nil || !round.Job.started.Equal(r.Started) || r.Router != "" && !slices.Contains(round.Job.extended, r.Router) {
		return nil, errors.Join(errNotExtended, round.Err)
	}
	return round.Job.state, nil
}

func (s *Store) extendAll(e *extension) (combine.Pace, error) {
	pace, g := combine.Pace{Unhurried: extendEvery, Hurried: hurriedEvery}, s.Want()
	if !g.Valid() {
		return pace, errSilent
	}
	var routers []string
	var seen []int64
	known := e.asked[0].Known
	for _, r := range e.asked {
		if r.Known != known {
			known = 0
		}
		if r.Router != "" && r.Started.Equal(g.started) {
			routers, seen = append(routers, r.Router), append(seen, r.Seen)
		}
	}
	ctx, cancel := context.WithTimeout(s.ctx, renewTimeout)
	defer cancel()
	e.started = g.started
	return pace, g.Durably(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `CALL cleave.renew_all($1, $2, $3, $4, NULL, NULL)`, Format, routers, seen, known).Scan(&e.extended, &e.state)
	})
}
