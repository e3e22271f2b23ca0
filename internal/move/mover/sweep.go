package mover

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/control"
	"cleave/internal/cross/foreignkey"
	"cleave/internal/move/replicate"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

const sweepEvery = 3 * time.Second

// sweep tidies the stores that no job will: a later move has replaced the job that left them, or it was lost.
func sweep(ctx context.Context, stores *store.Set, ctl *control.Client) {
	var failures replicate.Streak
	for sleep.For(ctx, sweepEvery) {
		if err := sweepOnce(ctx, stores, ctl); ctx.Err() == nil && failures.Note(err) {
			slog.Warn("what a move has left will be tidied up later", "error", err)
		}
	}
}

func sweepOnce(ctx context.Context, stores *store.Set, ctl *control.Client) error {
	first, err := stores.First().AwaitUp(ctx)
	if err != nil {
		return err
	}
	left, err := group.Leftovers(ctx, first.Pool)
	if err != nil {
		return err
	}
	var errs []error
	for _, l := range left {
		stores.Rouse(ctx)
		r, err := jobTable(ctl).Get(ctx, l.Name)
		if job := r.Value; err == nil && job.needsMover() && (l.Store == job.From || l.Store == job.To) {
			continue
		}
		if err == nil || errors.Is(err, control.ErrNotFound) {
			err = sweepStore(ctx, stores, l)
		}
		if err == nil {
			err = l.Forget(ctx, first.Pool)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func sweepStore(ctx context.Context, stores *store.Set, l group.Leftover) error {
	ctx, cancel := context.WithTimeout(ctx, abortPatience)
	defer cancel()
	owner, err := group.Locate(ctx, stores, group.Group{ID: l.Group, Name: l.Name})
	if err != nil {
		return err
	}
	if l.Store == owner.Store.Name {
		err = replicate.Remove(ctx, l.Group, owner.Store)
	} else {
		err = discard(ctx, stores, l.Group, owner.Store, l.Store)
	}
	if err != nil {
		return err
	}
	return foreignkey.Restore(ctx, stores)
}

// givenUp says whether a store has been taken out of the cluster. The cluster file alone cannot tell, since it may be an old one.
func givenUp(stores *store.Set, name string) bool {
	_, unlisted := stores.Get(name)
	first := stores.First().Last()
	return unlisted != nil && first != nil && !slices.Contains(stores.Missing(first.State), name)
}
