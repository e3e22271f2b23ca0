package seed

import (
	"context"
	"maps"
	"slices"

	"cleave/internal/store"
)

// RequireFirstDescribes returns a DriftError if a change that reached one store alone has left the first store's schema unfit
// for another's rows. What only the first store has does no harm, unless it is on a table that the other owns, or on a type.
func RequireFirstDescribes(ctx context.Context, stores *store.Set, s *store.Store) error {
	g, err := s.Await(ctx)
	if err != nil {
		return err
	}
	owned := slices.DeleteFunc(slices.Clone(g.State.Authority), func(a store.Authority) bool { return a.State == store.Follower })
	if len(owned) == 0 {
		return nil
	}
	in := outline // for the changes that leave no stray
	for _, s := range []*store.Store{stores.First(), s} {
		if strays, err := Strays(ctx, s); err != nil {
			return err
		} else if len(strays) > 0 {
			in = everything
		}
	}
	var building bool // so that the stores' indexes differ for now
	db, err := stores.First().Pool(ctx)
	if err == nil {
		err = db.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.index_steps)`).Scan(&building)
	}
	if err != nil {
		return err
	}
	for _, a := range owned {
		if err := compare(ctx, scope{group: &a.Group, outline: in.outline && building}, stores.First(), s); err != nil {
			return err
		}
	}
	first, err := describe(ctx, stores.First(), in)
	if err != nil {
		return err
	}
	other, err := describe(ctx, s, in)
	if err != nil {
		return err
	}
	maps.DeleteFunc(first.objects, func(name string, _ definition) bool { _, there := other.objects[name]; return !there })
	findings, err := differ(ctx, in, stores.First(), s, first, other)
	if findings != nil {
		return &DriftError{abridged(findings, s.Name), agreeAdvice}
	}
	return err
}
