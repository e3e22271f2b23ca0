package mover

import (
	"context"
	"errors"
	"fmt"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/move/cutover"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

// end leaves the group in keeper and empties the other store's copy. The keeper is done with first, so that it stops
// paying for the move even if the other store is gone.
func (w *worker) end(ctx context.Context, job Job, keeper, other *store.Store, outcome Stage) error {
	record, err := cutover.Conclude(ctx, w.stores, keeper, job.Group)
	if err != nil {
		return err
	}
	if record.State != store.Owner {
		return w.advance(ctx, job, Moving, fmt.Sprintf("a flip has taken the group to %s meanwhile", other.Name))
	}
	err = w.runSteps(ctx, []step{
		// No flip can begin after this step, and it fails if one has.
		{"unpaired", "removing the guards in " + keeper.Name, func() error { return pair(ctx, job.Group, keeper, store.Owner, "") }},
		{"released", "ending the capture in " + keeper.Name, func() error { return replicate.Remove(ctx, job.Group, keeper) }},
		{"emptied", "emptying the copy in " + other.Name, func() error { return w.discard(ctx, job.Group, other) }},
		{"restored", "restoring foreign keys", func() error { return foreignkey.Restore(ctx, w.stores) }},
	})
	if err != nil {
		return err
	}
	return w.advance(ctx, job, outcome, job.Failure)
}

func (w *worker) discard(ctx context.Context, id int, s *store.Store) error {
	if _, err := cutover.Conclude(ctx, w.stores, s, id); errors.Is(err, fence.ErrUnknown) {
		return nil // the move never got that far
	} else if err != nil {
		return err
	}
	if err := pair(ctx, id, s, store.Follower, ""); err != nil {
		return err
	}
	if err := replicate.Remove(ctx, id, s); err != nil {
		return err
	}
	db, err := s.Pool(ctx)
	if err != nil {
		return err
	}
	g, err := group.GetFrom(ctx, db, w.name)
	if err != nil {
		return err
	}
	return replicate.Empty(ctx, id, g.Tables, s)
}
