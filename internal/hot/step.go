package hot

import (
	"strconv"
	"time"

	"cleave/internal/pool"
	"cleave/internal/store"
	"cleave/internal/wire"
	"cleave/internal/xact"
)

const (
	// briefWait is the longest that a batch waits for a row while it holds others. It is far below PostgreSQL's
	// deadlock_timeout, so the batch, and not a client's transaction, is the one that gives way.
	briefWait = 20 * time.Millisecond
	// longWait is for a batch that holds no row.
	longWait = 2 * time.Second
	// idleLimit frees the rows of a batch whose process has paused.
	idleLimit = 500 * time.Millisecond

	lockNotAvailable = "55P03"
)

// Begin starts a batch's transaction in a store.
const Begin = "BEGIN ISOLATION LEVEL READ COMMITTED"

// Step is one statement of a batch.
type Step struct {
	*Statement
	Result wire.Result
	owner  *waiter
}

// Participants runs a batch's inserts in the stores other than its decider, as one transaction.
type Participants interface {
	// Commit runs the steps with Origin.Run, checks their foreign keys, prepares them, calls decide and finishes them,
	// as xact.Committer does. If a step fails, it returns that one.
	Commit(o *Origin, settings *pool.Settings, steps []*Step, decider *store.Store, decide func(xact.ID) error) (*Step, error)
}

// Run runs steps in a transaction that has just begun. If one fails, it returns that one.
func (o *Origin) Run(conn *pool.Conn, steps []*Step) (*Step, error) {
	o.queueSetUp(conn, briefWait)
	return run(conn, steps)
}

func (o *Origin) queueSetUp(conn *pool.Conn, lockWait time.Duration) {
	// A batch writes many children, but must not pass for a bulk load, which holds off every delete of a parent.
	setUp := wire.Text(`SELECT pg_catalog.set_config('cleave.epochs', $1, true), pg_catalog.set_config('cleave.catalog', $2, true),
		pg_catalog.set_config('idle_in_transaction_session_timeout', $3, true), pg_catalog.set_config('lock_timeout', $4, true),
		pg_catalog.set_config('cleave.key_locks', '-2000', true), pg_catalog.set_config('cleave.key_parents', '1000000', true)`,
		o.Epochs, strconv.FormatInt(o.Catalog, 10), milliseconds(idleLimit), milliseconds(lockWait))
	conn.QueueSilent(&setUp)
}

func milliseconds(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

func lockTimeout(d time.Duration) *wire.Query {
	return &wire.Query{SQL: "SET LOCAL lock_timeout = " + milliseconds(d)}
}

// run returns the step that failed, unless it was merged with others.
func run(conn *pool.Conn, steps []*Step) (*Step, error) {
	calls := merge(steps)
	for _, c := range calls {
		if setTime := c.steps[0].SetTime; setTime != nil {
			conn.QueueSilent(setTime)
		}
		conn.Queue(c.query)
	}
	conn.QueueSync()
	results, err := conn.Receive(nil, make([]wire.Result, 0, len(calls)))
	for i, result := range results {
		merged := calls[i].steps
		if merged[0].Result = result; len(merged) > 1 {
			for _, s := range merged {
				s.Result.Tag = s.MergedTag
			}
		}
	}
	if err != nil && len(results) < len(calls) && len(calls[len(results)].steps) == 1 {
		return calls[len(results)].steps[0], err
	}
	return nil, err
}
