package bench

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/internal/base/sleep"
)

const (
	feedName  = "bench" // of the first publication and slot, and the start of those that flips make
	feedEvery = 100 * time.Millisecond
)

// feeds reads every slot of the benchmark's, as soon as a store has it.
type feeds struct {
	rig                   *rig.Rig
	readers               sync.WaitGroup
	changes, transactions atomic.Int64
}

// publish gives all the tables that move a feed. The function that it returns ends the reading, and says what was heard.
func publish(ctx context.Context, r *rig.Rig) (stop func() string, _ error) {
	var tables []string
	for _, g := range schema.Default.Groups() {
		tables = append(tables, g.Tables...)
	}
	conn, err := pgx.Connect(ctx, r.StoreDSNs()[0])
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	for _, sql := range []string{"CREATE PUBLICATION " + feedName + " FOR TABLE " + strings.Join(tables, ", "), "SELECT pg_create_logical_replication_slot('" + feedName + "', 'pgoutput')"} {
		if _, err := conn.Exec(ctx, sql); err != nil {
			return nil, err
		}
	}
	f := &feeds{rig: r}
	reading, cancel := context.WithCancel(ctx)
	for i := range r.Config.Stores {
		f.readers.Go(func() {
			for known := map[string]bool{}; sleep.For(reading, feedEvery); {
				_ = f.watch(reading, i, known) // its store may have a new primary
			}
		})
	}
	return func() string {
		cancel()
		f.readers.Wait()
		return fmt.Sprintf("the feeds' readers have got %d changes in %d transactions", f.changes.Load(), f.transactions.Load())
	}, nil
}

// watch starts a reader for each of a store's slots that is not yet known.
func (f *feeds) watch(ctx context.Context, store int, known map[string]bool) error {
	conn, err := pgx.Connect(ctx, f.rig.StoreDSNs()[store])
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	dsn := f.rig.DSNs()[0]
	if store > 0 {
		dsn += "&options=--cleave.store%3D" + f.rig.Config.Stores[store].Name
	}
	for err == nil && sleep.For(ctx, feedEvery) {
		var slots []string
		err = conn.QueryRow(ctx, "SELECT ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE slot_name ^@ $1)", feedName).Scan(&slots)
		for _, slot := range slots {
			if !known[slot] {
				known[slot] = true
				f.readers.Go(func() { f.read(ctx, dsn, slot) })
			}
		}
	}
	return err
}

func (f *feeds) read(ctx context.Context, dsn, slot string) {
	for sleep.For(ctx, feedEvery) {
		_ = rig.ReadFeed(ctx, dsn, slot, func(message []byte) { // which also ends when the slot has been quiet
			switch message[0] {
			case 'I', 'U', 'D':
				f.changes.Add(1)
			case 'C':
				f.transactions.Add(1)
			}
		})
	}
}
