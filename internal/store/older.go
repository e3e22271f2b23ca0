package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
)

// An idle router of an older format has no lease, and reads the state every 3 s. Other processes do so far more often, or
// over another connection, and one that is paused does not.
const quietAtLeast, quietAtMost = 2 * time.Second, 6 * time.Second

// An olderSighting is what the processes of an older format have last done in a store.
type olderSighting struct {
	beats    []string
	renewals map[int]renewal // by backend
}

type renewal struct {
	PID     int
	Address string
	At      time.Time
	Age     time.Duration
}

func (p *Primary) sightOlder(ctx context.Context) (olderSighting, error) {
	s := olderSighting{renewals: map[int]renewal{}}
	if err := p.Pool.QueryRow(ctx, `SELECT array_agg(router || ' ' || beat ORDER BY router) FROM cleave.leases`).Scan(&s.beats); err != nil {
		return s, err
	}
	rows, _ := p.Pool.Query(ctx, `SELECT pid, coalesce(host(client_addr), 'this machine'), query_start, clock_timestamp() - query_start FROM pg_stat_activity
		WHERE datname = current_database() AND usename = session_user AND query ^@ 'CALL cleave.renew('`)
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[renewal])
	for _, r := range all {
		s.renewals[r.PID] = r
	}
	return s, err
}

// requireUnused fails if a lease on a store of an older format is being renewed, or a router that has given its own up still runs.
func (p *Primary) requireUnused(ctx context.Context, format int) error {
	if format >= Format {
		return nil
	}
	last, err := p.sightOlder(ctx)
	if err != nil || len(last.beats)+len(last.renewals) == 0 {
		return err
	}
	const looks = 3 // in each wait for a lease, and of a backend that is too busy to be an idle router's
	busy := map[int]int{}
	for look, unsure := 0, true; look < looks || unsure; look++ {
		sleep.For(ctx, oldLeaseWait/looks)
		now, err := p.sightOlder(ctx)
		if err != nil {
			return err
		}
		var names []string
		for _, beat := range now.beats {
			if name, _, _ := strings.Cut(beat, "/"); !slices.Contains(last.beats, beat) {
				names = append(names, name)
			}
		}
		unsure = false
		for pid, r := range now.renewals {
			before, seen := last.renewals[pid]
			if quiet := r.At.Sub(before.At); seen && quiet > quietAtLeast && quiet < quietAtMost {
				names = append(names, "an idle router at "+r.Address)
			} else if quiet > 0 {
				busy[pid]++
			}
			unsure = unsure || busy[pid] < looks && r.Age < quietAtMost && time.Duration(look)*oldLeaseWait/looks < quietAtMost
		}
		if len(names) > 0 {
			return fmt.Errorf("an older cleave still runs as %s; restart each with this version", strings.Join(names, ", "))
		}
		last = now
	}
	return nil
}
