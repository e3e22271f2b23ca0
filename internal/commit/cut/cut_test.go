package cut_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/commit/barrier"
	"cleave/internal/commit/cut"
	"cleave/internal/commit/xact"
	"cleave/internal/commit/xact/xacttest"
)

// reader sums the accounts of stores b and c on one cut.
type reader struct {
	cutter *cut.Cutter
	b, c   *xacttest.Conn
}

func newCutter(r *xacttest.Router) *cut.Cutter { return cut.New(r.Stores, barrier.New(r.Stores)) }

// read calls between after reading b and before reading c, with the number of the try.
func (r reader) read(ctx context.Context, between func(try int)) (b, c int64, err error) {
	const total = `SELECT sum(balance) FROM accounts`
	try := 0
	tables := []xact.Table{{Store: r.c.Store, Name: xacttest.Accounts}, {Store: r.b.Store, Name: xacttest.Accounts}}
	err = r.cutter.Do(ctx, tables, func(context.Context) (err error) {
		if b, err = r.b.Number(total); err == nil {
			try++
			between(try)
			c, err = r.c.Number(total)
		}
		return err
	})
	return b, c, err
}

func start(t *testing.T) (*xacttest.Bank, *xacttest.Router, reader) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	r := bank.Router()
	return bank, bank.Router(), reader{newCutter(r), r.Connect("b"), r.Connect("c")}
}

func transfer(r *xacttest.Router, account int) func() error {
	a, b, c := r.Connect("a", "BEGIN"), r.Begin("b", account, 1), r.Begin("c", account, 1)
	return func() error { return a.CommitWith(b, c) }
}

func TestCutHoldsBackAThirdStoreThatDecides(t *testing.T) {
	bank, writer, r := start(t)
	require.NoError(t, transfer(writer, 1)())
	commit := transfer(writer, 2)
	var told <-chan error
	b, c, err := r.read(t.Context(), func(int) {
		if told == nil {
			told = xacttest.Go(commit)
			bank.Await("the decision waits or is made", func() bool {
				return len(told) > 0 || bank.Number("a", `SELECT count(*) FROM pg_locks WHERE NOT granted`) > 0
			})
		}
	})
	require.NoError(t, err)
	require.Equal(t, b, c)
	require.NoError(t, <-told)
}

func TestCutFinishesATransactionThatIsHalfVisible(t *testing.T) {
	bank, writer, r := start(t)
	decider := writer.Begin("b", 1, 1)
	stalled := decider.Stall(writer.Begin("c", 1, 1))
	require.NoError(t, decider.Decide(t.Context(), stalled.ID))
	require.Equal(t, []int64{0, 1, 0}, bank.Balances(1))
	b, c, err := r.read(t.Context(), func(int) {})
	require.NoError(t, err)
	require.Equal(t, []int64{1, 1}, []int64{b, c})
}

func TestSnapshotsAreTakenAgainIfACommitGotThrough(t *testing.T) {
	bank, writer, r := start(t)
	for i, way := range []struct {
		name    string
		disturb func()
	}{
		{"a store that the cut did not know to decide", func() {}},
		{"the gate expires while the reader is stalled", func() {}},
		{"the gate's connection is lost", func() {
			bank.Exec("a", `SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'cleave.gate'::regclass`)
		}},
	} {
		commit, tries := transfer(writer, i+1), 0
		b, c, err := r.read(t.Context(), func(try int) {
			if tries = try; try == 1 {
				way.disturb()
				require.NoError(t, commit())
			}
		})
		require.NoError(t, err, way.name)
		require.Greater(t, tries, 1, way.name)
		require.Equal(t, []int64{int64(i + 1), int64(i + 1)}, []int64{b, c}, way.name)
	}
}

func TestCutOutlastsMarksThatCallForNoOtherGate(t *testing.T) {
	bank, _, r := start(t)
	_, _, err := r.read(t.Context(), func(try int) {
		bank.Exec("b", fmt.Sprintf(`SELECT cleave.mark('{public.other_%d}', 'a', 1000), cleave.mark('{public.accounts}', 'c', 1000)`, try))
	})
	require.NoError(t, err)
}

// Writers keep b at or ahead of c, both by cross-store transactions and by pairs of single-store ones. Readers read
// b first, so without a cut they would see c ahead.
func TestCutsOfTwoRoutersUnderLoad(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	routers := []*xacttest.Router{bank.Router(), bank.Router()}
	var writers, readers errgroup.Group
	for i := range 8 {
		r, add := routers[i%2], xacttest.Add(i+1, 1)
		a, b, c := r.Connect("a"), r.Connect("b"), r.Connect("c")
		alone := func(conn *xacttest.Conn) error {
			err := conn.Run("BEGIN", add)
			g, leased := conn.Store.Await(t.Context())
			if err = errors.Join(err, leased); err != nil {
				return err
			}
			return conn.CommitAfter(t.Context(), r.BeforeCommit(xact.Joined(g.State, xacttest.Accounts)))
		}
		write := []func() error{
			func() error {
				return errors.Join(a.Run("BEGIN"), b.Run("BEGIN", add), c.Run("BEGIN", add), a.CommitWith(b, c))
			},
			func() error { return errors.Join(b.Run("BEGIN", add), c.Run("BEGIN", add), c.CommitWith(b)) },
			func() error { return errors.Join(b.Run("BEGIN", add), c.Run("BEGIN", add), b.CommitWith(c)) },
			func() error { return errors.Join(alone(b), alone(c)) },
		}[i/2]
		writers.Go(func() (err error) {
			for n := 0; n < 200 && err == nil; n++ {
				err = write()
			}
			return err
		})
	}
	writing, done := context.WithCancel(t.Context())
	for _, router := range routers {
		cutter := newCutter(router)
		for range 3 {
			r := reader{cutter, router.Connect("b"), router.Connect("c")}
			readers.Go(func() error {
				for writing.Err() == nil {
					// Each of the two writers of pairs may be between its commits.
					if b, c, err := r.read(t.Context(), func(int) {}); err != nil || c > b || b > c+2 {
						return fmt.Errorf("read %d and %d: %w", b, c, err)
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
