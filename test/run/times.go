package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// usualTimes sets the queue's order, and how many cores are kept apart for a test. Each run writes such a file to outDir.
const usualTimes = "test/run/times.txt"

type seconds struct{ wall, cpu float64 }

type times map[string]seconds

// of takes a new test for a long one, and one that judges time for a busy one too.
func (ts times) of(t test) seconds {
	if t.timed() {
		return cmp.Or(ts[t.String()], seconds{wall: 60, cpu: 240})
	}
	return cmp.Or(ts[t.String()], seconds{wall: 30, cpu: 30})
}

// busy is how many cores the test keeps busy, on average.
func (s seconds) busy() float64 { return s.cpu / max(s.wall, 1) }

// unseen is the load, in cores, that a test of that age will add and that does not show yet. A long test takes longer to get going.
func (s seconds) unseen(age time.Duration) float64 {
	rampUp := min(max(s.wall/8, 2), 20)
	return 1.5 * max(s.busy(), min(s.cpu, 1)) * max(0, 1-age.Seconds()/rampUp)
}

func readTimes(path string) (times, error) {
	text, err := os.ReadFile(path)
	ts := times{}
	for line := range strings.Lines(string(text)) {
		var name string
		var s seconds
		if _, err := fmt.Sscan(line, &s.wall, &s.cpu, &name); err == nil {
			ts[name] = s
		}
	}
	return ts, err
}

func writeTimes(path string, results []result) error {
	var text strings.Builder
	text.WriteString("# Seconds of wall time and of CPU, and the test.\n")
	for _, r := range slices.SortedFunc(slices.Values(results), func(a, b result) int { return strings.Compare(a.test.String(), b.test.String()) }) {
		fmt.Fprintf(&text, "%6.2f %6.2f %s\n", r.wall.Seconds(), r.cpu.Seconds(), r.test)
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
