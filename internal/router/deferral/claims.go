package deferral

import "cleave/internal/hot/queue"

// A transaction may give its rows back and go on, as after a rollback to a savepoint. No rehearsal sees its uncommitted keys, so it keeps
// its claims. Without them, an order that is sent twice would get 40001 at its commit, and not 23505 at its insert.

type claims struct {
	made  bool   // since it last left the queue
	level int    // the number of the last savepoint before the latest
	end   func() // gives up those that it has kept
}

// noteClaim comes before any request. A claim could otherwise wait for the transaction's own.
func (d *Deferral) noteClaim(r queue.Request) {
	if r.Want == queue.Claim && !r.Drops {
		d.undoClaims(0)
		d.claims = claims{made: true, level: d.Tx.LastSavepoint}
	}
}

func (d *Deferral) leaveQueue() {
	if c := &d.claims; c.made {
		c.made, c.end = false, d.queue.EndButForClaims()
	} else {
		d.queue.End()
	}
}

// undoClaims gives up those that were kept, if any is from after a savepoint.
func (d *Deferral) undoClaims(savepoint int) {
	if c := &d.claims; c.end != nil && c.level >= savepoint {
		c.end()
		c.end = nil
	}
}

// failClaims follows an error.
func (d *Deferral) failClaims() {
	innermost := 0
	for _, at := range d.Tx.Savepoints() {
		innermost = d.Tx.Log[at].Number
	}
	d.undoClaims(innermost)
}
