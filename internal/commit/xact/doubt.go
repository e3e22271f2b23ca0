package xact

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/combine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// The loss of a coordinator or of a primary leaves hundreds of commits in doubt at once. They share their questions to the
// decider, which would otherwise have to start a backend for each while it is busiest.

// inquiries are a process's questions to one decider.
type inquiries = combine.Queue[*inquiry]

type inquiry struct {
	id      ID
	outcome Outcome
	err     error
}

// resolve waits for the decider's answer, through any failover.
func (t *transaction) resolve() (Outcome, error) {
	mine := &inquiry{id: t.id}
	err := t.decider.Retry(t.life, func(g *store.Grant) error {
		if g.System != t.began.System { // a batch may have no participant for it to know
			return &store.MismatchError{Store: t.decider.Name, Reason: "it is not the database that was to decide; check its address and disks"}
		}
		for _, p := range t.participants {
			if err := g.RequireKnows(p.Store); err != nil {
				return err
			}
		}
		ask := func(all []*inquiry) { resolveAll(t.life, g.Primary, all) }
		if sqlstate.Of(mine.err) == sqlstate.LockNotAvailable { // one that is still being decided must not hold up the rest
			ask([]*inquiry{mine})
		} else {
			t.doubts.Do(mine, ask)
		}
		return mine.err
	})
	return mine.outcome, err
}

// resolve aborts the transaction unless it is decided. The outcome that it returns survives any failover.
func resolve(ctx context.Context, decider *store.Primary, id ID) (Outcome, error) {
	d := &inquiry{id: id}
	resolveAll(ctx, decider, []*inquiry{d})
	return d.outcome, d.err
}

func resolveAll(ctx context.Context, decider *store.Primary, all []*inquiry) {
	slices.SortFunc(all, func(a, b *inquiry) int { return cmp.Compare(a.id.Serial, b.id.Serial) })
	var questions pgx.Batch
	for _, d := range all {
		questions.Queue(`SELECT cleave.resolve($1, $2)`, d.id.DecisionEpoch, d.id.Serial).QueryRow(func(row pgx.Row) error { return row.Scan(&d.outcome) })
	}
	err := decider.Durably(ctx, func(conn *pgx.Conn) error { return conn.SendBatch(ctx, &questions).Close() })
	for _, d := range all {
		if d.err = nil; err != nil {
			d.outcome, d.err = Undecided, fmt.Errorf("resolve transaction %s: %w", d.id, err)
		}
	}
}
