package txn

import (
	"cmp"
	"context"
	"slices"

	"cleave/internal/pg/wire"
)

// finalWrites go in the pipeline which prepares or commits their participant.
type finalWrites struct {
	queries   []wire.Query
	explain   []func(error) error // by query
	completed int                 // in that pipeline
}

// Take implements wire.Handler.
func (w *finalWrites) Take(wire.Result) { w.completed++ }

// failure returns the commit's error if the pipeline has ended with err before they had all run, and otherwise nil.
func (w *finalWrites) failure(err error) error {
	if w.completed < len(w.queries) {
		return w.explain[w.completed](err)
	}
	return nil
}

// WriteAtCommit has the participant run queries as the first step of its commit, at no round trip. Nobody sees their results or
// their notes. Explain turns the error of one into the commit's.
func (tx *Tx) WriteAtCommit(p *Participant, queries []wire.Query, explain func(error) error) error {
	p.final = finalWrites{queries: append(p.final.queries, queries...), explain: append(p.final.explain, slices.Repeat([]func(error) error{explain}, len(queries))...)}
	return tx.Connect(p)
}

func (tx *Tx) queueFinalWrites(p *Participant) error {
	if p.final.queries == nil {
		return nil
	}
	if err := tx.Open(p); err != nil {
		return err
	}
	p.final.completed = 0
	for i := range p.final.queries {
		p.conn.Queue(&p.final.queries[i], &p.final)
	}
	return nil
}

// preparer is a participant that is about to be prepared.
type preparer execer

func (c preparer) Exec(ctx context.Context, queries ...wire.Query) ([]wire.Result, error) {
	if err := c.tx.queueFinalWrites(c.p); err != nil {
		return nil, err
	}
	c.tx.queueBeforeEnd(c.p)
	results, err := c.p.conn.Exec(ctx, queries...)
	return results, cmp.Or(c.p.final.failure(err), err)
}
