package router

import (
	"cmp"
	"context"
	"slices"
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

func (r participants) Commit(o *hot.Origin, settings *pool.Settings, steps []*hot.Step, decider *store.Store, decide func(xact.ID) error) error {
	s := &session{Router: r.Router, login: o.Login, settings: settings, env: &env{}}
	s.rearm(r.life)
	defer s.interrupt(context.Canceled)
	var err error
	if s.view, err = r.tracker.AwaitCatalog(s.ctx, o.Catalog); err != nil {
		return err
	}
	s.tx = txn{state: implicit, started: time.Now(), begin: hot.Begin, env: s.env, batch: true}
	defer s.rollback()
	shares, err := s.shareOut(o, steps)
	if err != nil {
		return err
	}
	var cause error
	err = s.commitWith(slices.Clone(s.tx.parts), &part{store: decider}, func(_ context.Context, id xact.ID) error {
		if cause = s.checkParents(steps); cause != nil {
			return hot.ErrAlone
		}
		return decide(id)
	})
	for _, sh := range shares {
		cause = cmp.Or(cause, sh.err)
	}
	return cmp.Or(cause, err)
}

// share is a batch's steps in one store. They run in the flight that prepares them.
type share struct {
	execer
	origin *hot.Origin
	steps  []*hot.Step
	err    error
}

func (sh *share) Exec(_ context.Context, prepare ...wire.Query) (results []wire.Result, err error) {
	if sh.err = sh.s.open(sh.p); sh.err == nil {
		results, sh.err = sh.origin.Run(sh.p.conn, sh.steps, prepare)
	}
	return results, sh.err
}

func (s *session) shareOut(o *hot.Origin, steps []*hot.Step) (map[*part]*share, error) {
	shares := map[*part]*share{}
	for _, step := range steps {
		at, err := s.stores.Get(step.Store)
		if err != nil {
			return nil, err
		}
		p := s.tx.part(at)
		if shares[p] == nil {
			if err := s.connect(p); err != nil {
				return nil, err
			}
			shares[p] = &share{execer: execer{s, p}, origin: o}
			p.preparer = shares[p]
		}
		p.noteWrite(step.Table)
		shares[p].steps = append(shares[p].steps, step)
		if e := (entry{group: step.Group, store: at, borrowed: true}); !slices.Contains(s.tx.entered, e) {
			s.tx.entered = append(s.tx.entered, e)
		}
	}
	return shares, nil
}

// checkParents looks for the parents that the steps' routers have only seen. The prepared parts hold their keys' locks.
func (s *session) checkParents(steps []*hot.Step) error {
	var names []string
	for _, step := range steps {
		names = append(names, step.Unchecked...)
	}
	s.tx.parts = nil // they are the committer's now, and a check may need a connection of its own
	missing, err := s.enforcer().Missing(s.ctx, names)
	for _, step := range steps {
		if slices.ContainsFunc(step.Unchecked, func(name string) bool { return slices.Contains(missing, name) }) {
			step.Fault, err = hot.ErrAlone, hot.ErrAlone
		}
	}
	return err
}
