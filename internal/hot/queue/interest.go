package queue

import "slices"

// An order that was answered while plenty was left has no ticket. Its interest in the row delays nobody but those who could take the last of that.

// hasInterest says whether a transaction that is worth waiting for has had an interest in one of another's rows since before that asked.
func (a *advance) hasInterest(t, other *txn) bool {
	return t.interested && !t.since.After(other.since) && a.now.Sub(later(t.since, t.renewed)) < a.tempo.patience(a.now) &&
		slices.ContainsFunc(t.rows, func(r *row) bool { return slices.Contains(other.rows, r) })
}

func (a *advance) outwait(t *txn) {
	if t.behind == nil || t.behind.ended || !a.hasInterest(t.behind, t) {
		i := slices.IndexFunc(a.line, func(other *txn) bool { return a.hasInterest(other, t) })
		if i < 0 {
			t.behind = nil
			a.answer(t, Granted)
			return
		}
		t.behind = a.line[i]
	}
}
