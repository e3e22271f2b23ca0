package licence

import (
	"context"
	"slices"
	"strings"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// A licence cannot be revoked while its decider is down, and writes of unrelated tables must go on. Such a write may follow an order that
// is yet to be decided, since the decider may be paused, or down only for some. So the writer first marks the licence as stranded in
// the other stores. A statement that could see both then revokes it, and fails if it was running already.

const strandedMark = "^" // and a Name, where a mark has its relation

// Stranded returns the licences that a store shows, and that its writers may have passed.
func Stranded(state *store.State) (names []Name) {
	for _, name := range state.Marks[xact.LicenceMark] {
		if state.Marks[strandedMark+name] != nil {
			names = append(names, Name(name))
		}
	}
	return names
}

// StrandedBetween says whether a licence has been stranded between two states of a store, or such a one has ended.
func StrandedBetween(earlier, state *store.State) bool {
	lists := func(s *store.State, name string) bool { return slices.Contains(s.Marks[xact.LicenceMark], name) }
	for relation := range state.Marks {
		if name, is := strings.CutPrefix(relation, strandedMark); is && (earlier == nil || earlier.Marks[relation] == nil || lists(earlier, name) != lists(state, name)) {
			return true
		}
	}
	return false
}

// strand returns once every router knows.
func (w *Waiter) strand(ctx context.Context, n Name) error {
	for _, at := range w.seeded() {
		if at.Name == n.decider() {
			continue
		}
		g, err := at.AwaitBriefly(ctx)
		if err != nil {
			return err
		}
		if err := w.marker.Ensure(ctx, at, []string{strandedMark + string(n)}, xact.WatchedMark, g.State.DecisionEpoch); err != nil {
			return sqlstate.Errorf(sqlstate.Retry, "store %s could not be told that store %s is down: %v", at.Name, n.decider(), err)
		}
	}
	return nil
}
