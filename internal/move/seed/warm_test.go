package seed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/move/seed"
	"cleave/internal/store/group"
)

func TestAWarmedCopyHasStatisticsAndItsPagesInMemory(t *testing.T) {
	c, stores, first, second := start(t)
	exec(t, first, `CREATE EXTENSION pg_buffercache; CREATE TABLE stock (id int PRIMARY KEY) WITH (autovacuum_enabled = off)`)
	groups, err := group.Declare(t.Context(), stores, []group.Declaration{{Name: "g", Owner: "team", Tables: []string{"stock"}}}, group.Mode{})
	require.NoError(t, err)
	target := stores.All()[1]
	require.NoError(t, seed.Store(t.Context(), c, stores, target))
	db, err := target.Pool(t.Context())
	require.NoError(t, err)
	require.NoError(t, group.Mirror(t.Context(), db, groups[0]))
	exec(t, second, `SET cleave.relay = on; SELECT cleave.reconcile(); INSERT INTO stock SELECT generate_series(1, 50000)`)
	exec(t, second, `REINDEX TABLE stock`) // builds the index outside the buffers
	const cached = `SELECT (count(*) = pg_relation_size('stock_pkey') / 8192)::text FROM pg_buffercache
		WHERE relfilenode = pg_relation_filenode('stock_pkey')`
	require.Equal(t, "false", text(t, second, cached))

	require.NoError(t, seed.Warm(t.Context(), groups[0].ID, stores.First(), target))
	require.Equal(t, "true", text(t, second, cached))
	require.Equal(t, "id", text(t, second, `SELECT attname FROM pg_stats WHERE tablename = 'stock'`))
}
