package pool

import (
	"sync"
	"time"

	"cleave/internal/pg/auth"
	"cleave/internal/store"
)

// A transaction keeps its first store's slot while it works in a second. So a store that is full or slow could take all of another's slots. Once it
// has half of its own lent to such transactions, those that begin with the same table as they did wait for their first in a line of their own.

const (
	onwardGroup = -1              // names that line, which leaves a quarter of the slots to the others
	onwardFor   = 3 * time.Second // after the last of them
)

// onward has the time until which a table's transactions are expected to go on to such a store.
type onward struct{ until sync.Map }

func (o *onward) note(table uint32) { o.until.Store(table, time.Now().Add(onwardFor)) }

func (o *onward) expects(table uint32) bool {
	noted, _ := o.until.Load(table)
	until, ok := noted.(time.Time)
	if ok && time.Now().After(until) {
		o.until.CompareAndDelete(table, noted)
		return false
	}
	return ok
}

// NoteJoining comes before a transaction that has a connection gets one to another store.
func (ps *Pools) NoteJoining(has *Conn, s *store.Store, login auth.Login) {
	if ps.pool(key{store: s, user: login.User, id: login.ID}).isCrowded() {
		has.home.onward.note(has.firstTable)
	}
}

func (p *pool) isCrowded() bool {
	joining := p.budget.slots[Joining]
	n, room := joining.lent(p)
	return !room || n > joining.perRole/2
}

// lineToStart says which line a transaction waits in for its first connection.
func (p *pool) lineToStart(work Work) claimant {
	if p.onward.expects(work.Table) {
		return claimant{p, onwardGroup}
	}
	return claimant{p, work.Group}
}
