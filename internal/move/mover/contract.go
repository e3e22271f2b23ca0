package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cleave/internal/base/crashpoint"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

// abortPatience is how long an abort waits for an open transaction or a store, before it ends and leaves the rest for later.
const abortPatience = 20 * time.Second

// end leaves the group in keeper and empties the other store's copy.
func (w *worker) end(ctx context.Context, job Job, keeperName, other string, outcome Stage) error {
	keeper, err := w.stores.Get(keeperName)
	if err != nil {
		return err
	}
	record, err := cutover.Conclude(ctx, w.stores, keeper, job.Group)
	if err != nil {
		return err
	}
	if record.State != store.Owner {
		return w.advance(ctx, job, Moving, fmt.Sprintf("a flip has taken the group to %s meanwhile", other))
	}
	tidying := ctx
	if outcome == Aborted {
		var cancel context.CancelFunc
		tidying, cancel = context.WithTimeout(ctx, abortPatience)
		defer cancel()
	}
	err = w.contract(tidying, job, keeper, other)
	if err == nil {
		return w.advance(ctx, job, outcome, job.Failure)
	}
	if outcome != Aborted || time.Since(w.stageBegan) < abortPatience || requireAtRest(ctx, job.Group, keeper) != nil {
		return err
	}
	return w.update(ctx, job.sameStage, func(j *Job) { j.Stage, j.Leftover, j.Fault = outcome, err.Error(), "" })
}

// tidy does what an abort has left.
func (w *worker) tidy(ctx context.Context, job Job, keeper *store.Store, other string) error {
	if err := w.contract(ctx, job, keeper, other); err != nil {
		return err
	}
	return w.update(ctx, job.sameStage, func(j *Job) { j.Leftover = "" })
}

// contract is done with the keeper first, so that it stops paying for the move even if the other store is gone.
func (w *worker) contract(ctx context.Context, job Job, keeper *store.Store, other string) error {
	id := job.Group
	first, err := w.stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	if err := w.stillAsked(ctx, job)(); err != nil { // or it would note as untidy what another mover has just tidied
		return err
	}
	left, err := group.NoteLeftovers(ctx, first, id, keeper.Name, other)
	if err != nil {
		return err
	}
	crashpoint.Hit("move/ending")
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dropped func() error
	err = w.runSteps(ctx, []step{
		// No flip can begin after this step, and it fails if one has.
		{"unpaired", "removing the guards in " + keeper.Name, func() error { return pair(ctx, id, keeper, store.Owner, "", w.stillAsked(ctx, job)) }},
		{"released", "ending the capture in " + keeper.Name, func() error {
			dropped = dropSpentGuards(ctx, keeper)
			return replicate.Remove(ctx, id, keeper)
		}},
		{"emptied", "emptying the copy in " + other, func() error { return discard(ctx, w.stores, id, keeper, other) }},
		{"restored", "restoring foreign keys", func() error { return foreignkey.Restore(ctx, w.stores) }},
		{"unsealed", "removing the guards in " + keeper.Name, func() error { return dropped() }},
	})
	for _, l := range left {
		if err == nil {
			err = l.Forget(ctx, first)
		}
	}
	return err
}

// discard empties a store's copy, unless the store has been taken out of the cluster. A new move pairs the keeper before that store,
// so a mover that wakes late leaves its copy alone.
func discard(ctx context.Context, stores *store.Set, id int, keeper *store.Store, name string) error {
	if givenUp(stores, name) {
		return nil
	}
	s, err := stores.Get(name)
	if err != nil {
		return err
	}
	if _, err := cutover.Conclude(ctx, stores, s, id); errors.Is(err, fence.ErrUnknown) {
		return nil // no move ever got that far
	} else if err != nil {
		return err
	}
	if err := pair(ctx, id, s, store.Follower, "", func() error { return requireOwner(ctx, id, keeper, func(peer string) bool { return peer != s.Name }) }); err != nil {
		return err
	}
	if err := replicate.Remove(ctx, id, s); err != nil {
		return err
	}
	return replicate.Empty(ctx, id, s)
}

// requireAtRest returns fence.ErrLost unless the store owns the group, with no move under way.
func requireAtRest(ctx context.Context, id int, s *store.Store) error {
	return requireOwner(ctx, id, s, func(peer string) bool { return peer == "" })
}

func requireOwner(ctx context.Context, id int, s *store.Store, allowed func(peer string) bool) error {
	db, err := s.Pool(ctx)
	if err != nil {
		return err
	}
	record, err := fence.Read(ctx, db, id)
	if err == nil && (record.State != store.Owner || !allowed(record.Peer)) {
		return fmt.Errorf("store %s: %w", s.Name, fence.ErrLost)
	}
	return err
}
