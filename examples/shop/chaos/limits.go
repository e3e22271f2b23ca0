package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
)

// This file checks what the docs say of faults beyond P1-P7.

const mostComplaints = 10

// noAnswer matches a connection that was missing, lost or silent. Any other error without a SQLSTATE is the driver's
// complaint about an answer.
var noAnswer = regexp.MustCompile(`no connection was free|failed to connect|(read|write) tcp|conn closed|unexpected EOF`)

// connectToStores returns the connections that it has made, also after an error.
func (h *harness) connectToStores(ctx context.Context) (conns []*pgx.Conn, err error) {
	for _, dsn := range h.rig.StoreDSNs() {
		conn, err := pgx.Connect(ctx, dsn)
		if err != nil {
			return conns, fmt.Errorf("a store that was not struck does not answer: %w", err)
		}
		conns = append(conns, conn)
	}
	return conns, nil
}

// watchDoubt waits, and fails if any transaction stays prepared for longer than the limit meanwhile. The connections
// must be older than the fault, or a slow login would count as the age of all that the first look finds.
func (h *harness) watchDoubt(ctx context.Context, conns []*pgx.Conn, hold time.Duration) error {
	deadline := time.Now().Add(hold)
	// Ages are by this process's clock. What is prepared at the first look counts from the fault.
	firstSeen, looked := map[string]time.Time{}, deadline.Add(-hold)
	for ; looked.Before(deadline) && sleep.For(ctx, poll); looked = time.Now() {
		for _, conn := range conns {
			var names []string
			if err := conn.QueryRow(ctx, `SELECT array_agg(gid) FROM pg_prepared_xacts`).Scan(&names); err != nil {
				return fmt.Errorf("a store that was not struck does not answer: %w", err)
			}
			for _, name := range names {
				if firstSeen[name].IsZero() {
					firstSeen[name] = looked
				}
				age := time.Since(firstSeen[name])
				if h.longestDoubt = max(h.longestDoubt, age); age > judge.StallLimit {
					return fmt.Errorf("transaction %s has kept its locks for %s", name, history.Millis(age))
				}
			}
		}
	}
	return nil
}

// checkLimits requires that orders resume within the limit of any single loss, in a cutover or not; that a lost router
// holds up no write through another for longer; and that every error is one that the docs list for the faults that it met.
func checkLimits(r *history.Record, routers []string) error {
	var errs []error
	for _, w := range history.Stalls(r.Waits(), judge.StallLimit+1) {
		if loss, ok := soleLoss(r, w.Start, w.End); ok {
			errs = append(errs, fmt.Errorf("after %s, no checkout was committed for %s from %s", loss.Name, history.Millis(w.Length()), w.Start))
		}
	}
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Kind == history.Direct {
			continue
		}
		if took := op.End.Sub(op.Start); took > judge.StallLimit && !op.Kind.Reads() {
			if loss, ok := soleLoss(r, op.Start, op.End); ok && slices.Contains(routers, loss.Target) && loss.Target != routers[op.Via] {
				errs = append(errs, fmt.Errorf("with %s lost, a %s through %s took %s from %s", loss.Target, op.Kind, routers[op.Via], history.Millis(took), op.Start))
			}
		}
		if !op.Answered() && !listed(op, faultsIn(r, op.Start, op.End)) {
			errs = append(errs, fmt.Errorf("a %s at %s got an error that is not listed: %s", op.Kind, op.End, op.Error))
		}
	}
	return fewOf(errs)
}

// checkEachOrder requires that no checkout takes longer than the limit with one loss or none, unless its own router is the loss.
func checkEachOrder(r *history.Record, routers []string) error {
	var errs []error
	for i := range r.Ops {
		op := &r.Ops[i]
		if took := op.End.Sub(op.Start); op.Kind == history.Checkout && took > judge.StallLimit {
			loss, sole := soleLoss(r, op.Start, op.End)
			if sole && loss.Target != routers[op.Via] || len(faultsIn(r, op.Start, op.End)) == 0 {
				errs = append(errs, fmt.Errorf("with %s, a checkout took %s from %s", cmp.Or(loss.Name, "no fault"), history.Millis(took), op.Start))
			}
		}
	}
	return fewOf(errs)
}

func fewOf(errs []error) error {
	if len(errs) > mostComplaints {
		errs = append(errs[:mostComplaints], fmt.Errorf("and %d more", len(errs)-mostComplaints))
	}
	return errors.Join(errs...)
}

func faultsIn(r *history.Record, start, end history.Time) (faults []history.Event) {
	for _, e := range r.Events {
		if e.Kind != history.Cutover && e.Overlaps(start, end) {
			faults = append(faults, e)
		}
	}
	return faults
}

// soleLoss returns the fault that a span met, if that was the loss of one node and no more.
func soleLoss(r *history.Record, start, end history.Time) (history.Event, bool) {
	if faults := faultsIn(r, start, end); len(faults) == 1 {
		return faults[0], faults[0].Kind == history.Loss
	}
	return history.Event{}, false
}

func listed(op *history.Op, faults []history.Event) bool {
	switch op.Code {
	case "":
		return noAnswer.MatchString(op.Error)
	case sqlstate.Retry, sqlstate.Deadlock, sqlstate.AdminShutdown: // the last is a router that is stopping
		return true
	case sqlstate.OutcomeUnknown:
		return len(faults) > 0
	case sqlstate.CannotConnectNow: // a router that is cut off or draining refuses logins
		return len(faults) > 0 && strings.HasPrefix(op.Error, "failed to connect")
	case sqlstate.DiskFull:
		return slices.ContainsFunc(faults, func(e history.Event) bool { return strings.HasPrefix(e.Name, "full-disk") })
	}
	return false
}
