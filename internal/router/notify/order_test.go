package notify

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStampOutlastsAStepBackOfItsClock(t *testing.T) {
	const ahead, step = 50_000, 10_000
	f := &feed{}
	f.followClock(1_000+ahead, 1_000, 1_000)
	f.heard = []heard{{stamp: 2_000 + ahead, claimed: 1_900 + ahead}, {stamp: 2_500 + ahead - step}}
	f.followClock(3_000+ahead-step, 3_000, 3_000)
	require.Equal(t, []int64{1_900, 2_000, 2_500}, []int64{f.heard[0].claimed - f.ahead, f.heard[0].stamp - f.ahead, f.heard[1].stamp - f.ahead})
}
