// Package deadlock breaks cycles of lock waits that span stores, which no one store can see.
//
// Routers say which backends belong to which of their waiting transactions. A coordinator joins that with the stores'
// lock waits. Those readings are not of one moment, so only waits that are the same in two successive readings count.
//
// A cycle in which someone only stands behind another in a lock's queue needs no victim, since PostgreSQL can reorder the queue.
// It does so for cycles that it sees, so one member is told to wait in that store for a moment as well.
package deadlock

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/rpc"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// Method is the call by which routers report. It ends with the version of the messages.
const Method = "deadlock/2"

const (
	// Suspicion is how long a transaction waits before its router reports it.
	Suspicion   = 400 * time.Millisecond
	reportEvery = 150 * time.Millisecond
)

// Backend is a connection to a store.
type Backend struct {
	Store string
	PID   uint32
}

// Wait is a transaction that has work on several stores and is waiting for one of them.
type Wait struct {
	ID       uint64    // differs for every wait on this router
	Began    time.Time // the transaction, on its router's clock; it only chooses the victim, who is the youngest
	Backends []Backend
	Serial   int64 // of its prepared participants, once it is being decided
}

// Verdict is what a wait that is part of a cycle is to do.
type Verdict struct {
	Wait   uint64
	Victim bool
	Await  []Backend // or else to call cleave.await_backend for these, on its own connections to their stores
}

type report struct {
	Router string
	Waits  []Wait

	received time.Time
}

// Error is what a victim's client is told.
func Error() *pgconn.PgError {
	err := sqlstate.Errorf(sqlstate.Deadlock, "deadlock detected")
	err.Detail = "Transactions were waiting for each other's locks in different stores."
	err.Hint = "Run the transaction again."
	return err
}

// Watch reports a router's waits until ctx ends. Waiting returns those that have lasted for Suspicion. Obey is
// given each Verdict, possibly more than once, and must do nothing if that wait is over.
func Watch(ctx context.Context, coordinators *rpc.Client, stores *store.Set, waiting func() []Wait, obey func(Verdict)) {
	own := &deputy{Detector: NewDetector(stores)}
	for reported := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reportEvery):
		}
		waits := waiting()
		if len(waits) == 0 && !reported {
			continue
		}
		reported = len(waits) > 0
		verdicts, err := send(ctx, coordinators, own, report{Router: stores.RouterID(), Waits: waits})
		if err != nil {
			slog.Debug("cannot report waiting transactions", "error", err)
		}
		for _, v := range verdicts {
			obey(v)
		}
	}
}

func send(ctx context.Context, coordinators *rpc.Client, own *deputy, r report) (verdicts []Verdict, err error) {
	request, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	reply, err := coordinators.CallAnyFormat(ctx, Method, request)
	if errors.Is(err, rpc.ErrNotSent) {
		reply, err = own.call(ctx, r.Router, request)
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(reply, &verdicts)
	return verdicts, err
}
