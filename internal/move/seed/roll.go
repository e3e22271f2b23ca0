package seed

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// enrol puts a store on the first store's roll, and returns the stamp to seed it with once every router knows.
func enrol(ctx context.Context, first *store.Store, name string) (stamp string, err error) {
	db, err := first.Pool(ctx)
	if err != nil {
		return "", err
	}
	err = db.QueryRow(ctx, `INSERT INTO cleave.roll (store) VALUES ($1) ON CONFLICT (store) DO UPDATE SET stamp = roll.stamp RETURNING stamp`, name).Scan(&stamp)
	if err != nil {
		return "", err
	}
	return stamp, first.Announce(ctx)
}

// amendRoll runs a statement that takes a store's name.
func amendRoll(ctx context.Context, first *store.Store, statement, name string) error {
	db, err := first.Pool(ctx)
	if err == nil {
		_, err = db.Exec(ctx, `WITH changed AS (`+statement+` RETURNING 1) SELECT cleave.touch() FROM changed`, name)
	}
	return err
}

const (
	noteSeededSQL = `UPDATE cleave.roll SET seeded = true WHERE store = $1 AND NOT seeded`
	withdrawSQL   = `DELETE FROM cleave.roll WHERE store = $1 AND NOT seeded`
	strikeSQL     = `DELETE FROM cleave.roll WHERE store = $1`
)

// seededGrants returns a fresh grant of each seeded store, the first store first.
func seededGrants(ctx context.Context, stores *store.Set) (grants []*store.Grant, _ error) {
	used, err := stores.InUse(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range used {
		if g, err := s.Refresh(ctx); err != nil {
			return nil, err
		} else if g.State.Seeded {
			grants = append(grants, g)
		}
	}
	return grants, nil
}

// strikeMissing takes the stores that the cluster file lacks off the roll, if every group is at rest or moving without them.
// They can only come back empty.
func strikeMissing(ctx context.Context, stores *store.Set, first *store.Grant, seeded []*store.Grant) error {
	missing := stores.Missing(first.State)
	if len(missing) == 0 {
		return nil
	}
	owned := map[int]bool{}
	for _, g := range seeded {
		for _, a := range g.State.Authority {
			owned[a.Group] = owned[a.Group] || a.State == store.Owner && !slices.Contains(missing, a.Peer)
		}
	}
	var groups []int // and not the transit groups that have ended, whose records stay
	if err := first.Pool.QueryRow(ctx, `SELECT ARRAY(SELECT id FROM cleave.groups)`).Scan(&groups); err != nil {
		return err
	}
	for _, a := range first.State.Authority {
		if !owned[a.Group] && slices.Contains(groups, a.Group) {
			return fmt.Errorf("store %s is not in the cluster file, and may hold a group; use the whole file", missing[0])
		}
	}
	for _, g := range seeded {
		if err := forgetDeciders(ctx, g, missing); err != nil {
			return err
		}
	}
	for _, name := range missing {
		slog.Warn("taking a store out of the cluster; it can only come back empty", "store", name)
		if err := amendRoll(ctx, stores.First(), strikeSQL, name); err != nil {
			return err
		}
	}
	return stores.First().Announce(ctx)
}

// forgetDeciders drops what a store keeps for the sake of others that are being taken out, since nobody will ask those again.
func forgetDeciders(ctx context.Context, g *store.Grant, names []string) error {
	prepared, err := xact.Prepared(ctx, g.Pool)
	for _, p := range prepared {
		if slices.Contains(names, p.Decider) {
			return fmt.Errorf("store %s has transaction %s in doubt, which store %s decides; bring that back, or settle it by hand", g.Store.Name, p, p.Decider)
		}
	}
	if err == nil {
		_, err = g.Pool.Exec(ctx, `WITH others AS (
				UPDATE cleave.decisions SET parts = array_to_string(ARRAY(SELECT string_to_table(parts, ',') EXCEPT SELECT unnest($1::text[])), ',')
				WHERE string_to_array(parts, ',') && $1)
			SELECT cleave.unmark(unnest($1), $2)`, names, math.MaxInt64)
	}
	return err
}

// CompareUpgraded records how the schema of a store that an earlier release seeded differs from the first store's.
func CompareUpgraded(ctx context.Context, stores *store.Set, s *store.Store) error {
	return WithoutDDL(ctx, stores, func(ctx context.Context, first *store.Grant) error {
		findings := []string{}
		err := compareSettled(ctx, first, everything, stores.First(), s)
		if drift, ok := errors.AsType[*DriftError](err); ok {
			findings = drift.Findings
		} else if err != nil {
			return err
		}
		db, err := s.Pool(ctx)
		if err == nil {
			_, err = db.Exec(ctx, `UPDATE cleave.meta SET drift = $1 WHERE drift IS NULL`, findings)
		}
		return err
	})
}

// Drift returns what CompareUpgraded has found, until it is reconciled.
func Drift(ctx context.Context, g *store.Grant) (findings []string, err error) {
	err = g.Pool.QueryRow(ctx, `SELECT drift FROM cleave.meta`).Scan(&findings)
	return findings, err
}
