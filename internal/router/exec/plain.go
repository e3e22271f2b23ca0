package exec

import (
	"sync/atomic"
	"time"

	"cleave/internal/commit/xact"
	"cleave/internal/router/contention"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/store"
)

// This file is the plain program's way to its store. See front/plain.go.

// Plain is kept with a shape that may have that program.
type Plain struct {
	*strategy.Plain
	coldAsOf  atomic.Uint64             // the count of deferral.Signs.Kindled when hot rows last had nothing to do with its table
	metCommit atomic.Pointer[time.Time] // see readIfQuiet
}

// PlainCall is what one statement of such a shape holds.
type PlainCall struct {
	*Plain
	row      contention.Row
	counted  bool
	lists    bool   // it reads a crossed table
	unqueued func() // lets a mark for its table's queue be made
}

// EnterPlain says whether the statement's table lets it have the plain program now. If so, LeavePlain must follow.
func (x *Executor) EnterPlain(c *PlainCall, r *state.Request) bool {
	place := x.Tx.View.Place(c.Table.Group)
	if place.Store == nil || !place.Open || place.Peer != "" || !place.Store.Last().Valid() {
		return false
	}
	if marks := place.Store.Last().State; len(marks.Marks) > 0 && (xact.SchemaCrossed(marks) || xact.Crossed(marks, c.Table.Qualified)) {
		c.lists = c.Key == nil && !xact.SchemaCrossed(marks) && !c.Watches && c.mayList(x.Off)
		return c.lists // or else the general program has quicker ways past the barrier
	}
	if c.Key == nil {
		return true
	}
	q := r.Query
	if c.Literals {
		q, _ = state.Parameterized(r)
	}
	for _, param := range c.Params {
		if param >= len(q.Params) || len(q.ParamFormats) > 1 && param >= len(q.ParamFormats) {
			return false
		}
	}
	if !x.isCold(c.Plain) {
		return false
	}
	c.row, c.counted = contention.RowOf(c.Table, c.Key, &q, c.Params), true
	if others, _ := x.Contention.Enter(c.Table.Qualified, c.row); others == 0 { // the general program counts a meeting
		if c.unqueued = x.Tracker.EnterUnqueued(place.Store, c.Table.Qualified); c.unqueued != nil {
			return true
		}
	}
	x.LeavePlain(c)
	return false
}

// LeavePlain follows the transaction.
func (x *Executor) LeavePlain(c *PlainCall) {
	if c.endUnqueued(); c.counted {
		x.Contention.Leave(c.row)
		c.counted = false
	}
}

func (c *PlainCall) endUnqueued() {
	if c.unqueued != nil {
		c.unqueued()
		c.unqueued = nil
	}
}

// isCold asks about hot rows only if some table has become hot since the last time.
func (x *Executor) isCold(p *Plain) bool {
	kindled := x.Deferral.Signs.Kindled.Load()
	if kindled != p.coldAsOf.Load() {
		if x.Deferral.Concern(p.Table) {
			return false
		}
		p.coldAsOf.Store(kindled)
	}
	return true
}

// TryPlain is Try. If anything happens that the program has not foreseen, the transaction is no longer Plain, and ends as any other.
func (x *Executor) TryPlain(c *PlainCall, r *state.Request) (string, error) {
	tx, updates := &x.Tx, c.Key != nil
	t := routed{start: x.Out.Mark(), planned: tx.View, untouched: true}
	at, err := tx.Locate(c.Table, updates)
	if err == nil && (tx.View.Stamp != t.planned.Stamp || tx.View.Place(c.Table.Group).Peer != "") {
		err = &AgainError{Cause: errOutdated}
	}
	if tx.Plain = err == nil; err != nil {
		return "", err
	}
	t.homes, tx.Queried = []*store.Store{at}, true
	p := tx.Participant(at)
	send := func() (string, error) {
		if c.lists {
			return x.readIfQuiet(c.Plain, p, r)
		} else if err := tx.AwaitBarrier(p, r.Plan); err != nil {
			return "", err
		} else if !updates {
			return x.runPoint(p, r)
		}
		tx.NoteUse(p, r.Plan)
		return x.RunInside(p, r)
	}
	tag, err := x.Confirming([]txn.Run{{At: at, Routed: tx.View, Plan: r.Plan, Direct: true}}, func() (string, error) {
		if c.Watches {
			return x.Watching(p, r, send)
		}
		return send()
	})
	if updates {
		c.endUnqueued()
	}
	if tx.Plain = tx.Plain && err == nil && (!updates || x.isCold(c.Plain)); !tx.Plain {
		if err == nil {
			x.NoteUse(p, r)
		}
		return x.conclude(r, &t, tag, err)
	}
	if updates { // a read of one table is nothing to `cleave check`
		x.RecordStatement(r, "")
		tx.NoteLearnt(p, r.Plan)
	}
	return tag, nil
}

// CommitPlain is CommitWrites.
func (x *Executor) CommitPlain() (err error) {
	var voters []*txn.Participant
	if x.Tx.Last.Begun() {
		if err = x.Tx.Interruption(); err == nil {
			voters, _, err = x.Tx.Voters(nil)
		}
	}
	if err != nil {
		return err
	}
	return x.commitOneByOne(voters)
}
