package store

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/timing"
)

// RouterLease is a router's row in a store.
type RouterLease struct {
	Router string
	Beat   int64
	Seen   int64
	Held   []int32 // groups, and what Unqueued gives
}

// Unqueued is what a lease holds while its router runs a statement that may lock rows of a table, and that began before the table
// was marked as having a queue. No group has that number.
func (s *Store) Unqueued(table string) int32 {
	return ^int32(crc32.ChecksumIEEE([]byte(s.Name+" "+table)) >> 1)
}

// Leases reads every router's lease.
func (p *Primary) Leases(ctx context.Context) ([]RouterLease, error) {
	rows, _ := p.Pool.Query(ctx, `SELECT router, beat, seen, held FROM cleave.leases`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[RouterLease])
}

const revokeSQL = `DELETE FROM cleave.leases WHERE router = $1 AND beat = $2 AND ($3 OR NOT EXISTS (SELECT FROM cleave.long_leases))`

// Revoke removes a lease unless it has been renewed. The caller must have seen it stand still for waited, which is State.LeaseWait.
func (p *Primary) Revoke(ctx context.Context, l RouterLease, waited time.Duration) error {
	_, err := p.Pool.Exec(ctx, revokeSQL, l.Router, l.Beat, waited >= timing.LongLeaseWait)
	return err
}

// Announce raises the store's version, and returns once every router has acted on it or has lost its lease.
func (s *Store) Announce(ctx context.Context) error {
	g, err := s.Await(ctx)
	if err != nil {
		return err
	}
	var version int64
	if err := g.Pool.QueryRow(ctx, `SELECT cleave.touch()`).Scan(&version); err != nil {
		return err
	}
	return g.AwaitRouters(ctx, func(l RouterLease) bool { return l.Seen >= version })
}

// AwaitRouters returns once every router's lease satisfies ready or has run out. The change that the routers must
// see has to be committed first.
func (p *Primary) AwaitRouters(ctx context.Context, ready func(RouterLease) bool) error {
	type sighting struct {
		beat int64
		at   time.Time
	}
	lastMoved := map[string]sighting{}
	var waiting []string
	for start := time.Now(); ; {
		leases, err := p.Leases(ctx)
		if err != nil {
			return fmt.Errorf("wait for routers %v: %w", waiting, err)
		}
		if leases = slices.DeleteFunc(leases, ready); len(leases) == 0 {
			return nil
		}
		waiting = waiting[:0]
		for _, l := range leases {
			waiting = append(waiting, l.Router)
			if seen, ok := lastMoved[l.Router]; !ok || seen.beat != l.Beat {
				lastMoved[l.Router] = sighting{l.Beat, time.Now()}
			} else if wait := p.Store.Last().State.LeaseWait(); time.Since(seen.at) > wait {
				delete(lastMoved, l.Router)
				if err := p.Revoke(ctx, l, wait); err != nil {
					return err
				}
			}
		}
		first := 500 * time.Microsecond * time.Duration(max(p.Store.peers/FewRouters, 1)) // each of them may be making the same mark
		time.Sleep(min(first+time.Since(start)/20, 20*time.Millisecond))
	}
}
