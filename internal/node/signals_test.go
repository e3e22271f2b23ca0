package node_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestNoSignalFunctionShowsACommitThatTheStandbysLack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.start(g.all()...)
	primary := g.healthy()
	url := store.NodeURL(g.cluster, g.nodes[primary].Postgres)
	writer, reader, operator := pgtest.Connect(t, url), pgtest.Connect(t, url), pgtest.Connect(t, url)
	config := operator.Config()
	config.Database = "postgres"
	elsewhere, err := pgx.ConnectConfig(t.Context(), config)
	require.NoError(t, err)
	defer elsewhere.Close(t.Context())
	ask := func(conn *pgx.Conn, sql string, args ...any) (yes bool) {
		require.NoError(t, conn.QueryRow(t.Context(), sql, args...).Scan(&yes), sql)
		return yes
	}
	_, err = writer.Exec(t.Context(), `CREATE TABLE public.t (); CREATE ROLE clerk; CREATE ROLE warden IN ROLE pg_signal_backend;
		CREATE ROLE writer LOGIN PASSWORD 'secret'; GRANT ALL ON public.t TO writer;
		CREATE FUNCTION public.cancel(pid int) RETURNS boolean LANGUAGE sql RETURN pg_cancel_backend(pid)`)
	require.NoError(t, err)
	config.Database, config.User, config.Password = g.cluster.Database, "writer", "secret"
	g.await("the primary to admit others", func() bool { writer, err = pgx.ConnectConfig(t.Context(), config); return err == nil })
	pid := writer.PgConn().PID()

	_, err = operator.Exec(t.Context(), `SET ROLE clerk`)
	require.NoError(t, err)
	for _, call := range []string{"pg_cancel_backend", "pg_terminate_backend"} {
		_, err = operator.Exec(t.Context(), `SELECT `+call+`($1)`, pid)
		require.Equal(t, "42501", sqlstate.Of(err), call)
	}
	_, err = operator.Exec(t.Context(), `SET ROLE warden`) // who is not shown what others wait for
	require.NoError(t, err)

	later := send(syscall.SIGSTOP, append(g.machine(g.except(primary)[0]), g.machine(g.except(primary)[1])...))
	done := make(chan error, 1)
	go func() {
		_, err := writer.Exec(t.Context(), `INSERT INTO public.t DEFAULT VALUES`)
		done <- err
	}()
	g.await("the commit", func() bool {
		return ask(reader, `SELECT wait_event IS NOT DISTINCT FROM 'SyncRep' FROM pg_stat_activity WHERE pid = $1`, pid)
	})
	require.True(t, ask(operator, `SELECT pg_cancel_backend($1)`, pid))
	require.True(t, ask(operator, `SELECT public.cancel($1)`, pid))
	require.True(t, ask(elsewhere, `SELECT pg_cancel_backend($1)`, pid))
	require.False(t, ask(operator, `SELECT pg_terminate_backend($1, 100)`, pid))
	require.False(t, ask(reader, `SELECT EXISTS (TABLE public.t)`))
	time.AfterFunc(100*time.Millisecond, func() { later(syscall.SIGCONT) })
	require.True(t, ask(operator, `SELECT pg_terminate_backend($1)`, pid))
	t.Log("the writer was told:", <-done)
	g.await("the backend to end", func() bool {
		return ask(reader, `SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)`, pid)
	})
}

// crowd is writers of one row each, whose commits wait for standbys that hear nothing.
type crowd struct {
	reader *pgx.Conn
	conns  []*pgx.Conn
	pids   []int
	resume func()
}

func newCrowd(g *group, primary, size int) *crowd {
	url := store.NodeURL(g.cluster, g.nodes[primary].Postgres)
	c := &crowd{reader: pgtest.Connect(g, url)}
	_, err := c.reader.Exec(g.Context(), `DROP TABLE IF EXISTS public.t; CREATE TABLE public.t ()`)
	require.NoError(g, err)
	for i := range size {
		c.conns = append(c.conns, pgtest.Connect(g, url))
		c.pids = append(c.pids, int(c.conns[i].PgConn().PID()))
	}
	later := send(syscall.SIGSTOP, append(g.machine(g.except(primary)[0]), g.machine(g.except(primary)[1])...))
	c.resume = func() { later(syscall.SIGCONT) }
	for i, conn := range c.conns {
		front := conn.PgConn().Frontend() // nobody waits for the answer
		front.Send(&pgproto3.Query{String: []string{`INSERT INTO public.t DEFAULT VALUES`,
			`DO $$ BEGIN INSERT INTO public.t DEFAULT VALUES; COMMIT; END $$`}[i%2]})
		require.NoError(g, front.Flush())
	}
	g.await("the commits", func() bool {
		return c.count(g, `pg_stat_activity WHERE wait_event = 'SyncRep' AND query ~ 'public.t'`) == size
	})
	return c
}

func (c *crowd) count(g *group, rows string) (n int) {
	require.NoError(g, c.reader.QueryRow(g.Context(), `SELECT count(*) FROM `+rows).Scan(&n))
	return n
}

func TestNoSignalShowsACommitThatTheStandbysLack(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, map[string]string{"log_min_messages": "panic", "log_error_verbosity": "terse", "log_line_prefix": "%u %d %i: "})
	g.start(g.all()...)
	primary := g.healthy()
	const size = 30
	for name, signal := range map[string]func(*crowd){
		"SIGINT":  func(c *crowd) { send(syscall.SIGINT, c.pids)(syscall.SIGINT) },
		"SIGTERM": func(c *crowd) { send(syscall.SIGTERM, c.pids)(syscall.SIGINT) },
		"a cancel request": func(c *crowd) {
			for _, conn := range c.conns {
				require.NoError(t, conn.PgConn().CancelRequest(t.Context()))
			}
		},
		"the end of every other backend": func(c *crowd) {
			c.count(g, `(SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()) _`)
		},
	} {
		c := newCrowd(g, primary, size)
		signal(c)
		for end := time.Now().Add(200 * time.Millisecond); time.Now().Before(end); {
			require.Zero(t, c.count(g, `public.t`), name)
		}
		c.resume()
		g.await("the rows after "+name, func() bool { return c.count(g, `public.t`) == size })
		for _, conn := range c.conns {
			_ = conn.PgConn().Conn().Close()
		}
		primary = g.healthy()
	}

	// Other lines of the log wait for nobody.
	conn := pgtest.Connect(t, store.NodeURL(g.cluster, g.nodes[primary].Postgres))
	later := send(syscall.SIGSTOP, g.supervisor(primary))
	_, err := conn.Exec(t.Context(), `DO $$ BEGIN FOR i IN 1..1000 LOOP RAISE WARNING 'canceling statement due to user request'; END LOOP; END $$`)
	_, ended := conn.Exec(t.Context(), `SELECT pg_terminate_backend(pg_backend_pid())`)
	later(syscall.SIGCONT)
	require.NoError(t, err)
	require.Equal(t, "57P01", sqlstate.Of(ended))
}

func TestStandbysReturnToAPrimaryThatIsFullOfHeldCommits(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, map[string]string{"max_connections": "30"})
	g.start(g.all()...)
	primary := g.healthy()
	term := g.status(primary).Term
	g.kill(g.except(primary)...)
	g.await("the connections to run out", func() bool {
		conn, err := pgx.Connect(t.Context(), store.NodeURL(g.cluster, g.nodes[primary].Postgres))
		if err == nil {
			impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			require.Error(t, store.Sync(impatient, conn))
		}
		return sqlstate.Of(err) == sqlstate.TooManyConnections
	})
	g.start(g.except(primary)...)
	require.Equal(t, term, g.status(g.healthy()).Term)
	g.await("a free connection", func() bool {
		conn, err := pgx.Connect(t.Context(), store.NodeURL(g.cluster, g.nodes[primary].Postgres))
		return err == nil && conn.Close(t.Context()) == nil
	})
}

func TestTheDeathOfPostmasterAndSupervisorShowsNoCommit(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, nil)
	g.start(g.all()...)
	primary := g.healthy()
	postmaster := g.status(primary).PostgresPID
	c := newCrowd(g, primary, 2)
	defer c.resume()
	saw := make(chan error, 1)
	go func() { // a backend that is at work notices no death
		_, err := c.reader.Exec(t.Context(), `DO $$ BEGIN WHILE clock_timestamp() < now() + '1.5 s' LOOP ASSERT NOT EXISTS (TABLE public.t); END LOOP; END $$`)
		saw <- err
	}()
	time.Sleep(200 * time.Millisecond)
	defer send(0, g.machine(primary))(syscall.SIGKILL)
	send(syscall.SIGSTOP, g.supervisor(primary))
	send(syscall.SIGKILL, append([]int{postmaster}, g.supervisor(primary)...))
	require.NotEqual(t, "P0004", sqlstate.Of(<-saw))
}
