package replicate

import (
	"fmt"
	"time"

	"cleave/internal/pg/sqlstate"
)

// A batch has one position, at its end, so DDL that fails it undoes all its work. One that has lost too much time that way, or is very large, only parks its
// keys, which needs no table. Its tables are then where a copy is once its rows are in: the backfill deletes the stale rows, and the relay
// reads them again. Both go in slices that commit by themselves, and the tables' loads keep verifications and flips out until the last.

const (
	// Windows that are merged as one, in about 200 MB. A key is deleted and read again for each that has it.
	backlogWindows = 5
)

var errBacklog = sqlstate.Errorf(sqlstate.Retry, "the relay is working off a backlog")

// isBacklog says that the load copies no rows.
func (l *load) isBacklog() bool { return l.Filenode == 0 && l.Phase != phaseNew }

const hasBacklogSQL = `EXISTS (SELECT FROM cleave.loads WHERE group_id = $1 AND filenode = 0 AND phase <> '` + phaseNew + `')`

// backlogs counts the loads that are.
func (s *session) backlogs() (n int) {
	for _, l := range s.loads {
		if l.isBacklog() {
			n++
		}
	}
	return n
}

// requireRoomToPark keeps a very large backlog in the owner's outbox, which has a cap, until the target can take it.
func (b *batch) requireRoomToPark() error {
	if b.entries <= b.options.mostEntries {
		return nil
	}
	bytes := b.entries * parkedBytes
	if fits, err := b.hasRoom(bytes); err != nil || fits {
		return err
	}
	b.parked.Store(bytes)
	return errBacklog
}

// setbacks is what DDL has cost the latest batches.
type setbacks struct {
	lost     time.Duration // since the last one that committed
	halvings int           // of the keys that one reads again
}

func (s *setbacks) note(took time.Duration, err error) {
	if err == nil {
		s.lost, s.halvings = 0, max(s.halvings-1, 0)
	} else if passing(err) {
		s.lost, s.halvings = s.lost+took, min(s.halvings+1, mostHalvings)
	}
}

// parkAsBacklog parks a piece of a table that was taking changes.
func (b *batch) parkAsBacklog(p piece) error {
	if t := p.table; !b.backlogged[t] {
		b.backlogged[t], b.loadsMoved = true, true
		fmt.Fprintf(&b.ending, `SELECT cleave.begin_backlog(%d); `, t.target.OID)
	}
	return b.park(p)
}
