package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
)

// usualTimes sets the queue's order, and how many cores are kept apart for a test. Each run writes such a file to outDir.
const usualTimes = "test/run/times.txt"

type seconds struct{ wall, cpu float64 }

type times map[string]seconds

// of takes a new test for a long and busy one.
func (ts times) of(t test) seconds { return cmp.Or(ts[t.String()], seconds{wall: 60, cpu: 240}) }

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
