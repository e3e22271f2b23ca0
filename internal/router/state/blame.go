package state

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/move/traffic"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/failures"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// Attempt is what an error is judged by. It lasts from a statement's start until the next one's or the client's turn,
// and so outlives a transaction that fails to commit.
type Attempt struct {
	Plan   *analyze.Plan       // nil outside a statement
	Before traffic.Transaction // what its transaction had used
	Began  time.Time           // that transaction, unless this is its first statement
	Copied *txtime.CopyScanner // reads its COPY input, if that may spell a time
	Heard  string              // the routine whose notices another store has sent already
	Told   bool                // its client has been given a notice, which may show an id

	Outplanned bool // its store may have run it under a later schema than its plan's
}

// CountError records an error that the client is about to be told, as told.
func (s *Session) CountError(cause error, told *pgconn.PgError) {
	errorsSent.WithLabelValues(told.Code).Inc()
	if !causedByCleave(cause, told) {
		return
	}
	f := failures.Failure{Kind: failures.Kind{SQLState: told.Code}, Message: told.Message, Application: s.Application(), Epochs: map[string]int64{}}
	plan, v := s.Attempt.Plan, s.Tracker.Latest()
	if plan != nil && v.Catalog != nil {
		f.Statement = plan.Shape
		if plan.Kind == analyze.Commit {
			f.Statement += s.Attempt.Before.Describe()
		}
		tables := slices.Concat(plan.Reads, plan.Writes, plan.Locks, plan.Sequences)
		for id, name := range v.Catalog.Groups {
			inGroup := func(r *catalog.Relation) bool { return r.Group == id }
			if plan.Opaque || s.Attempt.Before.Uses(id) || slices.ContainsFunc(tables, inGroup) {
				f.Epochs[name] = v.Place(id).Epoch
			}
		}
	}
	lost := txn.IsLost(cause) || told.Code == sqlstate.OutcomeUnknown
	if lost || told.Code == sqlstate.Retry || told.Code == sqlstate.SessionLost {
		f.Outage = s.failedStores()
	}
	if lost || f.Outage != nil { // which explains it better than the last flip, so it counts as older
		for name := range f.Epochs {
			f.Epochs[name]--
		}
	}
	slog.Debug("a client gets an error of cleave's", "sqlstate", told.Code, "statement", f.Statement, "error", told.Message, "detail", told.Detail)
	s.Failures.Add(f)
}

// failedStores names those that are down, or whose primary the transaction has outlasted, if only by a failover that is long over.
func (s *Session) failedStores() (names []string) {
	began := cmp.Or(s.Attempt.Began, time.Now().Add(-store.HoldLimit))
	for _, at := range s.Stores.All() {
		select {
		case <-at.Down():
		default:
			if !at.FailedSince(began) {
				continue
			}
		}
		names = append(names, at.Name)
	}
	return names
}

// IsOwnError is causedByCleave for an error that the client has yet to be told.
func (s *Session) IsOwnError(err error) bool { return causedByCleave(err, s.Tx.Explain(err)) }

// causedByCleave says whether one PostgreSQL would have spared the client this error. Cleave also raises errors in
// PostgreSQL's stead, such as a foreign key's violation, a deadlock or a timeout, and those are the application's.
func causedByCleave(cause error, told *pgconn.PgError) bool {
	var raisedBy string
	if raised, ok := errors.AsType[*pgconn.PgError](cause); ok { // the client is not shown cleave's own frames
		raisedBy, _, _ = strings.Cut(raised.Where, "\n")
	}
	byStore := told.Routine != "" && sqlstate.Of(cause) == told.Code
	switch {
	case strings.HasPrefix(told.Code, "CL"):
		return true
	case byStore && !strings.Contains(raisedBy, " cleave."):
		return false
	case told.Code == sqlstate.NotInState:
		return byStore && !strings.Contains(raisedBy, " cleave.fail(") // a router's own are PostgreSQL's, about portals and currval
	}
	switch told.Code {
	case sqlstate.Retry, sqlstate.OutcomeUnknown, sqlstate.Unsupported, sqlstate.TooLarge, sqlstate.SessionLost:
		return true
	}
	return false
}

var errorsSent = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_router_errors_total", Help: "Errors sent to clients.",
}, []string{"sqlstate"})
