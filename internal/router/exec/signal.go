package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/contain"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/overlay"
	"cleave/internal/store/pool"
)

// A session's process id is that of its pinned connection to the first store, and that is where pg_cancel_backend and
// pg_terminate_backend send their signal. While the session works in another store, that connection is put to sleep first, so that
// the signal has something to hit. That serves direct clients and functions. The connection also shows its session's own id,
// to which a cancel in a statement's text is sent, and cannot be missed.

const (
	// ProbeEvery is how often an idle transaction looks for a signal.
	ProbeEvery = 250 * time.Millisecond // for a transaction that is idle
	sleepAfter = 10 * time.Millisecond  // for a wait of the router's own

	signalNote = "CL020" // see cleave.signal
)

// sleeper is the sink of cleave.await_signal, and is closed once that is ready.
type sleeper chan struct{}

func (sleeper) Message(byte, []byte) error { return nil }
func (s sleeper) Notice(n *pgconn.Notice) {
	if n.SeverityUnlocalized == "INFO" {
		close(s)
	}
}

// hearingSignals runs work, which must not use conn, and interrupts it if a signal reaches conn.
func (x *Executor) hearingSignals(conn *pool.Conn, work func() (string, error)) (string, error) {
	asleep, finished, awake := make(sleeper), make(chan struct{}), make(chan struct{})
	x.Tx.Claim(conn)
	inside := conn.TxStatus == 'T'
	if inside && !x.Tx.Queried { // as in a LOCK ahead of the transaction's snapshot, which the sleep would take
		return work()
	} else if inside {
		conn.QueueSilent(&wire.Query{SQL: `SAVEPOINT cleave_signal`})
	}
	conn.QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.set_config('statement_timeout', '0', true)`})
	conn.QueueSilent(&wire.Query{SQL: `SELECT cleave.await_signal()`})
	conn.QueueSync()
	go func() {
		defer close(awake)
		if errors.Is(contain.Call(func() error { return conn.Receive(asleep) }), contain.ErrPanic) {
			conn.Close()
		}
		select {
		case <-finished:
		default:
			x.Tx.Interrupt(state.ErrCanceled)
		}
	}()
	tag, err := "", error(state.ErrCanceled)
	select {
	case <-asleep:
		tag, err = work()
	case <-awake:
	}
	close(finished)
	wake(conn, awake)
	if inside {
		_, lost := conn.Exec(context.Background(), wire.Query{SQL: `ROLLBACK TO cleave_signal`}, wire.Query{SQL: `RELEASE cleave_signal`})
		if lost != nil {
			conn.Close()
		}
	}
	if x.KeepAwake(conn); conn.Lost() != nil {
		ended := x.Terminated(conn)
		if sqlstate.Of(err) == sqlstate.Canceled {
			err = ended
		}
	}
	return tag, err
}

// awaitingStores comes before a wait of the router's own, which uses no connection, and returns what takes that wait's error.
// Most are over at once, so the sleep begins only after a moment.
func (x *Executor) awaitingStores() (done func(error) error) {
	conn := x.Signalled()
	if conn == nil || conn.TxStatus == 'E' {
		return func(err error) error { return err }
	}
	waited, heard := make(chan error, 1), make(chan error)
	timer := time.AfterFunc(sleepAfter, func() {
		err := contain.Call(func() error {
			_, err := x.hearingSignals(conn, func() (string, error) {
				err := <-waited
				return "", cmp.Or(err, x.Tx.Interruption())
			})
			return err
		})
		if errors.Is(err, contain.ErrPanic) {
			conn.Close()
			x.Kill(state.ErrFault)
		}
		heard <- err
	})
	return func(err error) error {
		if timer.Stop() {
			return err
		}
		waited <- err
		if err = <-heard; err != nil && conn.Lost() != nil {
			return cmp.Or(x.Doomed, err)
		}
		return err
	}
}

// wake ends the sleep. A cancel request costs the store a process, so it is only for when a query has not done that.
func wake(conn *pool.Conn, awake <-chan struct{}) {
	for first := true; ; first = false {
		select {
		case <-awake:
			return
		default:
		}
		if first {
			_, _ = conn.Primary.Pool.Exec(conn.Primary.Context(), `SELECT pg_cancel_backend($1)`, conn.PID)
		} else {
			conn.Cancel()
		}
		select {
		case <-awake:
		case <-time.After(ProbeEvery):
		}
	}
}

// sendSignals makes the calls that a statement has left to the router, as their processes are sessions or in other stores.
// Each has been answered with true. That is right for a process which has only just ended, and so for one that is known to have existed.
func (x *Executor) sendSignals(r *state.Request) error {
	notes := x.signals
	x.signals = nil
	for _, note := range notes {
		var terminate bool
		var pid, timeout int
		if _, malformed := fmt.Sscan(note, &terminate, &pid, &timeout); malformed != nil || pid < 0 {
			continue
		}
		done, err := x.sendSignal(terminate, pid, timeout)
		if err != nil {
			return err
		}
		if !done && (timeout > 0 || !strings.Contains(strings.ToLower(r.Sent), "pg_stat_activity")) {
			e := unsupported.Signal.Errorf("the signal to process %d was answered with true, but there is no such process, or it did not end in time", pid)
			e.Hint = "Give the process id as a constant or a parameter, or take it from pg_stat_activity."
			return e
		}
	}
	return nil
}

func (x *Executor) sendSignal(terminate bool, pid, timeout int) (done bool, _ error) {
	stores := x.Stores.All()
	if pid&state.SessionPID != 0 {
		return x.client.SignalSession(uint32(pid), terminate)
	} else if pid>>overlay.PIDBits >= len(stores) {
		return false, nil
	}
	results, err := x.Tx.Exec(x.Tx.Participant(stores[pid>>overlay.PIDBits]), wire.Text(`SELECT cleave.signal($1, $2, $3)`,
		strconv.FormatBool(terminate), strconv.Itoa(pid%(1<<overlay.PIDBits)), strconv.Itoa(timeout)))
	return err == nil && state.IsTrue(results[0].Rows[0][0]), err
}
