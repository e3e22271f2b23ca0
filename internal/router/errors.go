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

	// ownFrames matches the calls inside cleave's functions that have led to a refusal.
	ownFrames = regexp.MustCompile(`(?s)^PL/pgSQL function cleave\.doom\(.*PL/pgSQL function cleave\.[^\n]*\n?`)

	// boundValues matches the end of an error's context if that lists parameters, of which one may be the token.
	boundValues = regexp.MustCompile(`(?s)\n?[^\n]*portal [^\n]*(with parameters: |parameter )\$\d+ = '.*`)
)

// clientError turns any failure into what a client is told. Its SQLSTATE says that nothing was applied only if the
// session has sent no commit, or has learnt that it failed.
func (s *session) clientError(err error) *pgconn.PgError {
	if cause := s.interruption(); cause != nil && sqlstate.Of(err) == sqlstate.Canceled {
		err = cause
	}
	e, answered := errors.AsType[*pgconn.PgError](err)
	if answered {
		if e = translate(e); e.Code != sqlstate.Retry || s.attempt.commit != commitDone {
			return e
		}
	}
	switch {
	case s.attempt.commit == commitDone:
		e = sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s", errResultsLost.Message)
		e.Detail = err.Error()
	case s.attempt.commit == commitSent:
		e = sqlstate.Errorf(sqlstate.OutcomeUnknown, "the commit was not confirmed: %v", err)
		e.Hint = checkFirst
	case errors.Is(err, wire.ErrMalformed):
		e = sqlstate.Errorf(sqlstate.ProtocolViolation, "%v", err)
	default:
		e = sqlstate.Errorf(sqlstate.Retry, "%v", err)
		e.Hint = "Nothing was applied. Run the transaction again."
	}
	return e
}

// translate gives a store's error the form that clients know.
func translate(e *pgconn.PgError) *pgconn.PgError {
	told := *e
	told.Severity, told.SeverityUnlocalized = "ERROR", "ERROR"
	stopping := e.Severity == "FATAL" && strings.HasPrefix(e.Code, "57P0") // a store, to one of the router's own connections
	if e.Code == sqlstate.StaleEpoch || stopping {
		told.Code = sqlstate.Retry
	}
	told.Where = boundValues.ReplaceAllString(ownFrames.ReplaceAllString(e.Where, ""), "")
	return &told
}

// commitState is how far the current statement has come with committing writes.
type commitState int

const (
	commitUnsent commitState = iota // or known to have failed
	commitSent
	commitDone
)

// noteCommitReply follows a pipeline that ends in a commit of the participant. Only the store's own error rules that out.
func (s *session) noteCommitReply(p *participant, err error) {
	switch {
	case !p.writer:
	case err == nil:
		s.attempt.commit = commitDone
	case sqlstate.Of(err) == "":
		s.attempt.commit = max(s.attempt.commit, commitSent)
	}
}

const checkFirst = "The transaction may or may not have been committed. Check before you run it again."

func outcomeUnknown(at *store.Store, cause error) error {
	e := sqlstate.Errorf(sqlstate.OutcomeUnknown, "store %s did not confirm the commit: %v", at.Name, cause)
	e.Hint = checkFirst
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
	return sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because its settings, temporary tables, locks or cursors in store %s were lost", at.Name)
}
