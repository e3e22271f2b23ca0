package router

import (
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

var (
	errAborted = sqlstate.Errorf("25P02", "current transaction is aborted, commands ignored until end of transaction block")
	errPrivate = sqlstate.Errorf("42501", "schema cleave and the cleave.* settings are cleave's own; to dump the database, use cleave backup")

	errResultsLost = sqlstate.Errorf(sqlstate.OutcomeUnknown, "the transaction was committed, but its results were lost; do not run it again")

	// boundValues matches the end of an error's context if that lists parameters, of which one may be the token.
	boundValues = regexp.MustCompile(`(?s)\n?[^\n]*portal [^\n]*(with parameters: |parameter )\$\d+ = '.*`)
)

// clientError turns any failure into what a client is told. Code that cannot rule out a commit says so with
// outcomeUnknown, so every other failure of the router's own means that nothing was applied.
func (s *session) clientError(err error) *pgconn.PgError {
	if cause := s.interruption(); cause != nil && sqlstate.Of(err) == sqlstate.Canceled {
		err = cause
	}
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		told := *e
		told.Severity, told.SeverityUnlocalized = "ERROR", "ERROR"
		stopping := e.Severity == "FATAL" && strings.HasPrefix(e.Code, "57P0") // a store, to one of the router's own connections
		if e.Code == sqlstate.StaleEpoch || stopping {
			told.Code = sqlstate.Retry
		}
		if e.ConstraintName == "cleave_hidden_ddl" {
			told.Code, told.ConstraintName = sqlstate.Unsupported, ""
		}
		told.Where = boundValues.ReplaceAllString(e.Where, "")
		return &told
	}
	if errors.Is(err, wire.ErrMalformed) {
		return sqlstate.Errorf("08P01", "%v", err)
	}
	e := sqlstate.Errorf(sqlstate.Retry, "%v", err)
	e.Hint = "Nothing was applied. Run the transaction again."
	return e
}

func outcomeUnknown(at *store.Store, cause error) error {
	e := sqlstate.Errorf(sqlstate.OutcomeUnknown, "store %s did not confirm the commit: %v", at.Name, cause)
	e.Hint = "The transaction may or may not have been committed. Check before you run it again."
	return e
}

func isLost(err error) bool {
	_, lost := errors.AsType[*wire.LostError](err)
	return lost
}

// withRetries repeats work that has no effect for as long as it loses its connection, within store.HoldLimit.
func (s *session) withRetries(work func() error) error {
	err := work()
	for start := time.Now(); isLost(err) && s.pauseSince(start); {
		err = work()
	}
	return err
}

// pauseSince waits a little before a retry, and says whether there is time for one.
func (s *session) pauseSince(start time.Time) bool {
	waited := time.Since(start)
	select {
	case <-time.After(min(waited/4, 50*time.Millisecond)):
		return waited < store.HoldLimit
	case <-s.ctx.Done():
		return false
	}
}

func errSessionLost(at *store.Store) error {
	return sqlstate.Errorf("57P02", "terminating connection because its settings, temporary tables, locks or cursors in store %s were lost", at.Name)
}
