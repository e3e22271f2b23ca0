package xact

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"cleave/internal/pg/wire"
)

// A procedure's own commits pass no gate. So a procedure passes the gate once, and keeps a lock for each table that it may write.
// A cut looks for those locks before and after its snapshots. It stands if commits can have changed what only one snapshot
// reads, since it then shows that one's moment.

func ungated(sql string, tables []string) wire.Query {
	return wire.Query{SQL: sql, Params: [][]byte{lockKeys(0, MaskOf(tables))}}
}

// BeginUngated returns a statement that goes before such a procedure, in a transaction of its own.
func BeginUngated(tables []string) wire.Query {
	return ungated(`SELECT cleave.begin_ungated($1)`, tables)
}

// EndUngated returns the one that follows it.
func EndUngated(tables []string) wire.Query { return ungated(`SELECT cleave.end_ungated($1)`, tables) }

// ErrUngated says that procedures have committed between a cut's snapshots.
var ErrUngated = errors.New("procedures keep committing writes to the same tables")

// ListUngated returns a query for the procedures that may write the tables. It counts only while the store's gate is closed.
func ListUngated(tables []string) string {
	return fmt.Sprintf(`SELECT * FROM cleave.ungated('%d')`, int64(MaskOf(tables))) //nolint:gosec // all bits count
}

// BrakeUngated returns a statement that tries to stop them for the rest of its transaction. It waits for other writers too, so
// it comes before any gate is closed.
func BrakeUngated(tables []string) string {
	return fmt.Sprintf(`SELECT cleave.brake_ungated('%d')`, int64(MaskOf(tables))) //nolint:gosec // all bits count
}

// CommittedBetween takes the rows of two such listings, and returns the tables that may have changed from one to the other.
func CommittedBetween(before, after [][][]byte) (changed Mask) {
	for _, was := range before {
		if was[1] == nil || !slices.ContainsFunc(after, func(is [][]byte) bool { return bytes.Equal(is[1], was[1]) }) {
			tables, _ := strconv.ParseInt(string(was[2]), 10, 64)
			changed |= Mask(tables) //nolint:gosec // all bits count
		}
	}
	return changed
}
