package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/sleep"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/move/seed"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

// prepare adds all that a move needs, or aborts a move that cannot have it.
func (w *worker) prepare(ctx context.Context, job Job, from, to *store.Store) error {
	if !job.Unforced { // it may stand for a lost one, which had flipped, or was flipping
		for _, s := range []*store.Store{from, to} {
			if err := concludeHandOver(ctx, w.stores, s, job.Group); err != nil {
				return err
			}
		}
		place, err := locate(ctx, w.stores, w.name)
		if err != nil {
			return err
		} else if place.Store == to {
			from, to = to, from
		}
	}
	err := w.expand(ctx, job, from, to)
	if isFinal(err) {
		// It may have collided with an application's DDL, or with another move's.
		sleep.For(ctx, retryEvery)
		err = w.expand(ctx, job, from, to)
	}
	switch {
	case err == nil:
		return w.advance(ctx, job, Moving, "")
	case isFinal(err):
		return w.advance(ctx, job, Aborting, err.Error())
	}
	return err
}

// concludeHandOver ends a flip from a store, if one is under way.
func concludeHandOver(ctx context.Context, stores *store.Set, s *store.Store, id int) error {
	g, err := s.Await(ctx)
	if err != nil {
		return err
	}
	if a, ok := g.State.Group(id); ok && a.State != store.Owner && a.State != store.Follower {
		_, err = cutover.Conclude(ctx, stores, s, id)
	}
	return err
}

func locate(ctx context.Context, stores *store.Set, name string) (group.Place, error) {
	g, err := group.Get(ctx, stores, name)
	if err != nil {
		return group.Place{}, err
	}
	return group.Locate(ctx, stores, g)
}

// isFinal says whether trying again will not help until the operator has acted.
func isFinal(err error) bool {
	_, unfit := errors.AsType[*seed.UnfitError](err)
	_, drift := errors.AsType[*seed.DriftError](err)
	return unfit || drift || sqlstate.IsRefusal(err)
}

func (w *worker) expand(ctx context.Context, job Job, from, to *store.Store) error {
	id, asked := job.Group, w.stillAsked(ctx, job)
	return w.runSteps(ctx, []step{
		{"seeded", "copying the schema", func() error { return seed.Store(ctx, w.cluster, w.stores, to) }},
		{"cleared", "removing what an earlier move left", func() error { return w.clear(ctx, id, from, to) }},
		{"guarded", "guarding the tables in " + from.Name, func() error { return pair(ctx, id, from, store.Owner, to.Name, asked) }},
		{"mirrored", "declaring the group in " + to.Name, func() error { return w.mirror(ctx, to) }},
		{"paired", "guarding the tables in " + to.Name, func() error { return pair(ctx, id, to, store.Follower, from.Name, asked) }},
		{"compared", "comparing the schemas", func() error { return seed.CompareGroup(ctx, w.stores, id, from, to) }},
		{"captured", "capturing changes, and standing in for foreign keys", func() error { return w.capture(ctx, id, from, to) }},
	})
}

// headStart is how long the stand-ins wait for the capture. Beyond that, both are most likely waiting out writers, and can do so together.
const headStart = 500 * time.Millisecond

// capture keeps apart the guards, the capture and the keys' new catalog, each of which drops a busy store's plans.
func (w *worker) capture(ctx context.Context, id int, from, to *store.Store) error {
	rest(ctx, from)
	all, ctx := errgroup.WithContext(ctx)
	installing, installed := context.WithCancel(ctx)
	all.Go(func() error { return awaitKeyLocks(ctx, id, from) })
	all.Go(func() error {
		defer installed()
		return replicate.Install(ctx, id, from, to)
	})
	all.Go(func() error {
		sleep.For(installing, headStart)
		rest(ctx, from)
		return foreignkey.StandIn(ctx, w.stores, id)
	})
	return all.Wait()
}

func awaitKeyLocks(ctx context.Context, id int, s *store.Store) error {
	db, err := s.Pool(ctx)
	if err != nil {
		return err
	}
	return fence.AwaitKeyLocks(ctx, db, id)
}

func rest(ctx context.Context, s *store.Store) {
	if g := s.Last(); g.Valid() {
		fence.Rest(ctx, g.Pool)
	}
}

// step is one part of setting up or retiring a move.
type step struct {
	point string // the crash point after it
	doing string
	run   func() error
}

func (w *worker) runSteps(ctx context.Context, steps []step) error {
	for _, s := range steps {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		w.say(s.doing)
		if err := s.run(); err != nil {
			return fmt.Errorf("%s: %w", s.doing, err)
		}
		crashpoint.Hit("move/" + s.point)
	}
	return nil
}

func (w *worker) mirror(ctx context.Context, to *store.Store) error {
	return seed.WithoutDDL(ctx, w.stores, func(ctx context.Context, _ *store.Grant) error {
		g, err := group.Get(ctx, w.stores, w.name)
		if err != nil || to == w.stores.First() {
			return err
		}
		db, err := to.Pool(ctx)
		if err == nil {
			err = seed.AwaitCommits(ctx, to)
		}
		if err != nil {
			return err
		}
		return group.Mirror(ctx, db, g)
	})
}

// clear does what is left of the last move's end, unless this move has begun.
func (w *worker) clear(ctx context.Context, id int, from, to *store.Store) error {
	if err := requireAtRest(ctx, id, from); errors.Is(err, fence.ErrLost) {
		return nil
	} else if err != nil {
		return err
	}
	if err := replicate.Remove(ctx, id, from); err != nil {
		return err
	}
	return discard(ctx, w.stores, id, from, to.Name)
}

// stillAsked is a check for pair. It keeps a mover that wakes late from ending the next move, or from starting one that has ended.
func (w *worker) stillAsked(ctx context.Context, job Job) func() error {
	return func() error {
		err := w.reread(ctx)
		if err == nil && !w.current().sameStage(job) {
			err = errOvertaken
		}
		return err
	}
}

// pair sets the group's peer in a store that has the given standing, and brings its guards and routers into line. The
// store's record must not change from before the check passes.
func pair(ctx context.Context, id int, s *store.Store, standing store.Standing, peer string, check func() error) error {
	db, err := s.Pool(ctx)
	if err != nil {
		return err
	}
	record, err := fence.Read(ctx, db, id)
	if err != nil {
		return err
	}
	if record.State != standing || record.Peer != "" && peer != "" && record.Peer != peer {
		return fmt.Errorf("store %s: %w", s.Name, fence.ErrLost)
	}
	if err := check(); err != nil {
		return err
	}
	if err := fence.Pair(ctx, db, record, peer); err != nil {
		return err
	}
	if err := s.Announce(ctx); err != nil {
		return err
	}
	_, err = fence.Guard(ctx, db) // installing the capture waits out the writers
	return err
}
