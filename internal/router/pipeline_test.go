package router_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/clustertest"
	"cleave/internal/pgtest"
	"cleave/internal/sqlstate"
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
	for i, name := range []string{"first crossed during the flight", "crossed before it"} {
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
