package hot

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	// briefWait is the longest that a batch waits for any other lock of a client's.
	briefWait = 20 * time.Millisecond
	// queuedWait is a wait for a row that shows other clients queueing for it.
	queuedWait = 100 * time.Millisecond
	// longWait is for a wait that holds up nobody who could go on.
	longWait = 2 * time.Second
	// idleLimit frees the rows of a batch whose process has paused.
	idleLimit = 500 * time.Millisecond
)

// Begin starts a batch's transaction in a store.
const Begin = "BEGIN ISOLATION LEVEL READ COMMITTED"

var (
	checkBatch = wire.Query{SQL: `SELECT cleave.check_batch()`}
	errHeld    = errors.New("another transaction holds the row")
	errBlocked = errors.New("another transaction holds a lock that is not on the row")
)

// Step is one statement of a batch.
type Step struct {
	*Statement
	Result wire.Result
	// Fault is why its part must leave the batch. A store's error may come from what other parts did, so it is not the
	// client's answer, and counts as ErrAlone.
	Fault error
	owner *waiter
}

// Participants runs a batch's inserts in the stores other than its decider, as one transaction.
type Participants interface {
	// Commit runs the steps with Origin.Run, prepares them, checks their foreign keys, calls decide and finishes them,
	// as xact.Committer does.
	Commit(o *Origin, settings *pool.Settings, steps []*Step, decider *store.Store, decide func(xact.ID) error) error
}

// Run runs steps in a transaction that has just begun. If they turn out as answered, it calls written, while the same
// flight goes on with last. It returns the results of those.
func (o *Origin) Run(conn *pool.Conn, steps []*Step, written func(), last []wire.Query) ([]wire.Result, error) {
	f := &flight{conn: conn}
	f.add(o.setUp(false, briefWait))
	f.run(steps)
	f.calls[len(f.calls)-1].kind, f.signal = signalling, written
	for i := range last {
		f.add(&last[i])
	}
	results, err := f.fly()
	if err != nil {
		return nil, err
	}
	return results[len(results)-len(last):], nil
}

func (o *Origin) setUp(decider bool, lockWait time.Duration) *wire.Query {
	return new(wire.Text(`SELECT pg_catalog.set_config('cleave.epochs', $1, true), pg_catalog.set_config('cleave.catalog', $2, true),
		pg_catalog.set_config('idle_in_transaction_session_timeout', $3, true), pg_catalog.set_config('lock_timeout', $4, true),
		cleave.begin_batch($5, $6)`,
		o.Epochs, strconv.FormatInt(o.Catalog, 10), milliseconds(idleLimit), milliseconds(lockWait), o.token, strconv.FormatBool(decider)))
}

func milliseconds(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) }

func lockTimeout(d time.Duration) *wire.Query {
	return &wire.Query{SQL: "SET LOCAL lock_timeout = " + milliseconds(d)}
}

// flight is what a batch sends to a store at once.
type flight struct {
	conn  *pool.Conn
	calls []call
	signal
}

// signal is a wire.Sink that is called for each row.
type signal func()

func (s signal) Message(byte, []byte) error      { s(); return nil }
func (signal) Notice(*pgconn.Notice)             {}
func (signal) CopyIn([]byte, func([]byte) error) {}

// call is one statement as it is sent, and the steps that it stands for.
type call struct {
	query *wire.Query
	steps []*Step
	rows  []row // that it locks
	kind  callKind
}

type callKind int

const (
	asWritten  callKind = iota
	signalling          // returns a row, which the store sends at once
	merged              // inserts the rows of all its steps
	asserting           // returns a row with the real count, if that is not the one that was answered
	awaiting            // locks its steps' row
	locking             // locks its rows, and returns the positions of those that are held
)

func (f *flight) add(queries ...*wire.Query) {
	for _, q := range queries {
		f.calls = append(f.calls, call{query: q})
	}
}

// run adds steps, and stops the flight unless they all turn out as answered.
func (f *flight) run(steps []*Step) {
	for _, s := range steps {
		s.Result = wire.Result{} // of an attempt that was rolled back
	}
	for _, c := range merge(f.sum(steps)) {
		s := c.steps[0]
		if s.SetTime != nil {
			f.add(s.SetTime)
		}
		if s.Answered != "" && c.kind != merged {
			q := s.Query
			q.SQL, q.ResultFormats = assertion(s.SQL, s.Answered), nil
			c.query, c.kind = &q, asserting
		}
		f.calls = append(f.calls, c)
	}
	f.add(&checkBatch)
}

// fly sends the flight, and gives each step its result or its fault.
func (f *flight) fly() ([]wire.Result, error) {
	for _, c := range f.calls {
		if c.kind == signalling {
			f.conn.QueueRelay(c.query, wire.Portal{})
			f.conn.QueueSync()
		} else {
			f.conn.Queue(c.query)
		}
	}
	f.conn.QueueSync()
	results, err := f.conn.Receive(f.signal, make([]wire.Result, 0, len(f.calls)))
	for i, result := range results {
		f.calls[i].take(result)
	}
	if code := sqlstate.Of(err); code != "" && len(results) < len(f.calls) {
		f.calls[len(results)].fail(code)
	}
	return results, err
}

func (c *call) take(result wire.Result) {
	switch {
	case c.kind == locking:
		for _, held := range result.Rows {
			position, _ := strconv.Atoi(string(held[0]))
			for _, s := range c.rows[position-1] {
				s.Fault = errHeld
			}
		}
	case c.kind == asserting && len(result.Rows) > 0:
		s := c.steps[0]
		command, _ := splitTag(s.Answered)
		s.Fault = s.Check(wire.Result{Tag: command + string(result.Rows[0][0])})
	case c.kind == asWritten && len(c.steps) == 1:
		c.steps[0].Result = result
	case c.kind == merged:
		for _, s := range c.steps {
			if s.Answered == "" {
				s.Result.Tag = "INSERT 0 " + strconv.Itoa(len(readRecipe(s.Recipe).Rows))
			}
		}
	}
}

// isWait says whether a statement gave up waiting for a lock.
func isWait(code string) bool { return code == "55P03" || code == sqlstate.Deadlock }

func (c *call) fail(code string) {
	steps, waited := c.steps, isWait(code)
	alone := c.kind != merged && len(steps) == 1
	if c.kind == locking && waited { // it waits for no row, so it met a lock on the table
		steps = slices.Concat(c.rows...)
	}
	for _, s := range steps {
		switch {
		case waited && c.kind == awaiting:
			s.Fault = errHeld
		case waited && (c.kind == locking || alone):
			s.Fault = errBlocked
		case alone:
			s.Fault = ErrAlone
		}
	}
}
