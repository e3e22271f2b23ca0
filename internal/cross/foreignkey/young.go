package foreignkey

import (
	"context"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// awaitYoungParents takes the rows of a probe that was sent under the grant, and returns those that name a key.
//
// A commit can show before the standbys have it: see State.Replicated. So a parent that is younger than the lease
// counts only after the next renewal, which is a replicated write. Every other check locks, and so has its store vote in the commit.
func awaitYoungParents(ctx context.Context, s *store.Store, before *store.Grant, rows [][][]byte) ([][][]byte, error) {
	if !slices.ContainsFunc(rows, func(row [][]byte) bool { return isTrue(row[3]) }) {
		return rows, nil
	}
	limited, cancel := context.WithTimeout(ctx, store.HoldLimit)
	defer cancel()
	after, err := s.Refresh(limited)
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case err != nil || after.Primary != before.Primary:
		return nil, sqlstate.Errorf(sqlstate.Retry, "store %s has lost its primary or its standbys, and perhaps a new row that this one refers to", s.Name)
	}
	return slices.DeleteFunc(rows, func(row [][]byte) bool { return row[0] == nil }), nil
}
