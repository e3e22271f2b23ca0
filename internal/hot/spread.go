package hot

import (
	"slices"
	"sync"
)

const (
	spreadWindow = 32 // executions
	bunchedAt    = 8  // repeats among those
	spreadAt     = 16 // executions, or more, with no repeat
)

// Spread tells whether the executions of a statement pick different rows. Heat could not: they never meet while a hot row keeps them apart.
type Spread struct {
	mu     sync.Mutex
	recent []uint64
	wide   bool
}

// Note takes a hash of what one execution picks, and says whether they have lately been spread wide.
func (s *Spread) Note(key uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent = append(s.recent[max(len(s.recent)+1-spreadWindow, 0):], key)
	repeats := len(s.recent) - len(slices.Compact(slices.Sorted(slices.Values(s.recent))))
	s.wide = repeats == 0 && len(s.recent) >= spreadAt || s.wide && repeats < bunchedAt
	return s.wide
}
