package deferral

import (
	"context"
	"strconv"
	"time"

	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/sequences"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// Some ids can come from no ticket, so the rehearsal makes them: those of a sequence with a CACHE, and those that sort by the time.
// After an update it makes the latter in its turn, as a branch does.

// caching is what the present statement's rehearsal needs of its connection.
type caching struct {
	cachedAfter time.Time // it must get no id that was cached before; zero if it draws none
}

// sortedIn stands for a sequence, for the ids of a table that sort by the time of their making.
func sortedIn(table *catalog.Relation) string { return "\x00sorted " + table.Qualified }

// drawsOf names all that a statement may draw ids from.
func drawsOf(p *analyze.Plan) []string {
	names := namesOf(p.Sequences)
	for i := 0; p.State.Sorted && i < len(p.Writes); i++ {
		names = append(names, sortedIn(p.Writes[i]))
	}
	return names
}

// readyToMakeIDs comes before a rehearsal is bound.
func (d *Deferral) readyToMakeIDs(r *state.Request, at *store.Store, in *shape.Insertion) shape.Obstacle {
	switch sorts := in.SortedIDs && d.ordered(); {
	case (in.Cached != nil || sorts) && d.Tx.HasWritten(at):
		return shape.ErrWritten
	case in.Cached != nil && d.sequences.AsksForSequences():
		return shape.ErrRecalled
	case sorts && d.mayUpdateAfter(r):
		return shape.ErrBetween
	case sorts:
		d.ticket.drawing = []string{sortedIn(d.use.Table)}
	}
	if in.Cached != nil {
		d.use.cachedAfter = d.sequences.CachedAfter()
	}
	return ""
}

// queueDiscard goes ahead of the rehearsal.
func (c *caching) queueDiscard(conn *pool.Conn) {
	if !c.cachedAfter.IsZero() && !conn.CachedSince.After(c.cachedAfter) {
		conn.QueueSilent(&sequences.DiscardSequences)
		conn.CachedSince = time.Now()
	}
}

// rehearseInTurn runs a rehearsal that draws after an update. It has a connection to itself, which holds its baton.
func (d *Deferral) rehearseInTurn(at *store.Store, q wire.Query) (p *rehearsalRun, err error) {
	settings, err := d.keeper.RehearsalSettings(d.use.policiesRead...)
	if err != nil {
		return nil, err
	}
	k := &d.ticket
	p = &rehearsalRun{}
	p.err = d.Tx.Outside(at, d.Login, settings, func(conn *pool.Conn) error {
		if _, err := conn.Exec(context.Background(), k.newBaton()); err != nil {
			return err
		}
		var wait *wire.Query
		if wait, err = d.askToDraw(k.drawing); err != nil {
			conn.Close()
			return nil
		}
		if wait != nil {
			conn.QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.set_config('lock_timeout', '1s', true)`}) // no cancel reaches it
			conn.QueueSilent(wait)
		}
		d.use.queueDiscard(conn)
		drop := wire.Text(dropBaton, strconv.FormatInt(k.baton, 10))
		var disturbance wire.Result
		results, err := conn.Exec(context.Background(), wire.Text(beginRehearsals, d.Tx.View.Epochs).To(&disturbance), q, drop.To(wire.Ignore))
		if err != nil {
			conn.Close()
			return err
		}
		p.results, p.seen = results, seenBy(at, conn, disturbance)
		return nil
	})
	d.queue.Drawn(k.turns, false)
	return p, err
}
