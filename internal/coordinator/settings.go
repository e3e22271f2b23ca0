package coordinator

import (
	"context"
	"errors"
	"time"

	"cleave/internal/move/seed"
	"cleave/internal/store"
)

const shareEvery = 5 * time.Second

// settingsSharer passes changes to the first store's configuration on to the other seeded stores. It also
// compares those with the first after an upgrade.
type settingsSharer struct {
	stores *store.Set
	next   time.Time
}

func (sh *settingsSharer) step(ctx context.Context, first *store.Grant) error {
	if time.Now().Before(sh.next) {
		return nil
	}
	sh.next = time.Now().Add(shareEvery)
	var defaults seed.Defaults
	var errs []error
	for _, s := range sh.stores.All()[1:] {
		g := s.Last()
		if !g.Valid() || !g.State.Seeded {
			continue
		}
		if defaults == nil {
			var err error
			if defaults, err = seed.ReadDefaults(ctx, first); err != nil {
				return err
			}
		}
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		errs = append(errs, defaults.GiveTo(limited, s.Name, g))
		cancel()
		if g.State.Uncompared {
			errs = append(errs, seed.CompareUpgraded(ctx, sh.stores, s))
		}
	}
	return errors.Join(errs...)
}
