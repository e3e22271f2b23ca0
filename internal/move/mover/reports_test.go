package mover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/move/replicate"
)

func TestAFlipGivesUpOnlyOnARelayThatIsHeldUp(t *testing.T) {
	for name, c := range map[string]struct {
		progress func() replicate.Progress
		refusal  string
	}{
		"a batch that fails":       {func() replicate.Progress { return replicate.Progress{Problem: "a lock"} }, "a lock"},
		"a batch that never ends":  {func() replicate.Progress { return replicate.Progress{} }, "does not end"},
		"a backlog that restarts":  {func() replicate.Progress { return replicate.Progress{MeasuredAt: time.Now(), Restarts: "again"} }, "again"},
		"a backlog that is worked": {func() replicate.Progress { return replicate.Progress{MeasuredAt: time.Now(), Backlog: true} }, ""},
		"batches of four minutes":  {func() replicate.Progress { return replicate.Progress{MeasuredAt: time.Now().Truncate(4 * time.Minute)} }, ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			refusal := awaitHeldUp(ctx, c.progress)
			require.Contains(t, refusal, c.refusal, name)
			require.Equal(t, c.refusal == "", refusal == "", name)
		})
	}
}

func TestANewMoverShowsTheLastOnesFigures(t *testing.T) {
	w := &worker{last: Progress{Serial: 2, RowsCopied: 40, RowsTotal: 100, Done: 0.2}}
	w.job.Value = Job{Serial: 2, Stage: Moving}
	require.InDelta(t, 0.2, w.progress().Done, 0)
	require.EqualValues(t, 40, w.progress().RowsCopied)
	w.job.Value.Serial++
	require.Zero(t, w.progress().Done, "they were another move's")
}
