package chaos

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/crashpoint"
)

func TestOnlyAKillingTrapExcusesADeath(t *testing.T) {
	t.Parallel()
	h := &harness{points: t.TempDir()}
	for file, action := range map[string]string{"commit/committed.11": "kill", "hot/decided.12": "pause", "flip/fence": "kill"} {
		require.NoError(t, os.WriteFile(crashpoint.File(h.points, file), []byte(action), 0o600))
	}
	require.NoError(t, disarm(h, ""))
	require.NoFileExists(t, crashpoint.File(h.points, "flip/fence"))
	require.True(t, h.killedByTrap(11))
	require.False(t, h.killedByTrap(12))
	require.False(t, h.killedByTrap(1))
}

func TestATrapThatNeverSpringsIsNoticed(t *testing.T) {
	t.Parallel()
	h := &harness{points: t.TempDir()}
	armed := crashpoint.File(h.points, "flip/fence")
	require.NoError(t, os.WriteFile(armed, []byte("kill"), 0o600))
	require.Zero(t, h.awaitTrap(t.Context(), "flip/fence", trapPoll))
	require.NoFileExists(t, armed)
	require.NoError(t, os.WriteFile(armed+".7", []byte("kill"), 0o600))
	require.Equal(t, 7, h.awaitTrap(t.Context(), "flip/fence", recoveryTime))
}
