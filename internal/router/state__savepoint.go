package router

import (
	"slices"
	"strconv"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// command names a savepoint by its number. Under the client's name, a participant that has failed before making the savepoint
// would roll back to an older one.
func (l *logged) command(verb string) wire.Query {
	return wire.Query{SQL: verb + " cleave_" + strconv.Itoa(l.number), Once: true}
}

func (tx *transaction) savepoints() (at []int) {
	for i, l := range tx.log {
		if l.savepoint != "" {
			at = append(at, i)
		}
	}
	return at
}

// findSavepoint returns a savepoint's place in the log.
func (tx *transaction) findSavepoint(command, name string) (at int, err error) {
	if tx.state != explicit {
		return 0, outsideBlock(command)
	}
	for _, at := range slices.Backward(tx.savepoints()) {
		if tx.log[at].savepoint == name {
			return at, nil
		}
	}
	if slices.Contains(tx.lostSavepoints, name) {
		return 0, errSavepointLost(name)
	}
	return 0, sqlstate.Errorf(sqlstate.UndefinedSavepoint, "savepoint %q does not exist", name)
}

func errSavepointLost(name string) error {
	e := sqlstate.Errorf(sqlstate.Retry, "savepoint %q was lost with the transaction's connection to a store", name)
	e.Hint = "Nothing was applied. Run the transaction again."
	return e
}

func outsideBlock(command string) error {
	return sqlstate.Errorf(sqlstate.NoActiveTransaction, "%s can only be used in transaction blocks", command)
}
