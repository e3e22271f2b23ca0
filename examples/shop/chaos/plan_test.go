package chaos

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func rounds(seed uint64, count int) []round {
	var all []round
	for r := range plan(seed, kinds, everyone, 0.5) {
		if all = append(all, r); len(all) == count {
			break
		}
	}
	return all
}

func TestPlanRepeatsWithItsSeedAndCoversEveryPairing(t *testing.T) {
	t.Parallel()
	var pairings int
	for _, k := range kinds {
		pairings += len(k.targets)
	}
	first := rounds(7, pairings)
	assert.Equal(t, first, rounds(7, pairings))
	assert.NotEqual(t, first, rounds(8, pairings))
	met := map[string]bool{}
	for _, r := range first {
		met[r.faults[0].kind.name+" "+r.faults[0].target] = true
	}
	assert.Len(t, met, pairings)
}
