package replicate

import (
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
)

// The errors that end Run.
var (
	ErrNotFollower  = errors.New("the target does not follow the group")
	ErrSuperseded   = errors.New("another mover has taken over")
	ErrNotInstalled = errors.New("the move is not set up")
)

// ErrCopying refuses what needs a whole copy.
var ErrCopying = errors.New("the rows are still being copied")

// The SQLSTATEs of schema/41_stream.sql, and two of PostgreSQL's.
const (
	notFollower  = "CL010"
	termEnded    = "CL011"
	noStream     = "CL012"
	tableChanged = "CL013"
)

// SchemaError reports a table that differs between the stores. Nothing is relayed until they agree again.
type SchemaError struct{ Table, Reason string }

func (e *SchemaError) Error() string {
	return fmt.Sprintf("table %s differs between the stores: %s; make the same change in both, or undo it", e.Table, e.Reason)
}

// named adds this package's error to a store's refusal.
func named(err error) error {
	known := map[string]error{notFollower: ErrNotFollower, termEnded: ErrSuperseded, noStream: ErrNotInstalled}
	if name := known[sqlstate.Of(err)]; name != nil {
		return fmt.Errorf("%w: %w", name, err)
	}
	return err
}

// endsSession says whether an error calls for new connections and a new term. After any other error, the failed
// transaction has ended, and cleave.advance_stream finds out if it was a batch that committed.
// After these it may yet commit, and only a new term shuts it out.
func endsSession(err error) bool {
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgErr.SeverityUnlocalized != "ERROR" || pgErr.Code == notFollower || pgErr.Code == termEnded
	}
	_, differs := errors.AsType[*SchemaError](err)
	return err != nil && !differs && !errors.Is(err, ErrCopying)
}

// passing says whether an error is what DDL causes while it runs, so that trying again will do.
func passing(err error) bool {
	code := sqlstate.Of(err)
	return code == tableChanged || code == sqlstate.LockNotAvailable || strings.HasPrefix(code, "40")
}

var (
	errAbandoned      = sqlstate.Errorf(sqlstate.Retry, "nobody waits for the drain any longer")
	errYielded        = sqlstate.Errorf(sqlstate.Retry, "the copy gave way to a schema change")
	errPaused         = sqlstate.Errorf(sqlstate.Retry, "the move is paused")
	errRowFailedCheck = sqlstate.Errorf(sqlstate.Retry, "a row is older than one of its table's checks")
)
