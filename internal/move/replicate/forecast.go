package replicate

import (
	"context"
	"math"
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
		_, err = s.sizeUp(nil)
	}
	return err
}

// tableSize is by the source's statistics.
type tableSize struct {
	OID                  uint32
	Rows, Bytes, Indexes int64
}

// sizeUp tells the meter how large the tables are, and how far the copy is. It returns their rows, by the target's OIDs.
func (s *session) sizeUp(loads []*load) (map[uint32]int64, error) {
	tables, all, unfinished := s.schema.Load(), []uint32{}, map[uint32]bool{}
	for oid := range tables.bySource {
		all = append(all, oid)
	}
	for _, l := range loads {
		unfinished[l.Relation] = true
	}
	found, _ := s.from.pool.Query(s.ctx, `SELECT oid, greatest(reltuples::bigint, pg_stat_get_live_tuples(oid)),
		(relpages + coalesce((SELECT relpages FROM pg_class WHERE oid = c.reltoastrelid), 0)::bigint) * current_setting('block_size')::int,
		(SELECT count(*) FROM pg_index WHERE indrelid = c.oid AND indisvalid) FROM pg_class c WHERE oid = ANY ($1)`, all)
	sizes, err := pgx.CollectRows(found, pgx.RowToStructByPos[tableSize])
	if err != nil {
		return nil, err
	}
	var total, copied int64
	if err := s.to.pool.QueryRow(s.ctx, `SELECT coalesce(sum(rows), 0) FROM cleave.chunks JOIN cleave.loads USING (relation)
		WHERE group_id = $1 AND phase IN ('rows', 'indexes')`, s.group).Scan(&copied); err != nil {
		return nil, err
	}
	var whole forecast
	rows := map[uint32]int64{}
	for _, size := range sizes {
		oid, indexes := tables.bySource[size.OID].target.OID, indexEffort*float64(size.Rows*(size.Indexes+1))
		rows[oid], total = size.Rows, total+size.Rows
		whole.copy, whole.indexes = whole.copy+float64(size.Rows+size.Bytes/bytesPerCopy), whole.indexes+indexes
		whole.verify += float64(size.Rows + size.Bytes/bytesPerVerify)
		if unfinished[oid] {
			whole.unindexed += indexes
		} else {
			copied += size.Rows
		}
	}
	s.meter.setRows(copied, total, whole)
	return rows, nil
}

// unindexedSQL counts each table's indexes that are still to be built, and one more for its changed rows. Most of a build is writing, which has no helpers.
const unindexedSQL = `
	SELECT relation, sum(1 - coalesce(CASE WHEN p.phase ~ 'scanning table' THEN 0.3 * blocks_done / nullif(blocks_total, 0)
		WHEN p.phase ~ 'sorting' THEN 0.3 ELSE 0.4 + 0.6 * tuples_done / nullif(tuples_total, 0) END, 0))::float8
		+ CASE WHEN l.phase = 'indexes' THEN 0.5 ELSE 1 END
	FROM cleave.loads l JOIN pg_index ON indrelid = relation AND indisvalid AND (l.phase = 'new' OR NOT indisready)
	LEFT JOIN pg_stat_progress_create_index p ON index_relid = indexrelid AND datname = current_database()
	WHERE group_id = $1 GROUP BY relation, l.phase`

// watchIndexes keeps the meter's forecast up to date until stop is called.
func (s *session) watchIndexes(rows map[uint32]int64) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep.For(ctx, time.Second) {
			var relation uint32
			var indexes, left float64
			found, _ := s.to.pool.Query(s.ctx, unindexedSQL, s.group)
			_, err := pgx.ForEachRow(found, []any{&relation, &indexes}, func() error { left += indexEffort * indexes * float64(rows[relation]); return nil })
			if s.check(err) == nil {
				s.meter.foresee(func(f *forecast) { f.unindexed = min(left, f.indexes) })
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}
