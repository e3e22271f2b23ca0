package txn

import (
	"context"
	"slices"

	"cleave/internal/pg/wire"
)

// cargo is writes that go in the pipeline which prepares or commits their participant.
type cargo struct {
	queries []wire.Query
	explain func(error) error
}

// Carry has the participant run queries as the first step of its commit, at no round trip. Nobody sees their results or
// their notes. Explain turns the error of one into the commit's.
func (tx *Tx) Carry(p *Participant, queries []wire.Query, explain func(error) error) error {
	p.cargo = cargo{queries, explain}
	return tx.Connect(p)
}

// load queues the cargo, if there is any.
func (tx *Tx) load(p *Participant) error {
	if p.cargo.queries == nil {
		return nil
	}
	if err := tx.Open(p); err != nil {
		return err
	}
	for i := range p.cargo.queries {
		p.conn.Queue(&p.cargo.queries[i])
	}
	return nil
}

// unload takes the cargo's share out of a pipeline's outcome.
func (p *Participant) unload(results []wire.Result, err error) ([]wire.Result, error) {
	n := len(p.cargo.queries)
	if len(results) < n {
		return nil, p.cargo.explain(err)
	}
	return slices.Delete(results, 0, n), err
}

// carrier is a participant that is about to be prepared.
type carrier execer

func (c carrier) Exec(ctx context.Context, queries ...wire.Query) ([]wire.Result, error) {
	if err := c.tx.load(c.p); err != nil {
		return nil, err
	}
	c.tx.queueBeforeEnd(c.p)
	return c.p.unload(c.p.conn.Exec(ctx, queries...))
}
