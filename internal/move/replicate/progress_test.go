package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheEstimateCountsWhatIsWrittenMeanwhile(t *testing.T) {
	// Three minutes take one, which take 20 s, and so on: 90 s in all.
	require.InDelta(t, 60, timeToCatchUp(3*time.Minute, 30*time.Second, 0.5).Seconds(), 0.01)
	require.Positive(t, timeToCatchUp(time.Second, time.Minute, 0.5), "a relay that is losing ground")
}

func TestProgressCoversIndexesAndVerification(t *testing.T) {
	f := forecast{copy: 100, indexes: 50, verify: 50, unindexed: 50}
	require.InDelta(t, 0.5, f.done(1, 10), 0.001)
	f.shares, f.fitting = 2, 8 // the disk held the copy back
	require.InDelta(t, 2.0/3, f.done(1, 10), 0.001)
	f.unindexed, f.verified = 0, 10
	require.InDelta(t, 1, f.done(1, 10), 0.001)

	require.Zero(t, f.left(0.2), "no pace is known yet")
	f.since = f.since.Add(-time.Hour)
	require.InDelta(t, 2, f.left(0.2+0.8/3).Hours(), 0.1)
	f.restart()
	require.Zero(t, f.left(0.5))
}

func TestATableWithNoStatisticsIsSizedUpByItsCopy(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY) WITH (autovacuum_enabled = off)`, `SET LOCAL track_counts = off; INSERT INTO t SELECT generate_series(1, 200000)`)
	m.write(`SELECT pg_stat_reset_single_table_counters('t'::regclass)`)
	m.limit = 500
	m.install()
	m.run()
	m.await("an estimate", func() bool { p := m.stream.Progress(); return p.RowsTotal > 100_000 && 0 < p.Done && p.Done < 0.5 })
}
