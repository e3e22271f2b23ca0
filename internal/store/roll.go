package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A name and a secret do not tell two databases apart: the first store may have been restored, or cleave removed from it
// and installed again, and a store whose disks are missing starts empty under its old name. So seeding gives a store a
// random stamp, and the first store keeps the roll of those. A store that disagrees with the roll gives no grant.

// Enrolment is a store's entry on the roll. It is made before the store is seeded.
type Enrolment struct {
	Stamp  string `json:"stamp"`
	Seeded bool   `json:"seeded"`
}

// rollPatience is how long a store's grant waits for word from the first store.
const rollPatience = time.Second

var errNoRoll = errors.New("the first store must answer before any other is used")

// awaitFirst returns the first store's last state, or nil if that has never answered. Only a router insists on it, since
// the other roles must settle and report what they can in the seeded stores while the first store is down.
func (s *Store) awaitFirst(ctx context.Context) (*State, error) {
	if s.Index == 0 {
		return nil, nil
	}
	first := s.set.First()
	if first.Last() == nil && (s.router != nil || s.Last() == nil) {
		ctx, cancel := context.WithTimeout(ctx, rollPatience)
		defer cancel()
		if _, err := first.Await(ctx); err != nil && s.router != nil {
			return nil, errNoRoll
		}
	}
	if g := first.Last(); g != nil {
		return g.State, nil
	}
	return nil, nil
}

// requireOnRoll compares the store's state with the first store's, which must have been read before it.
func (s *Store) requireOnRoll(ctx context.Context, first, state *State) error {
	switch {
	case first == nil && s.Index > 0 && !state.Seeded: // it may have lost its disks, and with them the decisions that it would be asked for
		return errNoRoll
	case first == nil || s.HasLeft():
		return nil
	case !state.Seeded && first.Roll[s.Name].Seeded:
		return &MismatchError{Store: s.Name, Reason: "it has held the application's schema, but the database at its address is empty; " +
			"bring its disks back, or if it held no group, take it out of the cluster file and run `cleave reconcile`"}
	case state.Stamp == first.Roll[s.Name].Stamp || !state.Seeded:
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, rollPatience)
	defer cancel()
	latest, err := s.set.First().Refresh(ctx) // the store may have been seeded just now
	if err != nil || latest.State.Roll[s.Name].Stamp == state.Stamp {
		return err
	}
	return &MismatchError{Store: s.Name, Reason: "the first store does not know it, so its tables are from before that was restored, cleave was removed, " +
		"or it was taken out; check the first store's address and disks, or give this store an empty database"}
}

// RequireKnows comes before a store is believed about a commit that it shares with another. No roll vouches for the first store, so
// it gives a grant even if it has started empty. It then lacks the other's stamp.
func (g *Grant) RequireKnows(other *Store) error {
	if last := other.Last(); g.Store.Index == 0 && other.Index > 0 && last != nil && last.State.Seeded && g.State.Roll[other.Name].Stamp != last.State.Stamp {
		return &MismatchError{Store: g.Store.Name, Reason: "it does not know store " + other.Name + "; check its address and disks"}
	}
	return nil
}

// The first store's stamp is empty, unless it is older than its roll.
const (
	stampUpgraded = "upgraded" // the roll may lack a store that has yet to be upgraded
	stampEnrolled = "enrolled" // it has them all
)

// IsSpare says whether the store has never been given the schema, and so need not be up. A store is put on the roll before it is seeded.
func (s *Store) IsSpare(ctx context.Context) (bool, error) {
	if s.Index == 0 || s.Last() != nil && s.Last().State.Seeded {
		return false, nil
	}
	first, err := s.set.First().Refresh(ctx)
	if err != nil {
		return false, err
	}
	if _, enrolled := first.State.Roll[s.Name]; enrolled {
		return false, nil
	}
	if s.Last() == nil && s.router == nil { // one that is up may know better than a first store that has lost its data
		brief, cancel := context.WithTimeout(ctx, rollPatience)
		defer cancel()
		_, _ = s.Await(brief)
	}
	if last := s.Last(); last != nil {
		return !last.State.Seeded, nil
	}
	return first.State.Stamp != stampUpgraded && s.mismatch() == nil, nil
}

// InUse returns the stores that are not spare, the first store first.
func (set *Set) InUse(ctx context.Context) (used []*Store, _ error) {
	for _, s := range set.All() {
		if spare, err := s.IsSpare(ctx); err != nil {
			return nil, err
		} else if !spare {
			used = append(used, s)
		}
	}
	return used, nil
}

// Missing names the stores that are on the first store's roll and not in this process's cluster file.
func (set *Set) Missing(first *State) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(first.Roll)), func(name string) bool {
		return slices.ContainsFunc(set.All(), func(s *Store) bool { return s.Name == name })
	})
}

// RequireWhole fails unless the cluster file has every store that holds the application's schema.
func (set *Set) RequireWhole(first *State) error {
	if missing := set.Missing(first); len(missing) > 0 {
		return fmt.Errorf("store %s has the application's schema and is not in this process's cluster file; give it the whole file, "+
			"or if that store is gone and held no group, run `cleave reconcile`", missing[0])
	}
	return nil
}
