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

	// LongestLoan is in statements. A loan spares the row one commit, and each of its statements costs more than a holder's.
	LongestLoan = 24
)

// Lending is what a Habit knows of whether its transactions should take their hot rows on loan.
type Lending struct {
	open atomic.Int32

	mu      sync.Mutex
	crowded time.Time
	shown   float64 // the recent share of them that have needed the value of a row
	unfit   float64 // and of those that a loan would not pay for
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

// Shown notes whether a transaction has needed the value of a row, and whether it was unfit for a loan.
func (l *Lending) Shown(needed, unfit bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.shown -= l.shown / probeEvery; needed {
		l.shown += 1.0 / probeEvery
	}
	if l.unfit -= l.unfit / probeEvery; unfit {
		l.unfit += 1.0 / probeEvery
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
	if !needs && l.shown < shownShare || l.unfit > wasteShare || time.Since(l.crowded) > coolAfter {
		return false
	}
	if l.wasted <= wasteShare {
		return true
	}
	l.shunned++
	return l.shunned%(2*probeEvery) == 0
}
