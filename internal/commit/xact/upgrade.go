package xact

import (
	"context"
	"log/slog"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/store"
	"cleave/internal/store/rolling"
)

// UpgradeStores upgrades the stores if any turns out to have an older format, until the set is closed. Such a store gives no
// lease, so no coordinator would settle its prepared participants. That is done here first, on the older format's own SQL.
func UpgradeStores(stores *store.Set) {
	ctx := stores.Context()
	contain.Keep(ctx, func() {
		for told := ""; ; sleep.For(ctx, 250*time.Millisecond) {
			select {
			case <-ctx.Done():
				return
			case <-stores.Outdated():
			}
			err := stores.Upgrade(ctx, func() error { return upgradeInUse(ctx, stores) },
				func(p *store.Primary) error { return settleSome(ctx, stores, p, func(GID) bool { return true }) })
			if err != nil && err.Error() != told && ctx.Err() == nil {
				told = err.Error()
				slog.Warn("cannot upgrade the stores yet", "error", err)
			}
		}
	})
}

// upgradeInUse settles only what stays prepared, since no older coordinator may be left to do that.
func upgradeInUse(ctx context.Context, stores *store.Set) error {
	var settlers contain.Tasks
	defer settlers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, s := range stores.All() {
		settlers.Go(func() {
			for before := map[GID]bool{}; sleep.For(ctx, 2*time.Second); {
				now := map[GID]bool{}
				_ = s.Visit(ctx, func(p *store.Primary, _ int) error { // or else next time
					return settleSome(ctx, stores, p, func(gid GID) bool { now[gid] = true; return before[gid] })
				})
				before = now
			}
		})
	}
	return rolling.Upgrade(ctx, stores)
}

func settleSome(ctx context.Context, stores *store.Set, p *store.Primary, due func(GID) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	participants, err := Prepared(ctx, p.Pool)
	if err != nil {
		return err
	}
	byDecider := map[string][]GID{}
	for _, participant := range participants {
		if due(participant) {
			byDecider[participant.Decider] = append(byDecider[participant.Decider], participant)
		}
	}
	for name, participants := range byDecider {
		decider, err := stores.Get(name)
		if err == nil {
			err = decider.Visit(ctx, func(at *store.Primary, _ int) error { return settleEach(ctx, p, at, participants) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func settleEach(ctx context.Context, p, decider *store.Primary, participants []GID) error {
	for _, participant := range participants {
		outcome, err := resolve(ctx, decider, participant.ID)
		if err == nil {
			_, err = finish(ctx, p, participant, outcome)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
