package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/coordinator"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/testkit/pgtest"
)

// runTwo starts two coordinators, which race each other at every step.
func runTwo(t *testing.T, bank *xacttest.Bank) {
	for range 2 {
		done := xacttest.Go(func() error { return coordinator.New(bank.Config, bank.System).Run(t.Context(), "127.0.0.1:0") })
		t.Cleanup(func() { require.NoError(t, <-done) })
	}
}

func TestSilentRoutersTransactionsAreSettledAndALiveOnesAreNot(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	live, paused := bank.Router(), bank.Router()
	var deciders []*xacttest.Conn
	var stalled []*xacttest.Stalled
	for i, r := range []*xacttest.Router{live, paused, paused, paused} {
		deciders = append(deciders, r.Begin("a", i+1, -1))
		stalled = append(stalled, deciders[i].Stall(r.Begin("b", i+1, 1)))
	}
	require.NoError(t, deciders[2].Decide(t.Context(), stalled[2].ID))
	_, err := deciders[3].Exec(t.Context(), paused.Decide(stalled[3].ID)) // and its COMMIT never comes
	require.NoError(t, err)
	wake := paused.Silence()
	runTwo(t, bank)

	bank.Await("only the live router's participant is left", func() bool { return bank.Prepared() == 1 })
	require.NoError(t, live.Connect("a").Run(xacttest.Add(2, 0)), "the paused router's unprepared participant held this row")
	doubts, err := coordinator.Doubts(t.Context(), bank.System, 0)
	require.NoError(t, err)
	require.Len(t, doubts, 1)
	require.Equal(t, live.ID(), doubts[0].Router)
	require.Equal(t, xact.Undecided, doubts[0].Outcome)

	wake()
	require.NoError(t, stalled[0].Resume(deciders[0].Decide(t.Context(), stalled[0].ID)))
	require.Equal(t, sqlstate.Retry, sqlstate.Of(stalled[1].Resume(deciders[1].Decide(t.Context(), stalled[1].ID))))
	require.NoError(t, stalled[2].Resume(nil))
	require.Equal(t, sqlstate.Retry, sqlstate.Of(stalled[3].Resume(deciders[3].Run("COMMIT"))))
	for i, want := range [][]int64{{-1, 1}, {0, 0}, {-1, 1}, {0, 0}} {
		require.Equal(t, want, bank.Balances(i+1))
	}
}

func TestDecisionEpochsAdvanceAndEndWhatALiveRouterHasForgotten(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	r := bank.Router()
	r.Begin("a", 1, -1).Stall(r.Begin("b", 1, 1))
	require.NoError(t, r.Connect("b").Run("BEGIN", xacttest.Add(2, 1), "PREPARE TRANSACTION 'not ours'"))
	bank.Age("a", 59)
	runTwo(t, bank)
	bank.Await("the forgotten participant is rolled back", func() bool { return bank.Prepared() == 1 })
	require.Equal(t, []int64{0, 0}, bank.Balances(1))
	doubts, err := coordinator.Doubts(t.Context(), bank.System, time.Millisecond)
	require.NoError(t, err)
	require.Equal(t, "not ours", doubts[0].GID)
	bank.Await("its abort is dropped", func() bool { return bank.Number("a", `SELECT count(*) FROM cleave.decisions`) == 0 })
}

func TestDecisionsAndMarksStayWhileAStoreMayNeedThem(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	r := bank.Router()
	kept := func(stores *store.Set) (decisions, marks int64) {
		_ = coordinator.Drop(t.Context(), stores, stores.First())
		return bank.Number("a", `SELECT count(*) FROM cleave.decisions`), bank.Number("c", `SELECT count(*) FROM cleave.marks`)
	}
	expect := func(stores *store.Set, decisions, marks int64, why string) {
		t.Helper()
		d, m := kept(stores)
		require.Equal(t, []int64{decisions, marks}, []int64{d, m}, why)
	}
	require.NoError(t, r.Begin("a", 1, -1).CommitWith(r.Begin("b", 1, 1)))
	decider := r.Begin("a", 2, -1)
	stalled := decider.Stall(r.Begin("c", 2, 1))
	require.NoError(t, decider.Decide(t.Context(), stalled.ID))
	expect(bank.System, 2, 1, "the decision epoch is recent")

	bank.Age("a", 1000)
	expect(bank.System, 2, 1, "a participant of the decision epoch is prepared")

	cutOff := *bank.Config
	cutOff.Stores = slices.Clone(cutOff.Stores)
	cutOff.Stores[2].External = "postgres://" + pgtest.FreeAddr(t)
	partial, err := store.Open(&cutOff, nil)
	require.NoError(t, err)
	defer partial.Close()
	expect(partial, 1, 1, "store c cannot be asked, but only one decision names it")

	require.NoError(t, stalled.Resume(nil))
	expect(bank.System, 0, 0, "nothing needs them")

	_, err = r.Store("a").Refresh(t.Context())
	require.NoError(t, err)
	require.NoError(t, r.Begin("a", 3, -1).CommitWith(r.Begin("c", 3, 1)))
	expect(bank.System, 1, 1, "the router marks the table again")
}
