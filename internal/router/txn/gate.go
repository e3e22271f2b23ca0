package txn

import (
	"slices"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

var liftTimeout = wire.Query{SQL: "SET LOCAL statement_timeout = 0"}

// LiftTimeout comes before statements that do a commit's work, which PostgreSQL does not time.
func (tx *Tx) LiftTimeout() {
	for _, at := range tx.View.Owners {
		tx.Participant(at).Owe(liftTimeout)
	}
}

// queueBeforeGate has deferred keys checked ahead of the gate, which no cut could otherwise close for as long as they wait for a row.
// A deferred trigger could tell that from a commit, so with one they all stay where they are.
func (tx *Tx) queueBeforeGate(p *Participant) {
	var late Participant
	for _, table := range p.written {
		late.noteDeferred(table)
	}
	if p.begun && len(late.consults) > 0 && !slices.Contains(late.consults, store.AllTables) && !p.obscure && !tx.ChangedSchema && len(tx.View.Seeded) > 1 {
		p.conn.QueueSilent(&liftTimeout)
		p.conn.QueueSilent(&wire.Query{SQL: "SET CONSTRAINTS ALL IMMEDIATE"})
	}
}
