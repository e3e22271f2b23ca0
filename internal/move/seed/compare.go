package seed

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/indexstep"
)

// DriftError reports stores whose schemas differ, or may differ.
type DriftError struct {
	Findings []string
	Advice   string
}

func (e *DriftError) Error() string {
	return fmt.Sprintf("the stores' schemas may have drifted apart:\n  %s\n%s", strings.Join(e.Findings, "\n  "), e.Advice)
}

// abridged keeps the first few of one store's findings.
func abridged(findings []string, storeName string) []string {
	const most = 10
	if len(findings) <= most {
		return findings
	}
	return append(findings[:most], fmt.Sprintf("and %d more for store %s", len(findings)-most, storeName))
}

const agreeAdvice = "Connect to each store with `cleave psql STORE`, make them agree, and run `cleave reconcile`."

// compare returns a DriftError if any of the others differs from one.
func compare(ctx context.Context, in scope, one *store.Store, others ...*store.Store) error {
	a, err := describe(ctx, one, in)
	if err != nil {
		return err
	}
	var findings []string
	for _, other := range others {
		b, err := describe(ctx, other, in)
		if err != nil {
			return err
		}
		found, err := differ(ctx, in, one, other, a, b)
		if err != nil {
			return err
		}
		findings = append(findings, abridged(found, other.Name)...)
	}
	if findings == nil {
		return nil
	}
	advice := agreeAdvice
	if in.group != nil {
		advice += " But if a `cleave group` command was cut short, just repeat it."
	}
	return &DriftError{findings, advice}
}

// differ compares two stores by their descriptions. If outlines agree, it goes on to print what may have changed unseen.
func differ(ctx context.Context, in scope, one, other *store.Store, a, b description) (findings []string, err error) {
	findings = a.differences(b, !in.outline)
	doubted := map[string]bool{}
	for name, x := range a.objects {
		if y, there := b.objects[name]; there && (x.unwitnessed || y.unwitnessed) {
			doubted[name] = true
		}
	}
	if findings != nil || !in.outline || len(doubted) == 0 {
		return findings, nil
	}
	var printed [2]description
	for i, s := range []*store.Store{one, other} {
		in.print = nil
		for name := range doubted {
			in.print = append(in.print, []description{a, b}[i].objects[name].oid)
		}
		if printed[i], err = describe(ctx, s, in); err != nil {
			return nil, err
		}
		maps.DeleteFunc(printed[i].objects, func(name string, _ definition) bool { return !doubted[name] })
	}
	return printed[0].differences(printed[1], true), nil
}

func (d description) differences(other description, printed bool) (findings []string) {
	all := maps.Clone(d.objects)
	maps.Copy(all, other.objects)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		x, here := d.objects[name]
		y, there := other.objects[name]
		switch {
		case here != there && strings.HasPrefix(name, supplied):
		case !here:
			findings = append(findings, fmt.Sprintf("%s is in store %s but not in store %s", name, other.store, d.store))
		case !there:
			findings = append(findings, fmt.Sprintf("%s is in store %s but not in store %s", name, d.store, other.store))
		case x.facts != y.facts || printed && x.printed != y.printed && x.gist(d.major == other.major) != y.gist(d.major == other.major):
			findings = append(findings, fmt.Sprintf("%s differs between stores %s and %s", name, d.store, other.store))
		}
	}
	return findings
}

// CheckDrift returns a DriftError unless a group can pass between two stores with its schema unchanged.
func CheckDrift(ctx context.Context, stores *store.Set, group int, source, target *store.Store) error {
	var findings []string
	for _, s := range stores.All() {
		if s != source && s != target && s != stores.First() {
			continue
		}
		strays, err := Strays(ctx, s)
		if err != nil {
			return err
		}
		g, err := s.Await(ctx)
		if err != nil {
			return err
		}
		drift, err := Drift(ctx, g)
		if err != nil {
			return err
		}
		findings = slices.Concat(findings, abridged(strays, s.Name), drift)
	}
	if findings != nil {
		return &DriftError{findings, "Run `cleave reconcile`, which lists what differs."}
	}
	if err := CompareGroup(ctx, stores, group, source, target); err != nil {
		return err
	}
	return comparePair(ctx, stores, outline, source, target) // for REASSIGN OWNED, and for DDL with event triggers off
}

// Strays describes the DDL that reached one store alone and has not been reconciled, oldest first.
func Strays(ctx context.Context, s *store.Store) ([]string, error) {
	db, err := s.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := db.Query(ctx, `SELECT format('%s %s, by %s at %s, reached only store %s', command, object, role, date_trunc('second', at), $1::text)
		FROM cleave.strays WHERE doubt IS NULL ORDER BY at`, s.Name)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// CompareGroup returns a DriftError if a group's tables are defined differently in two stores.
func CompareGroup(ctx context.Context, stores *store.Set, group int, source, target *store.Store) error {
	return comparePair(ctx, stores, scope{group: &group}, source, target)
}

func comparePair(ctx context.Context, stores *store.Set, in scope, source, target *store.Store) error {
	if compare(ctx, in, source, target) == nil {
		return nil
	}
	others := slices.DeleteFunc([]*store.Store{source, target}, func(s *store.Store) bool { return s == stores.First() })
	if err := indexstep.FollowOwners(ctx, append([]*store.Store{stores.First()}, others...)); err != nil {
		return err
	}
	// A router's DDL may have been halfway through its commit.
	return WithoutDDL(ctx, stores, func(ctx context.Context, first *store.Grant) error {
		return compareSettled(ctx, first, in, source, target)
	})
}

// compareSettled is compare for a caller that keeps DDL out. The stores differ for as long as DDL that began earlier takes them in turn.
func compareSettled(ctx context.Context, first *store.Grant, in scope, one *store.Store, others ...*store.Store) error {
	var changing *string
	if err := first.Pool.QueryRow(ctx, `SELECT min(relation) FROM cleave.index_steps`).Scan(&changing); err != nil {
		return err
	}
	if err := AwaitCommits(ctx, slices.Concat(others, []*store.Store{one})...); err != nil {
		return err
	}
	err := compare(ctx, in, one, others...)
	if err != nil && changing != nil {
		return fmt.Errorf("the indexes or partitions of %s are being changed concurrently, which must end first", *changing)
	}
	return err
}

// Reconcile forgives the DDL that bypassed the routers, if all seeded stores now have the same schema. It calls
// distrust before that, since such DDL may also have changed rows that the outbox did not see.
func Reconcile(ctx context.Context, stores *store.Set, distrust func(context.Context) error) error {
	if err := shareRoles(ctx, stores); err != nil { // a change to roles leaves no stray
		return err
	}
	return WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		grants, err := seededGrants(ctx, stores)
		if err != nil {
			return err
		}
		strays := map[*store.Grant][]time.Time{} // the strays that were there before the comparison
		var seeded []*store.Store
		for _, g := range grants {
			rows, _ := g.Pool.Query(ctx, `SELECT at FROM cleave.strays`)
			if strays[g], err = pgx.CollectRows(rows, pgx.RowTo[time.Time]); err != nil {
				return err
			}
			seeded = append(seeded, g.Store)
		}
		if err := strikeMissing(ctx, stores, grants[0], grants); err != nil {
			return err
		}
		if err := indexstep.FollowOwners(ctx, seeded); err != nil {
			return StartOverIfLocked(err)
		}
		if err := compareSettled(ctx, grants[0], everything, seeded[0], seeded[1:]...); err != nil {
			return err
		}
		for g := range strays {
			if err := guardAnew(ctx, g); err != nil {
				return err
			}
		}
		if err := distrust(ctx); err != nil {
			return err
		}
		for g, at := range strays {
			if _, err := g.Pool.Exec(ctx, `WITH cleared AS (UPDATE cleave.meta SET drift = '{}' WHERE drift IS DISTINCT FROM '{}'),
				forgiven AS (DELETE FROM cleave.strays WHERE at = ANY ($1)) SELECT cleave.witness_all()`, at); err != nil {
				return err
			}
		}
		return nil
	})
}

// guardAnew gives what stray DDL has made the guards, key triggers and shared time that a router would have given it.
func guardAnew(ctx context.Context, g *store.Grant) error {
	if err := fence.Reconcile(ctx, g.Pool); err != nil {
		return err
	}
	err := fence.Gently(ctx, g.Pool, "remake the key triggers", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.build_stand_in(s) FROM cleave.stand_ins s WHERE made_from <> cleave.key_digest(s)`)
		return err
	})
	if err != nil {
		return err
	}
	return fence.ShareTime(ctx, g.Pool)
}
