package demo

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"cleave/internal/sleep"
)

// A core serves about 100 orders a second when it has nothing else to do. The demo asks for a third of that, since
// copies and probes run beside the sale, and since on a small machine twelve servers' own upkeep takes a large share.
const (
	ratePerCore = 32
	lowestRate  = 50
	highestRate = 1000
)

// FairRate returns the orders a second that this machine's idle cores should carry through a split.
func FairRate(ctx context.Context) (float64, error) {
	const window = 500 * time.Millisecond
	before, err := idleSeconds()
	if err != nil {
		return 0, err
	}
	sleep.For(ctx, window)
	after, err := idleSeconds()
	cores := min((after-before)/window.Seconds(), float64(runtime.GOMAXPROCS(0)))
	return min(max(lowestRate*math.Round(ratePerCore*cores/lowestRate), lowestRate), highestRate), err
}

func idleSeconds() (float64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	return stat.CPUTotal.Idle, err
}
