package router

import (
	"context"
	"sync"

	"cleave/internal/base/config"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/oidmap"
	"cleave/internal/move/traffic"
	"cleave/internal/router/failures"
	"cleave/internal/router/notify"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// shared is what every part of a router has in common with all its sessions.
type shared struct {
	life         context.Context // ends when the router is closed
	cluster      *config.Cluster
	token        string
	tracker      *view.Tracker
	stores       *store.Set
	pools        *pool.Pools
	transactions *txn.Cluster
	oids         *oidmap.Maps
	hub          *notify.Hub
	traffic      *traffic.Recorder
	failures     failures.Log

	pidUsers sync.Map // the users whose statements have looked rows up by pg_backend_pid
	bodies   sync.Map // givenBody -> the primary on which it has run
}

// newShared starts to follow the cluster's stores for the router of that name, until life ends.
func newShared(life context.Context, c *config.Cluster, name string) (*shared, error) {
	tracker, err := view.Follow(life, c, name)
	if err != nil {
		return nil, err
	}
	r := &shared{life: life, cluster: c, token: c.Secret.Token(), tracker: tracker, stores: tracker.Stores}
	xact.UpgradeStores(r.stores)
	r.pools, r.hub, r.oids = r.newPools(), notify.NewHub(r.stores), oidmap.New(r.stores)
	r.transactions = txn.NewCluster(life, r.tracker, r.pools, r.oids, r.token)
	r.traffic = traffic.NewRecorder()
	go r.traffic.Run(life, r.stores.First())
	return r, nil
}

// newPools returns a further set of connections to the stores.
func (r *shared) newPools() *pool.Pools {
	return pool.New(r.life, pool.Size(r.cluster), xact.Enlist(r.stores.RouterID()), r.token)
}
