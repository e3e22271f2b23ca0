package coordinator

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// renewer keeps the frozen rows of a store's catalogs from being taken for new ones. See cleave.renew_frozen_rows.
type renewer struct{ due int64 }

const (
	firstFrozenAhead = 1 << 31 // the transaction from which an old id can seem to lie in the future
	renewEvery       = 1 << 28 // transactions
	renewAtOnce      = 2000    // rows
)

func (r *renewer) step(ctx context.Context, g *store.Grant) error {
	if !g.State.Watched { // it takes a superuser, as does all that depends on it
		return nil
	}
	var now int64
	if err := g.Pool.QueryRow(ctx, `SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint`).Scan(&now); err != nil {
		return err
	}
	for left := now >= max(r.due, firstFrozenAhead); left; {
		if err := fence.Gently(ctx, g.Pool, "renew frozen rows", func(tx pgx.Tx) error {
			return tx.QueryRow(ctx, `SELECT cleave.renew_frozen_rows($1) > 0`, renewAtOnce).Scan(&left)
		}); err != nil {
			return err
		}
		if !left {
			r.due = now + renewEvery
		}
	}
	sleep.For(ctx, time.Minute)
	return nil
}
