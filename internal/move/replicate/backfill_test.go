package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	stockSchema = `
		CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, sku text UNIQUE);
		CREATE INDEX ON stock (qty);
		CREATE TABLE history (id int, delta int, at timestamp)`
	stockRows = `
		INSERT INTO stock SELECT i, 100, 'sku' || i FROM generate_series(1, 5000) i;
		INSERT INTO history SELECT i % 100, 1, '2020-01-01' FROM generate_series(1, 5000) i`
)

// Each write lands at each dangerous moment of the copy, and the relay takes it before the copy goes on.
func TestACopiedRowNeverBeatsANewerWrite(t *testing.T) {
	t.Parallel()
	for _, point := range []string{"backfill/chunk-snapshot", "backfill/chunk-read", "backfill/rows-copied", "backfill/indexed"} {
		for name, write := range map[string]string{
			"update": `UPDATE stock SET qty = 3 WHERE id % 7 = 0; UPDATE history SET delta = 2 WHERE id % 7 = 0`,
			"delete": `DELETE FROM stock WHERE id % 7 = 0; DELETE FROM history WHERE ctid IN (SELECT ctid FROM history WHERE id % 7 = 0 LIMIT 600)`,
			"reuse a unique value": `DELETE FROM stock WHERE id % 7 = 0; INSERT INTO history SELECT * FROM history WHERE id = 1;
				INSERT INTO stock SELECT -i, 1, 'sku' || i FROM generate_series(7, 5000, 7) i`,
		} {
			t.Run(point+"/"+name, func(t *testing.T) {
				m := newMove(t, stockSchema, stockRows)
				reach, resume := m.stallAt(point)
				m.install()
				m.run()
				reach()
				m.write(write)
				require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
				resume()
				m.requireSame()
				m.flip()
				m.write(`UPDATE stock SET qty = qty + 1`, `DELETE FROM history WHERE id = 5`, `INSERT INTO history VALUES (NULL), (NULL)`)
				m.requireSame()
			})
		}
	}
}

func TestACopyEndsWithStatistics(t *testing.T) {
	m := newMove(t, stockSchema+daysSchema, stockRows+daysRows)
	m.follow()
	conn := m.inside(m.follower)
	m.await("the statistics", func() bool {
		return m.number(conn, `SELECT count(DISTINCT tablename) FROM pg_stats WHERE tablename IN ('day1', 'days', 'history', 'stock')`) == 4
	})
}

// The table has no statistics, and the limit changes in mid-copy. The copy may be ahead by a second's worth, and no more.
func TestALimitOnRowsHoldsFromTheFirstChunk(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY) WITH (autovacuum_enabled = off)`,
		`SET LOCAL track_counts = off; INSERT INTO t SELECT generate_series(1, 200000)`)
	m.options.chunkBytes, m.limit = 0, 20000
	m.install()
	copied := func() float64 { return m.number(m.follower.app, `SELECT coalesce(sum(rows), 0) FROM cleave.chunks`) }
	holds := func(limit, ahead, rows float64, begin func()) {
		start := time.Now()
		begin()
		from := copied()
		m.await("some rows", func() bool {
			done := copied() - from
			require.LessOrEqual(t, done, ahead+limit*time.Since(start).Seconds())
			return done > ahead+rows
		})
	}
	holds(20000, 20000, 10000, func() { m.run() })
	m.stream.SetPaused(true)
	m.await("the chunks under way", m.stream.throttle.idle)
	holds(500, 500, 500, func() { m.stream.SetLimit(500); m.stream.SetPaused(false) })
	m.stream.SetLimit(0)
	m.requireSame()
}
