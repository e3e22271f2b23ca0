package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// Each read waits for a lock between its barrier and its snapshot. Meanwhile two commits are decided, and only the second is finished.
func TestReadShowsNoCommitWithoutAnEarlierOne(t *testing.T) {
	w := startWindows(t, 1, 8)
	second, reader := w.Connect(1), w.Connect(1)
	locker, direct := pgtest.Connect(t, w.StoreDSN("shared")), pgtest.Connect(t, w.StoreDSN("shared"))
	const count = `SELECT count(*) FROM (SELECT n FROM crossed UNION ALL SELECT n FROM plain) every WHERE n > 0`
	rows := 0
	write := func(conn *pgx.Conn) {
		rows++
		runAll(t, conn, `BEGIN`, fmt.Sprintf(`INSERT INTO seen SELECT %d FROM pg_notify('decider', '')`, rows), fmt.Sprintf(`INSERT INTO crossed VALUES (%d)`, rows))
	}
	for name, statements := range map[string][]string{
		"quick":        {count},
		"old switch":   {`SET cleave.barrier = off`, count},
		"in a block":   {`BEGIN`, count},
		"that may err": {count + ` AND 1 / (n + 1) >= 0`},
		"locking":      {`BEGIN`, `SELECT count(*) FROM (SELECT FROM crossed WHERE n > 0 AND NOT EXISTS (SELECT FROM plain WHERE n < 0) FOR UPDATE) locked`},
		"cursor":       {`BEGIN`, `DECLARE c CURSOR FOR ` + count, `FETCH c`},
	} {
		t.Run(name, func(t *testing.T) {
			read := func() (got int, err error) {
				defer func() { _, _ = reader.Exec(t.Context(), `ROLLBACK`) }()
				for _, sql := range statements[:len(statements)-1] {
					if _, err := reader.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Close(); err != nil {
						return 0, err
					}
				}
				err = reader.QueryRow(t.Context(), statements[len(statements)-1], pgx.QueryExecModeSimpleProtocol).Scan(&got)
				return got, err
			}
			cuts := w.Metric("router-2", `cleave_read_cuts_total`)
			got, err := read()
			require.NoError(t, err)
			require.Equal(t, rows, got)
			require.InDelta(t, cuts, w.Metric("router-2", `cleave_read_cuts_total`), 0, "a read beside no commit has taken a cut")

			write(second)
			write(w.writer)
			runAll(t, locker, `BEGIN`, `LOCK plain`)
			answered := make(chan struct{})
			go func() { got, err = read(); close(answered) }()
			awaitBackend(t, direct, `wait_event = 'relation'`)
			trap := w.Arm("commit/decided", clustertest.Pause)
			first := start(w.writer, `COMMIT`)
			require.Equal(t, "router-1", trap.Wait())
			runAll(t, second, `COMMIT`)
			runAll(t, locker, `ROLLBACK`)
			<-answered
			w.Resume("router-1")
			require.NoError(t, <-first)
			require.NoError(t, err)
			require.Equal(t, rows, got)
		})
	}
}

func TestSchemaChangeIsMarkedUntilItIsCompleteAndNoLonger(t *testing.T) {
	w := startWindows(t, 1, 8)
	reader, first, other := w.Connect(1), pgtest.Connect(t, w.StoreDSN("shared")), pgtest.Connect(t, w.StoreDSN("other"))
	marks := func(pattern string) int { // either store may decide
		count := `SELECT count(*) FROM cleave.marks WHERE relation ~ '` + pattern + `'`
		return number(t, first, count) + number(t, other, count)
	}
	runAll(t, w.writer, `CREATE FUNCTION answer() RETURNS int LANGUAGE sql AS 'SELECT 1'`)
	trap := w.Arm("commit/decided", clustertest.Wait)
	done := start(w.writer, `CREATE OR REPLACE FUNCTION answer() RETURNS int LANGUAGE sql AS 'SELECT 2'`)
	trap.Wait()
	time.Sleep(time.Second) // by which the first change alone would have taken their mark off
	require.Positive(t, marks(`^#`))
	require.Equal(t, 2, number(t, reader, `SELECT answer() FROM plain RIGHT JOIN (SELECT) one ON false`))
	require.Equal(t, 2, number(t, reader, `SELECT answer() FROM seen`))
	require.NoError(t, trap.Release(done))
	require.Eventually(t, func() bool { return marks(`^!#`) > 0 && marks(`^[#*]`) == 0 }, clustertest.Timeout, 10*time.Millisecond)
}

// Each statement waits for a table's lock after its barrier, while the first of two commits stops short of its store.
func TestWriteOrListOfKeysShowsNoCommitWithoutAnEarlierOne(t *testing.T) {
	w := startWindows(t, 1, 8)
	second, reader := w.Connect(1), w.Connect(1)
	locker, direct := pgtest.Connect(t, w.StoreDSN("shared")), pgtest.Connect(t, w.StoreDSN("shared"))
	runAll(t, w.writer, `CREATE TABLE keyed (n int PRIMARY KEY, mark int) PARTITION BY LIST (n);
		CREATE TABLE held PARTITION OF keyed FOR VALUES IN (0); CREATE TABLE rest PARTITION OF keyed DEFAULT`,
		`INSERT INTO keyed VALUES (0); INSERT INTO seen SELECT -1 FROM pg_notify('decider', '')`)
	rows := 0
	write := func(conn *pgx.Conn) {
		rows++
		runAll(t, conn, `BEGIN`, fmt.Sprintf(`INSERT INTO seen SELECT %d FROM pg_notify('decider', '')`, rows), fmt.Sprintf(`INSERT INTO keyed VALUES (%d)`, rows))
	}
	const scan = ` FROM keyed WHERE n = 0 OR n BETWEEN $1 AND $2`
	for name, sql := range map[string]string{
		"an insert":          `INSERT INTO plain SELECT n` + scan,
		"a write in a query": `WITH made AS (INSERT INTO plain SELECT n` + scan + ` RETURNING n) SELECT * FROM made`,
		"a write that errs":  `INSERT INTO plain SELECT 1 / (count(*) OVER () - 2)` + scan,
		"an update by keys":  `UPDATE keyed SET mark = 1 WHERE n IN (0, $1, $2)`,
		"a lock by keys":     `SELECT * FROM keyed WHERE n = ANY (ARRAY[0, $1, $2]) FOR UPDATE`,
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 { // a kind that has been quick takes no cut at first
				write(second)
				write(w.writer)
				runAll(t, locker, `BEGIN`, `LOCK held`)
				answered := make(chan error, 1)
				var tag pgconn.CommandTag
				go func() {
					var err error
					tag, err = reader.Exec(t.Context(), sql, pgx.QueryExecModeSimpleProtocol, rows-1, rows)
					answered <- err
				}()
				awaitBackend(t, direct, `wait_event = 'relation'`)
				trap := w.Arm("commit/decided", clustertest.Pause)
				first := start(w.writer, `COMMIT`)
				require.Equal(t, "router-1", trap.Wait())
				runAll(t, second, `COMMIT`)
				runAll(t, locker, `ROLLBACK`)
				err := <-answered
				w.Resume("router-1")
				require.NoError(t, <-first)
				require.NoError(t, err)
				require.EqualValues(t, 3, tag.RowsAffected())
			}
		})
	}
	runAll(t, reader, `SET default_transaction_isolation = 'repeatable read'`)
	require.Equal(t, rows+1, number(t, reader, `WITH marked AS (UPDATE keyed SET mark = 2 RETURNING n) SELECT count(*) FROM marked`))
}

func TestWriteThatLosesItsCutSetsItsSequenceOnce(t *testing.T) {
	w := startWindows(t, 1, 8)
	client, direct := w.Connect(1), pgtest.Connect(t, w.StoreDSN("shared"))
	runAll(t, w.writer, `CREATE SEQUENCE runs`, `INSERT INTO seen SELECT 1 FROM pg_notify('decider', ''); INSERT INTO crossed VALUES (1)`)
	require.Equal(t, 1, number(t, client, `SELECT last_value FROM runs, crossed LIMIT 1`))
	trap := w.Arm("cut/closed", clustertest.Wait)
	done := start(client, `INSERT INTO plain SELECT setval('runs', (SELECT last_value + 1 FROM runs)) FROM crossed WHERE n > 0`)
	trap.Wait()
	runAll(t, direct, `SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'cleave.gate'::regclass AND mode = 'ShareLock'`)
	if err := trap.Release(done); err != nil {
		require.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
	}
	require.LessOrEqual(t, number(t, w.writer, `SELECT last_value FROM runs`), 2)
}

// The first commit's router stops before it can stamp it. The listener's hears of both at once.
func TestNotificationFollowsThatOfACommitWhichItsSenderHasSeen(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Routers: 3, Nodes: 1})
	first, listener, second := c.Connect(0), c.Connect(1), c.Connect(2)
	runAll(t, first, `CREATE TABLE here (n int); CREATE TABLE there (n int PRIMARY KEY)`)
	c.Run("group", "create", "there", "--owner", "team", "--tables", "there")
	c.Run("move", "there", "--to", "other")
	c.Run("flip", "there")
	runAll(t, first, `INSERT INTO here VALUES (0); INSERT INTO there SELECT 0 FROM pg_notify('news', '')`)
	runAll(t, listener, `LISTEN news`)
	c.Pause("router-2")
	trap := c.Arm("commit/committed", clustertest.Pause)
	done := start(first, `INSERT INTO here VALUES (1); INSERT INTO there SELECT 1 FROM pg_notify('news', 'cause')`)
	require.Equal(t, "router-1", trap.Wait())
	require.Equal(t, 1, number(t, second, `SELECT max(n) FROM there`))
	runAll(t, second, `INSERT INTO here SELECT 2 FROM pg_notify('news', 'effect')`)
	c.Resume("router-2")
	for _, want := range []string{"cause", "effect"} {
		n, err := listener.WaitForNotification(t.Context())
		require.NoError(t, err)
		require.Equal(t, want, n.Payload)
	}
	c.Resume("router-1")
	require.NoError(t, <-done)
}

func TestDeferredKeyThatWaitsKeepsNobodyFromACut(t *testing.T) {
	c := splitInTwo(t, nil)
	holder, committer := c.Connect(0), c.Connect(0)
	runAll(t, holder, `CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1); CREATE TABLE children (id int REFERENCES parents INITIALLY DEFERRED)`)
	runAll(t, holder, `BEGIN`, `SELECT FROM parents FOR UPDATE`)
	runAll(t, committer, `BEGIN`, `INSERT INTO children VALUES (1)`, `INSERT INTO far VALUES (1)`, `NOTIFY decide_here`)
	committed := start(committer, `COMMIT`)
	awaitBackend(t, pgtest.Connect(t, c.StoreDSN("shared")), `wait_event = 'transactionid'`)
	runAll(t, c.Connect(0), `BEGIN ISOLATION LEVEL REPEATABLE READ`, `TABLE far`, `COMMIT`)
	runAll(t, holder, `DELETE FROM parents`, `COMMIT`)
	require.Equal(t, sqlstate.ForeignKeyViolation, sqlstate.Of(<-committed))
	require.Zero(t, number(t, committer, `SELECT sum(n) FROM far`))
}

func TestSerializableSnapshotDoesWithoutACutThatCannotBeHad(t *testing.T) {
	c := splitInTwo(t, nil)
	shared, committer := pgtest.Connect(t, c.StoreDSN("shared")), c.Connect(0)
	runAll(t, committer, slowTable)
	runAll(t, shared, `SELECT pg_advisory_lock(1)`)
	runAll(t, committer, `BEGIN`, `INSERT INTO slow VALUES (1)`, `INSERT INTO far VALUES (1)`, `NOTIFY decide_here`)
	committed := start(committer, `COMMIT`)
	awaitBackend(t, shared, `wait_event = 'advisory'`)
	runAll(t, c.Connect(0), `BEGIN ISOLATION LEVEL SERIALIZABLE`, `LOCK far IN ACCESS SHARE MODE`, `TABLE far`, `COMMIT`)
	runAll(t, shared, `SELECT pg_advisory_unlock(1)`)
	require.NoError(t, <-committed)
}
