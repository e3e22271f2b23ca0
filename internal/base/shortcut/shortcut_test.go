package shortcut

import (
	"math/bits"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryShortcutCanBeNamed(t *testing.T) {
	t.Setenv(Env, "tallies")
	require.Len(t, names, bits.OnesCount32(uint32(All)))
	for i := range names {
		startup := map[string]string{Parameter: Set(1 << i).String()}
		off, err := Off(startup)
		require.NoError(t, err)
		require.Equal(t, 1<<i|Tallies, off)
		require.Empty(t, startup)
	}
	_, err := Off(map[string]string{Parameter: "talies"})
	require.Error(t, err)
}

func TestOnlyATestsRouterTakesTheParameter(t *testing.T) {
	t.Setenv(Env, "")
	require.NoError(t, os.Unsetenv(Env))
	startup := map[string]string{Parameter: "all"}
	off, err := Off(startup)
	require.NoError(t, err)
	require.Zero(t, off)
	require.Contains(t, startup, Parameter, "so that it is refused as private")
}

// The differential tests run three seeds unless they are told otherwise.
func TestTheFirstSeedsTryEveryShortcutOnAndOff(t *testing.T) {
	require.Equal(t, []Set{0}, Draw(1))
	require.Zero(t, Draw(2)[0]|Draw(3)[0])
	require.Equal(t, All, Draw(2)[1]|Draw(3)[1])
}
