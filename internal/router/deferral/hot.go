package deferral

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"cleave/internal/base/contain"
	"cleave/internal/base/rpc"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/auth"
	"cleave/internal/router/state"
	"cleave/internal/router/view"
	"cleave/internal/serve"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// HotRows is what a router's sessions share for the sake of hot rows.
type HotRows struct {
	*state.Shared

	sharedBytes atomic.Int64 // see makeRoom

	// A store feels all routers together, so each has its share of these.
	crowd     int // transactions at once that make a rush, in which a connection for each would be felt
	pipelines int // of one lane at once, which spare a rehearsal the wait for a whole round trip before its own

	heat            *hot.Heat
	door            hot.Door
	openings        *lru.Cache[string, *hot.Opening] // by a statement's shape
	quota           hot.Quota
	blocking        atomic.Int32 // see beginBlocking
	pause           *hot.Pause
	writings        writings
	foresight       foresight
	backlog         hot.Backlog
	service         *batch.Keeper // a coordinator's queue, or a router's for when no coordinator answers
	queue           *batch.Client
	habits          *lru.Cache[string, *hot.Habit] // by a statement's shape, so that they outlast a catalog
	tables          *lru.Cache[tableKey, *definition]
	learning        sync.Mutex   // a new template
	seated          atomic.Int64 // see Seated
	library         *shape.Library
	answers         *lru.Cache[statementKey, *sync.Map]
	scarce          sync.Map // its keys are the rows that a session has stopped yielding on
	lanes           *lru.Cache[laneKey, *rehearsalLane]
	unbatched       *lru.Cache[string, time.Time] // until when; see learnFromRefusal
	containedWrites *lru.Cache[containedKey, *shape.ContainedWrite]
}

// NewHotRows returns a router's. Batches take their connections from pools.
func NewHotRows(r *state.Shared, pools *pool.Pools, coordinators *rpc.Client) *HotRows {
	h := &HotRows{Shared: r}
	h.openings, _ = lru.New[string, *hot.Opening](maxShapes)
	h.containedWrites, _ = lru.New[containedKey, *shape.ContainedWrite](maxShapes)
	h.unbatched, _ = lru.New[string, time.Time](maxShapes)
	h.lanes, _ = lru.New[laneKey, *rehearsalLane](maxShapes)
	h.habits, _ = lru.New[string, *hot.Habit](maxShapes)
	h.tables, _ = lru.New[tableKey, *definition](maxShapes)
	h.answers, _ = lru.New[statementKey, *sync.Map](maxShapes)
	routers := max(len(h.Cluster.Routers), 3)
	h.crowd, h.pipelines = max(24/routers, 3), max(15/routers, 1)
	h.backlog.Few, h.quota.Most = h.crowd, max(pool.Size(h.Cluster)*3/4, 1)
	h.heat, h.pause = hot.NewHeat(len(h.Cluster.Routers)), hot.NewPause()
	if h.Stores.First().Peers() > store.FewRouters {
		h.heat.Taken = h.Contention.Taken
	}
	committer, barrier := h.Transactions.ForBatches()
	h.library = shape.NewLibrary(h.Stores, barrier, coordinators, h.Cluster.HotRows.MergeInFeeds)
	seeded := func(v *view.View) []*store.Store {
		return slices.Compact(append([]*store.Store{h.Stores.First()}, v.Seeded...))
	}
	h.service = batch.NewKeeper(batch.Cluster{
		Stores: h.Stores, Committer: committer, Barrier: barrier, Pools: pools, Token: h.Token, Reread: h.reread, Ceilings: h.Transactions,
		Using: func(at *store.Store, login auth.Login) { h.readyForFlips(pools, at, login) },
		Picture: func() batch.Picture {
			v := h.Tracker.Latest()
			return batch.Picture{Catalog: v.Catalog, Next: cmp.Or(v.Next, &view.View{}).Placement, Epochs: v.Epochs, Seeded: seeded(v), Owner: func(group int) (*store.Store, bool) {
				return v.Place(group).Store, v.Place(group).Open
			}, Follower: func(group int) string { return v.Place(group).Peer }}
		},
	})
	h.queue = batch.NewClient(coordinators, h.service)
	return h
}

// ServeQueue has a coordinator's server keep the routers' queue. Its batches are cross-store transactions like any
// other, so it takes a router, with leases of its own, to run them.
func (h *HotRows) ServeQueue(server *rpc.Server) {
	h.service.Serve(server)
	h.library.Serve(server)
	h.heat.Serve(server)
	h.pause.Serve(server)
}

// HeldUp says whether a commit in this process's queue waits for a lock.
func (h *HotRows) HeldUp(ctx context.Context) bool { return h.service.HeldUp(ctx) }

// ShowHotRows serves how often transactions met on each row in the last second.
func (h *HotRows) ShowHotRows(w http.ResponseWriter, _ *http.Request) {
	shown, cat := map[string]int{}, h.Tracker.Latest().Catalog
	for row, n := range h.heat.Rows() {
		table, _ := shape.SplitRowName(row)
		for _, rel := range cat.Relations {
			if rel.Qualified == table {
				shown[shape.ShowRow(row, rel)] += n
			}
		}
	}
	serve.WriteJSON(w, shown)
}

// maxShapes bounds what is kept by a statement's shape, or by a table.
const maxShapes = 4096

// Share exchanges news of hot tables and pauses with the other routers, until the router is closed.
func (h *HotRows) Share(coordinators *rpc.Client) {
	contain.Keep(h.Life, func() { h.heat.Share(h.Life, coordinators) })
	contain.Keep(h.Life, func() { h.pause.Share(h.Life, coordinators) })
}
