package state

import (
	"context"
	"sync"

	"cleave/internal/base/config"
	"cleave/internal/base/contain"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/oidmap"
	"cleave/internal/move/traffic"
	"cleave/internal/router/contention"
	"cleave/internal/router/failures"
	"cleave/internal/router/notify"
	"cleave/internal/router/trial"
	"cleave/internal/router/txn"
	"cleave/internal/router/versions"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Shared is what every part of a router has in common with all its sessions.
type Shared struct {
	Life         context.Context // ends when the router is closed
	Cluster      *config.Cluster
	Token        func() string // it changes with the secret
	Tracker      *view.Tracker
	Stores       *store.Set
	Pools        *pool.Pools
	Transactions *txn.Cluster
	OIDs         *oidmap.Maps
	Hub          *notify.Hub
	Traffic      *traffic.Recorder
	Samples      trial.Samples
	Failures     failures.Log
	Versions     versions.Claims
	Contention   contention.Counts

	bodies sync.Map // givenBody -> the primary on which it has run
}

// NewShared starts to follow the cluster's stores for the router of that name, until life ends.
func NewShared(life context.Context, c *config.Cluster, name string) (*Shared, error) {
	tracker, err := view.Follow(life, c, name)
	if err != nil {
		return nil, err
	}
	r := &Shared{Life: life, Cluster: c, Token: c.Token, Tracker: tracker, Stores: tracker.Stores, Samples: trial.NewSamples()}
	xact.UpgradeStores(r.Stores)
	r.Pools, r.Hub, r.OIDs = r.NewPools(), notify.NewHub(r.Stores), oidmap.New(r.Stores)
	r.Hub.HasTriggers = r.notifiesUnforetold
	r.Transactions = txn.NewCluster(life, r.Tracker, r.Pools, r.OIDs, r.Token)
	r.Traffic, r.Versions.Declared = traffic.NewRecorder(), c.RowVersions
	contain.Keep(life, func() { r.Traffic.Run(life, r.Stores.First()) })
	return r, nil
}

// NewPools returns a further set of connections to the stores.
func (r *Shared) NewPools() *pool.Pools {
	pools := pool.New(r.Life, pool.Size(r.Cluster), xact.Enlist(r.Stores.RouterID()), r.Token)
	pools.ShareWith(len(r.Cluster.Routers))
	pools.Vet = r.vetLogin
	return pools
}
