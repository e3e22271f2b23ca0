package txn

import (
	"context"
	"slices"
	"sync"

	"cleave/internal/base/contain"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/pg/sqlstate"
)

// Writers that queue for a row inside PostgreSQL are in their group already, and no hold is long enough to drain a long queue. But one whose
// waiting statement is its first in the group can be taken out again, and run that after the flip.

// ErrGaveWay ends such a statement's try.
var ErrGaveWay = sqlstate.Errorf(sqlstate.StaleEpoch, "the statement was waiting for a lock in a group that is flipping")

// StuckGroups returns the groups that it has entered since a count of Entered, and whose flips have just had to back off.
func (tx *Tx) StuckGroups(since int) (groups []int) {
	for _, e := range tx.entered[min(since, len(tx.entered)):] {
		if e.first && !tx.KeepsSnapshot() && tx.cluster.tracker.HasBackedOff(e.group) {
			groups = append(groups, e.group)
		}
	}
	return groups
}

// GivingWay runs a statement, and cancels it if it waits for a lock while one of the groups is held. The statement asks maySend
// before any of its answer goes out, and is not cancelled once that has said yes.
func (tx *Tx) GivingWay(groups []int, run func(maySend func() (bool, error)) error) error {
	running, end := context.WithCancel(tx.ctx)
	isHeld := func(group int) bool { return !tx.cluster.tracker.Latest().Place(group).Open }
	var settled sync.Once // by the cancel or by the answer, whichever is first
	cancelled := false
	look := func() {
		tx.mu.Lock()
		defer tx.mu.Unlock()
		if running.Err() == nil && slices.ContainsFunc(groups, isHeld) && len(tx.running) == 1 && len(tx.shielded) == 0 &&
			backendIs(tx.running[0], `wait_event_type = 'Lock'`) {
			settled.Do(func() { cancelled = true; tx.cancelRunning() })
			end()
		}
	}
	contain.Go(func() {
		for sleep.For(running, timing.RescueEvery) {
			look()
		}
	})
	stays := func() bool {
		settled.Do(end)
		return !cancelled
	}
	err := run(func() (bool, error) { return stays(), nil })
	if !stays() && sqlstate.Of(err) == sqlstate.Canceled && tx.Interruption() == nil {
		return ErrGaveWay
	}
	return err
}
