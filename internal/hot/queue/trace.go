package queue

import "time"

// Some who only lock a row cannot report that: a direct client, a background worker, and stored code that locks
// as it commits. Each leaves its id in the row's xmax, until the next lock. So all who lock a row for
// the queue tell it what they have found there, and what they have left.
//
// A foreign key's check leaves the same trace, and is no rival. So in a table that a key refers to, a stranger's id counts only
// if such an outsider may have drawn ids in the store since the row was last looked at. In any other it always does.

// Trace is what a lock has found of the locks before it. The zero Trace tells nothing.
type Trace struct {
	_         struct{} `cbor:",toarray"`
	Last      uint32   // who had the row's last lock, or 0 if nobody has had one since it was written
	Own       uint32   // who has it now
	Outsiders int64    // is another number once one may have been at work. It may be from before, if Last is no stranger.
}

// Follows says whether no rival can have locked the row since an earlier trace. Its own transaction may have checked a key.
func (t Trace) Follows(earlier Trace) bool {
	return t.Last == 0 || t.Last == earlier.Own || t.Outsiders != 0 && t.Outsiders == earlier.Outsiders
}

// Traced reports a holder's lock on a row.
func (q *Queue) Traced(now time.Time, name string, t Trace) {
	if r := q.rows[name]; r != nil {
		r.follow(t, r.version, now)
	}
}

// follow notes a trace, and returns false if a rival may have had the row, at some time before ended.
func (r *row) follow(t Trace, version uint32, ended time.Time) bool {
	if t.Own == 0 {
		return true
	}
	follows := t.Follows(r.trace)
	if !follows {
		if r.known && version == r.version {
			r.strike(ended)
		}
		r.overtake(nil)
	}
	r.trace = t
	return follows
}
