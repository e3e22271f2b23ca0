package queue

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"
)

// BenchmarkAdvance keeps 10,000 transactions waiting on 300 rows. In one round a batch is decided, as many transactions
// arrive as it had members, and the queue advances twice. In the idle case no batch ends, as while a store is slow.
func BenchmarkAdvance(b *testing.B) {
	for _, kind := range []string{"hidden", "shown", "early", "holder"} {
		for _, idle := range []bool{false, true} {
			b.Run(kind+map[bool]string{true: "/idle", false: "/round"}[idle], func(b *testing.B) {
				c := newCrowd(kind)
				for range 20 {
					c.round()
				}
				c.served = 0
				for b.Loop() {
					if idle {
						c.advance()
					} else {
						c.round()
					}
				}
				b.ReportMetric(float64(c.served)/float64(b.N), "served/op")
			})
		}
	}
}

type crowd struct {
	*Queue
	kind    string
	now     time.Time
	zipf    *rand.Zipf
	last    ID
	served  int
	batches []*Batch
	holders []ID
}

func newCrowd(kind string) *crowd {
	return &crowd{Queue: New(), kind: kind, now: time.Unix(1e9, 0), zipf: rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, 299)}
}

func (c *crowd) round() {
	c.now = c.now.Add(2 * time.Millisecond)
	if len(c.batches) > 0 {
		c.Ready(c.now, c.batches[0])
		c.Done(c.now, c.batches[0], Outcome{Decided: true})
		c.served, c.batches = c.served+len(c.batches[0].Members), c.batches[1:]
	}
	for _, id := range c.holders {
		c.End(c.now, id)
	}
	c.served, c.holders = c.served+len(c.holders), nil
	for len(c.txns) < 10_000 {
		r := map[string]Request{
			"hidden": {Want: Commit, IDs: true}, "shown": {Want: Ticket, IDs: true},
			"early": {Want: Ticket}, "holder": {Want: Hold},
		}[c.kind]
		r.Rows = []string{strconv.FormatUint(c.zipf.Uint64(), 10)}
		c.last++
		c.Ask(c.now, c.last, r)
	}
	c.advance()
	c.advance()
}

func (c *crowd) advance() {
	actions, _ := c.Advance(c.now)
	for _, action := range actions {
		switch a := action.(type) {
		case Inspection:
			for _, row := range a.Rows {
				c.Seen(c.now, row, Sighting{Version: 1})
			}
		case Start:
			c.batches = append(c.batches, a.Batch)
		case Answer:
			switch {
			case a.Verdict != Granted:
				c.End(c.now, a.ID)
			case c.kind == "holder":
				c.holders = append(c.holders, a.ID)
			default:
				c.Ask(c.now, a.ID, Request{Want: Commit, Rows: c.txns[a.ID].Rows, Ticketed: true})
			}
		}
	}
}
