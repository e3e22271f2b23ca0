package replicate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/pgtest"
)

// churn keeps updating, deleting and inserting hot rows of the stock schema in the present owner, until stop is called.
func (m *move) churn() (stop func()) {
	ctx, cancel := context.WithCancel(m.t.Context())
	app := m.owner.app
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for ctx.Err() == nil {
				id := rand.IntN(rand.IntN(5000)+1) + 1
				_, err := app.Exec(m.t.Context(), fmt.Sprintf([]string{
					`UPDATE stock SET qty = qty + 1 WHERE id = %d; INSERT INTO history (id) VALUES (%[1]d)`,
					`DELETE FROM stock WHERE id = %d; DELETE FROM history WHERE ctid = '(%[1]d,1)'`,
					`INSERT INTO stock (id, qty, sku) VALUES (%d, 1, 'sku' || (%[1]d + 1)) ON CONFLICT DO NOTHING`,
					`UPDATE history SET delta = delta + 1 WHERE id = %d`,
				}[rand.IntN(4)], id))
				if err != nil && m.t.Context().Err() == nil && sqlstate.Of(err) != sqlstate.Deadlock {
					m.t.Errorf("the application saw an error: %v", err)
					return
				}
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	m.t.Cleanup(stop)
	return stop
}

func TestManyUpdatesGoInPlaceUntilRowsSwapAUniqueValue(t *testing.T) {
	m := newMove(t, `CREATE TYPE mood AS ENUM ('a', 'b'); CREATE DOMAIN short AS varchar(9);
		CREATE TABLE t (k text COLLATE "POSIX", n int, u int UNIQUE, m mood, s short, twice int GENERATED ALWAYS AS (u * 2) STORED, PRIMARY KEY (k, n))`,
		`INSERT INTO t SELECT 'k' || i, i, i, 'a' FROM generate_series(1, 3000) i`)
	m.follow()
	follower := m.inside(m.follower)
	relayed := func(sql, sign string) {
		m.write(sql)
		m.await("the relay", func() bool { return m.number(follower, `SELECT count(*) FROM t WHERE s = '`+sign+`'`) > 2000 })
		m.requireSame()
	}
	updates := func() float64 { return m.number(follower, `pg_stat_get_tuples_updated('t'::regclass)`) }
	relayed(`UPDATE t SET m = 'b', s = 'first', u = -u; UPDATE t SET n = -n WHERE n % 9 = 0; DELETE FROM t WHERE n % 10 = 0`, "first")
	m.await("the updates to be counted", func() bool { return updates() > 2000 })
	relayed(`UPDATE t SET u = -u; UPDATE t SET u = u - 3002, s = 'second'`, "second")
}

func TestLateCommitsAreNotSkipped(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	open, prepared := pgtest.Connect(t, m.owner.dsn), pgtest.Connect(t, m.owner.dsn)
	m.exec(open, `BEGIN; SAVEPOINT a; UPDATE stock SET qty = 1 WHERE id = 1; SAVEPOINT b; DELETE FROM history; ROLLBACK TO b`)
	m.exec(prepared, `BEGIN; INSERT INTO history VALUES (-1); PREPARE TRANSACTION 'p'`)
	m.write(`UPDATE stock SET qty = 2 WHERE id = 2`)
	m.requireSame()
	m.exec(open, `COMMIT`)
	m.exec(prepared, `COMMIT PREPARED 'p'`)
	m.requireSame()
}

func TestALongTransactionThatKeepsWritingPinsOneSlot(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id serial PRIMARY KEY)`, `SELECT`)
	m.options.rotateBytes = 1
	m.follow()
	long := pgtest.Connect(t, m.owner.dsn)
	m.exec(long, `BEGIN`)
	for range 6 { // more rounds than there are slots
		m.exec(long, `INSERT INTO t DEFAULT VALUES`)
		m.write(`INSERT INTO t DEFAULT VALUES`)
		m.await("an empty slot", func() bool {
			return m.strings(m.owner.app, `SELECT pg_relation_size('cleave.outbox_1_' || last_value)::text FROM cleave.outbox_1_slot`)[0] == "0"
		})
	}
	m.exec(long, `COMMIT`)
	m.requireSame()
}

func TestAnOutboxThatFourWritersPinStopsGrowingWhenOneEnds(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id serial PRIMARY KEY)`, `SELECT`)
	m.options.rotateBytes = 1
	m.follow()
	is := func(condition string) func() bool {
		return func() bool {
			return m.strings(m.owner.app, `SELECT (`+condition+`)::text FROM cleave.outbox_1_slot`)[0] == "true"
		}
	}
	var long []*pgx.Conn
	for i := range 4 {
		m.await("an empty slot", is(`pg_relation_size('cleave.outbox_1_' || last_value) = 0`))
		long = append(long, pgtest.Connect(t, m.owner.dsn))
		m.exec(long[i], `BEGIN; INSERT INTO t DEFAULT VALUES`)
	}
	m.write(`INSERT INTO t SELECT generate_series(100, 5000)`)
	m.requireSame()
	m.exec(long[0], `COMMIT`)
	m.await("an empty slot", is(`pg_relation_size('cleave.outbox_1_' || last_value) = 0`))
	m.exec(long[3], `COMMIT`) // whose slot has the rows
	m.await("an empty outbox", is(`NOT EXISTS (TABLE cleave.outbox_1)`))
}

func TestOutboxStaysSmallBesideManyLongWriters(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE TABLE bare (n int)`, `SELECT`)
	m.options.rotateBytes = 1
	m.follow()
	awaitEmptySlot := func() {
		m.await("an empty slot", func() bool {
			return m.number(m.owner.app, `SELECT pg_relation_size('cleave.outbox_1_' || last_value) FROM cleave.outbox_1_slot`) == 0
		})
	}
	var long []*pgx.Conn
	for i := range 5 {
		long = append(long, pgtest.Connect(t, m.owner.dsn))
		m.exec(long[i], `BEGIN; INSERT INTO t DEFAULT VALUES; INSERT INTO bare VALUES (0)`)
		awaitEmptySlot()
	}
	for range 3 {
		m.write(`INSERT INTO t (n) SELECT generate_series(1, 500); UPDATE t SET id = -id WHERE n = 1; DELETE FROM t WHERE n = 2;
			INSERT INTO bare SELECT generate_series(1, 500); UPDATE bare SET n = -n WHERE n = 1; DELETE FROM bare WHERE n = 2`)
		m.await("an empty outbox", func() bool { return m.number(m.owner.app, `SELECT count(*) FROM cleave.outbox_1`) == 0 })
		m.requireSame()
	}
	for _, conn := range long {
		m.exec(conn, `COMMIT`)
	}
	m.requireSame()
	_ = m.stop()
	m.pair(m.owner, "")
	require.NoError(t, Remove(t.Context(), 1, m.owner.Store))
	require.Zero(t, m.number(m.owner.app, `SELECT count(*) FROM pg_class WHERE relname ~ '^outbox_'`))
}

func TestOutboxStaysSmallBesideALongTransaction(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.options.rotateBytes = 1
	m.follow()
	long := pgtest.Connect(t, m.owner.dsn)
	m.exec(long, `BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO stock VALUES (0, 0)`)
	entries := func() int {
		n, _ := strconv.Atoi(m.strings(m.owner.app, `SELECT count(*)::text FROM cleave.outbox_1`)[0])
		return n
	}
	for range 6 { // more rounds than there are slots; the first one's entries share the long transaction's
		m.write(`UPDATE stock SET qty = qty + 1`)
		m.await("the outbox to shrink", func() bool { return entries() <= 5000 })
		m.await("an empty slot", func() bool {
			return m.strings(m.owner.app, `SELECT pg_relation_size('cleave.outbox_1_' || last_value)::text FROM cleave.outbox_1_slot`)[0] == "0"
		})
	}
	m.exec(long, `COMMIT`)
	m.requireSame()
	m.await("an empty outbox", func() bool { return entries() == 0 })
}

func TestABackupThatPinsTheOutboxGetsItSummarized(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	m.exec(pgtest.Connect(t, m.owner.dsn), `BEGIN; LOCK cleave.outbox_1 IN ACCESS SHARE MODE`)
	m.exec(m.owner.app, `CREATE EXTENSION pageinspect`)
	_ = m.stop() // or it could move the writer on while the slot is still small
	m.write(`UPDATE stock SET qty = 1; UPDATE stock SET qty = 2`)
	m.run()
	m.await("the pinned slot's summaries", func() bool {
		return m.number(m.owner.app, `SELECT count(*) FROM brin_revmap_data(get_raw_page(to_regclass('cleave.outbox_1_0_xid_idx')::text, 1)) WHERE pages <> '(0,0)'`) > 1
	})
	m.write(`UPDATE stock SET qty = 3 WHERE id < 100`)
	m.requireSame()
	for range 8 { // more rounds than it has pinned slots
		m.write(`UPDATE stock SET qty = qty + 1`)
		m.await("an empty slot", func() bool {
			return m.number(m.owner.app, `SELECT pg_relation_size('cleave.outbox_1_' || last_value) FROM cleave.outbox_1_slot`) == 0
		})
	}
	m.requireSame()
}

func TestMoversAndConnectionsComeAndGoUnderLoad(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	stop := m.churn()
	m.install()
	for round, point := range []string{
		"backfill/chunk-read", "backfill/chunk-snapshot", "relay/applied", "backfill/rows-copied", "backfill/indexed", "relay/piece", "relay/applied",
	} {
		reach, resume := m.stallAt(point)
		if round%2 == 0 {
			m.run() // takes over from the last one, which goes on running
		}
		if strings.HasPrefix(point, "backfill") {
			m.write(`SELECT cleave.note_reload('stock'::regclass)`) // in case its copy is past the point
		}
		reach()
		m.exec([]*place{m.owner, m.follower}[round/2%2].app,
			`SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'cleave stream%'`)
		resume()
	}
	m.drain()
	for range 5 {
		require.Empty(t, m.verify(false).Differences)
	}
	stop()
	m.requireSame()
}

func TestACopyResumesWhereItWas(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY)`, `INSERT INTO t SELECT generate_series(1, 50000)`)
	m.install()
	m.run().stream.SetLimit(5000)
	m.await("some rows", func() bool { return m.stream.Progress().RowsCopied > 0 })
	require.ErrorIs(t, m.stop(), context.Canceled)
	const versions = `SELECT xmin::text || '/' || id FROM t ORDER BY id`
	copied := m.strings(m.inside(m.follower), versions)
	require.Less(t, len(copied), 50000)
	m.install()
	m.run()
	m.requireSame()
	require.Subset(t, set(m.strings(m.inside(m.follower), versions)), set(copied))
}

func set(items []string) map[string]bool {
	s := map[string]bool{}
	for _, item := range items {
		s[item] = true
	}
	return s
}

// The old mover holds an old row, or an old position, while the group moves on without it.
func TestAWokenMoverChangesNothing(t *testing.T) {
	t.Parallel()
	for flips, want := range []error{ErrSuperseded, ErrNotFollower, ErrNotFollower} {
		for _, point := range []string{"relay/piece", "relay/applied"} {
			t.Run(fmt.Sprint(point, " across flips: ", flips), func(t *testing.T) {
				m := newMove(t, stockSchema, stockRows)
				m.follow()
				old := m.running
				reach, resume := m.stallAt(point)
				m.write(`UPDATE stock SET qty = 1 WHERE id = 1; INSERT INTO history VALUES (-1)`)
				reach()
				m.options.label = "elsewhere" // so that the takeover does not end the old mover's connections
				m.run()
				for range flips {
					m.flip()
				}
				m.write(`UPDATE stock SET qty = 2 WHERE id = 1`)
				m.drain()
				resume()
				m.await("the old mover to stop", func() bool { return errors.Is(old.stream.Drain(t.Context()), want) })
				m.requireSame()
				require.Equal(t, []string{"2"}, m.strings(m.owner.app, `SELECT qty::text FROM stock WHERE id = 1`))
			})
		}
	}
}

func TestAFlipIsNoProblemOfTheStream(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	m.handOver()
	m.await("the stream to end", func() bool { return errors.Is(m.stream.Drain(t.Context()), ErrNotFollower) })
	require.Empty(t, m.stream.Progress().Problem)
}

func TestTheWayBackMissesNothingIfTheMoverDiesAtTheFlip(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	for range 3 {
		m.write(`INSERT INTO history VALUES (-1)`)
		m.handOver()
		_ = m.stop()
		before := m.dump(m.follower)
		m.write(`INSERT INTO history VALUES (-2); UPDATE stock SET qty = qty + 1`)
		require.Equal(t, before, m.dump(m.follower))
		m.run()
		require.NoError(t, m.stream.Drain(t.Context()), "there is nothing to copy")
		m.requireSame()
	}
}

func TestAPausedStreamShowsItsLag(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	m.stream.SetPaused(true)
	m.await("the lag to grow", func() bool { return m.stream.Progress().Lag > 300*time.Millisecond })
	before := m.dump(m.follower)
	m.write(`DELETE FROM stock`)
	m.await("the lag to grow", func() bool { return m.stream.Progress().Lag > 600*time.Millisecond })
	require.Greater(t, time.Since(m.stream.Progress().MeasuredAt), 300*time.Millisecond)
	require.Equal(t, before, m.dump(m.follower))
	m.stream.SetPaused(false)
	m.await("the relay", func() bool { return len(m.dump(m.follower)) == 5000 })
}

func TestRemoveLeavesTheStoresAsTheyWere(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	const objects = `SELECT relname::text FROM pg_class WHERE relnamespace IN ('cleave'::regnamespace, 'public'::regnamespace)
		UNION ALL SELECT proname FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace UNION ALL SELECT evtname FROM pg_event_trigger
		UNION ALL SELECT tgname FROM pg_trigger WHERE tgname <> 'cleave_guard'
		UNION ALL SELECT 'suspended' FROM pg_index WHERE NOT indisready ORDER BY 1`
	before, rows := m.strings(m.owner.app, objects), m.dump(m.owner)
	reach, resume := m.stallAt("backfill/rows-copied")
	m.install()
	m.run()
	reach()
	require.ErrorContains(t, Remove(t.Context(), 1, m.owner.Store), "is being moved")
	for _, p := range []*place{m.owner, m.follower} {
		m.pair(p, "")
		for range 2 {
			require.NoError(t, Remove(t.Context(), 1, p.Store))
		}
	}
	resume()
	m.await("the mover to stop", func() bool { return errors.Is(m.stream.Drain(t.Context()), ErrNotInstalled) })
	require.ErrorContains(t, Install(t.Context(), 1, m.owner.Store, m.follower.Store), "not being moved")
	require.ErrorIs(t, Empty(t.Context(), 1, m.owner.Store), ErrNotFollower)
	require.NoError(t, Empty(t.Context(), 1, m.follower.Store))
	require.Equal(t, before, m.strings(m.owner.app, objects))
	require.Equal(t, before, m.strings(m.follower.app, objects))
	require.Equal(t, rows, m.dump(m.owner))
	require.Empty(t, m.dump(m.follower))

	m.pair(m.owner, "new")
	m.pair(m.follower, "old")
	m.follow()
	m.requireSame()
}

// impatient runs statements that fail if they must wait for any lock.
func (m *move) impatient(sql string) { m.write(`SET LOCAL lock_timeout = '1ms'; ` + sql) }

// behind runs a step until it says that it waits for a writer, and returns a function that waits for its end.
func (m *move) behind(step func(context.Context) error) (end func()) {
	waiting, done := make(chan string, 1), make(chan error, 1)
	var reported atomic.Int32
	report := func(what string) func() {
		reported.Add(1)
		waiting <- what
		return func() { reported.Add(-1) }
	}
	go func() { done <- step(fence.OnWait(m.t.Context(), report)) }()
	select {
	case what := <-waiting:
		require.Contains(m.t, what, "idle in transaction")
	case err := <-done:
		require.FailNow(m.t, "the step did not wait", "%v", err)
	}
	return func() {
		require.NoError(m.t, <-done)
		require.Zero(m.t, reported.Load(), "a wait is still shown")
	}
}

func TestCaptureComesAndGoesBesideAnOpenWriterAndHoldsNobody(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	long := pgtest.Connect(t, m.owner.dsn)
	m.exec(long, `BEGIN; UPDATE stock SET qty = 0 WHERE id = 1`)
	installed := m.behind(func(ctx context.Context) error { return Install(ctx, 1, m.owner.Store, m.follower.Store) })
	m.impatient(`UPDATE stock SET qty = 0 WHERE id = 2`)
	m.exec(long, `UPDATE stock SET qty = 0 WHERE id = 3; COMMIT`)
	installed()
	m.run()
	m.requireSame()

	m.exec(long, `BEGIN; UPDATE stock SET qty = 1 WHERE id = 1`)
	m.pair(m.follower, "")
	m.exec(m.system(m.owner), `UPDATE cleave.authority SET peer = ''`)
	removed := m.behind(func(ctx context.Context) error { return Remove(ctx, 1, m.owner.Store) })
	m.impatient(`UPDATE stock SET qty = 1 WHERE id = 2`)
	m.exec(long, `INSERT INTO stock VALUES (-1, 1); COMMIT`)
	removed()
	require.Empty(t, m.strings(m.owner.app, `SELECT tgname::text FROM pg_trigger WHERE tgname ~ 'capture'`))
}

func TestEveryWayToInsertManyRowsIsCapturedOnce(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.install()
	const merge = `MERGE INTO stock USING generate_series(6003, 6004) i ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, 1)`
	for sql, keys := range map[string]float64{
		`INSERT INTO stock SELECT generate_series(5001, 5100), 1`:                                                                                  100,
		`INSERT INTO stock VALUES (1, 1), (6000, 1) ON CONFLICT (id) DO UPDATE SET qty = 7`:                                                        2,
		`WITH beside AS (INSERT INTO stock VALUES (6001, 1), (6002, 1)) ` + merge:                                                                  4,
		`SET LOCAL session_replication_role = replica; SET LOCAL cleave.epochs = 1; COPY stock (id, qty) FROM PROGRAM 'seq -f %g,1 7001 7009' CSV`: 9,
	} {
		before := m.number(m.owner.app, `SELECT count(*) FROM cleave.outbox_1`)
		m.write(sql)
		require.InDelta(t, before+keys, m.number(m.owner.app, `SELECT count(*) FROM cleave.outbox_1`), 0, sql)
	}
}

// Nothing of it may reach a subscriber, and a foreign key to the table makes no difference.
func TestEmptyingACopyFreesItsDiskAndPublishesNothing(t *testing.T) {
	t.Parallel()
	m := newMoveOn(t, pgtest.Start(t, "fsync=off", "wal_level=logical").DSN, startServer(t), `
		CREATE FUNCTION zero(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 0; END';
		CREATE TABLE orders (id int PRIMARY KEY, note text); ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
		CREATE INDEX fragile ON orders ((id + public.zero(1)))`,
		`INSERT INTO orders SELECT i, repeat('x', CASE WHEN i < 500 THEN 9000 ELSE 90 END) FROM generate_series(1, 30000) i;
		CREATE PUBLICATION feed FOR TABLE orders`)
	m.follow()
	m.handOver()
	_ = m.stop()
	m.pair(m.follower, "")
	require.NoError(t, Remove(t.Context(), 1, m.follower.Store))
	old := m.inside(m.follower)
	m.exec(old, `CREATE TABLE invoices (order_id int REFERENCES orders);
		CREATE OR REPLACE FUNCTION zero(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 1 / 0; END'`)
	m.exec(old, `SELECT pg_create_logical_replication_slot('feed', 'pgoutput')`)
	const published = `SELECT count(*) FROM pg_logical_slot_peek_binary_changes('feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')`
	const logged = `SELECT pg_current_wal_insert_lsn() - '0/0'`
	file, before := m.strings(old, `SELECT pg_relation_filepath('orders')`)[0], m.number(old, logged)

	require.NoError(t, Empty(t.Context(), 1, m.follower.Store))
	require.Less(t, m.number(old, logged)-before, 500e3, "bytes of log, for 8 MB of rows")
	require.Less(t, m.number(old, `SELECT pg_total_relation_size('orders') - pg_relation_size('fragile')`), 50e3)
	require.Zero(t, m.number(old, `SELECT coalesce((pg_stat_file('`+file+`', true)).size, 0)`))
	require.Zero(t, m.number(old, published))

	m.exec(old, `CREATE OR REPLACE FUNCTION zero(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 0; END'; DROP TABLE invoices`)
	m.pair(m.follower, "new")
	m.follow()
	m.requireSame()
	require.Positive(t, m.number(old, published), "the subscription is alive")
}

func TestAnApplicationCannotEscapeOrForgeCapture(t *testing.T) {
	m := newMove(t, stockSchema+`; CREATE ROLE app; ALTER TABLE stock OWNER TO app; GRANT CREATE ON SCHEMA public TO app`, stockRows)
	m.follow()
	m.write(
		`SET LOCAL ROLE app; CREATE FUNCTION public.concat(int) RETURNS text RETURN '0'; SET LOCAL search_path = public, pg_catalog;
			UPDATE stock SET qty = 1 WHERE id = 1`,
		`SET LOCAL ROLE app; ALTER TABLE stock DISABLE TRIGGER USER; UPDATE stock SET qty = 2 WHERE id = 2; ALTER TABLE stock ENABLE TRIGGER USER`)
	_, err := m.owner.app.Exec(t.Context(), `SET LOCAL ROLE app; DROP TRIGGER cleave_capture ON stock`)
	require.ErrorContains(t, err, "only cleave may drop")
	m.requireSame()
	_, err = m.owner.app.Exec(t.Context(), `SET LOCAL ROLE app; SELECT cleave.note_change(1, 'stock'::regclass, '{x}')`)
	require.ErrorContains(t, err, "permission denied")
}

func TestABacklogIsAppliedWhileItIsBeingRead(t *testing.T) {
	m := newMove(t, `CREATE TABLE t (id int PRIMARY KEY, v int)`, `SELECT`)
	m.options.windowKeys = earlyKeys + 5000
	m.follow()
	m.write(fmt.Sprintf(`INSERT INTO t SELECT generate_series(1, %d), 0; DELETE FROM t WHERE id %% 7 = 0;
		INSERT INTO t SELECT generate_series(-9000, -1), 0; UPDATE t SET v = id WHERE id %% 9 > 0`, earlyKeys+1000))
	m.requireSame()
}

// A flip asks for a drain every second while it waits for a backlog. If those all ran, the outbox would never be trimmed.
func TestADrainThatNobodyWaitsForDoesNotRun(t *testing.T) {
	m := newMove(t, stockSchema, stockRows)
	m.follow()
	_ = m.stop()
	m.write(`INSERT INTO stock VALUES (0, 0)`)
	s, err := New(1, m.owner.Store, m.follower.Store, m.options).connect(t.Context())
	require.NoError(t, err)
	defer s.close(nil)
	applied := s.applied
	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.drain(abandoned), errAbandoned)
	require.Equal(t, applied, s.applied)
	require.NoError(t, s.drain(t.Context()))
	require.NotEqual(t, applied, s.applied)
}
