package replicate

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
)

// A move's steps are weighed against each other in rows of no width to copy. journal/big-table.md has the measurements.
const (
	bytesPerCopy   = 150 // that count as one more row
	bytesPerVerify = 250 // likewise
	indexEffort    = 0.8 // of one row in one index, and of dealing with the rows that have changed
	limitedEase    = readsPerCopy / 2

	forecastAfter = 2 * time.Second
)

// forecast says how far the copy, its indexes and its verification have come together.
type forecast struct {
	copy, indexes, verify float64 // the effort of all the group's rows, of their indexes, and of comparing them
	unindexed             float64 // what is left of the second
	verified              int64   // rows

	shares, fitting float64 // sums, over the copy, of the chunks that the governor let run and that the cores had room for
	limited         bool    // by the operator, when rows were last copied

	since time.Time // the operator last changed the pace
	from  float64   // the part that was done then
}

// done is a part of the whole, given the part of the rows that are copied.
func (f *forecast) done(copied float64, rows int64) float64 {
	verified := min(float64(f.verified)/float64(max(rows, 1)), 1)
	done, all := f.verify*verified+f.indexes-f.unindexed, f.verify+f.indexes
	return (f.copy*copied + done/f.ease()) / max(f.copy+all/f.ease(), 1)
}

// ease is how much faster the later steps go. They write little, so whatever holds the copy back but the cores spares them in part.
func (f *forecast) ease() float64 {
	if f.limited {
		return limitedEase
	}
	return max(math.Sqrt(f.fitting/max(f.shares, leastShare)), 1)
}

// noteShare takes in one of the governor's windows.
func (m *meter) noteShare(share, fitting float64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.copied && m.step() == "" {
		m.forecast.shares, m.forecast.fitting = m.forecast.shares+share, m.forecast.fitting+fitting
	}
}

func (f *forecast) restart() { f.since = time.Time{} }

// left is zero while it is unknown.
func (f *forecast) left(done float64) time.Duration {
	if f.since.IsZero() || done < f.from {
		f.since, f.from = time.Now(), done
	}
	if elapsed := time.Since(f.since); elapsed > forecastAfter && done > f.from {
		return time.Duration(min(float64(elapsed)*(1-done)/(done-f.from), float64(1<<62)))
	}
	return 0
}

func (m *meter) foresee(change func(*forecast)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.forecast)
}

func (m *meter) addVerified(rows int64) { m.foresee(func(f *forecast) { f.verified += rows }) }

// beginVerifying measures the tables, unless this mover has just copied them.
func (s *session) beginVerifying() (err error) {
	var known bool
	s.meter.foresee(func(f *forecast) { known = f.copy > 0 && f.verified == 0 })
	if !known && s.schema.Load() != nil {
		_, err = s.sizeUp(s.meter.setRows)
	}
	return err
}

// tableSize is by the source's statistics.
type tableSize struct {
	OID                  uint32
	Rows, Bytes, Indexes int64
}

// copyOfTable has the rows that have been copied, and as many as all the pages would have at that rate.
type copyOfTable struct {
	relation    uint32
	rows, inAll int64
}

// isCopySQL leaves out the loads that are backlogs.
const isCopySQL = `(filenode <> 0 OR phase = 'new')`

// sizeUp tells the meter how large the tables are, and how far the copy is. It returns their rows, by the target's OIDs.
func (s *session) sizeUp(tell func(copied, total int64, whole forecast)) (map[uint32]int64, error) {
	tables := s.schema.Load()
	found, _ := s.from.pool.Query(s.ctx, `SELECT oid, greatest(reltuples::bigint, pg_stat_get_live_tuples(oid)),
		(relpages + coalesce((SELECT relpages FROM pg_class WHERE oid = c.reltoastrelid), 0)::bigint) * current_setting('block_size')::int,
		(SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND indisvalid) FROM pg_class c WHERE oid = ANY ($1)`, slices.Collect(maps.Keys(tables.bySource)))
	sizes, err := pgx.CollectRows(found, pgx.RowToStructByPos[tableSize])
	if err != nil {
		return nil, err
	}
	var total, copied int64
	var next copyOfTable
	unfinished := map[uint32]copyOfTable{}
	found, _ = s.to.pool.Query(s.ctx, `SELECT relation, coalesce(sum(rows), 0)::bigint, coalesce(sum(rows) * chunks / sum(units), 0)::bigint
		FROM (SELECT l.relation, chunks, rows, units FROM cleave.loads l LEFT JOIN cleave.chunks c ON c.relation = l.relation AND phase <> 'new'
			WHERE group_id = $1 AND `+isCopySQL+`) copies GROUP BY relation, chunks`, s.group)
	if _, err := pgx.ForEachRow(found, []any{&next.relation, &next.rows, &next.inAll}, func() error { unfinished[next.relation] = next; return nil }); err != nil {
		return nil, err
	}
	var whole forecast
	rows := map[uint32]int64{}
	for _, size := range sizes {
		oid := tables.bySource[size.OID].target.OID
		c, copying := unfinished[oid]
		if c.rows > size.Rows { // the statistics are old, or there are none
			size.Rows = c.inAll
		}
		indexes := indexEffort * float64(size.Rows*(size.Indexes+1))
		rows[oid], total = size.Rows, total+size.Rows
		whole.copy, whole.indexes = whole.copy+float64(size.Rows+size.Bytes/bytesPerCopy), whole.indexes+indexes
		whole.verify += float64(size.Rows + size.Bytes/bytesPerVerify)
		if copying {
			whole.unindexed, copied = whole.unindexed+indexes, copied+c.rows
		} else {
			copied += size.Rows
		}
	}
	tell(copied, total, whole)
	return rows, nil
}

// unfinishedSQL counts each table's indexes that are still to be built, how far its changed rows have been deleted, and the keys that are left to read again.
// Most of a build is writing, which has no helpers. It locks no table.
const unfinishedSQL = `
	WITH builds AS MATERIALIZED (SELECT * FROM pg_stat_progress_create_index WHERE datname = current_database())
	SELECT relation, phase, (
		SELECT coalesce(sum(1 - coalesce(CASE WHEN p.phase ~ 'scanning table' THEN 0.3 * blocks_done / nullif(blocks_total, 0)
			WHEN p.phase ~ 'sorting' THEN 0.3 ELSE 0.4 + 0.6 * tuples_done / nullif(tuples_total, 0) END, 0)), 0)::float8
		FROM pg_index LEFT JOIN builds p ON index_relid = indexrelid
		WHERE indrelid = relation AND indisvalid AND (l.phase = 'new' OR NOT indisready)),
		coalesce((SELECT least(pages[1]::float8 / chunks / chunk_pages, 1) FROM cleave.sweeps s WHERE s.relation = l.relation AND basis = 'stale rows ' || generation), 0),
		CASE WHEN phase = 'replay' THEN (SELECT coalesce(max(n) - min(n) + 1, 0) FROM cleave.missing m WHERE m.relation = l.relation) ELSE 0 END
	FROM cleave.loads l WHERE group_id = $1 AND ` + isCopySQL

// unfinished is a row of that.
type unfinished struct {
	Relation         uint32
	Phase            string
	Indexes, Deleted float64
	Missing          int64
}

// effort is what is left, in indexes. The changed rows count as one more: half for deleting them, and half for reading so many again.
func (u unfinished) effort(missingAtFirst int64) float64 {
	switch u.Phase {
	case phaseReplay:
		return 0.5 * float64(u.Missing) / float64(max(missingAtFirst, 1))
	case phaseIndexes:
		return u.Indexes + 0.5
	}
	return u.Indexes + 1 - 0.5*u.Deleted
}

// watchLoads keeps the meter's forecast up to date until stop is called.
func (s *session) watchLoads() (stop func(), err error) {
	rows, err := s.sizeUp(s.meter.setRows)
	if err != nil {
		return nil, err
	}
	atFirst := map[uint32]int64{}
	look := func() {
		found, _ := s.to.pool.Query(s.ctx, unfinishedSQL, s.group)
		all, err := pgx.CollectRows(found, pgx.RowToStructByPos[unfinished])
		if s.check(err) != nil {
			return
		}
		var left float64
		var missing int64
		for _, u := range all {
			atFirst[u.Relation] = max(atFirst[u.Relation], u.Missing)
			left, missing = left+indexEffort*u.effort(atFirst[u.Relation])*float64(rows[u.Relation]), missing+u.Missing
		}
		s.meter.foresee(func(f *forecast) { f.unindexed = min(left, f.indexes) })
		s.meter.noteLeft(ofRelay, missing)
	}
	look()
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep.For(ctx, time.Second) {
			if s.meter.isOutgrown() {
				if again, err := s.sizeUp(s.meter.resize); s.check(err) == nil {
					rows = again
				}
			}
			look()
		}
	})
	return func() { cancel(); watching.Wait(); look() }, nil
}
