package adopt_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/ops/adopt"
	"cleave/internal/testkit/pgtest"
)

var layout = config.Layout{Hosts: []string{"a", "b", "c"}, BasePort: 7400, DataDir: "data", Stores: []string{"orders"}, Nodes: 3, Routers: 2}

func TestInitWritesAFileThatReachesTheDatabase(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t, "max_prepared_transactions=0")
	_, err := pgtest.Connect(t, server.DSN).Exec(t.Context(), `SET password_encryption = md5; CREATE ROLE legacy LOGIN PASSWORD 'x'`)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	result, err := adopt.Init(t.Context(), server.DSN, path, layout)
	require.NoError(t, err)
	require.Len(t, result.Warnings, 3)
	require.Contains(t, result.Warnings[1], "legacy")

	c, err := config.Load(path)
	require.NoError(t, err)
	require.Less(t, c.Pool.Size*len(c.Routers), 400/2, "the pools must fit into max_connections")
	require.NoError(t, pgtest.Connect(t, c.Stores[0].External).Ping(t.Context()))
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(text), pgtest.Password)
	require.NotContains(t, string(text), string(c.Secret))

	_, err = adopt.Init(t.Context(), server.DSN, path, layout)
	require.ErrorIs(t, err, os.ErrExist)
	again, err := config.Load(path)
	require.NoError(t, err)
	require.Equal(t, c, again)
}

func TestARefusedInitLeavesNoFile(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	dir := t.TempDir()
	even := layout
	even.Nodes = 2
	_, err := adopt.Init(t.Context(), server.DSN, filepath.Join(dir, "cluster.yaml"), even)
	require.ErrorContains(t, err, "use an odd number")
	_, err = pgtest.Connect(t, server.DSN).Exec(t.Context(), `CREATE PUBLICATION feed FOR ALL TABLES; CREATE ROLE plain LOGIN PASSWORD 'pw'`)
	require.NoError(t, err)
	_, err = adopt.Init(t.Context(), server.DSN+"&user=plain&password=pw", filepath.Join(dir, "cluster.yaml"), layout)
	require.ErrorContains(t, err, "publication feed is FOR ALL TABLES")
	left, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, left)
}
