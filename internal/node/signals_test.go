package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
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
