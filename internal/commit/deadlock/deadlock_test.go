package deadlock_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/commit/deadlock"
	"cleave/internal/commit/xact/xacttest"
)

// waitOf describes a transaction. A higher id is younger.
func waitOf(id uint64, conns ...*xacttest.Conn) deadlock.Wait {
	w := deadlock.Wait{ID: id, Began: time.Unix(int64(id), 0)}
	for _, c := range conns {
		w.Backends = append(w.Backends, deadlock.Backend{Store: c.Store.Name, PID: c.PID})
	}
	return w
}

// victimsAfter reports the waits until there is a victim, or for the given time.
func victimsAfter(t *testing.T, bank *xacttest.Bank, limit time.Duration, waits ...deadlock.Wait) (victims []uint64) {
	d := deadlock.NewDetector(bank.System)
	request, err := json.Marshal(map[string]any{"Router": "r", "Waits": waits})
	require.NoError(t, err)
	for start := time.Now(); len(victims) == 0 && time.Since(start) < limit; time.Sleep(20 * time.Millisecond) {
		reply, err := d.Handle(t.Context(), request)
		require.NoError(t, err)
		var verdicts []deadlock.Verdict
		require.NoError(t, json.Unmarshal(reply, &verdicts))
		for _, v := range verdicts {
			if v.Victim {
				victims = append(victims, v.Wait)
			}
		}
	}
	return victims
}

func block(c *xacttest.Conn, statements ...string) { go func() { _ = c.Run(statements...) }() }

func start(t *testing.T) (*xacttest.Bank, *xacttest.Router) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b")
	return bank, bank.Router()
}

func TestVictimIsTheYoungestInTheCycleAndNotOneThatQueues(t *testing.T) {
	bank, r := start(t)
	a1, b1 := r.Begin("a", 1, 1), r.Connect("b", "BEGIN")
	a2, b2 := r.Connect("a", "BEGIN"), r.Begin("b", 1, 1)
	a3, b3 := r.Connect("a", "BEGIN"), r.Begin("b", 3, 1)
	waits := []deadlock.Wait{waitOf(1, a1, b1), waitOf(2, a2, b2), waitOf(3, a3, b3)}
	block(a3, xacttest.Add(1, 1))
	bank.AwaitWaiters("a", "Lock", 1)
	block(a2, xacttest.Add(1, 1))
	bank.AwaitWaiters("a", "Lock", 2)
	require.Empty(t, victimsAfter(t, bank, time.Second, waits...), "a queue is no cycle")

	block(b1, xacttest.Add(1, 1))
	require.Equal(t, []uint64{2}, victimsAfter(t, bank, time.Minute, waits...))
}

func TestCycleThroughAPreparedParticipantAndAnUnreportedBackend(t *testing.T) {
	bank, r := start(t)
	a1, b1 := r.Connect("a", "BEGIN"), r.Begin("b", 1, 1)
	first := waitOf(1, a1)
	first.Serial = a1.Stall(b1).ID.Serial
	a2, b2 := r.Begin("a", 2, 1), r.Connect("b", "BEGIN")
	lone := r.Begin("a", 3, 1)
	block(a1, xacttest.Add(3, 1))
	block(lone, xacttest.Add(2, 1))
	block(b2, xacttest.Add(1, 1))
	require.Equal(t, []uint64{2}, victimsAfter(t, bank, time.Minute, first, waitOf(2, a2, b2)))
}

func TestCycleOfTwoTransactionsThatArePreparing(t *testing.T) {
	t.Parallel()
	bank := xacttest.Start(t, "a", "b", "c")
	r := bank.Router()
	const claim = `INSERT INTO tickets VALUES (1)`
	a1, b1, c1 := r.Connect("a", "BEGIN"), r.Connect("b", "BEGIN"), r.Connect("c", "BEGIN")
	a2, b2, c2 := r.Connect("a", "BEGIN"), r.Connect("b", "BEGIN"), r.Connect("c", "BEGIN")
	require.NoError(t, errors.Join(b1.Run(claim), b2.Run(claim), c2.Run(claim), c1.Run(claim)))
	go func() { _ = a1.CommitWith(b1, c1) }()
	go func() { _ = a2.CommitWith(b2, c2) }()
	require.Equal(t, []uint64{2}, victimsAfter(t, bank, time.Minute, waitOf(1, a1, c1), waitOf(2, a2, b2)))
}

func TestCycleWithinOneStoreIsLeftToIt(t *testing.T) {
	bank, r := start(t)
	bank.Exec("a", `ALTER ROLE app SET deadlock_timeout = '1h'`)
	a1, a2 := r.Begin("a", 1, 1), r.Begin("a", 2, 1)
	block(a1, xacttest.Add(2, 1))
	block(a2, xacttest.Add(1, 1))
	bank.AwaitWaiters("a", "Lock", 2)
	require.Empty(t, victimsAfter(t, bank, time.Second, waitOf(1, a1, r.Begin("b", 1, 1)), waitOf(2, a2, r.Begin("b", 2, 1))))
}

func TestCycleThroughAQueueGetsAVictimIfItIsNotReordered(t *testing.T) {
	bank, r := start(t)
	a1, b1 := r.Begin("a", 1, 1), r.Connect("b", "BEGIN")
	a2, b2 := r.Connect("a", "BEGIN"), r.Begin("b", 1, 1)
	block(r.Connect("a", "BEGIN"), `LOCK accounts`)
	bank.AwaitWaiters("a", "Lock", 1)
	block(a2, xacttest.Add(2, 1))
	block(b1, xacttest.Add(1, 1))
	waits := []deadlock.Wait{waitOf(1, a1, b1), waitOf(2, a2, b2)}
	require.Empty(t, victimsAfter(t, bank, 2*time.Second, waits...))
	require.Equal(t, []uint64{2}, victimsAfter(t, bank, time.Minute, waits...))
}
