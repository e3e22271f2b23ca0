package deferral

import (
	"slices"
	"time"

	"cleave/internal/hot/batch"
	"cleave/internal/pg/sqlstate"
)

// A commit that its batch refuses gets 40001, and its client tries again. So unless other transactions were the cause, the next try must differ.

// unbatchedFor is how long the tables of a commit that has failed for no such cause are written the plain way, which gives the true answer.
const unbatchedFor = 30 * time.Second

// learnFromRefusal returns an error if the client is to get another than 40001.
func (d *Deferral) learnFromRefusal(code string) error {
	switch {
	case code == "" || slices.Contains([]string{"22", "23", "40", "P0"}, code[:2]): // it comes of values, which others have changed
	case code == sqlstate.InvalidPassword:
		failed := sqlstate.Errorf(code, "password authentication failed for user %q", d.Login.User)
		failed.Routine = "auth_failed" // as in the store's own, which ends the session
		return failed
	case code == batch.Redefined:
		for item := range d.pending {
			item.script.outdate()
		}
	default:
		for item := range d.pending {
			d.hot.unbatched.Add(item.table.Table, time.Now().Add(unbatchedFor))
		}
	}
	return nil
}

func (h *HotRows) isUnbatched(table string) bool {
	until, found := h.unbatched.Peek(table)
	return found && time.Now().Before(until)
}
