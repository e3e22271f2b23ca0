package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/sql/catalog/catalogtest"
)

// A scan that enable_seqscan cannot avoid looks so dear that PostgreSQL compiles it, for tens of milliseconds a call.
func TestNoFunctionInvitesCompilation(t *testing.T) {
	t.Parallel()
	_, db := catalogtest.Load(t, `SELECT`)
	var functions []string
	require.NoError(t, db.QueryRow(t.Context(), `SELECT array_agg(proname::text) FROM pg_proc
		WHERE pronamespace = 'cleave'::regnamespace AND 'enable_seqscan=off' = ANY (proconfig) AND 'jit=off' <> ALL (proconfig)`).Scan(&functions))
	require.Empty(t, functions)
}
