package replicate

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// The relay reads a load's missing keys again along with its batches, so it cannot wait at the gate. It asks the same questions instead, and leaves the keys
// for a later batch. Live changes wait meanwhile, and if they wait long their pages leave the source's cache. So a copy's slices are cut by their time.

const (
	replayKeys  = 20_000 // missing keys that one batch reads again
	backlogKeys = 50_000 // likewise

	replayTime      = 200 * time.Millisecond // of one batch, unless its live changes take far longer
	firstReplayKeys = 500
	leastReplayKeys = 50
	replayUnpaced   = time.Second
)

// replayed is what has been read again, since there was nothing to.
type replayed struct {
	keys   int
	took   time.Duration
	inTime int // the keys that one batch has time for, or 0 at first
}

func (r *replayed) note(keys int, took, allowed time.Duration) {
	r.took += took
	r.inTime = max(min(int(float64(keys)*float64(allowed)/float64(took+1)), 4*max(r.inTime, firstReplayKeys), backlogKeys), leastReplayKeys)
}

// replayWidth is how many workers' worth of keys a batch reads again. A copy gives way to clients, but the relay has to keep up with them.
func (s *session) replayWidth() int {
	if s.backlogs() > 0 {
		return s.options.Workers
	}
	return s.throttle.width()
}

// replayBudget is that, in keys.
func (s *session) replayBudget() int {
	if s.backlogs() > 0 {
		return max(backlogKeys>>s.setbacks.halvings, 1)
	}
	keys := max(min(replayKeys*s.replayWidth()/s.options.Workers, cmp.Or(s.replayed.inTime, firstReplayKeys))>>s.setbacks.halvings, 1)
	switch {
	case s.replayIsPaced() && s.throttle.isResting():
		return 0
	case s.replayIsLimited():
		return s.throttle.allows(keys)
	}
	return keys
}

// A copy's first few keys are a moment's work. The governor and the operator's limit hold for the rest.
func (s *session) replayIsPaced() bool { return s.backlogs() == 0 && s.replayed.took > replayUnpaced }

func (s *session) replayIsLimited() bool { return s.backlogs() == 0 && s.replayed.keys > replayKeys }

// replayInTime comes once the batch has spent some time on live changes.
func (b *batch) replayInTime(spent time.Duration) error {
	began, before := time.Now(), b.replayed.keys
	if err := b.inParallel(b.replay); err != nil || b.replayed.keys == before {
		return err
	}
	if b.replayed.note(b.replayed.keys-before, time.Since(began), max(replayTime, spent/4)); b.replayIsPaced() {
		b.throttle.rest(began)
	}
	return nil
}

// replay reads again some of the keys that changed while their tables were being copied.
func (b *batch) replay() error {
	if b.parksAll { // a row could collide with one that is stale
		return nil
	}
	budget := b.replayBudget()
	for _, l := range b.loads {
		t := b.tables.byTarget[l.Relation]
		if l.Phase != phaseReplay || t == nil || budget == 0 {
			continue
		}
		var keys []string
		var taken int
		from := l.replayed
		if err := b.to.lead.QueryRow(b.ctx, `
			SELECT array_agg(key), count(*), coalesce(max(n), 0)
			FROM (SELECT key, n FROM cleave.missing WHERE relation = $1 AND n > $2 ORDER BY n LIMIT $3) slice`,
			l.Relation, from, budget).Scan(&keys, &taken, &l.replayed); err != nil {
			return err
		}
		if taken < budget {
			b.loadsMoved = true
			fmt.Fprintf(&b.ending, `%s SELECT cleave.forget_load(%d); `, l.require(), l.Relation)
		} else {
			fmt.Fprintf(&b.ending, `DELETE FROM cleave.missing WHERE relation = %d AND n > %d AND n <= %d; `, l.Relation, from, l.replayed)
		}
		if budget -= taken; b.replayIsLimited() {
			b.throttle.spend(taken)
			b.parked.Add(int64(taken) * (t.rowBytes.Load() + parkedBytes))
		}
		b.replayed.keys += taken
		sortKeys(keys)
		keys = slices.Compact(keys)
		for some := range slices.Chunk(keys, len(keys)/b.width+1) {
			if err := b.replace(piece{table: t, keys: some}); err != nil {
				return err
			}
		}
	}
	return nil
}
