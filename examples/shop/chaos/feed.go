package chaos

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/rig"
	"cleave/examples/shop/schema"
	"cleave/internal/base/sleep"
)

const feedGroup = "orders"

// feed reads the new purchases through the routers, from whichever store has their slot.
type feed struct {
	*harness
	slot, dsn string // and the store that has it
	store     string
	stop      func()

	mu    sync.Mutex
	heard []int64
}

func ask(ctx context.Context, dsn, sql string, answer ...any) error {
	ctx, cancel := context.WithTimeout(ctx, rig.FeedSilence)
	defer cancel()
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, sql).Scan(answer...)
}

// follow does as a flip has told the reader: it goes on with the new slot, and drops the old one.
func (f *feed) follow(ctx context.Context, store string) error {
	dsn, slot := f.rig.StoreDSNs()[slices.Index(f.rig.Config.StoreNames(), store)], ""
	if err := await(ctx, "store "+store+" has no slot for the feed", func() bool {
		return ask(ctx, dsn, "SELECT slot_name FROM pg_replication_slots WHERE slot_name ^@ '"+schema.Feed+"' ORDER BY length(slot_name) DESC, 1 DESC", &slot) == nil
	}); err != nil {
		return err
	}
	f.stop()
	reading, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var reader sync.WaitGroup
	routers := f.rig.RouterDSNs()
	reader.Go(func() {
		for try := 0; sleep.For(reading, poll); try++ {
			_ = rig.ReadFeed(reading, routers[try%len(routers)]+"&options=--cleave.store%3D"+store, slot, f.hear) // the judge finds what is missed
		}
	})
	oldSlot, oldStore, try := f.slot, f.store, 0
	f.slot, f.dsn, f.store, f.stop = slot, dsn, store, func() { cancel(); reader.Wait() }
	return await(ctx, "slot "+oldSlot+" cannot be dropped", func() bool {
		try++
		oldDSN := routers[try%len(routers)] + "&options=--cleave.store%3D" + oldStore // past the routers, a failover can undo the drop
		return oldSlot == "" || ask(ctx, oldDSN, "SELECT count(pg_drop_replication_slot(slot_name)) FROM pg_replication_slots WHERE slot_name = '"+oldSlot+"'", nil) == nil
	})
}

// hear takes a message of pgoutput's.
func (f *feed) hear(message []byte) {
	const onlyValue = 13 // its offset in an insert
	if message[0] == 'I' {
		ref, _ := strconv.ParseInt(string(message[onlyValue:]), 10, 64) // no purchase has ref 0
		f.mu.Lock()
		defer f.mu.Unlock()
		f.heard = append(f.heard, ref)
	}
}

// drain returns all that the reader has heard, once it has confirmed the whole log.
func (f *feed) drain(ctx context.Context) ([]int64, error) {
	var end string
	err := ask(ctx, f.dsn, "SELECT pg_current_wal_flush_lsn()::text", &end)
	if err == nil {
		err = await(ctx, "the feed does not reach its end", func() bool {
			return ask(ctx, f.dsn, fmt.Sprintf("SELECT FROM pg_replication_slots WHERE slot_name = '%s' AND confirmed_flush_lsn >= '%s'", f.slot, end)) == nil
		})
	}
	f.stop()
	return append([]int64{}, f.heard...), err
}
