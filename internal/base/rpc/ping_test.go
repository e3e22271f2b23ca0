package rpc

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/base/timing"
)

func TestOnlyAProcessThatWakesLateWaitsLongerForAnAnswer(t *testing.T) {
	const onTime, allLate = timing.RouterSilence, timing.RouterSilence * timing.LatePings
	for name, c := range map[string]struct{ late, answered, pings int }{ // the first two count pings from the start
		"on time":                      {0, 0, onTime},
		"always late":                  {100, 0, allLate},
		"late once":                    {1, 0, onTime + 1},
		"late while it is answered":    {9, 9, 9 + onTime},
		"late before and after a loss": {100, 9, 9 + allLate},
	} {
		var unanswered atomic.Int32
		sent := 0
		countSilence(&unanswered, timing.RouterSilence, func() (late, goOn bool) {
			if sent++; sent <= c.answered {
				unanswered.Store(0)
			}
			return sent <= c.late, sent < 100
		})
		assert.Equal(t, c.pings, sent, name)
	}
}
