package pool

import (
	"time"

	"cleave/internal/pg/auth"
	"cleave/internal/store"
)

// A transaction keeps its first store's slot while it works in a second. So a store that is full could take all of another's slots, and have
// that one's clients refused. Once they are, a second store that has half of them is held to that half, and the excess is refused there.

// blameLasts is then how long. It is not renewed by those refusals, or clients that retry at once would keep them up for good.
const blameLasts = 10 * time.Second

// MayJoin comes before a transaction that has a connection gets one to another store.
func (ps *Pools) MayJoin(has *Conn, s *store.Store, login auth.Login, group int) error {
	p := ps.pool(key{store: s, user: login.User, id: login.ID})
	if has.slot == nil || p.budget.slots[Joining].admits(claimant{p, group}, has.slot) {
		return nil
	}
	return errOverloaded(s)
}

func (s *slots) admits(by claimant, from *line) bool {
	s.mu.Lock()
	l := s.lines[by]
	crowded := l != nil && l.taken+len(l.waiting) > s.perRole/2
	s.mu.Unlock()
	if !crowded {
		return true
	}
	from.of.mu.Lock()
	defer from.of.mu.Unlock()
	if from.shedding {
		if from.blames == nil {
			from.blames = map[*line]time.Time{}
		}
		from.blames[l] = time.Now().Add(blameLasts)
	}
	return !time.Now().Before(from.blames[l])
}
