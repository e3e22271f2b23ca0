package hot

import (
	"time"

	"cleave/internal/base/timing"
)

// When routers or stores run out of CPU, the batches are never full: all transactions crawl through their statements together, and
// none ends. So the door also watches for more being inside than have come lately. Clients that think for long do that too, but
// they are not waiting for an answer.

const (
	floodStep   = 100 * time.Millisecond
	floodSteps  = 7
	floodStall  = 450 * time.Millisecond // with nobody leaving; the backlog of that gets time to clear
	floodWaiter = 128                    // fewer than this are no flood
	floodCrowd  = 640                    // nor does one begin with fewer inside
)

// flood follows a door's traffic over the last floodSteps.
type flood struct {
	steps   [floodSteps]struct{ came, left int } // the latest first
	stepped time.Time
	waiting int

	lastLeft, stalled time.Time
	behindSince       time.Time
	refused           time.Time
}

func (f *flood) advance(now time.Time) {
	n := int(min(now.Sub(f.stepped)/floodStep, floodSteps))
	if n > 0 {
		copy(f.steps[n:], f.steps[:])
		clear(f.steps[:n])
		f.stepped = now
	}
	if now.Sub(f.lastLeft) > floodStall {
		f.stalled = now
	}
}

func (f *flood) leave(now time.Time) {
	f.advance(now)
	f.steps[0].left++
	f.lastLeft = now
}

// admits says whether one more may join those inside. In a flood it keeps them to what leaves in half of floodSteps.
func (f *flood) admits(inside int, now time.Time) bool {
	if inside == 0 {
		f.lastLeft = now
	}
	f.advance(now)
	var came, left int
	for _, step := range f.steps {
		came, left = came+step.came, left+step.left
	}
	// If nobody leaves, they may be waiting for one who is outside.
	crowded := f.waiting >= floodWaiter && inside >= max(left/2, 2*floodWaiter) && now.Sub(f.lastLeft) < timing.OverloadAfter
	if !crowded || inside <= max(came, floodCrowd) {
		f.behindSince = now
	}
	behind := now.Sub(f.behindSince)
	if crowded && (now.Sub(f.refused) < calmFor || behind > timing.OverloadAfter || behind > 0 && now.Sub(f.stalled) > timing.OverloadAfter) {
		f.refused = now
		return false
	}
	f.steps[0].came++
	return true
}
