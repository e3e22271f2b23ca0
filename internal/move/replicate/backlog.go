package replicate

import (
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
)

// A batch has one position, at its end, so DDL that fails it undoes all its work. One that has lost too much time that way, or is very large, only parks its
// keys, which needs no table. Its tables are then where a copy is once its rows are in: the backfill deletes the stale rows, and the relay
// reads them again. Both go in slices that commit by themselves, and the tables' loads keep verifications and flips out until the last.

const (
	// The pages of cleave.parked in a slice, at about 130 keys each. A long one merges more of a hot row's keys, and reads in their order.
	longSlice  = 1 << 15
	shortSlice = 1 << 10 // where DDL has been met

	// Windows that are merged as one, in about 200 MB. A key is deleted and read again for each that has it.
	backlogWindows = 5

	mostInTurn   = 1 << 20 // parked keys that the relay waits for
	backlogKeys  = 50_000  // that one batch reads again
	mostHalvings = 8       // of a slice that DDL keeps interrupting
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

// replayWidth is how many workers' worth of keys a batch reads again. A copy gives way to clients, but the relay has to keep up with them.
func (s *session) replayWidth() int {
	if s.backlogs() > 0 {
		return s.options.Workers
	}
	return s.throttle.width()
}

// replayBudget is that, in keys. The first few are a moment's work, and the operator's limit holds for the rest.
func (s *session) replayBudget() int {
	keys := replayKeys
	if s.backlogs() > 0 {
		keys = backlogKeys
	}
	keys = max(keys*s.replayWidth()/s.options.Workers>>s.setbacks.halvings, 1)
	if s.replayed <= replayKeys {
		return keys
	}
	return s.throttle.allows(keys)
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

// settleMost uses up what is parked, so that the relay waits only for the rest. Beyond the target's memory each key costs
// reads of the disk, and one worker would be no faster than the writers. So it goes in parallel rounds, for as long as those shrink.
func (s *session) settleMost(t *table, l *load) error {
	if t.keyless() {
		if t = s.latest(t); !t.Constrained {
			if err := s.tallyMost(t, l, l.openIndexed(t)); err != nil {
				return err
			}
		}
		return s.writeStep(l, l.openIndexed(t)+s.inserting(t, t.settle(true)))
	}
	for before := math.MaxInt; ; {
		var parked int
		var first, last int64
		if err := s.to.pool.QueryRow(s.ctx, `SELECT count(*), coalesce((min(ctid)::text::point)[0], 0)::bigint, coalesce((max(ctid)::text::point)[0], 0)::bigint
			FROM cleave.parked WHERE relation = $1`, l.Relation).Scan(&parked, &first, &last); err != nil {
			return err
		} else if parked < smallBatch || parked > before/2 && parked < mostInTurn {
			return nil
		}
		pages := int64(longSlice)
		if restarts := s.meter.restartsOf(l.Relation); restarts > 0 || l.isBacklog() {
			pages = shortSlice >> min(restarts, mostHalvings)
		}
		for page := first; page <= last; page += pages {
			if s.holds(l) {
				return errPaused
			}
			if err := s.settleSlice(s.latest(t), l, page, page+pages, min(parked/maxPieceKeys+1, s.options.Workers)); err != nil {
				return err
			}
			s.meter.noteStep(l.Relation, "", 0, nil)
		}
		before = parked
	}
}

// tallyMost uses up most of a keyless table's parked changes, if they are too many for one statement. Those of equal rows cancel each other out,
// so they are sliced by the rows' hashes. Each slice may be of another version of the table, which a unique index could refuse.
func (s *session) tallyMost(t *table, l *load, opening string) error {
	var parked int64
	if err := s.to.pool.QueryRow(s.ctx, `SELECT count(*) FROM cleave.parked WHERE relation = $1`, l.Relation).Scan(&parked); err != nil {
		return err
	}
	for parts, part := parked/s.options.mostTallied+1, int64(1); part < parts; part++ {
		which := fmt.Sprintf(`relation = %d AND (SELECT abs(hash_array(%s)::bigint) FROM (SELECT key::text[] AS f OFFSET 0) c) %% %d = %d`, l.Relation, t.parkedImage(), parts, part)
		if err := s.writeStep(l, opening+s.inserting(t, t.settleSome(false, which))); err != nil {
			return err
		}
		s.options.at("backlog/slice")
	}
	return nil
}

// settleSlice uses up the table's keys in some pages of cleave.parked. No key belongs to two of its parts.
// The cast keeps the planner from the index, by which each would read all of the table's keys.
func (s *session) settleSlice(t *table, l *load, from, to int64, parts int) error {
	var all errgroup.Group
	for part := range parts {
		which := fmt.Sprintf(`relation::bigint = %d AND ctid >= '(%d,0)' AND ctid < '(%d,0)' AND (hashtext(key) & 65535) %% %d = %d`, l.Relation, from, to, parts, part)
		all.Go(func() error { return s.check(s.writeYielding(l.Relation, l.openIndexed(t)+t.settleSome(true, which))) })
	}
	err := all.Wait()
	s.options.at("backlog/slice")
	return err
}
