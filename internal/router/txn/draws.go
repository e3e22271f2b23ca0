package txn

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
)

// A sequence writes to the log for one draw in 32, and that record covers its values up to a ceiling. So a draw survives a
// failover if its sequence's ceiling is still one that was read before a replicated write, and no setval has come between.

// lastSetvalSQL changes with each setval. In a store that cannot guard those, it changes each time.
const lastSetvalSQL = `CASE WHEN to_regproc('pg_catalog.cleave_sequence') IS NULL THEN gen_random_uuid()::text
	ELSE pg_sequence_last_value('cleave.last_setval')::text END`

const ceilingTimeout = time.Second

// ceilings reads those of one store, for all of a router's transactions.
type ceilings struct {
	readings combine.Lane[reading]
	kept     sync.Map // a sequence's qualified name -> the last ceiling that is known to be replicated
}

// reading has the sequences that are asked for, and then their ceilings, each with its server's run.
type reading map[string]string

func newCeilings(at *store.Store) *ceilings {
	c := &ceilings{}
	c.readings.Width = 2
	c.readings.Run = func(r *reading) (combine.Pace, error) { return combine.Pace{}, r.fill(at.Last()) }
	return c
}

// fill waits for no lock, which the transaction that asks may hold.
func (r reading) fill(g *store.Grant) error {
	ctx, cancel := context.WithTimeout(g.Context(), ceilingTimeout)
	defer cancel()
	var selects []string
	for name := range r {
		selects = append(selects, fmt.Sprintf(`SELECT %[1]s, concat_ws(' ', pg_relation_filenode(seqrelid), last_value + log_cnt::numeric * seqincrement, %[3]s)
			FROM %[2]s, pg_sequence WHERE seqrelid = %[1]s::regclass`, literal.Text(name), name, lastSetvalSQL))
	}
	conn, err := g.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	results, err := conn.Conn().PgConn().Exec(ctx, "SET LOCAL lock_timeout = 1; "+strings.Join(selects, " UNION ALL ")).ReadAll()
	if err != nil {
		return err
	}
	for _, row := range results[1].Rows {
		r[string(row[0])] = fmt.Sprintf("%d %s", g.Run(), row[1])
	}
	return nil
}

// KeepDrawsOf returns once what a run of a store's server has drawn from the sequences survives a failover. With none named, it
// does so for all.
func (tx *Tx) KeepDrawsOf(at *store.Store, run int64, sequences []string) error {
	c, read := tx.cluster.ceilings[at.Index], reading{}
	if len(sequences) > 0 {
		round := c.readings.Join(func(r *reading) {
			if *r == nil {
				*r = reading{}
			}
			for _, name := range sequences {
				(*r)[name] = ""
			}
		})
		if <-round.Done; round.Err == nil {
			read = round.Job
		}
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
