package bench

import "math"

const (
	lowestRate = 10.0
	precision  = 1.06 // the search ends when a rate that fails is this close to one that passes
	backOff    = 0.94
	wholeRuns  = 6
)

// search finds the highest rate that passes a long trial. It doubles and then bisects with short trials, and steps
// down from there. It returns 0 if nothing passes.
func search(first float64, short, long func(rate float64) bool) float64 {
	low, high := 0.0, first
	for short(high) {
		low, high = high, 2*high
	}
	for high > low*precision && high > lowestRate {
		if middle := (low + high) / 2; short(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	for step := backOff; low >= lowestRate; low, step = low*step, step*backOff {
		if long(low) {
			return low
		}
	}
	return 0
}

// narrow is search for trials that take a minute each. It stops after a few, once one has passed.
func narrow(first float64, passes func(rate float64) bool) float64 {
	var low, high float64
	for rate, runs := first, 1; runs == 1 || low > 0 || rate >= lowestRate; runs++ {
		if passes(rate) {
			low = rate
		} else {
			high = rate
		}
		switch {
		case low == 0:
			rate = high / 4
		case high == 0:
			rate = 2 * low
		case runs >= wholeRuns || high <= low*precision:
			return low
		default:
			rate = math.Round(math.Sqrt(low * high))
		}
	}
	return low
}
