package replicate

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// Each round moves unique values between rows whose changes end up in different slices.
func (m *move) pileUp(from, to int) {
	m.stream.SetPaused(true)
	m.write(fmt.Sprintf(`INSERT INTO stock SELECT i, 1, 'sku' || i FROM generate_series(%d, %d) i`, from, to),
		`UPDATE stock SET sku = 'was ' || sku`, fmt.Sprintf(`UPDATE stock SET sku = 'sku' || (%d - id)`, to),
		`DELETE FROM stock WHERE id % 7 = 0`, `UPDATE history SET delta = delta + 1 WHERE id % 2 = 0`)
}

// interrupt has a migration fail the next batch that writes a row.
func (m *move) interrupt(column string) {
	reach, resume := m.stallAt("relay/piece")
	m.stream.SetPaused(false)
	reach()
	m.alterAtOnce(`ALTER TABLE stock ADD ` + column + ` int`)
	resume()
}

func (m *move) alterAtOnce(ddl string) {
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(p.app, `BEGIN; `+pastGuards+ddl+`; SELECT cleave.reconcile(); COMMIT`)
	}
}

func (m *move) isProved() bool {
	return m.strings(m.system(m.follower), `SELECT cleave.is_proved(1)::text`)[0] == "true"
}

func TestABacklogKeepsItsPlaceThroughDDLAndANewMover(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.mayLose = time.Nanosecond
	m.follow()
	m.requireSame()
	require.True(t, m.isProved())
	m.pileUp(5001, 60_000)
	reach, resume := m.stallAt("backlog/slice")
	m.interrupt("a")
	reach()

	progress := m.stream.Progress()
	require.True(t, progress.Backlog && progress.Copied)
	require.False(t, m.isProved(), "a follower that lacks rows may not take over")
	brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, m.stream.Drain(brief), context.DeadlineExceeded)
	require.Greater(t, m.stream.Progress().Lag, 300*time.Millisecond)

	// From here on a migration fails every other batch, and none that has committed may be undone.
	missing := func() string { return m.strings(m.system(m.follower), `SELECT count(*)::text FROM cleave.missing`)[0] }
	reach, resumeBatch := m.stallAt("relay/piece")
	resume()
	reach()
	before := missing()
	m.alterAtOnce(`ALTER TABLE stock ADD b int`)
	resumeBatch()
	m.await("a slice", func() bool { return missing() != before })
	_ = m.stop()
	m.run()
	stop := m.churn()
	m.drain()
	stop()
	m.requireSame()
	m.flip()
	m.requireSame()
}

func TestABacklogDrainsThoughDDLFailsEveryBatchThatWritesItsRows(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.mayLose = time.Nanosecond
	m.follow()
	m.pileUp(5001, 20_000)
	position := func() string { return m.strings(m.system(m.follower), `SELECT applied::text FROM cleave.streams`)[0] }
	before := position()
	locker := pgtest.Connect(t, m.owner.dsn)
	m.exec(locker, `BEGIN; LOCK stock`)
	m.stream.SetPaused(false)
	m.await("a new position", func() bool { return position() != before })
	m.await("news of the restarts", func() bool { return m.stream.Progress().Restarts != "" })
	m.exec(locker, `COMMIT`)

	m.pileUp(20_001, 30_000) // a second backlog, on top of the first
	m.interrupt("a")
	m.requireSame()
	m.await("the end of the restarts", func() bool { return m.stream.Progress().Restarts == "" })
}

// The table with no key would show an entry that was parked twice, or not at all.
func TestALargeBacklogHoldsNoSnapshotOfTheOwner(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.mostEntries = 5000
	m.follow()
	m.stream.SetPaused(true)
	open := pgtest.Connect(t, m.owner.dsn)
	m.exec(open, `BEGIN; INSERT INTO history VALUES (-1)`)
	m.pileUp(5001, 10_000)
	reach, resume := m.stallAt("relay/outbox-read")
	m.stream.SetPaused(false)
	reach()
	id := m.strings(open, `SELECT txid_current()::text`)[0]
	m.exec(open, `COMMIT`)
	m.write(`INSERT INTO history VALUES (-2)`)
	reach, resumeNext := m.stallAt("relay/outbox-read")
	resume()
	reach()
	require.Zero(t, m.number(m.system(m.owner),
		`SELECT count(*) FROM pg_stat_activity WHERE application_name = 'cleave stream 1' AND backend_xmin::text::bigint <= `+id))
	resumeNext()
	m.requireSame()
}

func TestALockOnATableWithNoChangesHoldsNoBatchUp(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.mayLose = time.Nanosecond
	m.follow()
	m.pileUp(5001, 10_000)
	m.interrupt("a")
	m.requireSame()
	m.exec(pgtest.Connect(t, m.owner.dsn), `BEGIN; `+pastGuards+`ALTER TABLE stock ADD undone int; ROLLBACK`)
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(m.inside(p), `BEGIN; LOCK stock`)
	}
	_ = m.stop()
	m.write(`INSERT INTO history VALUES (1)`)
	m.run() // which must read the tables' layouts
	m.drain()
}

func TestOnlyWhatHoldsOthersUpCancelsABuild(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	const size = `SELECT pg_relation_size('stock_pkey')`
	for _, c := range []struct {
		waiter, behind string
		yields         bool
	}{
		{size, "", false},
		{`VACUUM stock`, "", false},
		{`analyze`, "", false},
		{`BEGIN; LOCK history IN ACCESS SHARE MODE; ` + size + `; COMMIT`, "", false},
		{`BEGIN; LOCK history IN ACCESS SHARE MODE; ` + size + `; COMMIT`, `BEGIN; LOCK history; COMMIT`, true},
		{`BEGIN; ` + pastGuards + size + `; COMMIT`, "", true},
		{`BEGIN; LOCK stock; COMMIT`, "", true},
		{`BEGIN; LOCK stock IN SHARE UPDATE EXCLUSIVE MODE; COMMIT`, "", true},
	} {
		builder, watcher := m.inside(m.owner), m.system(m.owner)
		m.exec(builder, `BEGIN; REINDEX INDEX stock_pkey`)
		done := make(chan error, 2)
		waiting := 0
		for _, sql := range []string{c.waiter, c.behind} {
			if sql == "" {
				continue
			}
			conn := pgtest.Connect(t, m.owner.dsn)
			go func() { done <- exec(t.Context(), conn, sql) }()
			waiting++
			require.Eventually(t, func() bool {
				return m.strings(watcher, `SELECT count(*)::text FROM pg_stat_activity WHERE wait_event = 'relation' AND backend_type = 'client backend'`)[0] == fmt.Sprint(waiting)
			}, patience, 5*time.Millisecond, sql)
		}
		require.Equal(t, fmt.Sprint(c.yields), m.strings(watcher, fmt.Sprintf(`SELECT cleave.yield_to_ddl(%d)::text`, builder.PgConn().PID()))[0], "%+v", c)
		hangUp(builder)
		for range waiting {
			require.NoError(t, <-done)
		}
	}
}

// Writes go on between the slices, which therefore bring their rows to different versions.
func TestAKeylessTableIsSettledInSlices(t *testing.T) {
	for _, point := range []string{"backfill/chunk-read", "backfill/indexed"} {
		t.Run(point, func(t *testing.T) {
			m := newMove(t, `CREATE TABLE t (a int, b int); CREATE INDEX ON t (a)`, `INSERT INTO t SELECT i % 500, 0 FROM generate_series(1, 1000) i`)
			m.options.mostTallied = 300
			reach, resume := m.stallAt(point)
			m.install()
			m.run()
			reach()
			m.write(`UPDATE t SET b = 1`, `INSERT INTO t SELECT i, 2 FROM generate_series(1, 500) i`, `DELETE FROM t WHERE a % 3 = 0`)
			require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
			reach, resumeSlices := m.stallAt("backlog/slice")
			resume()
			reach()
			m.write(`UPDATE t SET b = b + 1 WHERE a % 2 = 0`)
			require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
			resumeSlices()
			m.requireSame()
		})
	}
}

func TestAPauseHoldsABacklogUntilADrainWaitsForIt(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.mostEntries = 5000
	m.follow()
	m.pileUp(5001, 10_000)
	reach, resume := m.stallAt("relay/outbox-read")
	m.stream.SetPaused(false)
	reach()
	m.stream.SetPaused(true)
	resume()
	m.await("the backlog", func() bool { return m.stream.Progress().Backlog })
	conn := m.system(m.follower)
	for range 10 {
		time.Sleep(batchEvery / 2)
		require.Zero(t, m.number(conn, `SELECT count(*) FROM cleave.missing`))
	}
	m.requireSame()
}
