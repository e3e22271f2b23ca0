package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"cleave/internal/hot"
	"cleave/internal/pool"
	"cleave/internal/rpc"
	"cleave/internal/store"
	"cleave/internal/wire"
	"cleave/internal/xact"
)

// ServeBatches has a coordinator's server commit the routers' hot-row batches. A batch is a cross-store transaction
// like any other, so it takes a router, with leases of its own, to run it.
func (r *Router) ServeBatches(server *rpc.Server) { r.batcher.Serve(server) }

// participants implements hot.Participants with a session that has no client.
type participants struct{ *Router }

func (r participants) Commit(o *hot.Origin, settings *pool.Settings, steps []*hot.Step, decider *store.Store, decide func(xact.ID) error) (*hot.Step, error) {
	s := &session{Router: r.Router, login: o.Login, settings: settings, env: &env{}}
	s.rearm(r.life)
	defer s.interrupt(context.Canceled)
	var err error
	if s.view, err = r.tracker.AwaitCatalog(s.ctx, o.Catalog); err != nil {
		return nil, err
	}
	s.tx = txn{state: implicit, started: time.Now(), begin: hot.Begin, env: s.env, batch: true}
	defer s.rollback()
	if failed, err := s.runSteps(o, steps); err != nil {
		return failed, err
	}
	for _, step := range steps {
		if len(step.Unchecked) > 0 {
			s.noteKeys([]wire.Result{step.Result})
		}
	}
	if err := s.checkKeysToCommit(); err != nil {
		if i := slices.IndexFunc(steps, func(step *hot.Step) bool { return slices.Contains(step.Unchecked, s.enforcer().Orphan()) }); i >= 0 {
			return steps[i], err
		}
		return nil, err
	}
	return nil, s.commitWith(s.tx.begun(), &part{store: decider}, func(_ context.Context, id xact.ID) error { return decide(id) })
}

// runSteps runs each store's steps, all stores at once.
func (s *session) runSteps(o *hot.Origin, steps []*hot.Step) (*hot.Step, error) {
	byPart := map[*part][]*hot.Step{}
	for _, step := range steps {
		at, err := s.stores.Get(step.Store)
		if err != nil {
			return nil, err
		}
		p := s.tx.part(at)
		p.noteWrite(step.Table)
		byPart[p] = append(byPart[p], step)
		if e := (entry{group: step.Group, store: at, borrowed: true}); !slices.Contains(s.tx.entered, e) {
			s.tx.entered = append(s.tx.entered, e)
		}
	}
	for _, p := range s.tx.parts {
		if err := s.open(p); err != nil {
			for _, opened := range s.tx.begun() {
				opened.conn.Close() // its flight is queued and will not be sent
			}
			return nil, err
		}
		s.startBarrier(p)
	}
	failed, errs := make([]*hot.Step, len(byPart)), make([]error, len(byPart))
	var all sync.WaitGroup
	for i, p := range s.tx.parts {
		all.Go(func() { failed[i], errs[i] = o.Run(p.conn, byPart[p]) })
	}
	all.Wait()
	first := max(slices.IndexFunc(errs, func(err error) bool { return err != nil }), 0)
	return failed[first], cmp.Or(errs...)
}
