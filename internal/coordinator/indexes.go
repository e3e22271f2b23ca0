package coordinator

import (
	"context"
	"slices"
	"time"

	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

const (
	followEvery        = 2 * time.Second
	followAfterFailure = time.Minute // an attempt may have built an index
)

// indexFollower keeps each failed index as valid in every store as in its table's owner. A REINDEX or VACUUM FULL on a
// direct connection changes that in one store, and fires no event trigger.
type indexFollower struct {
	stores *store.Set
	next   time.Time
	err    error
}

func (f *indexFollower) step(ctx context.Context, _ *store.Grant) error {
	if time.Now().Before(f.next) {
		return f.err
	}
	up := slices.DeleteFunc(slices.Clone(f.stores.All()), func(s *store.Store) bool {
		g := s.Up()
		return s != f.stores.First() && (g == nil || !g.State.Seeded)
	})
	if len(up) < 2 {
		return nil
	}
	f.next = time.Now().Add(followEvery)
	if f.err = indexstep.FollowOwners(ctx, up); f.err != nil {
		f.next = time.Now().Add(followAfterFailure)
	}
	return f.err
}
