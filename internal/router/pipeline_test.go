package router_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// piped is one statement of a pipeline. It is prepared under its own text, or else sent unnamed.
type piped struct {
	sql, param string
	prepared   bool
	format     int16
}

// pipe sends statements with one Sync, and describes all that comes back.
func pipe(ctx context.Context, conn *pgconn.PgConn, statements []piped) string {
	var batch pgconn.Batch
	for _, st := range statements {
		params, formats := [][]byte{[]byte(st.param)}, []int16{st.format}
		if st.prepared {
			batch.ExecPrepared(st.sql, params, nil, formats)
		} else {
			batch.ExecParams(st.sql, params, nil, nil, formats)
		}
	}
	var out strings.Builder
	results, err := conn.ExecBatch(ctx, &batch).ReadAll()
	for _, r := range results {
		if r.Err == nil {
			fmt.Fprintf(&out, "%s %d %q\n", r.CommandTag, len(r.FieldDescriptions), r.Rows)
		}
	}
	fmt.Fprintf(&out, "error %s, status %c", sqlstate.Of(err), conn.TxStatus())
	return out.String()
}

func TestPipelinesMatchPlainPostgreSQL(t *testing.T) {
	c := twoStores(t)
	c.Run("flip", "there")
	routed, plain := c.Connect(0).PgConn(), pgtest.Connect(t, pgtest.Start(t).DSN+"&timezone=UTC").PgConn()
	require.Contains(t, transcript(t.Context(), plain, splitSchema), "error ,")
	both := func(sql string) {
		require.Equal(t, transcript(t.Context(), plain, sql), transcript(t.Context(), routed, sql), "%s", sql)
	}
	both(`CREATE TABLE beside AS SELECT generate_series(0, 9) AS id; INSERT INTO here SELECT id, 'v' || id FROM beside`)
	both(`INSERT INTO there (id, here_id, mood) SELECT n, n, 'glad' FROM generate_series(0, 9) n`)
	texts := []string{
		`SELECT here_id, mood FROM there WHERE id = $1`, `SELECT v FROM here WHERE id = $1`, `SELECT id FROM beside WHERE id > $1 ORDER BY 1`,
		`SELECT 100 / (id - 7) FROM there WHERE id <= $1 ORDER BY id`, `SELECT repeat(v, 9000) FROM here WHERE id = $1`,
		`SELECT here_id FROM there WHERE id = $1 AND at <= now()`, `UPDATE there SET here_id = here_id + 1 WHERE id = $1`,
	}
	for i, sql := range texts {
		for _, conn := range []*pgconn.PgConn{routed, plain} {
			_, err := conn.Prepare(t.Context(), sql, sql, nil)
			require.NoError(t, err, "statement %d", i)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 600 {
		if random.IntN(3) == 0 {
			both([]string{"BEGIN", "COMMIT", "ROLLBACK"}[random.IntN(3)])
		}
		statements, kind := make([]piped, 1+random.IntN(1+random.IntN(40))), 0
		for i := range statements {
			if random.IntN(3) == 0 {
				kind = random.IntN(len(texts))
			}
			statements[i] = piped{texts[kind], fmt.Sprint(random.IntN(7)), random.IntN(2) == 0, int16(random.IntN(2))}
			switch random.IntN(100) {
			case 0, 1, 2:
				statements[i].param = "8"
			case 3:
				statements[i].param = "no number"
			case 4:
				statements[i].sql = `SELECT nothing FROM there WHERE id = $1`
			}
		}
		require.Equal(t, pipe(t.Context(), plain, statements), pipe(t.Context(), routed, statements), "%v", statements)
	}
}

// The first read is held up. Meanwhile a transaction becomes visible on its decider, and a client that has seen it there
// writes its number to another table. A read that follows the read of that table must find the transaction.
func TestPipelinedReadNeverMissesTheCauseOfWhatWasRead(t *testing.T) {
	w := startWindows(t, 1, 8)
	runAll(t, w.writer, `CREATE TABLE door AS SELECT 0 AS n; CREATE TABLE cause AS SELECT 0 AS n; INSERT INTO plain VALUES (0)`)
	direct := pgtest.Connect(t, w.StoreDSN("shared"))
	for i, name := range []string{"first crossed during the pipeline", "crossed before it"} {
		t.Run(name, func(t *testing.T) {
			door, reader, witness := pgtest.Connect(t, w.StoreDSN("shared")), w.Connect(1), w.Connect(1)
			var reads []piped
			for _, table := range []string{"door", "plain", "cause"} {
				reads = append(reads, piped{sql: `SELECT max(n) FROM ` + table + ` WHERE n >= $1`, param: "0"})
			}
			runAll(t, door, `BEGIN`, `LOCK door`)
			read := make(chan string, 1)
			go func() { read <- pipe(t.Context(), reader.PgConn(), reads) }()
			awaitBackend(t, direct, `wait_event = 'relation'`)

			trap := w.Arm("commit/decided", clustertest.Pause)
			done := start(w.writer, `UPDATE cause SET n = n + (SELECT 1); UPDATE seen SET n = n + 1 WHERE pg_notify('decider', '') IS NOT NULL`)
			require.Equal(t, "router-1", trap.Wait())
			defer func() {
				w.Resume("router-1")
				require.NoError(t, <-done)
			}()
			runAll(t, witness, fmt.Sprintf(`INSERT INTO plain VALUES (%d)`, number(t, witness, `SELECT n FROM seen`)))
			runAll(t, door, `ROLLBACK`)
			require.Equal(t, fmt.Sprintf("SELECT 1 1 [[\"0\"]]\nSELECT 1 1 [[\"%d\"]]\nSELECT 1 1 [[\"%[1]d\"]]\nerror , status I", i+1), <-read)
		})
	}
}

// Each reader pipelines reads of a counter that a writer keeps raising. None may be behind what was acknowledged before,
// or behind the read ahead of it, and each must have its own key's row.
func TestPipelinedReadsStayRightThroughFlipsAndFailovers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "other"}, Nodes: 3})
	writer := c.Connect(0)
	runAll(t, writer, `CREATE TABLE counters AS SELECT generate_series(0, 9) AS id, 0 AS n; ALTER TABLE counters ADD PRIMARY KEY (id)`)
	c.Run("group", "create", "counters", "--owner", "team", "--tables", "counters")
	c.Run("move", "counters", "--to", "other")

	var acknowledged, answered atomic.Int64
	var stopped atomic.Bool
	var clients errgroup.Group
	defer func() {
		stopped.Store(true)
		require.NoError(t, clients.Wait())
	}()
	repeat := func(work func() error) {
		clients.Go(func() error {
			for !stopped.Load() {
				if err := work(); err != nil && sqlstate.Of(err) != sqlstate.Retry {
					return err
				}
			}
			return nil
		})
	}
	repeat(func() error {
		err := pgx.BeginFunc(t.Context(), writer, func(tx pgx.Tx) error { // a lone write can lose its results in a failover
			_, err := tx.Exec(t.Context(), `UPDATE counters SET n = n + 1`)
			return err
		})
		if err == nil {
			acknowledged.Add(1)
		}
		return err
	})
	for range 4 {
		reader := c.Connect(0)
		repeat(func() error {
			least := acknowledged.Load()
			var batch pgx.Batch
			for key := range 10 {
				batch.Queue(`SELECT id, n FROM counters WHERE id = $1`, key).QueryRow(func(row pgx.Row) error {
					id, was := 0, least
					if err := row.Scan(&id, &least); err != nil || id == key && least >= was {
						return err
					}
					return fmt.Errorf("key %d gave row %d with %d, after %d", key, id, least, was)
				})
			}
			err := reader.SendBatch(t.Context(), &batch).Close()
			if err == nil {
				answered.Add(1)
			}
			return err
		})
	}
	for _, owner := range []struct{ command, store string }{{"flip", "other"}, {"reverse", "shared"}} {
		c.Run(owner.command, "counters")
		c.Kill(c.Primary(owner.store).Name)
		reads, writes := answered.Load(), acknowledged.Load()
		require.Eventually(t, func() bool { return answered.Load() > reads+100 && acknowledged.Load() > writes+10 }, time.Minute, 10*time.Millisecond)
		c.Heal()
	}
}
