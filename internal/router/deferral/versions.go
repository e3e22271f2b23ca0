package deferral

import (
	"cleave/internal/hot/shape"
	"cleave/internal/router/state"
	"cleave/internal/router/versions"
	"cleave/internal/store"
)

// scriptForBatch returns the script of a statement whose rows will share their xmin with those of other transactions.
func (d *Deferral) scriptForBatch(r *state.Request, at *store.Store, of func(*template, *store.Store) (*script, shape.Obstacle)) (*script, shape.Obstacle) {
	sc, obstacle := of(d.use.template, at)
	if obstacle == "" && r.MayWrite {
		obstacle = d.firingObstacle(sc)
	}
	if obstacle != "" {
		return nil, obstacle
	}
	for _, table := range r.Writes {
		if d.hot.isUnbatched(table.Qualified) {
			return nil, shape.ErrBatchFailed
		}
		if granted, _ := d.Versions.Claim(d.Tx.Context(), at, table, versions.Batched); !granted {
			return nil, shape.ErrXmin
		}
	}
	return sc, ""
}
