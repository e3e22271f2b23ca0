package traffic

import (
	"slices"
	"time"

	"cleave/internal/sql/analyze"
)

// Way is how a statement gets a hot row.
type Way string

// The ways, the quickest first.
const (
	Batched Way = "batched" // its whole transaction commits in a batch
	Late    Way = "late"    // it commits in a batch, once its transaction's other writes are prepared
	Last    Way = "last"    // its transaction commits by itself, and takes the row only for that
	Holder  Way = "holder"  // its transaction has the row while the client goes on
)

// steps numbers the ways as the manual does.
var steps = map[Way]int{Batched: 1, Late: 2, Last: 3, Holder: 3}

// shares says whether many transactions have the row at once.
func (w Way) shares() bool { return w == Batched || w == Late }

// Hot is how the statement of a Pattern was served.
type Hot struct {
	Table  string `json:"table"`
	Way    Way    `json:"way"`
	Reason string `json:"reason,omitempty"`
	Cause  string `json:"cause,omitempty"` // another statement of the transaction, which the reason is about
}

// Taking is one transaction's way to a hot table's rows.
type Taking struct {
	Table            string
	Way              Way
	Reason           string
	Statement, Cause *analyze.Plan
}

// hotUse is what a Transaction gathers about hot rows.
type hotUse struct {
	takings []Taking
	locked  time.Time // when the first statement ended that may have locked one

	writer       *analyze.Plan // the first statement that left writes in a store
	writerReason string
}

// Takes notes how the transaction gets rows of a table. Only the first time counts, since the rest follows from it.
func (tx *Transaction) Takes(t Taking) {
	if slices.ContainsFunc(tx.hot.takings, func(earlier Taking) bool { return earlier.Table == t.Table }) {
		return
	}
	if t.Way == Late || t.Way == Last && tx.hot.writer != nil {
		t.Cause = tx.hot.writer
		if tx.hot.writerReason != "" {
			t.Reason += ": " + tx.hot.writerReason
		}
	}
	if t.Cause == t.Statement {
		t.Cause = nil
	}
	tx.hot.takings = append(tx.hot.takings, t)
}

// Ran follows a statement after which the transaction has writes or locks in a store. Reason is why it was not deferred.
func (tx *Transaction) Ran(plan *analyze.Plan, reason string) {
	if tx.hot.writer == nil {
		tx.hot.writer, tx.hot.writerReason = plan, reason
	}
	if tx.hot.takings != nil && tx.hot.locked.IsZero() {
		tx.hot.locked = time.Now()
	}
}

// countHot counts a committed transaction's takings. Held is zero if it has not asked the queue for its rows.
func (r *Recorder) countHot(tx *Transaction, k key, held time.Duration) {
	if held == 0 && !tx.hot.locked.IsZero() {
		held = time.Since(tx.hot.locked)
	}
	for _, t := range tx.hot.takings {
		k.taking = t
		r.count(k, func() Pattern {
			p := Pattern{Shape: shapeOf(t.Statement), Writes: tx.tables(func(u use) bool { return u.writes })}
			if p.Hot = (&Hot{Table: t.Table, Way: t.Way, Reason: t.Reason}); t.Cause != nil {
				p.Hot.Cause = shapeOf(t.Cause)
			}
			return p
		}).held.Add(int64(held))
	}
}
