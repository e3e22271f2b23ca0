package demo

import (
	"context"
	"math"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cleave/internal/base/sleep"
)

// An order costs the whole cluster about 8 ms of processor time. The demo asks for a quarter of what that allows, since
// an overloaded machine breaks the promise on stalls.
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

// idleSeconds adds up the idle time of the cores that this process may run on.
func idleSeconds() (idle float64, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := proc.Stat()
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += times.Idle
		}
	}
	return idle, err
}
