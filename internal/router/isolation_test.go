package router_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestSnapshotComesAfterTheLockAndFromOneCut(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	reader, writer := c.Connect(0), c.Connect(0)
	const write = `INSERT INTO here DEFAULT VALUES; INSERT INTO there DEFAULT VALUES`

	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		t.Run("lock "+level, func(t *testing.T) {
			runAll(t, writer, `BEGIN`, write)
			runAll(t, reader, `BEGIN ISOLATION LEVEL `+level)
			defer runAll(t, reader, `ROLLBACK`)
			locked := start(reader, `LOCK there`)
			awaitBackend(t, pgtest.Connect(t, c.StoreDSN("other")), `wait_event = 'relation'`)
			runAll(t, writer, `COMMIT`)
			require.NoError(t, <-locked)
			require.Equal(t, number(t, writer, `SELECT count(*) FROM here`), number(t, reader, `SELECT count(*) FROM there`))
		})
	}
	for name, early := range map[string]func(){
		"parse": func() {
			runAll(t, reader, `SET LOCAL work_mem = '8MB'`)
			_, err := reader.Prepare(t.Context(), "early", `TABLE here`)
			require.NoError(t, err)
		},
		"prepare": func() { runAll(t, reader, `PREPARE sooner AS TABLE here`) },
		"reset":   func() { runAll(t, reader, `RESET ALL`) },
	} {
		t.Run(name, func(t *testing.T) {
			reader = pgtest.Connect(t, c.DSN(0)+"&application_name=reader")
			runAll(t, reader, `BEGIN ISOLATION LEVEL REPEATABLE READ`)
			early()
			runAll(t, writer, write)
			require.Equal(t, number(t, reader, `SELECT count(*) FROM here`), number(t, reader, `SELECT count(*) FROM there`))
		})
	}
}

// windows is a cluster whose first router can be stopped between a transaction's decision, in the store of table
// seen, and its commit in the store of tables crossed and plain.
type windows struct {
	*clustertest.Cluster
	writer *pgx.Conn
}

func startWindows(t *testing.T, nodes, poolSize int) windows {
	t.Helper()
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Routers: 2, Nodes: nodes, Edit: func(c *config.Cluster) {
		c.Coordinators, c.Pool.Size = nil, poolSize // none may finish the commit for the paused router
	}})
	w := windows{c, c.Connect(0)}
	runAll(t, w.writer, `CREATE TABLE crossed (n int); CREATE TABLE plain (n int); CREATE TABLE seen (n int PRIMARY KEY)`)
	c.Run("group", "create", "seen", "--owner", "team", "--tables", "seen")
	c.Run("move", "seen", "--to", "other")
	c.Run("flip", "seen")
	runAll(t, w.writer, `INSERT INTO crossed VALUES (0); INSERT INTO seen SELECT 0 FROM pg_notify('decider', '')`)
	return w
}

// during runs work while a transaction that has added one to crossed.n, and replaced the row of seen, is half visible.
func (w windows) during(t *testing.T, work func(n int)) {
	t.Helper()
	n := number(t, w.writer, `SELECT n + 1 FROM crossed`)
	trap := w.Arm("commit/decided", clustertest.Pause)
	done := start(w.writer, `UPDATE crossed SET n = n + 1; UPDATE seen SET n = n + 1 WHERE n = (SELECT max(n) FROM seen)`)
	require.Equal(t, "router-1", trap.Wait())
	defer func() {
		w.Resume("router-1")
		require.NoError(t, <-done)
	}()
	work(n)
}

func TestReaderNeverMissesWhatItHasLearntOf(t *testing.T) {
	w := startWindows(t, 1, 8)
	const read = `SELECT n FROM crossed`
	for _, test := range []struct {
		name   string
		before []string
		learn  func(t *testing.T, reader *pgx.Conn, n int)
	}{
		{"serializable after SET", []string{`BEGIN ISOLATION LEVEL SERIALIZABLE`, `SET LOCAL work_mem = '8MB'`}, func(t *testing.T, _ *pgx.Conn, n int) {
			require.Equal(t, n, number(t, w.Connect(1), `SELECT max(n) FROM seen`))
		}},
		{"from another client", []string{`BEGIN`, read}, func(t *testing.T, _ *pgx.Conn, n int) {
			require.Equal(t, n, number(t, w.Connect(1), `SELECT max(n) FROM seen`))
		}},
		{"from a key that is free", []string{`BEGIN`, read}, func(t *testing.T, reader *pgx.Conn, n int) {
			_, err := reader.Exec(t.Context(), `INSERT INTO seen VALUES ($1)`, n-1)
			require.NoError(t, err)
		}},
		{"from a locking cursor", []string{`BEGIN`, `DECLARE c CURSOR FOR SELECT n FROM seen FOR UPDATE`, read}, func(t *testing.T, reader *pgx.Conn, n int) {
			require.Equal(t, n, number(t, reader, `FETCH c`))
		}},
		{"from a table that is not crossed", []string{`BEGIN`, read}, func(t *testing.T, reader *pgx.Conn, n int) {
			other := w.Connect(1)
			_, err := other.Exec(t.Context(), `INSERT INTO plain VALUES ($1)`, number(t, other, `SELECT max(n) FROM seen`))
			require.NoError(t, err)
			require.Equal(t, n, number(t, reader, `SELECT max(n) FROM plain`))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			reader := w.Connect(1)
			runAll(t, reader, test.before...)
			w.during(t, func(n int) {
				defer runAll(t, reader, `ROLLBACK`)
				test.learn(t, reader, n)
				require.Equal(t, n, number(t, reader, read))
			})
		})
	}
}

// A commit that one primary showed can be prepared again on the next. Here the new primary has such a participant because it
// was decided after the reader's barrier.
func TestBarrierIsPassedAgainOnANewPrimary(t *testing.T) { passesBarrierAgain(t, 0) }

// A client that is slow to follow BEGIN has its transaction begun for it, which must take no connection that others need.
func TestBarrierIsPassedAgainAfterASlowBegin(t *testing.T) {
	passesBarrierAgain(t, 200*time.Millisecond)
}

func passesBarrierAgain(t *testing.T, pause time.Duration) {
	t.Helper()
	w := startWindows(t, 3, 1)
	holder, reader, other := w.Connect(1), w.Connect(1), w.Connect(1)
	runAll(t, holder, `BEGIN`, `TABLE plain`) // has the pool's one connection
	rounds := w.Metric("router-2", `cleave_barrier_wait_seconds_count`)
	var got int
	read := make(chan error, 1)
	runAll(t, reader, `BEGIN`)
	time.Sleep(pause)
	go func() {
		read <- reader.QueryRow(t.Context(), `SELECT n FROM crossed`, pgx.QueryExecModeSimpleProtocol).Scan(&got)
	}()
	require.Eventually(t, func() bool { return w.Metric("router-2", `cleave_barrier_wait_seconds_count`) > rounds }, time.Minute, time.Millisecond)
	w.during(t, func(n int) {
		w.Kill(w.Primary("shared").Name)
		runAll(t, other, `TABLE plain`)
		runAll(t, holder, `ROLLBACK`)
		require.NoError(t, <-read)
		require.Equal(t, n, got)
	})
}

func TestDeferredKeyFindsAParentThatIsStillCommitting(t *testing.T) {
	w := startWindows(t, 1, 8)
	runAll(t, w.writer, `ALTER TABLE crossed ADD UNIQUE (n); CREATE TABLE children (n int REFERENCES crossed (n) INITIALLY DEFERRED)`)
	conn := w.Connect(1)
	w.during(t, func(n int) {
		runAll(t, conn, `BEGIN`, `INSERT INTO seen SELECT -1 FROM pg_notify('decider', '')`, `INSERT INTO crossed VALUES (-1)`,
			`INSERT INTO children VALUES (`+strconv.Itoa(n)+`)`, `COMMIT`)
	})
}

func TestReadByKeyNeedsNoBarrierUnlessItsRowIsBusy(t *testing.T) {
	w := startWindows(t, 1, 8)
	runAll(t, w.writer, `CREATE TABLE keyed (id int PRIMARY KEY, n int);
		INSERT INTO keyed SELECT i, 0 FROM generate_series(1, 3) i; CREATE ROLE clerk; GRANT SELECT (id, n) ON keyed TO clerk`)
	waits := func() any { return w.Metric("router-2", `cleave_barrier_wait_seconds_count`) }
	reader, direct := w.Connect(1), pgtest.Connect(t, w.StoreDSN("shared"))
	runAll(t, reader, `SET application_name = reader`)
	for i, test := range []struct {
		before, change string
		id             int
		want           []int
	}{
		{``, `UPDATE keyed SET n = 1 WHERE id = 1`, 1, []int{1}},
		{`BEGIN`, `SAVEPOINT s; UPDATE keyed SET n = 2 WHERE id = 1`, 1, []int{2}},
		{``, `INSERT INTO keyed VALUES (4, 4)`, 4, []int{4}},
		{`BEGIN`, `DELETE FROM keyed WHERE id = 2`, 2, []int{}},
		{`SET ROLE clerk`, `UPDATE keyed SET n = 3 WHERE id = 1`, 1, []int{3}},
	} {
		read := func(id int) []int {
			rows, _ := reader.Query(t.Context(), `SELECT n FROM keyed WHERE id = $1`, id)
			found, err := pgx.CollectRows(rows, pgx.RowTo[int])
			require.NoError(t, err)
			return found
		}
		runAll(t, w.writer, `BEGIN`, test.change, `INSERT INTO seen SELECT `+strconv.Itoa(-1-i)+` FROM pg_notify('decider', '')`)
		trap := w.Arm("commit/decided", clustertest.Pause)
		done := start(w.writer, `COMMIT`)
		require.Equal(t, "router-1", trap.Wait())
		runAll(t, reader, test.before)
		before := waits()
		if test.before != `SET ROLE clerk` {
			read(3) // which may make its probe, in a block
			since := time.Now().Format(time.RFC3339Nano)
			require.Equal(t, []int{0}, read(3))
			require.Equal(t, before, waits(), "a quiet row has waited for a barrier")
			require.True(t, i > 0 || number(t, direct, `SELECT count(*) FROM pg_stat_activity WHERE application_name = 'reader' AND query = 'COMMIT' AND state_change > '`+since+`'`) == 0,
				"a lone read has run in a block")
		}
		require.Equal(t, test.want, read(test.id), test.change)
		if test.before == `BEGIN` {
			runAll(t, reader, `INSERT INTO keyed VALUES (9, 9)`, `SELECT FROM keyed WHERE id = 9 FOR KEY SHARE`)
			before = waits()
			require.Equal(t, []int{9}, read(9))
			require.Equal(t, before, waits(), "the reader's own row has waited for a barrier")
		}
		runAll(t, reader, `ROLLBACK`)
		w.Resume("router-1")
		require.NoError(t, <-done)
	}
}
