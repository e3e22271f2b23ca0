package store

import (
	"context"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

// A renewal waits for up to four flushes, so on slow disks a lease would be over before it came. The primary's supervisor then
// says in the store that leases are long, and whoever waits one out looks there. See models/stretch.pml.

// length returns how long the lease that has come with a state lasts. The renewal reads that before it commits, so whoever sees its beat
// can learn it too.
func (s *State) length() time.Duration {
	if s.LongLease != nil && *s.LongLease {
		return timing.LongLease
	}
	return Lease
}

// LeaseWait is how long a lease on the store must be seen to stand still, as far as the state says.
func (s *State) LeaseWait() time.Duration {
	if s != nil && s.LongLease != nil {
		return timing.LongLeaseWait
	}
	return LeaseWait
}

// OutwaitLeases returns once every lease from before the call has run out, those that have no row too.
func (s *Store) OutwaitLeases(ctx context.Context) error {
	var long bool
	sleep.For(ctx, LeaseWait)
	err := s.Retry(ctx, func(g *Grant) error {
		return g.Pool.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.long_leases)`).Scan(&long)
	})
	if err == nil && long && !sleep.For(ctx, timing.LongLeaseWait-LeaseWait) {
		return context.Cause(ctx)
	}
	return err
}
