package join

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"cleave/internal/pg/sqlstate"
)

// A store sends no more rows than the router has made room for. It reports their size all the same, so a fetch that did
// not fit is run again with room for it. A statement gives back what it has before it waits for more, so none waits for
// another in a cycle.

const (
	// RouterLimit is how many bytes all the statements of a router may have fetched, beyond smallFetch for each fetch.
	RouterLimit = 512 << 20
	// smallFetch needs no reservation, so small statements never queue behind large ones. The pools bound their number.
	smallFetch = 64 << 10

	memoryPatience = 10 * time.Second
)

var reservedBytes = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "cleave_join_reserved_bytes", Help: "The room that statements which span stores now hold for fetched rows.",
})

// Memory is a router's room for fetched rows.
type Memory struct{ room *semaphore.Weighted }

// NewMemory returns RouterLimit bytes of room.
func NewMemory() *Memory { return &Memory{semaphore.NewWeighted(RouterLimit)} }

// Reservation is one statement's share of a Memory. It starts empty.
type Reservation struct {
	Memory *Memory
	bytes  int64
}

// Release is called once the query that Rewrite returned has run, or will not.
func (r *Reservation) Release() {
	if r.bytes > 0 {
		reservedBytes.Sub(float64(r.bytes))
		r.Memory.room.Release(r.bytes)
		r.bytes = 0
	}
}

// allowance is the room for a fetch that is expected to have this size.
func allowance(size int64) int64 { return max(smallFetch, size+size/4) }

// cover makes it the room for fetches of these sizes.
func (r *Reservation) cover(ctx context.Context, sizes []int64) error {
	var bytes int64
	for _, size := range sizes {
		bytes += allowance(size) - smallFetch
	}
	if bytes == r.bytes {
		return nil
	}
	r.Release()
	waiting, cancel := context.WithTimeout(ctx, memoryPatience)
	defer cancel()
	if r.Memory.room.Acquire(waiting, bytes) != nil {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err := sqlstate.Errorf(sqlstate.OutOfMemory, "other statements that span stores are using the router's %d MiB for fetched rows", RouterLimit>>20)
		err.Hint = "Run it again later, or narrow it with a filter or a key."
		return err
	}
	r.bytes = bytes
	reservedBytes.Add(float64(bytes))
	return nil
}
