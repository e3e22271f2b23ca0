package seed

import (
	"context"
	"maps"
	"slices"

	"cleave/internal/store"
)

// RequireFirstDescribes returns a DriftError if DDL that reached one store alone has left the first store's schema unfit
// for another's rows. What only the first store has does no harm, unless it is on a table that the other owns.
func RequireFirstDescribes(ctx context.Context, stores *store.Set, s *store.Store) error {
	var strays int
	for _, s := range []*store.Store{stores.First(), s} {
		found, err := Strays(ctx, s)
		if err != nil {
			return err
		}
		strays += len(found)
	}
	if strays == 0 {
		return nil
	}
	g, err := s.Await(ctx)
	if err != nil {
		return err
	}
	owned := slices.DeleteFunc(slices.Clone(g.State.Authority), func(a store.Authority) bool { return a.State == store.Follower })
	if len(owned) == 0 {
		return nil
	}
	for _, a := range owned {
		if err := compare(ctx, &a.Group, stores.First(), s); err != nil {
			return err
		}
	}
	first, err := describe(ctx, stores.First(), nil)
	if err != nil {
		return err
	}
	other, err := describe(ctx, s, nil)
	if err != nil {
		return err
	}
	maps.DeleteFunc(first.objects, func(name string, _ definition) bool { _, there := other.objects[name]; return !there })
	if findings := first.differences(other, true); findings != nil {
		return &DriftError{abridged(findings, s.Name), agreeAdvice}
	}
	return nil
}
