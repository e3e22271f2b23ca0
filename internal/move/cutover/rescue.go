// Package cutover moves authority over a group from one store to another: the flip.
package cutover

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/crashpoint"
	"cleave/internal/base/timing"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// Deadline is how long a group may be without an open owner before anyone may finish or undo its flip. A
// failover can begin at the end of it, and the two together must stay well under two seconds.
const Deadline = timing.FlipDeadline

// Rescue finishes or undoes a flip of the group, and does nothing if none is under way. Any process may call it at any
// time. It waits only for the flip's two stores; after an error, call it again.
func Rescue(ctx context.Context, stores *store.Set, group int) error {
	var errs []error
	for _, s := range stores.All() {
		g := s.Last()
		if g == nil {
			continue
		}
		if a, ok := g.State.Group(group); ok && a.State != store.Owner && a.State != store.Follower {
			_, err := Conclude(ctx, stores, s, group)
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}

// Conclude reopens the source if it still can, and otherwise completes the hand-over, unless the target declines. It returns the source's record as
// it was between the two.
func Conclude(ctx context.Context, stores *store.Set, source *store.Store, group int) (fence.Record, error) {
	defer source.Kick()
	g, err := source.Await(ctx)
	if err != nil {
		return fence.Record{}, err
	}
	var record fence.Record
	err = g.Durably(ctx, func(conn *pgx.Conn) (err error) {
		record, err = fence.Reopen(ctx, conn, group)
		return err
	})
	if err != nil {
		return record, fmt.Errorf("reopen store %s: %w", source.Name, err)
	}
	if record.State != store.Handed {
		return record, nil
	}
	crashpoint.Hit("rescue/handed")
	target, err := stores.Get(record.Peer)
	if err != nil {
		return record, err
	}
	opened, err := takeOver(ctx, target, group, record)
	if err != nil {
		return record, err
	}
	if opened {
		return record, fence.RetireCopy(ctx, g.Pool, group, record.Epoch)
	}
	crashpoint.Hit("rescue/declined")
	if err := g.Durably(ctx, func(conn *pgx.Conn) error { return fence.TakeBack(ctx, conn, group, record.Epoch) }); err != nil {
		return record, err
	}
	return Conclude(ctx, stores, source, group)
}

// takeOver returns the target's durable decision.
func takeOver(ctx context.Context, target *store.Store, group int, handed fence.Record) (opened bool, err error) {
	defer target.Kick()
	g, err := target.Await(ctx)
	if err != nil {
		return false, err
	}
	err = g.Durably(ctx, func(conn *pgx.Conn) error {
		err := fence.TakeOver(ctx, conn, group, handed.Epoch, handed.Sequences)
		if opened = err == nil; errors.Is(err, fence.ErrDeclined) {
			return nil
		}
		return err
	})
	return opened, err
}
