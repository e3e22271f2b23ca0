package queue

import "slices"

// A member's triggers draw their ids later than a ticket or a starting batch does. So where others draw from the same sequence in those ways,
// they wait until its batch has ended. A ticket that has drawn before it knew of that is passed.

// followsFiring says whether a request would draw ahead of the triggers of an earlier batch.
func followsFiring(rows []*row, sequences []string) bool {
	fires := func(b *Batch) bool { return b != nil && meet(b.fires, sequences) }
	return len(sequences) > 0 && slices.ContainsFunc(rows, func(r *row) bool { return fires(r.batch) || slices.ContainsFunc(r.batches, fires) })
}

// passOutdrawn comes in a member's turn.
func (t *txn) passOutdrawn() {
	for _, r := range t.rows {
		for i := 0; len(t.Fires) > 0 && i < len(r.tickets); i++ {
			if k := r.tickets[i].ticket; !k.turned && meet(k.used, t.Fires) {
				k.passed = true
			}
		}
	}
}

// mayOutdraw says whether a batch's triggers may draw later ids than those that a ticket would bring to one of its rows.
func (b *Batch) mayOutdraw(k *ticket) bool { return meet(b.fires, k.handed) }

// noteFired comes as a batch ends.
func (q *Queue) noteFired(b *Batch) {
	if b.fires != nil {
		q.noteDrawn(b.rows, b.fires)
	}
}
