package replicate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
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

// A scan would otherwise write and log each page again.
func TestPagesAreFrozenAsTheyAreCopied(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY) WITH (autovacuum_enabled = off)`, `INSERT INTO t SELECT generate_series(1, 50000)`)
	m.follow()
	require.Positive(t, m.number(m.follower.app, `SELECT pg_relation_size('t', 'vm')`))
}

// Autovacuum of a large table takes hours.
func TestAnIndexBuildDoesNotWaitForAutovacuum(t *testing.T) {
	t.Parallel()
	m := newMoveOn(t, startServer(t), pgtest.Start(t, append([]string{"autovacuum_naptime=1"}, serverSettings...)...).DSN,
		`CREATE TABLE t (id int PRIMARY KEY) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10)`,
		`INSERT INTO t SELECT generate_series(1, 50000)`)
	m.options.chunkBytes = 0
	reach, resume := m.stallAt("backfill/rows-copied")
	m.install()
	m.run()
	reach()
	m.await("autovacuum", func() bool {
		return m.number(m.follower.app, `SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 't'::regclass AND backend_type = 'autovacuum worker'`) > 0
	})
	resume()
	m.requireSame()
}

// gatedSchema has an index whose build waits while the follower has (1, 1) locked.
const gatedSchema = `CREATE FUNCTION gate(i int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1, 1); RETURN i; END $$;
	CREATE TABLE t (id int PRIMARY KEY); CREATE INDEX ON t (gate(id))`

// holdBuild starts a copy, and returns once its large index is being built.
func holdBuild(t *testing.T) (m *move, builder func() string, release func()) {
	m = newMove(t, gatedSchema, `INSERT INTO t SELECT generate_series(1, 10000)`)
	gate := pgtest.Connect(t, m.follower.dsn)
	m.exec(gate, `SELECT pg_advisory_lock(1, 1)`)
	m.install()
	m.run()
	builder = func() string {
		return m.strings(gate, `SELECT concat(min(pid)) FROM pg_locks WHERE locktype = 'advisory' AND classid = 1 AND NOT granted`)[0]
	}
	m.await("the build", func() bool { return builder() != "" })
	return m, builder, func() { m.exec(gate, `SELECT pg_advisory_unlock(1, 1)`) }
}

func TestAnIndexBuildOutlastsTheLossOfTheSource(t *testing.T) {
	m, builder, release := holdBuild(t)
	term := func() float64 { return m.number(m.follower.app, `SELECT term FROM cleave.streams`) }
	was, first := builder(), term()
	m.write(`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'cleave stream 1'`)
	m.await("a new term", func() bool { return term() != first })
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	require.Equal(t, was, builder())
	release()
	m.requireSame()
}

func TestAPauseEndsAnIndexBuild(t *testing.T) {
	m, builder, release := holdBuild(t)
	m.stream.SetPaused(true)
	m.await("the build's end", func() bool { return builder() == "" })
	release()
	m.stream.SetPaused(false)
	m.requireSame()
}

func TestALimitHoldsForReadingRowsAgainAndForVerifying(t *testing.T) {
	const rows, limit = 3 * replayKeys, replayKeys
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY, v int)`, fmt.Sprintf(`INSERT INTO t SELECT generate_series(1, %d)`, rows))
	reach, resume := m.stallAt("backfill/indexed")
	m.install()
	m.run()
	reach()
	m.write(`UPDATE t SET v = 1`)
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	m.stream.SetLimit(1)
	resume()
	m.await("the limit to hold the relay back", func() bool { return m.stream.throttle.allows(1) == 0 })
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	require.Less(t, m.number(m.inside(m.follower), `SELECT count(*) FROM t`), 2.0*replayKeys)
	m.stream.SetLimit(0)
	m.drain()
	m.stream.SetLimit(limit / readsPerCopy)
	require.Greater(t, seconds(func() { require.Zero(t, m.verify(false).Differing) }), float64(rows/limit-1))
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

func TestIndexesAreBuiltInAServerWithNoWorkerProcesses(t *testing.T) {
	t.Parallel()
	target := pgtest.Start(t, "fsync=off", "max_worker_processes=0").DSN
	m := newMoveOn(t, newDatabase(t, target), newDatabase(t, target), `CREATE TABLE t (k int PRIMARY KEY)`, `INSERT INTO t VALUES (1)`)
	m.follow()
	m.requireSame()
}
