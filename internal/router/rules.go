package router

import (
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// PostgreSQL sends the rows of a rule's SELECT only to a client of the simple protocol, so the router must use that too.

func hasRuleRows(r *request) bool {
	return r.simple && r.RuleSelects && r.Kind >= analyze.Insert && r.Kind <= analyze.Delete
}

// errRuleRows is for a statement that has been given parameters, which the simple protocol lacks.
func errRuleRows() error {
	return sqlstate.Errorf(sqlstate.Unsupported, "a rule cannot return rows from EXECUTE, or from a statement that reads another store")
}

// runSimple runs a statement in the participant's transaction, as a query of the simple protocol.
func (x *executor) runSimple(p *txn.Participant, r *request) (string, error) {
	if len(r.query.Params) > 0 {
		return "", errRuleRows()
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
