package state

import (
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/strategy"
	"cleave/internal/store"
)

// The errors that any statement can get.
var (
	ErrAborted = sqlstate.Errorf(sqlstate.FailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	ErrPrivate = sqlstate.Errorf(sqlstate.InsufficientPrivilege, "schema cleave and the cleave.* settings are cleave's own; to dump the database, use cleave backup")
)

// ErrSessionLost ends a session whose state went with a connection.
func ErrSessionLost(at *store.Store) error {
	return sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because its settings, temporary tables, locks or cursors in store %s were lost", at.Name)
}

// IsFaultOfValues says whether one statement's data or privileges caused err.
func IsFaultOfValues(err error) bool {
	code := sqlstate.Of(err)
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42")
}

// ErrRefused is the error for a statement that has no strategy. Each reason names its kind where it is chosen.
func ErrRefused(why strategy.Reason) error { return sqlstate.Errorf(sqlstate.Unsupported, "%s", why) }
