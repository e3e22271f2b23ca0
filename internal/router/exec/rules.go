package exec

import (
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// PostgreSQL sends the rows of a rule's SELECT only to a client of the simple protocol, so the router must use that too.

// runSimple runs a statement in the participant's transaction, as a query of the simple protocol.
func (x *Executor) runSimple(p *txn.Participant, r *state.Request) (string, error) {
	if len(r.Query.Params) > 0 {
		return "", state.ErrRefused(strategy.RuleRows)
	}
	if err := x.Tx.Open(p); err != nil {
		return "", err
	}
	x.QueueAhead(p, r)
	if err := x.Tx.Send(p, nil); err != nil {
		return "", err
	}
	simple := &state.Request{Simple: true}
	p.Conn().QueueSimple(r.Query.SQL, &simple.Tag)
	tag, err := x.relay.receive(p, simple)
	if err == nil && x.hidesUses(p, r) {
		_, err = x.Tx.Exec(p, x.ConfirmUses())
	}
	return tag, x.checkSchemaAfter(p, r, err)
}
