package foreignkey_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

func read(t *testing.T, name string) string {
	text, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return string(text)
}

func exec(t *testing.T, conn *pgx.Conn, sql string) {
	t.Helper()
	_, err := conn.Exec(t.Context(), sql)
	require.NoError(t, err, sql)
}

// start returns a cluster of stores a, b and c that has the test schema, with groups b and c still in store a.
func start(t *testing.T) *clustertest.Cluster { return startWith(t, 1) }

func startWith(t *testing.T, nodes int) *clustertest.Cluster {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Stores: []string{"a", "b", "c"}, Nodes: nodes, Routers: 2})
	exec(t, c.Connect(0), read(t, "schema.sql"))
	for _, g := range []string{"b", "c"} {
		c.Run("group", "create", g, "--owner", "team", "--tables", g+"_*")
	}
	return c
}

func forEachGroup(c *clustertest.Cluster, command string) {
	for _, g := range []string{"b", "c"} {
		switch command {
		case "move":
			c.Run(command, g, "--to", g)
		case "finish":
			c.Run(command, g, "--yes")
		default:
			c.Run(command, g)
		}
	}
}

func split(t *testing.T) *clustertest.Cluster {
	c := start(t)
	forEachGroup(c, "move")
	forEachGroup(c, "flip")
	return c
}

// plain starts one PostgreSQL with the test schema.
func plain(t *testing.T) string {
	dsn := pgtest.Start(t).DSN
	exec(t, pgtest.Connect(t, dsn), read(t, "schema.sql"))
	return dsn
}

// outcome describes all that a client learns from a statement.
func outcome(ctx context.Context, conn *pgx.Conn, sql string) string {
	r := conn.PgConn().ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	if e, ok := errors.AsType[*pgconn.PgError](r.Err); ok {
		return fmt.Sprintf("%s %s | %s | %s.%s %s", e.Code, e.Message, e.Detail, e.SchemaName, e.TableName, e.ConstraintName)
	} else if r.Err != nil {
		return r.Err.Error()
	}
	return fmt.Sprintf("%s %s", r.CommandTag, r.Rows)
}

func count(t *testing.T, conn *pgx.Conn, sql string) (n int) {
	t.Helper()
	require.NoError(t, conn.QueryRow(t.Context(), sql).Scan(&n), sql)
	return n
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); !holds(); time.Sleep(5 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "waiting for %s", what)
	}
}
