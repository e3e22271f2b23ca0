package barrier_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/commit/barrier"
	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
	"cleave/internal/store"
)

var accounts = []string{xacttest.Accounts}

func TestBarrierWaitsOnlyForDecidedTransactions(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	writer, reader := bank.Router(), bank.Router()
	b, at := barrier.New(reader.Stores), reader.Store("b")
	require.Zero(t, b.Start(at, accounts), "no table is crossed")

	decider := writer.Begin("a", 1, -1)
	stalled := decider.Stall(writer.Begin("b", 1, 1))
	require.Zero(t, b.Start(at, []string{"public.tickets"}))
	require.NoError(t, b.Wait(t.Context(), at, accounts))
	require.EqualValues(t, 1, bank.Prepared(), "an undecided transaction is neither waited for nor aborted")

	require.NoError(t, decider.Decide(t.Context(), stalled.ID))
	require.Equal(t, []int64{-1, 0}, bank.Balances(1), "this is what a reader without a barrier sees")
	require.NoError(t, b.Wait(t.Context(), at, []string{store.AllTables}))
	require.Equal(t, []int64{-1, 1}, bank.Balances(1))
	require.NoError(t, stalled.Resume(nil))
}

func TestSilentDeciderDelaysOnlyReadersOfItsTables(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	r := bank.Router()
	b, at, tickets := barrier.New(r.Stores), r.Store("b"), []string{"public.tickets"}
	require.Zero(t, xact.MaskOf(accounts)&xact.MaskOf(tickets))
	participant := r.Connect("b", "BEGIN", "INSERT INTO tickets VALUES (1)").Participant()
	participant.Wrote = tickets
	other := r.Connect("c", "BEGIN")
	require.NoError(t, r.Commit(t.Context(), []xact.Participant{participant}, other.Store, other.Decide))
	r.Begin("a", 1, -1).Stall(r.Begin("b", 1, 1))

	silence, err := bank.Primary("a").Pool.Begin(t.Context())
	require.NoError(t, err)
	_, err = silence.Exec(t.Context(), `LOCK cleave.decisions`)
	require.NoError(t, err)
	blocked := b.Start(at, accounts)
	for range 10 {
		require.NoError(t, b.Start(at, []string{store.AllTables}).WaitFor(t.Context(), tickets))
		require.NoError(t, b.Wait(t.Context(), at, tickets))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorContains(t, blocked.Wait(ctx), "that store a decides")
	require.NoError(t, silence.Rollback(t.Context()))
	require.NoError(t, blocked.Wait(t.Context()))
}

func TestReadersUnderLoadNeverSeeTheSecondStoreBehind(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	routers := []*xacttest.Router{bank.Router(), bank.Router()}
	var writers, readers errgroup.Group
	for i := range 8 {
		a, b := routers[i%2].Connect("a"), routers[i%2].Connect("b")
		writers.Go(func() (err error) {
			for n := 0; n < 200 && err == nil; n++ {
				add := xacttest.Add(i+1, 1)
				err = errors.Join(a.Run("BEGIN", add), b.Run("BEGIN", add), a.CommitWith(b))
			}
			return err
		})
	}
	const total = `SELECT sum(balance) FROM accounts`
	writing, done := context.WithCancel(t.Context())
	for _, r := range routers {
		shared := barrier.New(r.Stores)
		for range 4 {
			a, b := r.Connect("a"), r.Connect("b")
			readers.Go(func() error {
				for writing.Err() == nil {
					first, err1 := a.Number(total)
					err2 := shared.Wait(t.Context(), b.Store, accounts)
					second, err3 := b.Number(total)
					if err := errors.Join(err1, err2, err3); err != nil || second < first {
						return fmt.Errorf("saw %d transactions and then %d: %w", first, second, err)
					}
				}
				return nil
			})
		}
	}
	err := writers.Wait()
	done()
	require.NoError(t, err)
	require.NoError(t, readers.Wait())
}
