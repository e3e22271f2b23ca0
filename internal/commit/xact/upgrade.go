package xact

import (
	"context"
	"log/slog"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

// UpgradeStores upgrades the stores if any turns out to have an older format, until the set is closed. Such a store gives no
// lease, so no coordinator would settle its prepared participants. That is done here first, on the older format's own SQL.
func UpgradeStores(stores *store.Set) {
	ctx := stores.Context()
	go func() {
		for told := ""; ; sleep.For(ctx, 250*time.Millisecond) {
			select {
			case <-ctx.Done():
				return
			case <-stores.Outdated():
			}
			err := stores.Upgrade(ctx, func(p *store.Primary) error { return settleAll(ctx, stores, p) })
			if err != nil && err.Error() != told && ctx.Err() == nil {
				told = err.Error()
				slog.Warn("cannot upgrade the stores yet", "error", err)
			}
		}
	}()
}

func settleAll(ctx context.Context, stores *store.Set, p *store.Primary) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	participants, err := Prepared(ctx, p.Pool)
	if err != nil {
		return err
	}
	byDecider := map[string][]GID{}
	for _, participant := range participants {
		byDecider[participant.Decider] = append(byDecider[participant.Decider], participant)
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
