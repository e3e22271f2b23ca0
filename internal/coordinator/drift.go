package coordinator

import (
	"context"
	"errors"
	"slices"

	"cleave/internal/move/drift"
	"cleave/internal/store"
)

// driftSurveyor compares the stores' schemas after DDL that has bypassed the routers, and after any change that may have made them agree.
type driftSurveyor struct {
	stores   *store.Set
	versions []int64 // of the stores' catalogs at the last survey
}

func (d *driftSurveyor) step(ctx context.Context, first *store.Grant) error {
	var others []*store.Grant
	versions, due := []int64{first.State.Catalog}, first.State.Unsurveyed
	for _, s := range d.stores.All()[1:] {
		if g := s.Up(); g != nil && g.State.Seeded {
			others, versions, due = append(others, g), append(versions, g.State.Catalog), due || g.State.Unsurveyed
		}
	}
	if others == nil || !due && slices.Equal(versions, d.versions) {
		return nil
	}
	err := drift.Survey(ctx, first, others)
	if err == nil {
		d.versions = versions
	} else if errors.Is(err, drift.ErrOvertaken) {
		return nil
	}
	return err
}
