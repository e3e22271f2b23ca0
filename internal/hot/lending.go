package hot

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	borrowAt   = 2    // rivals on one row, and others of the kind, at one router
	shownShare = 0.25 // a holder costs about as much as four loans
	wasteShare = 0.5  // a loan that is wasted costs little
)

// Lending is what a Habit knows of whether its transactions should take their hot rows on loan.
type Lending struct {
	open atomic.Int32

	mu      sync.Mutex
	crowded time.Time
	shown   float64 // the recent share of them that have needed the value of a row
	wasted  float64 // rises with each loan whose rows had to be locked after all, and halves with any other
	shunned int
}

// Count adds to the number of the transactions that are open. A rare one gains nothing by a loan, however busy its row is.
func (l *Lending) Count(n int32) { l.open.Add(n) }

// Meet notes how many of its router's transactions one has found on a row.
func (l *Lending) Meet(rivals int) {
	if rivals >= borrowAt && l.open.Load() > borrowAt {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.crowded = time.Now()
	}
}

// Shown notes whether a transaction has needed the value of a row.
func (l *Lending) Shown(needed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shown -= l.shown / probeEvery; needed {
		l.shown += 1.0 / probeEvery
	}
}

// Repaid notes what has become of a transaction's loans.
func (l *Lending) Repaid(wasted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if wasted {
		l.wasted += (1 - l.wasted) / 8
	} else {
		l.wasted /= 2
	}
}

// Borrows says whether a transaction should begin to. Needs says that its present statement needs the value.
func (l *Lending) Borrows(needs bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !needs && l.shown < shownShare || time.Since(l.crowded) > coolAfter {
		return false
	}
	if l.wasted <= wasteShare {
		return true
	}
	l.shunned++
	return l.shunned%(2*probeEvery) == 0
}
