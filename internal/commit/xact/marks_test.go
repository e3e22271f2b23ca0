package xact_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/store"
)

func TestMarksThatGatherDuringARoundShareTheNext(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	r := bank.Router()
	marker, at := xact.NewMarker(r.Stores), r.Store("b")
	r.Deaf.Store(true)
	first := xacttest.Go(func() error { return marker.Ensure(t.Context(), at, []string{"first"}, "a", 1) })
	bank.Await("the first round waits for the router", func() bool { return bank.Number("b", `SELECT count(*) FROM cleave.marks`) == 1 })

	gone, leave := context.WithCancel(t.Context())
	leave()
	deciders := []string{"a", xact.WatchedMark}
	for i := range 100 {
		require.ErrorIs(t, marker.Ensure(gone, at, []string{fmt.Sprint("t", i)}, deciders[i%2], 1), context.Canceled)
	}
	require.ErrorIs(t, marker.Ensure(gone, at, []string{store.AllTables}, "a", 1), context.Canceled)
	require.False(t, marker.Covers(at, []string{"t0"}, "a", 1))

	r.Deaf.Store(false)
	require.NoError(t, <-first)
	for i := range 100 {
		require.NoError(t, marker.Ensure(t.Context(), at, []string{fmt.Sprint("t", i)}, deciders[i%2], 1))
	}
	require.EqualValues(t, 2, bank.Number("b", `SELECT count(DISTINCT xmin::text) FROM cleave.marks`), "transactions")
	require.EqualValues(t, 51, bank.Number("b", `SELECT count(*) FROM cleave.marks WHERE decider = 'a' AND until = 601`))
	require.EqualValues(t, 11, bank.Number("b", `SELECT until FROM cleave.marks WHERE relation = '*'`))
}
