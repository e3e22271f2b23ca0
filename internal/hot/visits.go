package hot

import (
	"slices"
	"sync"
)

const (
	knownAfter = 16   // holders, with no surprise
	hiddenFor  = 4096 // of them, after one whose draws could not be told
)

// Visits is what a Habit knows of the sequences that its transactions draw from once its statement has locked a hot row.
type Visits struct {
	mu        sync.Mutex
	sequences []string
	plain     int
}

// Draws notes one statement's. Hidden says that it may have others.
func (v *Visits) Draws(sequences []string, hidden bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, name := range sequences {
		if !slices.Contains(v.sequences, name) {
			v.sequences = append(v.sequences, name)
		}
	}
	if hidden {
		v.plain = -hiddenFor
	}
}

// Visit counts a holder in, and returns the sequences that it may draw from, if enough is known of that.
func (v *Visits) Visit() (sequences []string, known bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.plain = min(v.plain+1, knownAfter)
	return slices.Clone(v.sequences), v.plain == knownAfter
}
