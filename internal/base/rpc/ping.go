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

// ping closes the connection if the coordinator falls silent. Open orders fail with it, so that takes longer while no other misses it too.
func (p *Peer) ping(ctx context.Context) {
	defer p.close()
	var asked []string
	for _, coordinator := range p.of.coordinators {
		asked = append(asked, coordinatorMark+coordinator.Name)
	}
	others := []byte(strings.Join(asked, "\n") + "\n")
	send := func() (late, goOn bool) {
		p.send(kindPing, 0, others, []byte(strings.Join(p.of.stores(), "\n")))
		return beat(ctx)
	}
	for countSilence(&p.unanswered, timing.MostUnanswered, send) {
		p.silent.Store(true)
		if p.staysSilent(send) {
			return
		}
	}
}

func (p *Peer) staysSilent(send func() (late, goOn bool)) bool {
	alone := len(p.of.Peers()) < 2 // so this may be the loss of one node, which P5 covers on a busy machine too
	for left := (timing.MostUnconfirmed - timing.MostUnanswered) * starvedPings; p.unanswered.Load() > timing.MostUnanswered; {
		if _, denied := p.of.witness(p.index); denied || left <= 0 {
			return true
		}
		late, goOn := send()
		if !goOn {
			return true
		}
		if left--; !late || alone {
			left -= starvedPings - 1
		}
	}
	p.silent.Store(false)
	return false
}

// starvedPings that are late count as one while the coordinator is most likely there.
const starvedPings = 8
