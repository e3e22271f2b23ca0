package coordinator

import (
	"context"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
)

const compactEvery = 5 * time.Second

func compactLeases(ctx context.Context, g *store.Grant) error {
	defer sleep.For(ctx, compactEvery)
	_, err := g.Pool.Exec(ctx, `SELECT cleave.compact_leases()`)
	return err
}
