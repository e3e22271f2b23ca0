package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

const (
	epochLength = time.Second
	dropEvery   = 5 // decision epochs
	dropTimeout = time.Minute
)

// An epochClock ends each of a store's decision epochs once it has itself seen it last, so more coordinators make time go no faster.
type epochClock struct {
	stores *store.Set
	store  *store.Store
	epoch  int64
	since  time.Time
}

func (c *epochClock) step(ctx context.Context, g *store.Grant) error {
	if g.State.DecisionEpoch != c.epoch {
		c.epoch, c.since = g.State.DecisionEpoch, time.Now()
	}
	if time.Since(c.since) < epochLength {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dropTimeout)
	defer cancel()
	var won bool
	if err := g.Pool.QueryRow(ctx, `SELECT cleave.advance_era($1)`, c.epoch).Scan(&won); err != nil || !won || c.epoch%dropEvery != 0 || c.store.Resting() {
		return err
	}
	return Drop(ctx, c.stores, c.store)
}

func oldestEpoch(ctx context.Context, db xact.Querier) (epoch int64, err error) {
	err = db.QueryRow(ctx, `SELECT cleave.oldest_era()`).Scan(&epoch)
	return epoch, err
}

// Drop removes those of a decider's decisions, and of the marks that name it, that nothing can need any more.
//
// The order is the argument. First it reads, durably, the oldest decision epoch that the decider will commit. Then it lists each
// store's prepared participants, durably. A participant of an older decision epoch that is not listed has ended for good, or has yet to be
// prepared and then can never commit. A store that cannot be listed keeps the decisions that name it.
func Drop(ctx context.Context, stores *store.Set, decider *store.Store) error {
	var oldest int64
	g, err := readDurably(ctx, decider, func(ctx context.Context, conn *pgx.Conn) (err error) {
		oldest, err = oldestEpoch(ctx, conn)
		return err
	})
	if err != nil {
		return err
	}
	var named []string
	err = g.Pool.QueryRow(ctx, `SELECT array_agg(DISTINCT part) FROM (SELECT DISTINCT parts FROM cleave.decisions WHERE era < $1) d,
		string_to_table(parts, ',') part`, oldest).Scan(&named)
	if err != nil {
		return fmt.Errorf("drop old decisions: %w", err)
	}
	var mu sync.Mutex
	var lists sync.WaitGroup
	listed, needed, errs := []string{}, oldest, []error{}
	for _, s := range stores.All() {
		if !slices.Contains(named, s.Name) && !mayHaveMark(s, decider) {
			continue
		}
		lists.Go(func() {
			epoch, err := release(ctx, s, decider, oldest)
			mu.Lock()
			defer mu.Unlock()
			if errs = append(errs, err); err == nil {
				listed, needed = append(listed, s.Name), min(needed, epoch)
			}
		})
	}
	lists.Wait()
	tag, err := g.Pool.Exec(ctx, `DELETE FROM cleave.decisions WHERE era < $1 AND string_to_array(parts, ',') <@ $2`, needed, listed)
	droppedTotal.WithLabelValues(decider.Name).Add(float64(tag.RowsAffected()))
	if err == nil {
		_, err = g.Pool.Exec(ctx, `SELECT cleave.unmark(unnest($1::text[]), $2)`, []string{xact.JoinedMark, xact.WatchedMark, xact.QueuedMark}, oldest)
	}
	if err = errors.Join(append(errs, err)...); err != nil {
		return fmt.Errorf("drop old decisions: %w", err)
	}
	return nil
}

// mayHaveMark spares Drop the stores that the decider has nothing to do with, or its cost would grow as their square.
// Every prepared participant that wrote is under a mark. A store that is wrongly passed over is one that was not listed.
func mayHaveMark(s, decider *store.Store) bool {
	g := s.Last()
	return g == nil || slices.Contains(xact.Deciders(g.State, store.AllTables), decider.Name)
}

// release returns the first of the decider's decision epochs that s may still need, and drops its marks for earlier ones.
func release(ctx context.Context, s, decider *store.Store, oldest int64) (int64, error) {
	var prepared []xact.GID
	g, err := readDurably(ctx, s, func(ctx context.Context, conn *pgx.Conn) (err error) {
		prepared, err = xact.Prepared(ctx, conn)
		return err
	})
	if err == nil {
		err = g.RequireKnows(decider)
	}
	if err != nil {
		return 0, err
	}
	for _, participant := range prepared {
		if participant.Decider == decider.Name {
			oldest = min(oldest, participant.DecisionEpoch)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_, err = g.Pool.Exec(ctx, `SELECT cleave.unmark($1, $2)`, decider.Name, oldest)
	return oldest, err
}

// readDurably follows a read with a replicated write, so that no failover can take back what it showed.
func readDurably(ctx context.Context, s *store.Store, read func(context.Context, *pgx.Conn) error) (*store.Grant, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	g, err := s.Await(ctx)
	if err != nil {
		return nil, err
	}
	return g, g.Durably(ctx, func(conn *pgx.Conn) error {
		if err := read(ctx, conn); err != nil {
			return err
		}
		return store.Sync(ctx, conn)
	})
}
