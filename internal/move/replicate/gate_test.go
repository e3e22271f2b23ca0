package replicate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/pgtest"
)

// changeInTheCopy starts a move, and has the relay park some writes once the rows are in. The copy goes on at resume.
func (m *move) changeInTheCopy(point string, writes ...string) (resume func()) {
	reach, resume := m.stallAt(point)
	m.install()
	m.run()
	reach()
	m.write(writes...)
	require.ErrorIs(m.t, m.stream.Drain(m.t.Context()), ErrCopying)
	return resume
}

func (m *move) rowsInFollower(where string) float64 {
	conn := m.inside(m.follower)
	defer hangUp(conn)
	return m.number(conn, `SELECT count(*) FROM t WHERE `+where)
}

const (
	changedSchema = `CREATE TABLE t (id int PRIMARY KEY, v int, sku text UNIQUE)`
	changedRows   = `INSERT INTO t SELECT i, 0, 'sku' || i FROM generate_series(1, 20000) i`
	evenRowsSwap  = `UPDATE t SET sku = 'was ' || sku WHERE id % 2 = 0; UPDATE t SET v = 1, sku = 'sku' || (20002 - id) WHERE id % 2 = 0`
)

func TestDeletingChangedRowsObeysAPauseAndKeepsItsPlace(t *testing.T) {
	m := newMove(t, changedSchema, changedRows)
	m.options.chunkBytes = 16 << 10
	resume := m.changeInTheCopy("backfill/rows-copied", evenRowsSwap)
	reach, resumeDeleting := m.stallAt("backfill/stale-marked")
	resume()
	reach()
	left := m.rowsInFollower(`id % 2 = 0`)
	require.True(t, 0 < left && left < 10000, "%v stale rows are left", left)
	m.stream.SetPaused(true)
	resumeDeleting()
	time.Sleep(3 * batchEvery)
	require.InDelta(t, left, m.rowsInFollower(`id % 2 = 0`), 0)

	m.write(`UPDATE t SET v = 2 WHERE id % 1000 = 1`) // in pages that have been passed, too
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	mark := func() float64 { return m.number(m.follower.app, `SELECT pages[1] FROM cleave.sweeps`) }
	before := mark()
	_ = m.stop()
	reach, resumeDeleting = m.stallAt("backfill/stale-marked")
	m.run()
	reach()
	require.Greater(t, mark(), before)
	resumeDeleting()
	m.requireSame()
}

func TestAMigrationDoesNotMeetRowsThatAreYetToBeDeleted(t *testing.T) {
	m := newMove(t, changedSchema, changedRows)
	resume := m.changeInTheCopy("backfill/rows-copied", `UPDATE t SET v = 1`)
	reach, resumeDeleting := m.stallAt("backfill/stale-marked")
	resume()
	reach()
	require.Positive(t, m.rowsInFollower(`v = 0`))
	require.NoError(t, CatchUp(t.Context(), 1, []string{"public.t"}, m.owner.Store, m.follower.Store, time.Now().Add(patience)))
	require.Zero(t, m.rowsInFollower(`v = 0`))
	m.alterAtOnce(`ALTER TABLE t ADD CHECK (v = 1), ADD note text`)
	resumeDeleting()
	m.requireSame()
}

func TestChangedRowsAreDeletedInRounds(t *testing.T) {
	for name, schema := range map[string]string{
		"an integer":    changedSchema,
		"two columns":   `CREATE TABLE t (id int, v int, sku text UNIQUE, part numeric DEFAULT 1.0, PRIMARY KEY (id, part))`,
		"its own check": changedSchema + `; CREATE FUNCTION fits(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END'; ALTER TABLE t ADD CHECK (fits(v))`,
	} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, schema, changedRows)
			m.options.staleKeys = 3000
			resume := m.changeInTheCopy("backfill/rows-copied", evenRowsSwap)
			reach, resumeIndexed := m.stallAt("backfill/indexed")
			resume()
			reach()
			require.Zero(t, m.rowsInFollower(`id % 2 = 0`))
			require.InDelta(t, 10000, m.rowsInFollower(`id % 2 = 1`), 0)
			resumeIndexed()
			m.requireSame()
		})
	}
}

func TestARowIsNotDeletedForAnotherKeysHash(t *testing.T) {
	m := newMove(t, changedSchema, changedRows)
	m.follow()
	m.stream.SetPaused(true)
	conn := m.inside(m.follower)
	m.exec(conn, `INSERT INTO cleave.missing OVERRIDING SYSTEM VALUE VALUES ('t'::regclass, 7, '2'), ('t'::regclass, 8, '9')`)
	for _, table := range m.stream.session.schema.Load().byTarget {
		m.exec(conn, table.deleteMissing(m.strings(conn, `SELECT ctid::text FROM t WHERE id <= 3`), []string{"7", "8"}))
	}
	require.Equal(t, []string{"1", "3", "9"}, m.strings(conn, `SELECT id::text FROM t WHERE id IN (1, 2, 3, 9) ORDER BY id`))
}

func TestEachStepAfterTheRowsWaitsForRoom(t *testing.T) {
	const wide = `repeat('x', 400) || i`
	for name, c := range map[string]struct{ schema, point, written string }{
		"noting keys":       {`CREATE TABLE t (id text PRIMARY KEY)`, "backfill/rows-copied", `SELECT count(*) FROM cleave.missing`},
		"settling keys":     {`CREATE TABLE t (id text PRIMARY KEY)`, "backfill/analyzed", `SELECT count(*) FROM cleave.missing`},
		"settling new rows": {`CREATE TABLE t (id text)`, "backfill/rows-copied", `SELECT count(*) FROM t`},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMove(t, c.schema, `SELECT`)
			resume := m.changeInTheCopy(c.point, `INSERT INTO t SELECT `+wide+` FROM generate_series(1, 20000) i`)
			s := m.stream.session
			m.await("the relay to find room", func() bool { s.room.mu.Lock(); defer s.room.mu.Unlock(); return !s.room.measured.IsZero() })
			m.configure(m.follower, "cleave.disk_reserve", "1 PB")
			m.await("a measurement", func() bool { fits, _ := s.hasRoom(1); return !fits })
			resume()
			m.await("the pause", func() bool { return strings.Contains(m.stream.Progress().Problem, "lacks") })
			require.Zero(t, m.number(m.inside(m.follower), c.written))
			m.configure(m.follower, "cleave.disk_reserve", "0")
			m.requireSame()
		})
	}
}

func TestAVeryLargeBacklogWaitsInTheOutboxForRoom(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `SELECT`)
	m.options.mostEntries = 5000
	m.follow()
	m.configure(m.follower, "cleave.disk_reserve", "1 PB")
	m.write(fmt.Sprintf(`INSERT INTO t SELECT generate_series(1, %d)`, trifle/parkedBytes/2+1))
	m.await("the pause", func() bool { return strings.Contains(m.stream.Progress().Problem, "lacks") })
	require.Zero(t, m.number(m.follower.app, `SELECT pg_relation_size('cleave.parked')`))
	m.configure(m.follower, "cleave.disk_reserve", "0")
	m.requireSame()
}

func TestALimitDoesNotHoldABacklog(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `SELECT`)
	m.options.mostEntries = 5000
	m.follow()
	m.stream.SetLimit(1)
	m.write(fmt.Sprintf(`INSERT INTO t SELECT generate_series(1, %d)`, backlogKeys+replayKeys))
	m.drain()
	m.stream.SetLimit(0)
	m.requireSame()
}

func TestAKeylessTablesNewRowsAreSettledByPages(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int, v int)`, `INSERT INTO t SELECT generate_series(1, 1000), 0`)
	resume := m.changeInTheCopy("backfill/rows-copied", `INSERT INTO t SELECT i % 9000, 1 FROM generate_series(1, 10000) i`, `DELETE FROM t WHERE id % 100 = 0`)
	reach, resumeSlices := m.stallAt("backlog/slice")
	resume()
	reach()
	added := m.rowsInFollower(`v = 1`)
	require.True(t, 0 < added && added < 5000, "%v rows have been added", added)
	m.write(`UPDATE t SET v = 2 WHERE id % 7 = 0`)
	require.ErrorIs(t, m.stream.Drain(t.Context()), ErrCopying)
	resumeSlices()
	m.requireSame()
}

// The relay waits for this step, which waits here for a row.
func TestTheLastStepOfACopyGivesWayToDDL(t *testing.T) {
	m := newMove(t, changedSchema, changedRows)
	resume := m.changeInTheCopy("backfill/analyzed", `UPDATE t SET v = 1 WHERE id = 1`)
	holder := m.inside(m.follower)
	m.exec(holder, `BEGIN; SELECT FROM cleave.parked FOR UPDATE`)
	resume()
	m.await("the step", func() bool {
		return m.number(m.follower.app, `SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid'`) > 0
	})
	migration := pgtest.Connect(t, m.follower.dsn)
	m.exec(migration, `SET cleave.relay = on`)
	m.await("the step to give way", func() bool {
		m.exec(migration, `BEGIN; LOCK t; COMMIT`)
		return m.stream.yields.add(uint32(m.number(migration, `SELECT 't'::regclass::oid::bigint`)), 0) > 0
	})
	m.exec(holder, `COMMIT`)
	m.requireSame()
}

// The batch fails after its workers have committed, and the table with no key would show a change that was applied twice.
func TestReloadedTablesCommitOneByOne(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	_ = m.stop()
	m.write(`TRUNCATE stock, history`, `INSERT INTO history VALUES (1), (1)`)
	reach, resume := m.stallAt("relay/applied")
	m.run()
	reach()
	require.Zero(t, m.number(m.follower.app, `SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation IN ('stock'::regclass, 'history'::regclass) AND application_name = 'cleave stream 1'`))
	m.write(`INSERT INTO history VALUES (1)`)
	m.run()
	m.drain()
	resume()
	m.requireSame()
}
