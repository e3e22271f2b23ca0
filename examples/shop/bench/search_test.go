package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func upTo(limit float64) func(float64) bool { return func(rate float64) bool { return rate <= limit } }

func TestSearchEndsJustBelowTheLimit(t *testing.T) {
	t.Parallel()
	for _, limit := range []float64{35, 199, 200, 1234, 20_000} {
		found := search(100, upTo(limit), upTo(limit))
		assert.LessOrEqual(t, found, limit)
		assert.Greater(t, found*precision, limit)
	}
}

func TestSearchReportsOnlyWhatALongTrialPassed(t *testing.T) {
	t.Parallel()
	found := search(100, upTo(5000), upTo(3000))
	assert.LessOrEqual(t, found, 3000.0)
	assert.Positive(t, found)
	assert.Zero(t, search(100, upTo(5000), upTo(0)))
	assert.Zero(t, search(100, upTo(0), upTo(0)))
}

func TestNarrowGetsCloseInFewRuns(t *testing.T) {
	t.Parallel()
	for _, limit := range []float64{1300, 4999, 5000, 9000} {
		runs := 0
		found := narrow(5000, func(rate float64) bool { runs++; return rate <= limit })
		assert.LessOrEqual(t, found, limit)
		assert.Greater(t, found*1.1, limit)
		assert.LessOrEqual(t, runs, wholeRuns)
	}
	assert.Positive(t, narrow(5000, upTo(30)))
	assert.Zero(t, narrow(5000, upTo(0)))
}

func TestSeedsReachEveryOrderOfMoves(t *testing.T) {
	t.Parallel()
	plans := map[string]bool{}
	for seed := range uint64(200) {
		plan, err := NewPlan(seed, nil, "")
		require.NoError(t, err)
		plans[plan.String()] = true
	}
	assert.Len(t, plans, 6*3)
	_, err := NewPlan(1, []string{"orders", "orders", "billing"}, "")
	require.Error(t, err)
}
