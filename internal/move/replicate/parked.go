package replicate

import (
	"cmp"
	"fmt"
	"iter"
	"math"

	"golang.org/x/sync/errgroup"
)

// A load's parked changes are used up in slices, each of which commits by itself.

const (
	// The pages of cleave.parked in a slice. A long one merges more of a hot row's keys, and reads in their order.
	longSlice   = 1 << 15
	mediumSlice = 1 << 13 // of keys whose rows are deleted, in parts that each read the whole slice
	shortSlice  = 1 << 10 // where DDL has been met
	keysInPage  = 130

	mostParts    = 32      // of a slice
	mostInTurn   = 1 << 20 // parked keys that the relay waits for
	mostHalvings = 8       // of a slice that DDL keeps interrupting
)

// parked describes one table's rows in cleave.parked.
type parked struct {
	entries, removals int64 // the second are a keyless table's deleted rows
	bytes             int64
	first, last       int64 // pages
}

func (s *session) measureParked(l *load) (p parked, err error) {
	err = s.to.pool.QueryRow(s.ctx, `SELECT count(*), count(*) FILTER (WHERE n < 0), coalesce(sum(octet_length(key) + $2), 0),
		coalesce((min(ctid)::text::point)[0], 0)::bigint, coalesce((max(ctid)::text::point)[0], -1)::bigint
		FROM cleave.parked WHERE relation = $1`, l.Relation, parkedBytes).Scan(&p.entries, &p.removals, &p.bytes, &p.first, &p.last)
	return p, err
}

// bytesIn is those of a slice of so many pages.
func (p parked) bytesIn(pages int64) int64 { return p.bytes / max((p.last-p.first)/pages, 1) }

// slicesOf yields the condition for each slice of so many pages, and tells the meter what is left.
// The cast keeps the planner from the index, by which each would read all of the table's keys.
func (s *session) slicesOf(p parked, l *load, pages int64) iter.Seq[string] {
	return func(yield func(string) bool) {
		defer s.meter.noteLeft(l.Relation, 0)
		for page := p.first; page <= p.last; page += pages {
			s.meter.noteLeft(l.Relation, p.entries*(p.last+1-page)/(p.last+1-p.first))
			if !yield(fmt.Sprintf(`relation::bigint = %d AND ctid >= '(%d,0)' AND ctid < '(%d,0)'`, l.Relation, page, page+pages)) {
				return
			}
		}
	}
}

// slicePages shortens a slice where DDL has been met.
func (s *session) slicePages(l *load, usual int64) int64 {
	if restarts := s.meter.restartsOf(l.Relation); restarts > 0 || l.isBacklog() {
		return shortSlice >> min(restarts, mostHalvings)
	}
	return usual
}

// settleMost uses up what is parked, so that the relay waits only for the rest. It goes in rounds, for as long as those shrink. Once one that
// has taken its turns does not, the next go at full width: beyond the target's memory one worker would be no faster than the writers.
func (s *session) settleMost(t *table, l *load) error {
	if t.keyless() {
		if t = s.latest(t); t.Constrained {
			return s.tallyRest(t, l, true)
		}
		return s.tallyAll(t, l, true)
	}
	hurried := l.isBacklog()
	for before := int64(math.MaxInt64); ; {
		p, err := s.measureParked(l)
		stuck := p.entries > before/2
		if err != nil || p.entries < smallBatch || stuck && hurried && p.entries < mostInTurn {
			return err
		}
		before, hurried = p.entries, hurried || stuck
		pages := s.slicePages(l, mediumSlice)
		for which := range s.slicesOf(p, l, pages) {
			c, parts := cost{spared: hurried || s.targetIsFree()}, min(p.entries, pages*keysInPage)/maxPieceKeys+1
			if parts = min(parts, mostParts); c.spared {
				parts = min(parts, int64(s.options.Workers))
			}
			c.bytes = p.bytesIn(pages) / parts
			if err := s.settleSlice(t, l, c, which, parts); err != nil {
				return err
			}
		}
	}
}

// settleSlice deletes the rows of a slice's keys. No key belongs to two of its parts.
func (s *session) settleSlice(t *table, l *load, c cost, which string, parts int64) error {
	all, failed := errgroup.WithContext(s.ctx)
	all.SetLimit(s.options.Workers)
	for part := int64(0); part < parts && failed.Err() == nil; part++ {
		all.Go(func() error {
			return s.slice(t, l, c, func(t *table) string {
				return l.openIndexed(t) + t.settleSome(fmt.Sprintf(`%s AND (hashtext(key) & 65535) %% %d = %d`, which, parts, part))
			})
		})
	}
	err := cmp.Or(all.Wait(), s.ctx.Err())
	s.options.at("backlog/slice")
	return err
}

// tallyAll uses up a keyless table's parked changes. Each slice may be of another version of the table, which a unique index could refuse.
//
// Before the indexes are built a row may be added ahead of any other change, and that takes no scan. So where few changes could cancel each
// other out, the new rows go first, by pages. Otherwise the changes are sliced by the rows' hashes, in the layout of each slice's time, and each scans the table.
func (s *session) tallyAll(t *table, l *load, indexed bool) error {
	p, err := s.measureParked(l)
	if err == nil && !indexed && p.entries >= smallBatch && p.removals < p.entries/10 {
		pages := min(s.slicePages(l, shortSlice), max(s.options.chunkBytes>>13, 1))
		for which := range s.slicesOf(p, l, pages) {
			if err := s.tallySlice(t, l, indexed, p.bytesIn(pages), func(*table) string { return which + ` AND n > 0` }); err != nil {
				return err
			}
		}
		p, err = s.measureParked(l)
	}
	defer s.meter.noteLeft(l.Relation, 0)
	for parts, part := p.entries/s.options.mostTallied+1, int64(1); part < parts && err == nil; part++ {
		s.meter.noteLeft(l.Relation, p.entries/parts*(parts-part+1))
		err = s.tallySlice(t, l, indexed, p.bytes/parts, func(t *table) string {
			return fmt.Sprintf(`relation = %d AND (SELECT abs(hash_array(%s)::bigint) FROM (SELECT key::text[] AS f OFFSET 0) c) %% %d = %d`,
				l.Relation, t.parkedImage(), parts, part)
		})
	}
	if err != nil {
		return err
	}
	return s.tallyRest(t, l, indexed)
}

func (s *session) tallySlice(t *table, l *load, indexed bool, bytes int64, which func(*table) string) error {
	err := s.slice(t, l, cost{bytes: bytes, spared: s.targetIsFree()}, func(t *table) string { return l.open(t, indexed) + s.inserting(t, t.settleSome(which(t))) })
	if err == nil {
		s.options.at("backlog/slice")
	}
	return err
}

// tallyRest brings a keyless table to one version, by one statement.
func (s *session) tallyRest(t *table, l *load, indexed bool) error {
	p, err := s.measureParked(l)
	if err != nil || p.entries == 0 {
		return err
	}
	return s.slice(t, l, cost{bytes: p.bytes, spared: p.entries < smallBatch, whole: true}, func(t *table) string { return l.open(t, indexed) + s.inserting(t, t.settle()) })
}
