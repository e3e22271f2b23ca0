package router

import (
	"strings"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/strategy"
	"cleave/internal/store"
)

// The errors that any statement can get.
var (
	errAborted = sqlstate.Errorf(sqlstate.FailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errPrivate = sqlstate.Errorf(sqlstate.InsufficientPrivilege, "schema cleave and the cleave.* settings are cleave's own; to dump the database, use cleave backup")
)

func errSessionLost(at *store.Store) error {
	return sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because its settings, temporary tables, locks or cursors in store %s were lost", at.Name)
}

// isFaultOfValues says whether one statement's data or privileges caused err.
func isFaultOfValues(err error) bool {
	code := sqlstate.Of(err)
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42")
}

func errRefused(why strategy.Reason) error { return sqlstate.Errorf(sqlstate.Unsupported, "%s", why) }
