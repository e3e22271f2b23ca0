package queue

import "slices"

// A borrower may try for the rows or the claims that its next statement is likely to want. That is answered at once, and can be undone.

// trial is what a transaction's last request has been granted, if that was a Try.
type trial struct {
	triedRows   []*row
	triedClaims []string
}

func (a *advance) try(t *txn) {
	switch {
	case !t.borrows || t.lost || t.handed != nil:
	case t.Want == Hold && !slices.ContainsFunc(t.rows, func(r *row) bool { return slices.Contains(t.held, r) || !a.mayBorrow(t, r) }):
		t.triedRows = t.rows
		a.grant(t)
		return
	case t.Want == Claim && !slices.ContainsFunc(t.Rows, a.wasClaimed):
		t.triedClaims = t.Rows
		a.claim(t)
		return
	}
	a.answer(t, Denied)
}

func (q *Queue) wasClaimed(name string) bool {
	_, taken := q.claims[name]
	return taken || q.released[0][name] || q.released[1][name]
}

// Undo gives back what a Try with this number has been granted, unless the transaction has asked for anything since.
func (q *Queue) Undo(id ID, try int) {
	t := q.txns[id]
	if t == nil || try == 0 || t.Try != try {
		return
	}
	for _, r := range t.triedRows {
		t.held, r.holders = without(t.held, r), without(r.holders, t)
	}
	for _, name := range t.triedClaims {
		t.claims = without(t.claims, name)
		delete(q.claims, name)
	}
	t.trial = trial{}
}

// noteBorrower is part of the survey.
func (a *advance) noteBorrower(t *txn) {
	if len(t.rows) == 0 || t.Further {
		return
	}
	r := t.rows[0]
	if t.Want == Hold {
		a.visit(r).borrowers++
	}
	if t.Likely != nil && (t.held != nil || a.visit(r).borrowers == 1) && a.now.Sub(r.taken) < agedAfter {
		a.nextUp = append(a.nextUp, t)
	}
}

// expectBorrowers briefly keeps new borrowers off the rows for which a longer line would then have to wait.
func (a *advance) expectBorrowers() {
	for _, t := range a.nextUp {
		for _, name := range t.Likely {
			if r := a.rows[name]; r != nil && a.visit(r).borrowers < a.visit(t.rows[0]).borrowers {
				r.expected = true
			}
		}
	}
}
