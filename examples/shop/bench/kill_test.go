package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"cleave/examples/shop/history"
)

func TestRecoveryCountsFromTheEndOfTheStall(t *testing.T) {
	const second = history.Time(time.Second)
	// A primary is lost at 2 s and replaced at 3 s. Orders then take 300 ms for a while, and otherwise 20 ms.
	play := func(slowUntil history.Time) time.Duration {
		record := &history.Record{End: 12 * second, Events: []history.Event{{Kind: history.Loss, Start: 2 * second, End: 12 * second}}}
		for due := history.Time(0); due < record.End; due += second / 100 {
			end := due + second/50
			switch {
			case due >= 2*second && due < 3*second:
				end = 3 * second
			case due >= 3*second && due < slowUntil:
				end = due + 3*second/10
			}
			record.Ops = append(record.Ops, history.Op{Kind: history.Checkout, Outcome: history.Done, Due: due, Start: due, End: end})
		}
		return recovery(record, 100*time.Millisecond)
	}
	assert.Zero(t, play(0))
	assert.Equal(t, 2*time.Second, play(5*second))
	assert.Equal(t, history.Never, play(11*second))
}
