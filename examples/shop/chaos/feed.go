package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"cleave/examples/shop/schema"
	"cleave/internal/base/sleep"
)

const (
	feedGroup   = "orders"
	feedSilence = 3 * time.Second // after which the reader tries the next router
)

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
	ctx, cancel := context.WithTimeout(ctx, feedSilence)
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
			_ = f.read(reading, routers[try%len(routers)]+"&replication=database&options=--cleave.store%3D"+store, slot) // the judge finds what is missed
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

func (f *feed) read(ctx context.Context, dsn, slot string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(feedSilence, cancel)
	conn, err := pgconn.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	conn.Frontend().Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '1', publication_names '%[1]s')", slot)})
	for {
		err := conn.Frontend().Flush()
		message, readErr := conn.ReceiveMessage(ctx)
		if err := errors.Join(err, readErr); err != nil {
			return err
		}
		silence.Reset(feedSilence)
		switch m := message.(type) {
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyData:
			if upTo := f.hear(m.Data); upTo != nil {
				conn.Frontend().Send(&pgproto3.CopyData{Data: slices.Concat([]byte{'r'}, upTo, upTo, upTo, make([]byte, binary.Size(int64(0))+1))})
			}
		}
	}
}

// hear takes a message of the replication protocol, and returns the position that the reader may then confirm, if any.
func (f *feed) hear(message []byte) (position []byte) {
	const change, commitEnd, onlyValue = 25, 35, 38 // offsets
	switch {
	case message[0] == 'k':
		return message[1:9]
	case message[change] == 'C':
		return message[commitEnd : commitEnd+8]
	case message[change] == 'I':
		ref, _ := strconv.ParseInt(string(message[onlyValue:]), 10, 64) // no purchase has ref 0
		f.mu.Lock()
		defer f.mu.Unlock()
		f.heard = append(f.heard, ref)
	}
	return nil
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
