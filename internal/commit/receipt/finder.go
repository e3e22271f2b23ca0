package receipt

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/node/wal"
	"cleave/internal/store"
)

var lookups = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_lost_commits_total", Help: "Single-store commits whose answer was lost, by what was found: committed, aborted or unknown.",
}, []string{"outcome"})

// Finder looks for receipts. A failover leaves many to find at once, so they share each reading of a store's log.
type Finder struct {
	readings store.ByStore[chan *reading] // each holds the last reading while nobody uses it
}

// A reading has the receipts in one stretch of a primary's log.
type reading struct {
	primary  *store.Primary
	from, to wal.LSN
	ids      map[uint64]uint64 // of transactions, by receipt
}

// NewFinder returns a Finder that has read nothing.
func NewFinder() *Finder {
	f := &Finder{}
	f.readings.Init = func(_ *store.Store, last *chan *reading) {
		*last = make(chan *reading, 1)
		*last <- &reading{}
	}
	return f
}

// Committed says whether a commit that was sent to a backend of a primary has happened. It ends that backend. The answer
// is final, and survives any failover.
func (f *Finder) Committed(ctx context.Context, r Receipt, sentTo *store.Primary, backend uint32) (committed bool, err error) {
	outcome := "unknown"
	defer func() { lookups.WithLabelValues(outcome).Inc() }()
	err = r.store.Retry(ctx, func(g *store.Grant) error {
		if g.SameServer(sentTo) {
			if err := endBackend(ctx, g.Primary, backend); err != nil {
				return err
			}
		}
		outcome, err = f.lookUp(ctx, r)
		return err
	})
	return outcome == "committed", err
}

// endBackend lets it finish a wait for the standbys, since others would otherwise see what a failover can still lose.
func endBackend(ctx context.Context, p *store.Primary, pid uint32) error {
	tag, err := p.Pool.Exec(ctx, `SELECT CASE WHEN wait_event IS DISTINCT FROM 'SyncRep' THEN pg_terminate_backend(pid) END
		FROM pg_stat_get_activity($1) WHERE backend_type = 'client backend'`, pid)
	if err == nil && tag.RowsAffected() > 0 {
		return errors.New("its backend has not ended")
	}
	return err
}

func (f *Finder) lookUp(ctx context.Context, r Receipt) (outcome string, err error) {
	g, err := r.store.Refresh(ctx)
	if err != nil {
		return "unknown", err
	}
	if g.System != r.system {
		return "unknown", fmt.Errorf("store %s has started without its disks", r.store.Name)
	}
	id, err := f.find(ctx, g, r)
	if outcome = "aborted"; err == nil && id != 0 {
		err = g.Pool.QueryRow(ctx, `SELECT pg_xact_status($1::text::xid8)`, strconv.FormatUint(id, 10)).Scan(&outcome)
	}
	if err == nil && outcome == "in progress" {
		err = fmt.Errorf("transaction %d is still in progress", id)
	}
	if err != nil {
		return "unknown", err
	}
	return outcome, nil
}

// find returns the id that goes with a receipt, or 0 if the log as far as the grant does not hold it.
func (f *Finder) find(ctx context.Context, g *store.Grant, r Receipt) (uint64, error) {
	to := wal.LSN(g.State.Flushed)
	if r.after >= to { // the old primary's log went further than this one does
		return 0, nil
	}
	var last *reading
	select {
	case last = <-*f.readings.Of(r.store):
		defer func() { *f.readings.Of(r.store) <- last }()
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
	if last.primary != g.Primary || r.after < last.from || r.after > last.to {
		*last = reading{primary: g.Primary, from: r.after, to: r.after, ids: map[uint64]uint64{}}
	}
	err := last.extend(ctx, to)
	return last.ids[r.number], err
}

func (r *reading) extend(ctx context.Context, to wal.LSN) error {
	if to <= r.to {
		return nil
	}
	log := wal.NewRemote(ctx, r.primary.Pool)
	history, err := log.History()
	if err == nil {
		err = wal.Messages(log, history, r.to, to, prefix, size, func(text []byte) {
			if content, err := hex.AppendDecode(nil, text); err == nil {
				r.ids[binary.BigEndian.Uint64(content)] = binary.BigEndian.Uint64(content[8:])
			}
		})
	}
	if err == nil {
		r.to = to
	}
	return err
}
