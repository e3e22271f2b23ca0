package front

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/xdg-go/scram"

	"cleave/internal/base/combine"
	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/base/socket"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/cross/join"
	"cleave/internal/router/clock"
	"cleave/internal/router/deferral"
	"cleave/internal/router/exec"
	"cleave/internal/router/lazy"
	"cleave/internal/router/order"
	"cleave/internal/router/sequences"
	"cleave/internal/router/settings"
	"cleave/internal/router/state"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// drainLimit is how long a stopping router lets open transactions go on.
const drainLimit = 10 * time.Second

// maxDescriptions bounds those that sessions share.
const maxDescriptions = 4096

// Only a router registers this, since an alert takes its absence to mean that none runs.
var sessionsOpen = prometheus.NewGauge(prometheus.GaugeOpts{Name: "cleave_router_clients", Help: "Clients that are connected."})

// server takes a router's clients, and gives each a session.
type server struct {
	router  *state.Shared
	common  common
	index   int // among its routers
	tls     *tls.Config
	binding scram.ChannelBinding
	orders  order.Handler

	inquiries    combine.Queue[*inquiry]
	admissions   admissions
	seats        seats
	memory       memory
	batchPools   *pool.Pools
	descriptions *lru.Cache[descriptionKey, *lazy.Value[*state.Description]]

	started   time.Time
	taking    context.Context // ends when it takes no more clients
	stage     atomic.Int32
	connected atomic.Int64 // clients, whether or not they have logged in
	lastPID   atomic.Uint32
	sessions  sync.Map // pid -> *session
	feeds     sync.Map // by feedKey, what cancels each
}

// common is what each part keeps for all sessions.
type common struct {
	settings  *settings.Shared
	clock     *clock.Shared
	sequences *sequences.Shared
	prober    *foreignkey.Prober
	hot       *deferral.HotRows
	joins     *join.Memory
	lanes     *exec.ReadLanes
}

// NewServer takes the pools of the router's batches, which count against a role's limit too. Orders carries out the commands of teams.
func NewServer(router *state.Shared, self config.Router, hot *deferral.HotRows, batchPools *pool.Pools, orders order.Handler) (*server, error) {
	_ = prometheus.Register(sessionsOpen) // a process may run several routers
	r := &server{router: router, orders: orders, started: time.Now(), batchPools: batchPools, memory: newMemory(), inquiries: combine.Queue[*inquiry]{Width: 2}}
	var err error
	if r.tls, r.binding, err = clientTLS(self); err != nil {
		return nil, fmt.Errorf("router %s: %w", self.Name, err)
	}
	r.common = common{
		settings: settings.NewShared(router), clock: clock.NewShared(), sequences: &sequences.Shared{},
		prober: foreignkey.NewProber(router.Token, router.Pools), hot: hot, joins: join.NewMemory(),
		lanes: exec.NewReadLanes(),
	}
	r.index = slices.IndexFunc(router.Cluster.Routers, func(other config.Router) bool { return other.Name == self.Name })
	r.lastPID.Store(rand.Uint32()) // so that an id from before a restart is unlikely to be in use
	r.descriptions, _ = lru.New[descriptionKey, *lazy.Value[*state.Description]](maxDescriptions)
	r.admissions.visits.Width, r.seats.roles = 4, map[uint32]*sitters{}
	contain.Keep(router.Life, r.keepSeats)
	return r, nil
}

var errNoSchema = errors.New("the router has not yet read the schema")

// Ready returns an error unless a load balancer should send it clients.
func (r *server) Ready(context.Context) error {
	switch r.router.Stores.Probe(); {
	case r.stage.Load() != serving:
		return errors.New("the router is stopping")
	case r.router.Stores.IsCutOff():
		return store.ErrCutOff
	case r.router.Stores.Refusal() != nil:
		return r.router.Stores.Refusal()
	case r.router.Tracker.Latest().Catalog == nil:
		return errNoSchema
	}
	return nil
}

// Serve takes clients until ctx ends. It then lets open transactions finish.
func (r *server) Serve(ctx context.Context, listener net.Listener) {
	r.taking = ctx
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var clients sync.WaitGroup
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		}
		if err != nil {
			slog.Warn("cannot accept a client", "error", err)
			time.Sleep(100 * time.Millisecond)
			continue
		}
		r.connected.Add(1)
		clients.Go(func() {
			defer r.connected.Add(-1)
			r.serveClient(socket.New(conn))
		})
	}
	r.stage.Store(ending)
	for _, s := range r.sessions.Range {
		s.(*session).mail.end(errShutdown) //nolint:forcetypeassert // the map holds nothing else
	}
	drained := make(chan struct{})
	go func() {
		clients.Wait()
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(drainLimit):
	}
}
