package xact_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

func TestGIDSurvivesItsNameAndFitsPostgreSQL(t *testing.T) {
	gid := xact.GID{
		ID:     xact.ID{Decider: strings.Repeat("s", 40), DecisionEpoch: math.MaxInt64, Serial: math.MaxInt64},
		Origin: math.MaxUint32, Wrote: xact.MaskOf([]string{store.AllTables}), Store: 999,
	}
	require.Less(t, len(gid.String()), 200)
	parsed, ok := xact.ParseGID(gid.String())
	require.True(t, ok)
	require.Equal(t, gid, parsed)

	for _, foreign := range []string{"", "xa-1", "cleave:2:1:1:1:1:0:a", "cleave:1:1:1:1:0:a", "cleave:1:1:z:1:1:0:a"} {
		_, ok := xact.ParseGID(foreign)
		require.False(t, ok, foreign)
	}
}

func TestMarksOnAllTablesCoverEachAndTheReverse(t *testing.T) {
	one := &store.State{Marks: store.Marks{"a": {"orders"}, "b": {xact.JoinedMark}}}
	require.True(t, xact.Crossed(one, "a"))
	require.False(t, xact.Joined(one, "a"))
	require.False(t, xact.Crossed(one, "b"))
	require.True(t, xact.Joined(one, "b"))
	require.True(t, xact.Crossed(one, store.AllTables))
	require.True(t, xact.Joined(one, store.AllTables))

	all := &store.State{Marks: store.Marks{store.AllTables: {"billing"}, "a": {"orders", xact.JoinedMark}}}
	require.True(t, xact.Crossed(all, "c"))
	require.False(t, xact.Joined(all, "c"))
	require.ElementsMatch(t, []string{"billing", "orders"}, xact.Deciders(all, "a"))
}
