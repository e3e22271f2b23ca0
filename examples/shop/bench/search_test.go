package bench

import (
	"testing"

	"github.com/stretchr/testify/assert"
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
