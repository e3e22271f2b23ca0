package router

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/rpc"
	"cleave/internal/commit/xact"
	"cleave/internal/hot"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// ServeBatches has a coordinator's server commit the routers' hot-row batches. A batch is a cross-store transaction
// like any other, so it takes a router, with leases of its own, to run it.
func (r *Router) ServeBatches(server *rpc.Server) { r.batcher.Serve(server) }

// participants implements hot.Participants with a session that has no client.
type participants struct{ *Router }

func (r participants) Commit(o *hot.Origin, settings *pool.Settings, steps []*hot.Step, decider *store.Store, decide func(xact.ID) error) error {
	s, err := r.batchSession(o, settings)
	if err != nil {
		return err
	}
	defer s.endBatch()
	shares, err := s.shareOut(o, steps)
	if err != nil {
		return err
	}
	// The parents are looked for once every store holds their keys' locks, while the stores prepare.
	var missing []string
	var checking errgroup.Group
	var written atomic.Int32
	for _, sh := range shares {
		sh.written = func() {
			if int(written.Add(1)) == len(shares) {
				checking.Go(func() (err error) {
					missing, err = r.missingParents(o, settings, steps)
					return err
				})
			}
		}
	}
	var cause error
	err = s.commitWith(slices.Clone(s.tx.parts), &part{store: decider}, func(_ context.Context, id xact.ID) error {
		cause = checking.Wait()
		for _, step := range steps {
			if slices.ContainsFunc(step.Unchecked, func(name string) bool { return slices.Contains(missing, name) }) {
				step.Fault, cause = hot.ErrAlone, hot.ErrAlone
			}
		}
		if cause != nil {
			return hot.ErrAlone
		}
		return decide(id)
	})
	for _, sh := range shares {
		cause = cmp.Or(cause, sh.err)
	}
	return cmp.Or(cause, err)
}

func (r *Router) batchSession(o *hot.Origin, settings *pool.Settings) (*session, error) {
	v, err := r.tracker.AwaitCatalog(r.life, o.Catalog)
	if err != nil {
		return nil, err
	}
	s := &session{Router: r, login: o.Login, settings: settings, env: &env{}, view: v}
	s.rearm(r.life)
	s.tx = txn{state: implicit, started: time.Now(), begin: hot.Begin, env: s.env, batch: true}
	return s, nil
}

func (s *session) endBatch() {
	s.rollback()
	s.interrupt(context.Canceled)
}

// share is a batch's steps in one store. They run in the flight that prepares them.
type share struct {
	execer
	origin  *hot.Origin
	steps   []*hot.Step
	written func()
	err     error
}

func (sh *share) Exec(_ context.Context, prepare ...wire.Query) (results []wire.Result, err error) {
	if sh.err = sh.s.open(sh.p); sh.err == nil {
		results, sh.err = sh.origin.Run(sh.p.conn, sh.steps, sh.written, prepare)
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

// missingParents looks for the parents that the steps' routers have only seen.
func (r *Router) missingParents(o *hot.Origin, settings *pool.Settings, steps []*hot.Step) ([]string, error) {
	var names []string
	for _, step := range steps {
		names = append(names, step.Unchecked...)
	}
	s, err := r.batchSession(o, settings)
	if err != nil {
		return nil, err
	}
	defer s.endBatch()
	return s.enforcer().Missing(s.ctx, names)
}
