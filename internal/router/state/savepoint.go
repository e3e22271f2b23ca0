package state

import (
	"context"
	"slices"
	"strconv"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
)

// Command names a savepoint by its number. Under the client's name, a participant that has failed before making the savepoint
// would roll back to an older one.
func (l *Logged) Command(verb string) wire.Query {
	return wire.Query{SQL: verb + " cleave_" + strconv.Itoa(l.Number), Once: true}
}

// Savepoints returns the places of the open ones in the log.
func (tx *Transaction) Savepoints() (at []int) {
	for i, l := range tx.Log {
		if l.Savepoint != "" {
			at = append(at, i)
		}
	}
	return at
}

// FindSavepoint returns a savepoint's place in the log.
func (tx *Transaction) FindSavepoint(command, name string) (at int, err error) {
	if tx.State != Explicit && tx.Nesting == 0 {
		return 0, OutsideBlock(command)
	}
	for _, at := range slices.Backward(tx.Savepoints()) {
		if tx.Log[at].Savepoint == name {
			return at, nil
		}
	}
	if slices.Contains(tx.LostSavepoints, name) {
		return 0, ErrSavepointLost(name)
	}
	return 0, sqlstate.Errorf(sqlstate.UndefinedSavepoint, "savepoint %q does not exist", name)
}

// ErrSavepointLost is for a rollback to a savepoint that a store no longer has.
func ErrSavepointLost(name string) error {
	e := sqlstate.Errorf(sqlstate.Retry, "savepoint %q was lost with the transaction's connection to a store", name)
	e.Hint = "Nothing was applied. Run the transaction again."
	return e
}

// OutsideBlock is PostgreSQL's error for a command that needs a transaction block.
func OutsideBlock(command string) error {
	return sqlstate.Errorf(sqlstate.NoActiveTransaction, "%s can only be used in transaction blocks", command)
}

// SparingSavepoints is the context for a short wait that cannot be given up without the whole transaction. Under a savepoint no cancel ends it.
func (s *Session) SparingSavepoints() context.Context {
	if len(s.Tx.Savepoints()) > 0 {
		return s.Life
	}
	return s.Tx.Context()
}
