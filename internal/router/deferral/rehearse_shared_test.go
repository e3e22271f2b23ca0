package deferral

import (
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/combine"
)

func TestACrowdsPipelinesAreAGapApartEvenIfNoneOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, began := &HotRows{pipelines: 5}, time.Now()
		h.lanes, _ = lru.New[laneKey, *rehearsalLane](maxShapes)
		var sent []time.Duration
		for range 3 {
			h.laneOf(laneKey{user: "clerk"}).Do(&rehearsalRun{}, true, func([]*rehearsalRun) { sent = append(sent, time.Since(began)) })
		}
		require.Equal(t, []time.Duration{0, combine.CrowdGap, 2 * combine.CrowdGap}, sent)
	})
}
