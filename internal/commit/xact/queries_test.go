package xact

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

func TestACutWaitsForAParticipantWhoseRouterHasAnotherClusterFile(t *testing.T) {
	conn := pgtest.Connect(t, pgtest.Start(t).DSN).PgConn()
	tables := []string{"public.orders"}
	require.NoError(t, conn.Exec(t.Context(), `CREATE SCHEMA cleave; CREATE FUNCTION cleave.heed_warnings() RETURNS void LANGUAGE sql AS ''`).Close())
	require.NoError(t, conn.Exec(t.Context(), `BEGIN`).Close())
	for _, q := range prepareQueries(GID{Wrote: MaskOf(tables)}, &store.Store{Name: "billing", Index: 2}) {
		require.NoError(t, conn.ExecParams(t.Context(), q.SQL, q.Params, nil, nil, nil).Read().Err)
	}
	exclude := func(decider *store.Store) error {
		return conn.Exec(t.Context(), `SET lock_timeout = '50ms'; `+ExcludePrepared(decider, tables)).Close()
	}
	require.Equal(t, sqlstate.LockNotAvailable, sqlstate.Of(exclude(&store.Store{Name: "billing", Index: 1})))
	require.NoError(t, exclude(&store.Store{Name: "stock", Index: 2}))
}
