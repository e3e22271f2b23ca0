// Package router serves applications over the PostgreSQL protocol as if the stores were one database.
//
// Each client has a session, run by one goroutine. It decodes messages (session.go, extended.go) and dispatches each
// statement (dispatch.go) as package strategy says. Its executor finds the stores that own the tables (route.go) and runs
// the statement there (run.go), in a transaction of package txn. The answer gathers in package reply.
//
// The other mechanisms are types that share a sessionState: deferral, clock, ddl, foreignKeys, sequences and settingsKeeper.
package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/xdg-go/scram"

	"cleave/internal/base/combine"
	"cleave/internal/base/config"
	"cleave/internal/base/rpc"
	"cleave/internal/commit/xact"
	"cleave/internal/coordinator"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/cross/join"
	"cleave/internal/cross/oidmap"
	"cleave/internal/move/traffic"
	"cleave/internal/router/failures"
	"cleave/internal/router/notify"
	"cleave/internal/router/order"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/serve"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// drainLimit is how long a stopping router lets open transactions go on.
const drainLimit = 10 * time.Second

// Router is what the sessions of one process share.
type Router struct {
	ballast      []byte // its heap is small and turns over quickly; these untouched pages space the collections out
	cluster      *config.Cluster
	index        int // among its routers
	token        string
	tls          *tls.Config
	binding      scram.ChannelBinding
	tracker      *view.Tracker
	stores       *store.Set
	pools        *pool.Pools
	batchPools   *pool.Pools
	transactions *txn.Cluster
	prober       *foreignkey.Prober
	traffic      *traffic.Recorder
	failures     failures.Log
	inquiries    combine.Queue[*inquiry]
	admissions   admissions
	seats        seats

	coordinators *rpc.Client
	hot          hotRows
	hub          *notify.Hub
	oids         *oidmap.Maps
	joinMemory   *join.Memory

	orders order.Handler

	taking          context.Context // ends when the router takes no more clients
	life            context.Context
	stop            context.CancelFunc
	draining        atomic.Bool
	sequenceUsers   sync.Map                     // user -> asksRouter or asksStore
	habits          *lru.Cache[string, *habit]   // by the shape of a transaction's first statement
	neededClocks    sync.Map                     // the stores whose own time a transaction has needed
	readSettings    *lru.Cache[string, uint64]   // the custom settings that clients read, numbered as they were first seen
	resetOptions    *lru.Cache[string, struct{}] // the start-up options that clients' statements may reset
	lastSettingName atomic.Uint64
	readsAnySetting atomic.Bool // a client has read a setting by a computed name
	pidUsers        sync.Map    // the users whose statements have looked rows up by pg_backend_pid
	bodies          sync.Map    // givenBody -> the primary on which it has run
	roles           roleList
	lastPID         atomic.Uint32
	sessions        sync.Map // pid -> *session
}

// Run serves the router of that name until ctx ends. Orders carries out the commands of teams.
func Run(ctx context.Context, c *config.Cluster, name string, process *serve.Process, orders order.Handler) error {
	_ = prometheus.Register(sessionsOpen) // a process may run several routers
	self := c.Routers[slices.IndexFunc(c.Routers, func(r config.Router) bool { return r.Name == name })]
	listener, err := net.Listen("tcp", self.Addr)
	if err != nil {
		return err
	}
	r, err := New(c, self)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	r.orders = orders
	coordinator.StandIn(r.life, r.stores, func() bool { return !r.coordinators.Reaches(rpc.AnyStore) }, r.BatchHeldUp)
	process.Handle("GET "+serve.HotRowsPage, http.HandlerFunc(r.showHotRows))
	go r.hot.heat.Share(r.life, r.coordinators)
	go r.hot.pause.Share(r.life, r.coordinators)
	process.Handle("GET "+failures.Page, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { serve.WriteJSON(w, r.failures.Report()) }))
	go r.failures.Run(r.life)
	process.Ready(r.ready)
	r.Serve(ctx, listener)
	return nil
}

// New starts to follow the cluster's stores.
func New(c *config.Cluster, self config.Router) (*Router, error) {
	r := &Router{ballast: make([]byte, 64<<20), cluster: c, token: c.Secret.Token(), inquiries: combine.Queue[*inquiry]{Width: 2}}
	r.index = max(slices.IndexFunc(c.Routers, func(other config.Router) bool { return other.Name == self.Name }), 0)
	r.lastPID.Store(rand.Uint32()) // so that an id from before a restart is unlikely to be in use
	var err error
	if r.tls, r.binding, err = clientTLS(self); err != nil {
		return nil, fmt.Errorf("router %s: %w", self.Name, err)
	}
	r.life, r.stop = context.WithCancel(context.Background())
	if r.tracker, err = view.Follow(r.life, c, self.Name); err != nil {
		r.stop()
		return nil, err
	}
	r.stores = r.tracker.Stores
	xact.UpgradeStores(r.stores)
	r.resetOptions, _ = lru.New[string, struct{}](maxSettingNames)
	r.readSettings, _ = lru.New[string, uint64](maxSettingNames)
	r.habits, _ = lru.New[string, *habit](maxHabits)
	r.pools = pool.New(r.life, pool.Size(c), xact.Enlist(r.stores.RouterID()), r.token)
	r.pools.AvoidStrays(r.isRead)
	r.hub, r.oids, r.joinMemory = notify.NewHub(r.stores), oidmap.New(r.stores), join.NewMemory()
	r.transactions = txn.NewCluster(r.life, r.tracker, r.pools, r.oids, r.token)
	r.coordinators = rpc.Open(c)
	r.transactions.Watch(r.coordinators)
	r.prober = foreignkey.NewProber(r.token, r.pools)
	r.traffic = traffic.NewRecorder()
	go r.traffic.Run(r.life, r.stores.First())
	r.batchPools = pool.New(r.life, pool.Size(c), xact.Enlist(r.stores.RouterID()), r.token)
	r.startHotRows(r.batchPools)
	r.admissions.visits.Width, r.seats.roles = 4, map[uint32]*sitters{}
	go r.keepSeats()
	return r, nil
}

func (r *Router) ready(context.Context) error {
	switch {
	case r.draining.Load():
		return errors.New("the router is stopping")
	case r.stores.Refusal() != nil:
		return r.stores.Refusal()
	case r.tracker.Latest().Catalog == nil:
		return errors.New("the router has not yet read the schema")
	}
	return nil
}

// Stores are those that the router follows, until it is closed.
func (r *Router) Stores() *store.Set { return r.stores }

// Close ends a router that Serve has not been called on.
func (r *Router) Close() {
	r.stop()
	r.coordinators.Close()
	r.stores.Close()
}

// Serve takes clients until ctx ends. It then lets open transactions finish, and closes the router.
func (r *Router) Serve(ctx context.Context, listener net.Listener) {
	defer r.Close()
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
		clients.Go(func() { r.serveClient(conn) })
	}
	r.draining.Store(true)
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
