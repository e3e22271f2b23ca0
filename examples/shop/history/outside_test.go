package history

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadFaults(t *testing.T) {
	t.Parallel()
	read := func(text string) ([]Event, error) {
		path := filepath.Join(t.TempDir(), "faults")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return ReadFaults(path)
	}
	faults, err := read("\n1800000000.5 1800000004 loss power loss of a primary\n")
	require.NoError(t, err)
	assert.Equal(t, []Event{{Kind: Loss, Name: "power loss of a primary", Start: 18000000005e8, End: 1800000004e9}}, faults)
	for _, bad := range []string{"1 2 loss", "2 1 loss x", "noon 2 loss x", "1 2 cutover x"} {
		_, err := read("1 2 damage x\n" + bad)
		assert.ErrorContains(t, err, "faults:2: write START END", bad)
	}
}

func TestStallsLeaveOutShortAndOverlappingWaits(t *testing.T) {
	t.Parallel()
	waits := []Wait{{0, 5}, {5, 30}, {10, 50}, {20, 55}, {45, 55}, {60, 90}}
	assert.Equal(t, []Wait{{10, 50}, {60, 90}}, Stalls(waits, 20))
}
