package cut

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/base/rpc"
	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Where routers are many, a coordinator takes their Moments, and each router is one reader of those. So the gates close no more often
// for a hundred than for one. A router asks after its own readers have, and takes the cut itself only if no coordinator can try.

// The calls end with the version of their messages.
const (
	momentMethod = "moment/1"
	leaveMethod  = "leave-moment/1"
)

var (
	errOtherFormat = errors.New("the router is of another version")
	errNotLent     = errors.New("no coordinator can take the cut")
)

type momentRequest struct {
	Format int
	Tables map[string][]string // by store
	Lasts  bool
}

type momentReply struct {
	Loan      uint64
	Snapshots map[string]snapshot // by store
	Lasts     bool
	Busy      bool // with commits
	Took      time.Duration
	Rest      time.Duration // until the next cut
}

// Share has a coordinator take this process's Moments from now on: all, or only the lasting ones of busy stores. There one cut queues
// behind the commits that another has held, so those of two routers never overlap.
func (c *Cutter) Share(coordinators *rpc.Client, all bool) {
	c.sharesAll.Store(all)
	c.coordinators.Store(coordinators)
}

// askCoordinator returns how long the router can gather readers, and still be in time for the next cut.
func (c *Cutter) askCoordinator(m *Moment) (rest time.Duration, _ error) {
	coordinators := c.coordinators.Load()
	if coordinators == nil || m.wanted.Err() != nil || !c.sharesAll.Load() && (!m.lasts || !c.pacer.isBusy(c.keyOf(m.tables))) {
		return 0, errNotLent
	}
	request, read := momentRequest{store.Format, map[string][]string{}, m.lasts}, []int{}
	for _, t := range m.tables {
		request.Tables[t.Store.Name], read = append(request.Tables[t.Store.Name], t.Name), append(read, t.Store.Index)
	}
	peer := coordinators.Choose(read...)
	if peer == nil {
		return 0, errNotLent
	}
	var reply momentReply
	text, _ := json.Marshal(request) // strings cannot fail
	asked := time.Now()
	ctx, cancel := context.WithCancel(c.stores.Context())
	defer cancel()
	go func() { // the coordinator may be cut off from a store that this router reaches
		defer cancel()
		for sleep.For(ctx, longestLimit) && peer.Reaches(read...) {
		}
	}()
	text, err := peer.Call(ctx, momentMethod, text)
	if sqlstate.Of(err) == sqlstate.Retry {
		return 0, err
	}
	if err == nil {
		err = json.Unmarshal(text, &reply)
	}
	if err != nil {
		slog.Debug("a coordinator has taken no cut", "error", err)
		return 0, errNotLent
	}
	for _, t := range m.tables {
		m.exports.Of(t.Store).snapshot = reply.Snapshots[t.Store.Name]
	}
	if m.lasts = reply.Lasts; reply.Busy {
		c.pacer.noteBusy(read)
	}
	leave := func() { peer.Tell(leaveMethod, strconv.AppendUint(nil, reply.Loan, 10)) }
	answered, roundTrip := time.Now(), time.Since(asked)-reply.Took
	if c.sharesAll.Load() {
		context.AfterFunc(m.wanted, leave)
	} else { // few routers can spare the connections, and their transactions then lose nothing with a coordinator
		err = c.takeOver(m)
		leave()
	}
	return reply.Rest - 2*roundTrip - time.Since(answered) - time.Millisecond, err
}

// lent is the Moments that a coordinator keeps for routers. One whose router is out of touch runs to its limit, since that may be
// only slow.
type lent struct {
	last    atomic.Uint64
	moments sync.Map // by loan
}

// Serve has a coordinator's server take Moments for routers.
func (c *Cutter) Serve(server *rpc.Server) {
	server.Handle(momentMethod, c.lend)
	server.Handle(leaveMethod, func(_ context.Context, request []byte) ([]byte, error) {
		loan, err := strconv.ParseUint(string(request), 10, 64)
		c.lent.leave(loan)
		return nil, err
	})
}

func (c *Cutter) lend(ctx context.Context, text []byte) ([]byte, error) {
	began := time.Now()
	var request momentRequest
	if err := json.Unmarshal(text, &request); err != nil {
		return nil, err
	} else if request.Format != store.Format {
		return nil, errOtherFormat
	}
	var tables []xact.Table
	for name, names := range request.Tables {
		at, err := c.stores.Get(name)
		if err != nil {
			return nil, err
		}
		for _, table := range names {
			tables = append(tables, xact.Table{Store: at, Name: table})
		}
	}
	c.pacer.forRouters.Store(true)
	m, err := c.Moment(ctx, tables, func(m *Moment) { m.lasts = m.lasts || request.Lasts })
	if err != nil {
		return nil, err
	}
	reply := momentReply{c.lent.add(m), map[string]snapshot{}, m.lasts, c.pacer.isBusy(c.keyOf(tables)), time.Since(began), c.pacer.restLeft(c.keyOf(tables), true)}
	for _, t := range tables {
		reply.Snapshots[t.Store.Name] = m.exports.Of(t.Store).snapshot
	}
	return json.Marshal(reply)
}

func (l *lent) add(m *Moment) uint64 {
	loan := l.last.Add(1)
	l.moments.Store(loan, m)
	context.AfterFunc(m.wanted, func() { l.moments.Delete(loan) })
	return loan
}

func (l *lent) leave(loan uint64) {
	if m, found := l.moments.LoadAndDelete(loan); found {
		m.(*Moment).Leave() //nolint:forcetypeassert // the map holds nothing else
	}
}
