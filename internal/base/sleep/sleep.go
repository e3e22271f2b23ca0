// Package sleep waits for a time, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// For reports whether the whole time has passed.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

var firstBeat = time.Now()

// ToBeat is For, until the next multiple of period on a clock that the whole process shares. Loops that poll with it wake
// together, and waking is most of what an idle process costs.
func ToBeat(ctx context.Context, period time.Duration) bool {
	return For(ctx, untilBeat(period))
}

// Beat is ToBeat for a select.
func Beat(period time.Duration) <-chan time.Time { return time.After(untilBeat(period)) }

// LastBeatBy returns the last of those multiples that is no later than a moment.
func LastBeatBy(moment time.Time, period time.Duration) time.Time {
	return moment.Add(-(moment.Sub(firstBeat) % period))
}

func untilBeat(period time.Duration) time.Duration { return period - time.Since(firstBeat)%period }
