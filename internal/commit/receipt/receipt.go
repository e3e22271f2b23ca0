// Package receipt finds out what became of a single-store commit whose answer was lost.
//
// The transaction's last statement leaves a receipt in the store's log: a random number that the router chose, and the
// transaction's id. The id alone would not do. The router may never hear it, and a new primary gives out again the ids
// that did not reach it. But a log that holds the receipt has the id in use, so there it means this transaction, and a
// log without the receipt cannot hold the commit, which comes after it.
//
// The order is the argument. First the transaction is made unable to write any more: its primary is deposed, or its
// backend is gone. Then the primary makes a replicated write, so all that the log holds before that survives any
// failover. Only then is the log read.
package receipt

import (
	"encoding/binary"
	"math/rand/v2"

	"cleave/internal/node/wal"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

const (
	prefix = "cleave"
	size   = 32 // the number, then the transaction's id, in hexadecimal: a feed in text passes them on

	// These run under the client's search_path.
	leave = `pg_catalog.pg_logical_emit_message(true, '` + prefix + `',
		pg_catalog.encode(pg_catalog.byteacat($1, pg_catalog.xid8send(pg_catalog.pg_current_xact_id())), 'hex'))`
	leaveIfWritten = `CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN ` + leave + ` END`
)

var binaryFormat = []int16{1}

// Receipt names one attempt at a commit. The zero Receipt is that of a commit that left none.
type Receipt struct {
	store  *store.Store
	system int64
	number uint64
	after  wal.LSN // it is later in the log than this
}

// Issue adds a receipt to a transaction's last statement, which is a select list without parameters.
//
// A transaction that has written nothing leaves none, since that would make its commit wait for the standbys. Always is
// for one whose commit may have an effect all the same, as NOTIFY does.
func Issue(s *store.Store, last wire.Query, always bool) (wire.Query, Receipt) {
	g := s.Last()
	r := Receipt{store: s, system: g.System, number: rand.Uint64(), after: wal.LSN(g.State.Flushed)} //nolint:gosec // this generator cannot be predicted
	item := leaveIfWritten
	if always {
		item = leave
	}
	last.SQL += ", " + item
	last.Params, last.ParamFormats = [][]byte{binary.BigEndian.AppendUint64(nil, r.number)}, binaryFormat
	return last, r
}
