package coordinator

import (
	"context"
	"errors"
	"time"

	"cleave/internal/move/seed"
	"cleave/internal/store"
)

const shareEvery = 5 * time.Second

// settingsSharer passes changes to the first store's configuration and roles on to the other seeded stores. It also
// compares their schemas with its own after an upgrade.
type settingsSharer struct {
	stores *store.Set
	next   time.Time
}

func (sh *settingsSharer) step(ctx context.Context, _ *store.Grant) error {
	if time.Now().Before(sh.next) {
		return nil
	}
	sh.next = time.Now().Add(shareEvery)
	var errs []error
	for _, s := range sh.stores.All()[1:] {
		g := s.Up()
		if g == nil || !g.State.Seeded {
			continue
		}
		limited, cancel := context.WithTimeout(ctx, stepTimeout)
		errs = append(errs, seed.Roles(limited, sh.stores, s))
		cancel()
		if g.State.Uncompared {
			errs = append(errs, seed.CompareUpgraded(ctx, sh.stores, s))
		}
	}
	return errors.Join(errs...)
}
