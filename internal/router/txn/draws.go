package txn

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// A sequence writes to the log for one draw in 32, and that record covers its values up to a ceiling. So a draw survives a
// failover if its sequence's ceiling is still one that was read before a replicated write, and no setval has come between.

const ceilingsSQL = `SELECT name, cleave.draw_ceiling($1, name) FROM pg_catalog.unnest($2::pg_catalog.text[]) name`

const ceilingTimeout = time.Second

// ceilings reads those of one store, for all of a router's transactions.
type ceilings struct {
	readings combine.Lane[reading]
	kept     sync.Map // a sequence's qualified name -> the last ceiling that is known to be replicated
}

// reading has the sequences that are asked for, and then their ceilings, each with its server's run.
type reading map[string]string

func newCeilings(at *store.Store, token string) *ceilings {
	c := &ceilings{}
	c.readings.Width = 2
	c.readings.Run = func(r *reading) (combine.Pace, error) { return combine.Pace{}, r.fill(at.Last(), token) }
	return c
}

func (r reading) fill(g *store.Grant, token string) error {
	ctx, cancel := context.WithTimeout(g.Context(), ceilingTimeout)
	defer cancel()
	rows, _ := g.Pool.Query(ctx, ceilingsSQL, token, slices.Collect(maps.Keys(r)))
	for rows.Next() {
		r.take(g.Run(), rows.RawValues())
	}
	return rows.Err()
}

func (r reading) take(run int64, row [][]byte) {
	if row[1] != nil {
		r[string(row[0])] = fmt.Sprintf("%d %s", run, row[1])
	}
}

// read returns none if it fails.
func (c *ceilings) read(sequences []string) reading {
	round := c.readings.Join(func(r *reading) {
		if *r == nil {
			*r = reading{}
		}
		for _, name := range sequences {
			(*r)[name] = ""
		}
	})
	if <-round.Done; round.Err != nil {
		return nil
	}
	return round.Job
}

// QueueCeilings ends the pipeline of a statement that draws and shows ids, and so spares KeepDrawsOf a round trip.
func (tx *Tx) QueueCeilings(p *Participant, sequences []string) {
	p.conn.QueueInto(new(wire.Text(ceilingsSQL, tx.cluster.token, literal.Array(sequences))), &p.ceilings)
	p.ceilingsAt = p.conn.Queued
}

// lastCeilings returns those that a store has given after all the transaction's queries there.
func (tx *Tx) lastCeilings(at *store.Store) reading {
	read := reading{}
	for _, p := range tx.participants {
		if p.Store == at && p.conn != nil && p.ceilingsAt == p.conn.Queued {
			for _, row := range p.ceilings.Rows {
				read.take(p.conn.Primary.Run(), row)
			}
		}
	}
	return read
}

// KeepDrawsOf returns once what a run of a store's server has drawn from the sequences survives a failover. With none named, it
// does so for all. Elsewhere says that some were drawn outside the transaction's own connection.
func (tx *Tx) KeepDrawsOf(at *store.Store, run int64, sequences []string, elsewhere bool) error {
	c, read := tx.cluster.ceilings[at.Index], tx.lastCeilings(at)
	if slices.ContainsFunc(sequences, func(name string) bool { return elsewhere || read[name] == "" }) {
		read = c.read(sequences)
	}
	isNew := func(name string) bool {
		kept, _ := c.kept.Load(name)
		return kept != read[name] || !strings.HasPrefix(read[name], fmt.Sprint(run, " "))
	}
	if len(sequences) > 0 && !slices.ContainsFunc(sequences, isNew) {
		return nil
	}
	if err := tx.KeepShownDraws(at, run); err != nil {
		return err
	}
	for name, ceiling := range read {
		c.kept.Store(name, ceiling)
	}
	return nil
}
