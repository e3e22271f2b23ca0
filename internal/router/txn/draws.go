package txn

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/combine"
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
	writes   combine.Lane[int64] // replicated ones, each with the run of its server
	kept     sync.Map            // a sequence's qualified name -> the last ceiling that is known to be replicated
}

// reading has the sequences that are asked for, and then their ceilings, each with its server's run.
type reading map[string]string

func (c *ceilings) init(at *store.Store, token func() string) {
	c.readings.Width, c.writes.Width = 2, 2
	c.writes.Run = func(run *int64) (combine.Pace, error) {
		g := at.Last()
		ctx, cancel := context.WithTimeout(g.Context(), ceilingTimeout)
		defer cancel()
		*run = g.Run()
		return combine.Pace{}, g.Durably(ctx, func(conn *pgx.Conn) error { return store.Sync(ctx, conn) })
	}
	c.readings.Run = func(r *reading) (combine.Pace, error) { return combine.Pace{}, r.fill(at.Last(), token()) }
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
	if len(row[1]) > 0 {
		r[string(row[0])] = fmt.Sprintf("%d %s", run, row[1])
	}
}

// known returns a sequence's replicated ceiling as its store gave it, or "" if that was another run of the server.
func (c *ceilings) known(run int64, sequence string) string {
	kept, _ := c.kept.Load(sequence)
	if ceiling, sameRun := strings.CutPrefix(fmt.Sprint(kept), fmt.Sprint(run, " ")); sameRun {
		return ceiling
	}
	return ""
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
	params, rows := []string{tx.cluster.token()}, make([]string, len(sequences))
	for i, name := range sequences {
		params = append(params, name, tx.cluster.ceilings.Of(p.Store).known(p.conn.Primary.Run(), name))
		rows[i] = fmt.Sprintf("($%d::pg_catalog.text, cleave.draw_ceiling($1, $%[1]d, $%d))", len(params)-1, len(params))
	}
	p.conn.QueueInto(new(wire.Text("VALUES "+strings.Join(rows, ", "), params...)), &p.ceilings)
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
	c, read := tx.cluster.ceilings.Of(at), tx.lastCeilings(at)
	if slices.ContainsFunc(sequences, func(name string) bool { return elsewhere || read[name] == "" }) {
		read = c.read(sequences)
	}
	if len(sequences) > 0 && c.keep(run, read, sequences) {
		return nil
	}
	return tx.KeepShownDraws(at, run)
}

// KeepCeilings says whether it could make what a run of a store's server has drawn survive a failover. It takes what cleave.draw_ceiling
// gave after those draws, or "" for null.
func (c *Cluster) KeepCeilings(at *store.Store, run int64, bySequence map[string]string) bool {
	read := reading{}
	for name, ceiling := range bySequence {
		read.take(run, [][]byte{[]byte(name), []byte(ceiling)})
	}
	return c.ceilings.Of(at).keep(run, read, slices.Collect(maps.Keys(bySequence)))
}

// keep makes a replicated write on that run, unless the sequences' ceilings are known to be replicated.
func (c *ceilings) keep(run int64, read reading, sequences []string) bool {
	if !slices.ContainsFunc(sequences, func(name string) bool {
		kept, _ := c.kept.Load(name)
		return kept != read[name] || !strings.HasPrefix(read[name], fmt.Sprint(run, " "))
	}) {
		return true
	}
	write := c.writes.Join(func(*int64) {})
	if <-write.Done; write.Err != nil || write.Job != run {
		return false
	}
	for name, ceiling := range read {
		c.kept.Store(name, ceiling)
	}
	return true
}
