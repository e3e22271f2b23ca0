package router

import (
	"context"
	"net/http"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/base/rpc"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
	"cleave/internal/serve"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// hotRows is what a router's sessions share for the sake of hot rows.
type hotRows struct {
	// A store feels all routers together, so each has its share of these.
	crowd     int // transactions at once that make a rush, in which a connection for each would be felt
	pipelines int // of one shuttle at once, which spare a passenger the wait for a whole round trip before its own

	heat         *hot.Heat
	door         hot.Door
	pause        *hot.Pause
	service      *batch.Service // a coordinator's queue, or a router's for when no coordinator answers
	queue        *batch.Client
	habits       *lru.Cache[string, *hot.Habit] // by a statement's shape, so that they outlast a catalog
	tables       *lru.Cache[tableKey, *definition]
	learning     sync.Mutex      // a new template
	studying     []chan struct{} // by store; see consult
	descriptions *lru.Cache[descriptionKey, *lazy[*description]]
	scarce       sync.Map // its keys are the rows that a session has stopped yielding on
	shuttles     sync.Map // shuttleKey -> *shuttle
	prefixes     sync.Map // of custom settings -> whether no module defines it
}

func (r *Router) startHotRows(pools *pool.Pools) {
	h := &r.hot
	h.habits, _ = lru.New[string, *hot.Habit](maxHabits)
	h.tables, _ = lru.New[tableKey, *definition](maxHabits)
	h.descriptions, _ = lru.New[descriptionKey, *lazy[*description]](maxHabits)
	for range r.stores.All() {
		h.studying = append(h.studying, make(chan struct{}, 1))
	}
	routers := max(len(r.cluster.Routers), 3)
	h.crowd, h.pipelines = max(24/routers, 3), max(15/routers, 1)
	h.heat, h.pause = hot.NewHeat(), hot.NewPause()
	committer, barrier := r.transactions.ForBatches()
	h.service = batch.NewService(batch.Cluster{
		Stores: r.stores, Committer: committer, Barrier: barrier, Pools: pools, Token: r.token,
		Using: func(at *store.Store, login auth.Login) { r.readyForFlips(pools, at, login) },
		Picture: func() batch.Picture {
			v := r.tracker.Latest()
			return batch.Picture{Catalog: v.Catalog, Epochs: v.Epochs, Owner: func(group int) (*store.Store, bool) {
				return v.Place(group).Store, v.Place(group).Open
			}, Follower: func(group int) string { return v.Place(group).Peer }}
		},
	})
	h.queue = batch.NewClient(r.coordinators, h.service)
}

// ServeHotRows has a coordinator's server keep the routers' queue. Its batches are cross-store transactions like any
// other, so it takes a router, with leases of its own, to run them.
func (r *Router) ServeHotRows(server *rpc.Server) {
	r.hot.service.Serve(server)
	r.hot.heat.Serve(server)
	r.hot.pause.Serve(server)
}

// BatchHeldUp says whether a commit in this process's queue waits for a lock.
func (r *Router) BatchHeldUp(ctx context.Context) bool { return r.hot.service.HeldUp(ctx) }

// showHotRows serves how often transactions met on each row in the last second.
func (r *Router) showHotRows(w http.ResponseWriter, _ *http.Request) {
	shown, cat := map[string]int{}, r.tracker.Latest().Catalog
	for row, n := range r.hot.heat.Rows() {
		table, _ := shape.SplitRowName(row)
		for _, rel := range cat.Relations {
			if rel.Qualified == table {
				shown[shape.ShowRow(row, rel)] += n
			}
		}
	}
	serve.WriteJSON(w, shown)
}
