package deferral

import (
	"context"
	"slices"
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

// A rehearsal that runs the application's functions takes nothing of theirs as a parameter. So its connection gets the settings that they
// read, and they call nextval themselves: after an update in their turn, as a branch does, unless the sequence has a CACHE.

// calling is what the present statement's rehearsal needs of its connection.
type calling struct {
	settings    *pool.Settings // nil for those of any rehearsal
	cachedAfter time.Time      // it must get no id that was cached before; zero if it draws none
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

// readyCalls comes before a rehearsal is bound.
func (d *Deferral) readyCalls(r *state.Request, at *store.Store, in *shape.Calling) (shape.Obstacle, error) {
	sorts := in.Sorts && d.ordered()
	if !in.UsesConnection() && !sorts {
		return "", nil
	}
	inTurn := namesOf(slices.DeleteFunc(slices.Clone(in.Draws), func(sequence *catalog.Relation) bool { return sequence.Cached || !d.ordered() }))
	if sorts {
		inTurn = append(inTurn, sortedIn(d.use.Table))
	}
	switch {
	case (in.Draws != nil || sorts) && d.Tx.HasWritten(at):
		return errWritten, nil
	case in.Draws != nil && d.sequences.AsksForSequences():
		return errRecalled, nil
	case len(inTurn) > 0 && d.mayUpdateAfter(r):
		return errBetween, nil
	case len(inTurn) > 0:
		d.ticket.drawing = with(nil, inTurn...)
	}
	if slices.ContainsFunc(in.Draws, func(sequence *catalog.Relation) bool { return sequence.Cached }) {
		d.use.cachedAfter = d.sequences.CachedAfter()
	}
	if in.Told {
		d.clock.ReadyToTell(at)
	}
	var err error
	d.use.settings, err = d.settingsWith(in.Settings)
	return "", err
}

// settingsWith returns those of any rehearsal, with the transaction's values of some more.
func (d *Deferral) settingsWith(names []string) (*pool.Settings, error) {
	usual, err := d.keeper.RehearsalSettings()
	if err != nil || names == nil {
		return usual, err
	}
	locals, err := d.keeper.LocalSettings()
	values := usual.Values()
	for _, name := range names {
		if value, isLocal := locals[name]; isLocal {
			values[name] = value
		}
	}
	return pool.NewSettings(values), err
}

// queueDiscard goes ahead of the rehearsal.
func (c *calling) queueDiscard(conn *pool.Conn) {
	if !c.cachedAfter.IsZero() && !conn.CachedSince.After(c.cachedAfter) {
		conn.QueueSilent(&sequences.DiscardSequences)
		conn.CachedSince = time.Now()
	}
}

// rehearseInTurn runs a rehearsal that draws after an update. It has a connection to itself, which holds its baton.
func (d *Deferral) rehearseInTurn(at *store.Store, q wire.Query) (p *passenger, err error) {
	k, settings := &d.ticket, d.use.settings
	if settings == nil {
		if settings, err = d.keeper.RehearsalSettings(); err != nil {
			return nil, err
		}
	}
	p = &passenger{}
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
		results, err := conn.Exec(context.Background(), wire.Text(beginRehearsals, d.Tx.View.Epochs), q, drop)
		if err != nil {
			conn.Close()
			return err
		}
		p.results, p.seen = results[1:2], seenBy(at, conn, results[0])
		return nil
	})
	d.queue.Drawn(k.turns, false)
	return p, err
}
