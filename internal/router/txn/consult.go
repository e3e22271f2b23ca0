package txn

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store/pool"
)

// To describe a statement that spans stores, or to print a view, locks placeholders. A migration takes a table's locks one store after
// another, so it may hold one of those while it waits for this transaction in the table's owner, or the reverse.

var (
	beforeConsulting = wire.Query{SQL: "SAVEPOINT cleave_describe"}
	consultAtOnce    = wire.Query{SQL: "SET LOCAL lock_timeout = '20ms'"}
	unlockConsulted  = wire.Query{SQL: "ROLLBACK TO cleave_describe"}
	afterConsulting  = wire.Query{SQL: "RELEASE cleave_describe"}
)

// Consult sends such a question to the first participant, and keeps none of its locks. If that one would have to wait, the others
// are asked in turn, which should be the owners of the tables. If all would, the transaction is in no migration's way, and waits in the first.
func (tx *Tx) Consult(participants []*Participant, queue func(*pool.Conn), sink wire.Sink) ([]wire.Result, error) {
	ask := func(p *Participant, waits bool) ([]wire.Result, error) {
		if err := tx.Open(p); err != nil {
			return nil, err
		}
		if p.conn.QueueSilent(&beforeConsulting); !waits {
			p.conn.QueueSilent(&consultAtOnce)
		}
		queue(p.conn)
		p.conn.QueueSilent(&unlockConsulted)
		p.conn.QueueSilent(&afterConsulting)
		return tx.Send(p, sink)
	}
	for _, p := range participants {
		if results, err := ask(p, false); sqlstate.Of(err) != sqlstate.LockNotAvailable {
			return results, err
		}
		if err := tx.RollBackTo(p, unlockConsulted); err != nil {
			return nil, err
		}
		// Only the first store has temporary tables and the OIDs of new types, and a SERIALIZABLE transaction keeps to one.
		if p.Owe(afterConsulting); p.conn.Pinned() || tx.ChangedSchema || tx.Isolation == Serializable {
			break
		}
	}
	return ask(participants[0], true)
}
