package xact

import (
	"strconv"
	"strings"

	"cleave/internal/pg/wire"
)

// A procedure's own commits pass no gate. One snapshot shows each of them whole all the same, but two snapshots in one
// store could fall on either side of one. So a procedure passes the gate once, and keeps a lock for each table that it
// may write. A cut that takes several snapshots in a store first waits for those locks.

func ungated(sql string, tables []string) wire.Query {
	return wire.Query{SQL: sql, Params: [][]byte{lockKeys(0, MaskOf(tables))}}
}

// BeginUngated returns a statement that goes before such a procedure, in a transaction of its own.
func BeginUngated(tables []string) wire.Query {
	return ungated(`SELECT cleave.begin_ungated($1)`, tables)
}

// EndUngated returns the one that follows it.
func EndUngated(tables []string) wire.Query { return ungated(`SELECT cleave.end_ungated($1)`, tables) }

// AwaitUngated returns a statement that goes ahead of a cut's snapshots, while the store's gate is closed. It takes the
// tables of each snapshot, and waits only if procedures write those of two or more.
func AwaitUngated(snapshots [][]string) wire.Query {
	var masks []string
	for _, tables := range snapshots {
		masks = append(masks, strconv.FormatInt(int64(MaskOf(tables)), 10))
	}
	return wire.Text(`SELECT cleave.await_ungated($1)`, "{"+strings.Join(masks, ",")+"}")
}
