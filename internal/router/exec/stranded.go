package exec

import (
	"slices"

	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// heedingStranded runs a statement, and keeps it from showing a write that has passed a stranded licence without the orders that were
// shown under that. See package licence.
func (x *Executor) heedingStranded(homes []*store.Store, r *state.Request, run func() (string, error)) (tag string, err error) {
	if x.Env.NoBarrier || len(x.Tx.View.Seeded) < 2 || !x.mayNeedWatch(r) && !x.Tx.KeepsSnapshot() {
		return run()
	}
	stores, since := slices.Clone(homes), make([]int64, len(homes))
	for i, at := range stores {
		g, err := at.AwaitBriefly(x.Tx.Context())
		if err != nil {
			return "", err
		}
		if since[i] = g.State.Version; x.Tx.Frozen != nil {
			since[i] = x.Tx.Frozen.Version(at)
		}
	}
	holds := func() (bool, error) {
		for i, at := range stores {
			g, err := at.AwaitBriefly(x.Tx.Context())
			if err != nil {
				return false, err
			}
			if met, err := x.Deferral.EndStranded(g.State, r); err != nil {
				return false, err
			} else if met || x.Tracker.StrandedSince(at, since[i]) {
				return false, txn.ErrMarksChanged
			}
		}
		return true, nil
	}
	if _, err := holds(); err != nil {
		return "", err
	}
	if r.Commits { // which cannot be taken back
		if tag, err = run(); err == nil && x.Tracker.StrandedSince(stores[0], since[0]) {
			return "", txn.OutcomeUnknown(stores[0], txn.ErrMarksChanged)
		}
		return tag, err
	}
	err = x.Out.Provided(holds, func() (bool, error) {
		var err error
		if tag, err = run(); err != nil && !state.IsFaultOfValues(err) {
			return true, err
		}
		if _, void := holds(); void != nil {
			return false, void
		}
		return true, err
	})
	return tag, err
}
