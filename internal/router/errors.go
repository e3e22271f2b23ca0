package router

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

var (
	errAborted = sqlstate.Errorf(sqlstate.FailedTransaction, "current transaction is aborted, commands ignored until end of transaction block")
	errPrivate = sqlstate.Errorf(sqlstate.InsufficientPrivilege, "schema cleave and the cleave.* settings are cleave's own; to dump the database, use cleave backup")
)

func errSessionLost(at *store.Store) error {
	return sqlstate.Errorf(sqlstate.SessionLost, "terminating connection because its settings, temporary tables, locks or cursors in store %s were lost", at.Name)
}
