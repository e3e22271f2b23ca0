package router_test

import (
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// unnamed returns a statement's rows, or its SQLSTATE.
func unnamed(t *testing.T, conn *pgx.Conn, sql string, value []byte) string {
	r := conn.PgConn().ExecParams(t.Context(), sql, [][]byte{value}, nil, nil, nil).Read()
	if r.Err != nil {
		return sqlstate.Of(r.Err)
	}
	return fmt.Sprintf("%s", r.Rows)
}

func TestFrequentUnnamedStatementsAreAnsweredAsIfParsedAfresh(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}})
	admin, client, watcher := c.Connect(0), c.Connect(0), c.Connect(0)
	exec := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	const fine = "0.123456789012"
	for _, way := range []struct{ begin, sql, migration, value, want string }{
		{"", `UPDATE t SET n = $1 WHERE id = 1 RETURNING n::text`, `ALTER n TYPE float8`, fine, "[[" + fine + "]]"},
		{"BEGIN; TABLE other", `UPDATE t SET n = $1 WHERE id = 1 RETURNING n::text`, `ALTER n TYPE float8`, fine, sqlstate.Retry},
		{"", `SELECT n FROM t WHERE id = $1`, `ALTER id TYPE text`, "1", "[[2]]"},
		{"", `SELECT * FROM t WHERE id = $1`, `ADD more int DEFAULT 4`, "1", "[[1 2 3 4]]"},
		{"BEGIN; TABLE other", `SELECT * FROM t WHERE id = $1`, `ADD more int DEFAULT 4`, "1", "[[1 2 3 4]]"},
		{"BEGIN; TABLE other", `UPDATE t SET n = $1 WHERE id = 1 RETURNING n`, `DROP spare`, "5", "[[5]]"},
	} {
		exec(admin, `DROP TABLE IF EXISTS t, other; CREATE TABLE other (); CREATE TABLE t (id int PRIMARY KEY, n float4, spare int); INSERT INTO t VALUES (1, 2, 3)`)
		exec(admin, `BEGIN; TABLE other`) // so that it does not take the connection that has the statement
		exec(watcher, `BEGIN; TABLE other`)
		for range 40 {
			unnamed(t, client, way.sql, []byte("2"))
		}
		require.Equal(t, "22P02", unnamed(t, client, way.sql, []byte("x")))
		exec(client, way.begin)
		exec(admin, `ALTER TABLE t `+way.migration)
		answer := make(chan string)
		go func() { answer <- unnamed(t, client, way.sql, []byte(way.value)) }()
		require.Eventually(t, func() bool {
			return unnamed(t, watcher, `SELECT count(*) FROM pg_locks WHERE relation = $1::regclass AND NOT granted`, []byte("t")) != "[[0]]"
		}, clustertest.Timeout, 10*time.Millisecond)
		exec(admin, `COMMIT`)
		assert.Equal(t, way.want, <-answer, way)
		exec(client, `ROLLBACK`)
		exec(watcher, `ROLLBACK`)
	}

	exec(admin, `CREATE TABLE carts (buyer int, status text); CREATE UNIQUE INDEX ON carts (buyer) WHERE status = 'open'`)
	for range 50 {
		require.Equal(t, "[]", unnamed(t, client, `INSERT INTO carts (buyer, status) VALUES (1, $1) ON CONFLICT (buyer) WHERE status = $1 DO NOTHING`, []byte("open")))
	}
	exec(admin, `ALTER TABLE t ADD code varchar(1)`)
	for sql, want := range map[string]string{`UPDATE t SET code = $1 WHERE id = 9`: "22001", `SELECT 1 / ($1 - 10) FROM t WHERE id = 9`: "22012"} {
		for range 50 {
			require.Equal(t, "[]", unnamed(t, client, sql, []byte("1")))
		}
		require.Equal(t, want, unnamed(t, client, sql, []byte("10")), "a bad value fails although no row has it")
	}

	// Equal reads that share a pipeline run once, unless they call a volatile function. An empty text is not NULL.
	exec(admin, `CREATE TABLE words (word text PRIMARY KEY, n int); INSERT INTO words VALUES ('', 0), ('1', 1);
		CREATE FUNCTION token(words) RETURNS uuid LANGUAGE sql RETURN gen_random_uuid()`)
	var tokens sync.Map
	for shared := 0; shared < 300 && !t.Failed(); shared = c.Metric("router-1", `cleave_shared_reads_total{outcome="answered"}`) {
		var readers sync.WaitGroup
		start := make(chan struct{})
		for i := range 18 {
			conn, value, want := c.Connect(0), [][]byte{{}, []byte("1"), nil}[i%3], "[["+strconv.Itoa(i%3)+"]]"
			if value == nil {
				want = "[]"
			}
			readers.Go(func() {
				defer conn.Close(t.Context())
				<-start
				for range 100 {
					assert.Equal(t, want, unnamed(t, conn, `SELECT n FROM words WHERE word = $1`, value))
					_, given := tokens.LoadOrStore(unnamed(t, conn, `SELECT w.token FROM words w WHERE word = $1`, []byte("1")), nil)
					assert.False(t, given)
				}
			})
		}
		close(start)
		readers.Wait()
	}
}
