package rpc

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// Either end gives the other up after some beats of silence. Counting those, and not the time, keeps a process that was
// itself stalled from blaming the other. For that, too, several count as one while it wakes late for them.
const (
	pingEvery = timing.PingEvery
	lateBeat  = pingEvery / 10
)

func beat(ctx context.Context) (late, goOn bool) {
	due := sleep.LastBeatBy(time.Now(), pingEvery).Add(pingEvery)
	goOn = sleep.ToBeat(ctx, pingEvery)
	return time.Since(due) >= lateBeat, goOn
}

// countSilence takes what waits for the next beat, and returns true after so many of those. Any frame resets the count.
func countSilence(silence *atomic.Int32, most int32, beat func() (late, goOn bool)) bool {
	for silence.Add(1) <= most {
		for range timing.LatePings {
			late, goOn := beat()
			if !goOn {
				return false
			}
			if !late || silence.Load() == 0 {
				break
			}
		}
	}
	return true
}

// ping closes the connection if the coordinator falls silent. Open orders fail with it, so a starved router waits longer if it may be there.
func (p *Peer) ping(ctx context.Context) {
	defer p.close()
	var asked []string
	for _, coordinator := range p.of.coordinators {
		asked = append(asked, coordinatorMark+coordinator.Name)
	}
	others := []byte(strings.Join(asked, "\n") + "\n")
	for onTime := 0; ; {
		n := p.unanswered.Add(1)
		if n == 1 {
			onTime = 0
		}
		if p.silent.Store(n > timing.MostUnanswered); n > timing.MostUnanswered && (onTime >= timing.MostUnanswered || n > mostStarved || !p.mayBeThere()) {
			return
		}
		p.send(kindPing, 0, others, []byte(strings.Join(p.of.stores(), "\n")))
		late, goOn := beat(ctx)
		if !goOn {
			return
		} else if !late {
			onTime++
		}
	}
}

// mostStarved bounds the pings of a router that wakes late for them.
const mostStarved = 5 * timing.MostUnanswered

// mayBeThere says whether another coordinator hears a silent one, or is silent too. Neither is the loss of one node.
func (p *Peer) mayBeThere() bool {
	_, denied := p.of.witness(p.index)
	return !denied && len(p.of.Peers()) > 1
}
