package replicate

import (
	"time"

	"cleave/internal/store"
)

// The streams of many groups must leave a store's connections to its applications.
const (
	mostWorkers          = 8
	connectionsPerWorker = 40              // that a store has for each of a stream's workers, beyond as many again
	idleLimit            = 3 * time.Second // which is longer than a flip waits between two drains

	// SteadyConnections is what a stream keeps in each store while it only relays.
	SteadyConnections = 3
)

func workersFor(s *store.Store) int {
	g := s.Last()
	if g == nil {
		return 1
	}
	return min(max(g.Connections/connectionsPerWorker-1, 1), mostWorkers)
}
