// Package router serves applications over the PostgreSQL protocol as if the stores were one database.
//
// This package only wires a router together. Each client has a session, run by one goroutine, in packages that import
// only those listed after them:
//
//	front                             the protocol, and a statement's way from its message to its tag
//	exec                              running a statement in its stores, and the commit
//	ddl, deferral                     schema changes; hot rows
//	settings, clock, sequences, keys  one time, currval and so on, where a pooled connection would give its own
//	state                             what all of those see of a session
//	contention                        counting the updates of each row
//	strategy, txn, view, reply        the pure choices; the stores' side of a transaction; the owners; the unsent output
//
// Each declares a small interface for a call upwards, and newSession in front/session.go shows who is given whom.
//
// # A statement's way
//
// A statement is decoded in front/extended.go or front/session.go, and given a program: a list of stages. One loop, in
// exec/program.go, enters them in order and leaves them in reverse. To run a statement again, return an AgainError.
//
// The general program (front/program.go) is always right. In exec/run.go, Try finds its stores, RunAt asks strategy how
// to pass the barrier, and conclude undoes what a flip or a migration has overtaken.
//
// The plain program (front/plain.go) is for a whole transaction that reads or updates one row by key. It calls no
// mechanism, and a test limits how many functions it enters.
//
// A batched checkout leaves the general program at TryDefer in deferral/defer.go, and hot/shape writes its rehearsals.
// At COMMIT, deferral/deferred.go sends the writes to a coordinator, where hot/queue orders them and hot/batch/run.go
// commits them.
//
// # Changing it
//
//   - A new flag of analyze.Plan needs a trait in traits.go. A statement with that trait takes no shortcut until
//     strategy/allow.go lists it.
//   - A plan or a session that uses a new field has the general program, until strategy/plain.go or state/plain.go lists that.
//   - A new rewrite or refusal goes in steps in front/plan.go. A refusal names its kind in internal/pg/unsupported.
//   - front/testdata/plans records the plans, and testdata/traffic what the stores are sent. go test -rewrite renews both.
package router

import (
	"context"
	"net"
	"net/http"
	"slices"

	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/base/room"
	"cleave/internal/base/rpc"
	"cleave/internal/coordinator"
	"cleave/internal/router/deferral"
	"cleave/internal/router/failures"
	"cleave/internal/router/front"
	"cleave/internal/router/order"
	"cleave/internal/router/state"
	"cleave/internal/router/trial"
	"cleave/internal/serve"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// fewRouters cost a store no more by renewing their own leases and taking their own cuts than a coordinator would.
const fewRouters = 4

// usualMemory is what garbage may fill. With the parser's own memory, that stays within the 1 GiB that a router is given.
const usualMemory = 640 << 20

// Router follows a cluster's stores, and can commit batches in them.
type Router struct {
	ballast      []byte // its heap is small and turns over quickly; these untouched pages space the collections out
	shared       *state.Shared
	hot          *deferral.HotRows
	batchPools   *pool.Pools
	coordinators *rpc.Client
	stop         context.CancelFunc
}

// Run serves the router of that name until ctx ends, and then drains it until hurry does. Orders carries out the commands of teams.
func Run(ctx, hurry context.Context, c *config.Cluster, name string, process *serve.Process, orders order.Handler) error {
	rank := slices.IndexFunc(c.Routers, func(r config.Router) bool { return r.Name == name })
	self := c.Routers[rank]
	listener, err := net.Listen("tcp", config.Bound(self.Addr))
	if err != nil {
		return err
	}
	defer listener.Close()
	r, err := New(c, name)
	if err != nil {
		return err
	}
	defer r.Close()
	clients, err := front.NewServer(r.shared, self, r.hot, r.batchPools, orders)
	if err != nil {
		return err
	}
	life, failed := r.shared.Life, &r.shared.Failures
	coordinator.StandIn(life, r.Stores(), rank, func() bool { return !r.coordinators.Reaches(rpc.AnyStore) }, r.BatchHeldUp)
	r.hot.Share(r.coordinators)
	if len(c.Routers) > fewRouters {
		r.Stores().ExtendThrough(r.coordinators.Call)
	}
	if len(c.Routers) > 1 {
		r.shared.Transactions.Cutter().Share(r.coordinators, len(c.Routers) > fewRouters)
	}
	if len(c.Routers) > store.FewRouters {
		r.shared.Transactions.ShareDraws(r.coordinators)
	}
	contain.Keep(life, func() { failed.Run(life) })
	go room.LimitGarbage(life, usualMemory)
	process.Handle("GET "+serve.HotRowsPage, http.HandlerFunc(r.hot.ShowHotRows))
	process.Handle("GET "+failures.Page, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { serve.WriteJSON(w, failed.Report()) }))
	all := r.shared
	process.Handle("GET "+trial.Page, trial.Runner{Samples: all.Samples, Tracker: all.Tracker, Pools: all.Pools, OIDs: all.OIDs, Token: all.Token})
	process.Ready(clients.Ready)
	taking, stop := context.WithCancel(hurry)
	defer stop()
	defer context.AfterFunc(ctx, func() {
		clients.Drain(taking)
		stop()
	})()
	clients.Serve(taking, listener)
	return nil
}

// New starts to follow the cluster's stores, under a member's name. It takes no clients.
func New(c *config.Cluster, name string) (*Router, error) {
	life, stop := context.WithCancel(context.Background())
	all, err := state.NewShared(life, c, name)
	if err != nil {
		stop()
		return nil, err
	}
	r := &Router{ballast: make([]byte, 64<<20), shared: all, batchPools: all.NewPools(), coordinators: rpc.Open(c, all.Stores.Names), stop: stop}
	all.Transactions.Watch(r.coordinators)
	all.Hub.MayBeUp = func(s *store.Store) bool {
		return r.coordinators.Reaches(s.Index) || !r.coordinators.Reaches(rpc.AnyStore)
	}
	r.hot = deferral.NewHotRows(all, r.batchPools, r.coordinators)
	return r, nil
}

// Stores are those that the router follows, until it is closed.
func (r *Router) Stores() *store.Set { return r.shared.Stores }

// ServeHotRows has a coordinator's server keep the routers' queue, and their draws.
func (r *Router) ServeHotRows(server *rpc.Server) {
	server.Hears = r.coordinators.Hears
	r.hot.ServeQueue(server)
	r.shared.Transactions.ServeDraws(server)
}

// ServeCuts has it take cuts for them.
func (r *Router) ServeCuts(server *rpc.Server) { r.shared.Transactions.Cutter().Serve(server) }

// BatchHeldUp says whether a commit in this process's queue waits for a lock.
func (r *Router) BatchHeldUp(ctx context.Context) bool { return r.hot.HeldUp(ctx) }

// Close ends the router's work in the stores.
func (r *Router) Close() {
	r.stop()
	r.coordinators.Close()
	r.shared.Stores.Close()
}
