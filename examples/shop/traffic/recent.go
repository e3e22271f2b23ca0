package traffic

import (
	"sync"
	"sync/atomic"

	"cleave/examples/shop/history"
)

const keptOrders = 4096

type order struct {
	id    int64
	lines []history.Line
}

// recent tells clients which orders others have just written, so that their work meets.
type recent struct {
	writing atomic.Int64   // the order that a write most lately began on
	written []atomic.Int64 // for each router, the order of its latest acknowledged write

	mu     sync.Mutex
	placed []order
}

func newRecent(routers int) *recent {
	return &recent{written: make([]atomic.Int64, routers)}
}

func (r *recent) add(o order) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.placed) == keptOrders {
		r.placed = append(r.placed[:0], r.placed[keptOrders/2:]...)
	}
	r.placed = append(r.placed, o)
}

// take hands out the newest placed order. No order is handed out twice.
func (r *recent) take() (order, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := len(r.placed) - 1
	if last < 0 {
		return order{}, false
	}
	o := r.placed[last]
	r.placed = r.placed[:last]
	return o, true
}

// writtenElsewhere returns the order last written through the router after the given one, or 0.
func (r *recent) writtenElsewhere(router int) int64 {
	return r.written[(router+1)%len(r.written)].Load()
}
