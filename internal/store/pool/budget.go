package pool

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"cleave/internal/store"
)

// A store's max_connections is one budget, for all roles and routers. Each router keeps to an equal share of it, so they need not
// talk to each other.

// othersNeed is what is left over for cleave's own processes and for direct clients, besides a tenth.
const othersNeed = 40

// budget is a router's share of one store's connections.
type budget struct {
	slots [claims]*slots
	all   allClaims
	share atomic.Int64 // 0 until the store has been heard from

	mu    sync.Mutex
	pools []*pool
}

func newBudget(size int) *budget {
	b := &budget{}
	for claim, perRole := range [claims]int{size, size, 1 + size/2, 1 + size/4, size, math.MaxInt, size} {
		b.slots[claim] = newSlots(perRole)
		b.slots[claim].all = &b.all
	}
	return b
}

// follow takes the store's present limit. Each claim has a part of its own, as it has of a role's pool.
func (b *budget) follow(g *store.Grant, routers int) {
	share := max((g.Connections-othersNeed)*9/10/routers, 1)
	if b.share.Load() != int64(share) {
		b.share.Store(int64(share))
		b.all.ample.Store(int64(share * 8 / 10))
		for claim, tenths := range map[Claim]int{Starting: 4, Joining: 3, Alone: 2, Aside: 1} {
			b.slots[claim].limit(share * tenths / 10)
		}
	}
}

func (b *budget) add(p *pool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.pools = append(b.pools, p)
}

// makeRoom comes before a login. While the router is over its share, it closes the connection that another role has left unused longest.
func (b *budget) makeRoom(by *pool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for {
		var open int64
		var idlest *pool
		oldest := time.Now()
		for _, p := range b.pools {
			open += int64(p.count())
			if since, ok := p.idleLongest(); ok && p != by && since.Before(oldest) {
				idlest, oldest = p, since
			}
		}
		if share := b.share.Load(); share == 0 || open <= share || idlest == nil {
			return
		}
		idlest.closeOldest()
	}
}

func (s *supply) idleLongest() (since time.Time, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) == 0 {
		return since, false
	}
	return s.idle[0].idleSince, true
}
