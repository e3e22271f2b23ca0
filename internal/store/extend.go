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

// Most renewals have nothing to tell the store. A coordinator makes those for all routers in one replicated write, and reads the state
// afterwards, so each is a renewal as any other: it is timed from before the router asked. Such an extension changes only a lease's
// beat, and so does no harm however late it comes. Anything urgent, and any that fails, the router writes itself.

// ExtendMethod is the name under which coordinators serve Set.Extend.
const ExtendMethod = "extend"

const (
	extendEvery    = timing.RenewEvery / 3 // the pace of a coordinator's writes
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
	Router  string
}

// extend returns the grant that follows the last, or nil if the router must renew by itself.
func (s *renewer) extend(ctx context.Context, last *Grant) *Grant {
	proxy := s.set.proxy.Load()
	if proxy == nil || !last.Valid() || s.told != last.State.Version || time.Since(s.unextended) < extendRest {
		return nil
	}
	if _, held := s.router.Ack(s.Store); len(held) > 0 || !s.reachesPrimary(ctx) {
		return nil
	}
	next := &Grant{sent: time.Now(), State: &State{}}
	request, _ := json.Marshal(extensionRequest{Format, s.Name, last.started, s.router.ID()})
	asking, cancel := context.WithCancel(ctx)
	outcome := make(chan error, 1)
	go func() {
		defer cancel()
		reply, err := (*proxy)(asking, s.Index, ExtendMethod, request)
		if err == nil {
			err = json.Unmarshal(reply, next.State)
		}
		outcome <- err
	}()
	patience := extendPatience
	if s.peers > FewRouters { // their own writes would make the next extension later still
		patience *= 2
	}
	kicked := s.awaitCause(asking, s.conn, next.sent.Add(patience))
	cancel()
	if err := <-outcome; err != nil && !kicked {
		s.unextended = time.Now()
		return nil
	}
	if kicked || next.State.Version != last.State.Version {
		return nil
	}
	next.State.takeDetails(last.State)
	return next
}

// reachesPrimary keeps a router that is cut off from a store from keeping its lease, and with that its locks.
func (s *renewer) reachesPrimary(ctx context.Context) bool {
	if s.answered.Swap(false) {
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
	asked, extended []string // routers
	started         time.Time
	state           []byte // without the details, unless they are new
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
	round := lane.Join(func(e *extension) { e.asked = append(e.asked, r.Router) })
	<-round.Done
	if round.Err != nil || !round.Job.started.Equal(r.Started) || !slices.Contains(round.Job.extended, r.Router) {
		return nil, errors.Join(errNotExtended, round.Err)
	}
	return round.Job.state, nil
}

func (s *Store) extendAll(e *extension) (combine.Pace, error) {
	pace, g := combine.Pace{Unhurried: extendEvery}, s.Want()
	if !g.Valid() {
		return pace, errSilent
	}
	ctx, cancel := context.WithTimeout(s.ctx, renewTimeout)
	defer cancel()
	e.started = g.started
	return pace, g.Durably(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `CALL cleave.extend($1, $2, $3, NULL, NULL)`, Format, e.asked, g.State.Version).Scan(&e.extended, &e.state)
	})
}
