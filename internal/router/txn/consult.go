package txn

import (
	"slices"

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
func (tx *Tx) Consult(participants []*Participant, queue func(*pool.Conn), sink wire.Sink) error {
	ask := func(p *Participant, waits bool) error {
		if err := tx.Open(p); err != nil {
			return err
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
		if err := ask(p, false); sqlstate.Of(err) != sqlstate.LockNotAvailable {
			return err
		}
		if err := tx.RollBackTo(p, unlockConsulted); err != nil {
			return err
		}
		// Only the first store has temporary tables and the OIDs of new types, and a SERIALIZABLE transaction keeps to one.
		if p.Owe(afterConsulting); p.conn.Pinned() || tx.ChangedSchema || tx.Isolation == Serializable {
			break
		}
	}
	return ask(participants[0], true)
}

// ConsultWith is Consult for queries. It also returns the participant that was asked last.
func (tx *Tx) ConsultWith(participants []*Participant, queries []wire.Query) (*Participant, []wire.Result, error) {
	var all wire.Results
	asked := participants[0]
	err := tx.Consult(participants, func(conn *pool.Conn) {
		asked = participants[slices.IndexFunc(participants, func(p *Participant) bool { return p.conn == conn })]
		conn.QueueAll(queries, &all)
	}, nil)
	return asked, all.Distribute(queries), err
}
