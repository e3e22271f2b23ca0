package router_test

import (
	"context"
	"net/url"
	"os"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/serve"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func TestAPoolSeesNoErrorWhenARouterIsStopped(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Routers: 2, Edit: func(c *config.Cluster) { c.Drain = time.Hour }})
	eventually := func(is func() bool) { t.Helper(); require.Eventually(t, is, clustertest.Timeout, 10*time.Millisecond) }
	last := c.Connect(0)
	_, err := last.Exec(ctx, `CREATE TABLE jobs (id bigint PRIMARY KEY)`)
	require.NoError(t, err)
	both, err := url.Parse(c.DSN(0))
	require.NoError(t, err)
	both.Host += "," + c.Config.Routers[1].Addr
	settings, err := pgxpool.ParseConfig(both.String())
	require.NoError(t, err)
	settings.MaxConnLifetime, settings.HealthCheckPeriod = time.Second, 100*time.Millisecond
	pool, err := pgxpool.NewWithConfig(ctx, settings)
	require.NoError(t, err)
	defer pool.Close()

	var sent atomic.Int64
	var clients errgroup.Group
	working, stop := context.WithCancel(ctx)
	defer stop()
	for range 4 {
		clients.Go(func() (err error) {
			for ; err == nil && working.Err() == nil; time.Sleep(10 * time.Millisecond) {
				err = pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
					_, err := tx.Exec(ctx, `INSERT INTO jobs VALUES ($1)`, sent.Add(1))
					return err
				})
			}
			return err
		})
	}
	eventually(func() bool { return sent.Load() > 20 })

	require.NoError(t, syscall.Kill(c.Dev.PID("router-1"), syscall.SIGTERM))
	member, err := c.Config.Member("", "router-1")
	require.NoError(t, err)
	eventually(func() bool { return serve.CheckReady(ctx, c.Config, member) != nil })
	eventually(func() bool {
		conn, err := pgx.Connect(ctx, c.DSN(0))
		if err == nil {
			_ = conn.Close(ctx)
		}
		return sqlstate.Of(err) == sqlstate.CannotConnectNow
	})
	require.NoError(t, last.Ping(ctx), "it serves on")
	require.NoError(t, last.Close(ctx))
	eventually(func() bool { return c.Dev.PID("router-1") == 0 })

	stop()
	require.NoError(t, clients.Wait())
	var stored int64
	require.NoError(t, pool.QueryRow(ctx, `SELECT count(*) FROM jobs`).Scan(&stored))
	require.Equal(t, sent.Load(), stored)

	t.Log("the last router has nobody to leave its clients to")
	require.NoError(t, c.Connect(1).Ping(ctx))
	require.NoError(t, syscall.Kill(c.Dev.PID("router-2"), syscall.SIGTERM))
	eventually(func() bool { return c.Dev.PID("router-2") == 0 })
}

func TestADrainOutlastsAnotherRoutersRestart(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"shared"}, Nodes: 1, Routers: 2, Edit: func(c *config.Cluster) { c.Drain = time.Hour }})
	client := c.Connect(0)
	require.NoError(t, c.Connect(1).Ping(ctx))
	require.NoError(t, syscall.Kill(c.Dev.PID("router-1"), syscall.SIGTERM))
	require.Eventually(t, func() bool {
		conn, err := pgx.Connect(ctx, c.DSN(0))
		if err == nil {
			_ = conn.Close(ctx)
		}
		return sqlstate.Of(err) == sqlstate.CannotConnectNow
	}, clustertest.Timeout, 50*time.Millisecond)
	c.Kill("router-2")
	time.Sleep(time.Second)
	require.NoError(t, client.Ping(ctx))
	require.Eventually(t, func() bool { return c.Dev.PID("router-1") == 0 }, clustertest.Timeout, 50*time.Millisecond, "the other stays down")
}

func TestASlowSetIsLoggedWithoutItsValue(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.LogSlow = time.Nanosecond }})
	_, err := c.Connect(0).Exec(t.Context(), `SET app.name = private; /* a */ set local app.other to "private"`)
	require.NoError(t, err)
	log, err := os.ReadFile(c.Dev.LogPath("router-1"))
	require.NoError(t, err)
	require.Contains(t, string(log), "app.other to ?")
	require.NotContains(t, string(log), "private")
}

func TestASlowJoinIsLoggedAndKeepsItsComment(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	c := clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) { c.LogSlow = 100 * time.Millisecond }})
	conn := c.Connect(0)
	_, err := conn.Exec(ctx, `CREATE TABLE people (id int PRIMARY KEY, name text); CREATE TABLE orders (id int PRIMARY KEY, person int);
		INSERT INTO people VALUES (1, 'private'), (2, 'b'), (3, 'c'); INSERT INTO orders SELECT i, i FROM generate_series(1, 3) i`)
	require.NoError(t, err)
	c.Run("group", "create", "sales", "--owner", "team", "--tables", "orders")
	c.Run("move", "sales", "--to", "orders")
	c.Run("flip", "sales")

	const parent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"
	const comment = `/*traceparent='` + parent + `',user='private'*/`
	const join = `SELECT count(*) FROM people p JOIN orders o ON o.person = p.id WHERE p.name <> 'private' AND pg_advisory_xact_lock_shared(7) IS NOT NULL `
	holder := c.Connect(0)
	_, err = holder.Exec(ctx, `BEGIN; SELECT pg_advisory_xact_lock(7)`)
	require.NoError(t, err)
	var count int
	var reader errgroup.Group
	reader.Go(func() error { return conn.QueryRow(ctx, join+comment, pgx.QueryExecModeSimpleProtocol).Scan(&count) })
	direct := pgtest.Connect(t, c.StoreDSN("shared"))
	require.Eventually(t, func() (seen bool) {
		err := direct.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity
			WHERE wait_event = 'advisory' AND strpos(query, $1) > 0 AND query_start < now() - interval '200 ms')`, comment).Scan(&seen)
		return err == nil && seen
	}, clustertest.Timeout, 10*time.Millisecond)
	_, err = holder.Exec(ctx, `COMMIT`)
	require.NoError(t, err)
	require.NoError(t, reader.Wait())
	require.Equal(t, 2, count)

	log, err := os.ReadFile(c.Dev.LogPath("router-1"))
	require.NoError(t, err)
	line := regexp.MustCompile(`.*a slow statement.*FROM people p.*`).FindString(string(log))
	require.Regexp(t, `traceparent=`+parent+` store.orders=\S+ store.shared=\S+ fetched_rows=[1-9]`, line)
	require.NotContains(t, string(log), "private")
}
