package router

import (
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// PostgreSQL sends the rows of a rule's SELECT only to a client of the simple protocol, so the router must use that too.

// runSimple runs a statement in the participant's transaction, as a query of the simple protocol.
func (x *executor) runSimple(p *txn.Participant, r *request) (string, error) {
	if len(r.query.Params) > 0 {
		return "", errRefused(strategy.RuleRows)
	}
	if err := x.tx.Open(p); err != nil {
		return "", err
	}
	x.queueAhead(p, r)
	if _, err := x.tx.Send(p, nil); err != nil {
		return "", err
	}
	p.Conn().QueueSimple(r.query.SQL)
	tag, err := x.relay.receive(p, &request{simple: true})
	if err == nil && x.hidesUses(p, r) {
		_, err = x.tx.Exec(p, x.confirmUses())
	}
	return tag, err
}
