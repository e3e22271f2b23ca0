package txn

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

// Outcome is how far a statement has come with committing writes.
type Outcome int

// The outcomes, from the one that allows a retry to the one that rules it out.
const (
	NotApplied Outcome = iota // no commit was sent, or it is known to have failed
	Unknown
	Committed
)

var (
	// ErrResultsLost is for a statement that has committed and cannot be answered.
	ErrResultsLost = sqlstate.Errorf(sqlstate.OutcomeUnknown, "the transaction was committed, but its results were lost; do not run it again")

	// ownFrames matches the calls inside cleave's functions that have led to a refusal, or that have read a regclass.
	ownFrames = regexp.MustCompile(`(?s)^(PL/pgSQL function cleave\.doom\(.*PL/pgSQL function cleave\.|.*PL/pgSQL function cleave_own_input\()[^\n]*\n?`)

	// boundValues matches the end of an error's context if that lists parameters, of which one may be the token.
	boundValues = regexp.MustCompile(`(?s)\n?[^\n]*portal [^\n]*(with parameters: |parameter )\$\d+ = '.*`)
)

// Explain turns any failure into what a client is told. Its SQLSTATE says that nothing was applied only if the
// transaction has sent no commit, or has learnt that it failed.
func (tx *Tx) Explain(err error) *pgconn.PgError {
	if cause := tx.Interruption(); cause != nil && sqlstate.Of(err) == sqlstate.Canceled {
		err = cause
	}
	e, answered := errors.AsType[*pgconn.PgError](err)
	if answered {
		if e = translate(e); e.Code != sqlstate.Retry || tx.Outcome != Committed {
			return e
		}
	}
	switch {
	case tx.Outcome == Committed:
		e = sqlstate.Errorf(sqlstate.OutcomeUnknown, "%s", ErrResultsLost.Message)
		e.Detail = err.Error()
	case tx.Outcome == Unknown:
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

// noteCommitReply follows the commit of the client's transaction. Only a store's own error rules out that it has happened.
func (tx *Tx) noteCommitReply(wrote bool, err error) {
	switch {
	case !wrote:
	case err == nil:
		tx.Outcome = Committed
	case sqlstate.Of(err) == "":
		tx.Outcome = max(tx.Outcome, Unknown)
	}
}

const checkFirst = "The transaction may or may not have been committed. Check before you run it again."

// OutcomeUnknown is the error for a commit that a store has not confirmed.
func OutcomeUnknown(at *store.Store, cause error) error {
	e := sqlstate.Errorf(sqlstate.OutcomeUnknown, "store %s did not confirm the commit: %v", at.Name, cause)
	e.Hint = checkFirst
	return e
}

// IsLost says whether a connection broke.
func IsLost(err error) bool {
	_, lost := errors.AsType[*wire.LostError](err)
	return lost
}

// WithRetries repeats work that has no effect for as long as it loses its connection, within store.HoldLimit.
func (tx *Tx) WithRetries(work func() error) error {
	err := work()
	for start := time.Now(); IsLost(err) && tx.PauseSince(start); {
		err = work()
	}
	return err
}

// PauseSince waits a little before a retry, and says whether there is time for one.
func (tx *Tx) PauseSince(start time.Time) bool {
	waited := time.Since(start)
	select {
	case <-time.After(min(waited/4, 50*time.Millisecond)):
		return waited < store.HoldLimit
	case <-tx.ctx.Done():
		return false
	}
}
