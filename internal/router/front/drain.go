package front

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/serve"
	"cleave/internal/store"
)

// A router that is to stop first lets its clients go by themselves. It says that it is not ready, and takes logins until balancers
// have noticed. Then it sends logins on to the next host, and serves its sessions until their pools have retired them.

const (
	balancersNotice = 5 * time.Second
	drainCheck      = 100 * time.Millisecond
	startPatience   = 3 * time.Second // for the first store, in which a login waits at a router that has just started
	alonePatience   = 3               // checks that find no other router ready, and one more for each that has found one, since that may only be restarting
)

// The stages of a router's life.
const (
	serving int32 = iota
	unready
	refusing
	ending
)

// Drain returns once no client is left, or the cluster's time for that is up, or ctx ends. Clients can turn only to another router,
// so it does not wait while none is ready.
func (r *server) Drain(ctx context.Context) {
	r.stage.Store(unready)
	limit := r.router.Cluster.DrainTime()
	notice := min(balancersNotice, limit)
	slog.Info("draining; SIGINT stops the router at once", "for", notice+limit)
	ctx, cancel := context.WithTimeout(ctx, notice+limit)
	defer cancel()
	for began, alone, patience := time.Now(), 0, alonePatience; alone < patience && sleep.For(ctx, drainCheck); {
		if alone++; r.anotherIsReady(ctx) {
			alone, patience = 0, patience+1
		}
		if time.Since(began) >= notice {
			if r.stage.Store(refusing); r.connected.Load() == 0 {
				return
			}
		}
	}
}

// anotherIsReady gives the benefit of the doubt to one that cannot be asked, or is slow to answer.
func (r *server) anotherIsReady(ctx context.Context) bool {
	c := r.router.Cluster
	return slices.ContainsFunc(c.Members(), func(m config.Member) bool {
		if m.Role != config.RoleRouter || m.Name == c.Routers[r.index].Name {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		return m.HTTP == "" || serve.CheckReady(ctx, c, m) == nil || ctx.Err() != nil
	})
}

// turnAway refuses a login with the one code after which libpq tries the next host, if another router would serve it better.
// None can pass a signal on to this one's sessions.
func (r *server) turnAway(signals bool) error {
	switch {
	case r.stage.Load() >= refusing && !signals:
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "this router is stopping")
	case r.router.Stores.IsCutOff():
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "%v", store.ErrCutOff)
	case r.router.Tracker.Latest().Catalog == nil && !r.router.Stores.First().Last().Valid() && time.Since(r.started) > startPatience:
		return sqlstate.Errorf(sqlstate.CannotConnectNow, "%v", cmp.Or(r.router.Stores.Refusal(), errNoSchema))
	}
	return nil
}
