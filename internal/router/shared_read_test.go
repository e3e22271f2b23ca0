package router_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
)

// pointReader is a session that must get its own answers from the reads that it shares.
type pointReader struct {
	*pgx.Conn
	id   int
	mode pgx.QueryExecMode
}

func report(t *testing.T, err error) {
	t.Helper()
	assert.NoError(t, err)
}

func (r pointReader) round(t *testing.T, n int) {
	ctx := t.Context()
	var hits int
	var at string
	switch r.id {
	case 1:
		err := r.QueryRow(ctx, `SELECT hits, at::text FROM items WHERE id = $1`, r.mode, r.id).Scan(&hits, &at)
		assert.Equal(t, "42501", sqlstate.Of(err))
	case 2:
		err := r.QueryRow(ctx, `SELECT id / $2 FROM items WHERE id = $1`, r.mode, r.id, min(n%16, 1)).Scan(&hits)
		assert.Equal(t, n%16 == 0, sqlstate.Of(err) == "22012", err)
	default:
		if n%8 == 0 {
			_, err := r.Exec(ctx, `UPDATE items SET hits = $1 WHERE id = $2`, r.id*1e6+n/8, r.id)
			report(t, err)
		}
		report(t, r.QueryRow(ctx, `SELECT hits, at::text FROM items WHERE id = $1`, r.mode, r.id).Scan(&hits, &at))
		assert.Equal(t, r.id*1e6+n/8, hits)
		assert.Equal(t, map[bool]string{true: "2020-01-01 09:00:00+09", false: "2020-01-01 00:00:00+00"}[r.id == 3], at)
	}
}

func TestSharedPointReadsKeepTheirOwnAnswers(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	exec := func(conn *pgx.Conn, sql string) {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	admin := c.Connect(0)
	exec(admin, `CREATE TABLE items (id int PRIMARY KEY, hits int, at timestamptz DEFAULT '2020-01-01 UTC'); INSERT INTO items SELECT generate_series(1, 24);
		CREATE TABLE items_locked (id int PRIMARY KEY); CREATE ROLE stranger`)
	c.Run("group", "create", "items", "--owner", "shop", "--tables", "items*")

	reading, stop := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	for id := 1; id <= 24; id++ {
		r := pointReader{c.Connect(0), id, []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}[id%3]}
		exec(r.Conn, `SET timezone = UTC;`+map[int]string{1: `SET ROLE stranger`, 3: `SET timezone = 'Asia/Tokyo'`}[id])
		readers.Go(func() {
			for n := 0; reading.Err() == nil && !t.Failed(); n++ {
				r.round(t, n)
				time.Sleep(time.Until(time.Now().Truncate(20 * time.Millisecond).Add(20 * time.Millisecond))) // so that they come in bursts
			}
		})
	}
	blocked, passes := c.Connect(0), new(atomic.Int64)
	exec(blocked, `SET timezone = UTC`)
	readers.Go(func() {
		for ; reading.Err() == nil; time.Sleep(time.Until(time.Now().Truncate(20 * time.Millisecond).Add(20 * time.Millisecond))) {
			_, err := blocked.Exec(t.Context(), `SELECT FROM items_locked WHERE id = $1`, 1)
			report(t, err)
			passes.Add(1)
		}
	})
	sharesMore := func() {
		shared := func() int { return c.Metric("router-1", `cleave_shared_reads_total{outcome="answered"}`) }
		enough := shared() + 100
		require.Eventually(t, func() bool { return shared() >= enough || t.Failed() }, clustertest.Timeout, 50*time.Millisecond)
	}
	for range 3 {
		sharesMore()
		exec(admin, `BEGIN; LOCK items_locked`)
		before := passes.Load()
		sharesMore()
		require.LessOrEqual(t, passes.Load(), before+1)
		exec(admin, `LOCK items; COMMIT`) // a pipeline that waited for the first table would have this one
	}
	for _, command := range [][]string{{"move", "items", "--to", "orders"}, {"flip", "items"}, {"reverse", "items"}} {
		c.Run(command...)
		sharesMore()
	}
}
