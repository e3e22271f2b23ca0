package hot

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTurnstileQueuesByRowAndOutwaitsAStuckTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turnstile Turnstile
		start := time.Now()
		first, stuck := turnstile.Pass(t.Context(), "a"), turnstile.Pass(t.Context(), "a")
		turnstile.Pass(t.Context(), "b")()
		require.Zero(t, time.Since(start))

		time.AfterFunc(time.Millisecond, first)
		third := turnstile.Pass(t.Context(), "a")
		require.Equal(t, time.Millisecond, time.Since(start))

		turnstile.Pass(t.Context(), "a")()
		require.Equal(t, turnLimit, time.Since(start))
		stuck()
		third()
		require.Empty(t, turnstile.rows)
	})
}
