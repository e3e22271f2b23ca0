// Package catalogtest gives tests the catalog of a real store.
package catalogtest

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// Load starts a store, runs the script in it, and returns its catalog and a superuser's connection.
func Load(t testing.TB, script string) (*catalog.Catalog, *pgx.Conn) {
	t.Helper()
	set, err := store.Open(pgtest.Cluster(t, "shared"), nil)
	require.NoError(t, err)
	defer set.Close()
	grant, err := set.First().Await(t.Context())
	require.NoError(t, err)
	conn := pgtest.Connect(t, grant.ConnConfig().ConnString())
	_, err = conn.Exec(t.Context(), script)
	require.NoError(t, err)
	c, err := catalog.Load(t.Context(), conn)
	require.NoError(t, err)
	return c, conn
}
