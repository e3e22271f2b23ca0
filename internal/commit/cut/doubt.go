package cut

import (
	"context"
	"errors"
	"slices"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/commit/xact"
)

// No cut can be had of a table with a commit in doubt, and one that is tried fails all who share it. So while a decider may be down, each
// reader of its tables first waits for those by itself.

// ErrDisbanded says that a Moment may have failed for another reader's tables. Its readers ask again.
var ErrDisbanded = errors.New("the cut was shared with a table that may be in doubt")

// lacksDecider says whether this process has no lease on a store that decides for one of the tables.
func (c *Cutter) lacksDecider(tables []xact.Table) bool {
	lacks := func(name string) bool {
		decider, err := c.stores.Get(name)
		return err == nil && !decider.Last().Valid()
	}
	return slices.ContainsFunc(tables, func(t xact.Table) bool {
		g := t.Store.Last()
		return g != nil && slices.ContainsFunc(xact.Deciders(g.State, t.Name), lacks)
	})
}

func (c *Cutter) awaitDecided(ctx context.Context, tables []xact.Table, until time.Time) error {
	if !c.lacksDecider(tables) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for len(tables) > 0 {
		if err := c.barrier.Wait(ctx, tables[0].Store, []string{tables[0].Name}); err == nil {
			tables = tables[1:]
		} else if !sleep.For(ctx, shortestLimit) {
			return err
		}
	}
	return nil
}
