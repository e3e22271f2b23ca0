package batch

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

func TestABatchFollowsOnlyThoseThatMayBeDecided(t *testing.T) {
	for name, c := range map[string]struct{ answered, undecided, followed bool }{
		"its decider has answered": {answered: true, followed: true},
		"the answer is on its way": {followed: true},
		"it waits at a cut's gate": {undecided: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var o order
				at := &store.Store{}
				first := &place{prepared: []*store.Store{at}, answered: make(chan struct{}), isUndecided: func() bool { return c.undecided }}
				second := &place{prepared: first.prepared}
				o.enter(first, xact.ID{Serial: 1})
				o.enter(second, xact.ID{Serial: 2})
				if c.answered {
					close(first.answered)
				}
				require.Equal(t, c.followed, len(o.follows(second, at)) == 1)
			})
		})
	}
}
