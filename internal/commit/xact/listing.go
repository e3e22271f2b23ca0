package xact

import (
	"context"
	"fmt"
	"strings"

	"cleave/internal/store"
)

// ListingSQL returns the one row of a Listing. Any role may run it.
const ListingSQL = `SELECT * FROM cleave.listing()`

// countFinishSQL is a transaction of its own, between a participant's decision and its commit. A store that is being upgraded has no count yet.
const countFinishSQL = `SELECT set_config('synchronous_commit', 'off', true), nextval(to_regclass('cleave.finishes'))`

// Listing has the participants that were prepared on a server at one moment.
//
// No query can list those of its own snapshot's moment. But each of them is in a listing from before the snapshot or in one from after it,
// unless it was both prepared and finished in between. A count tells of that.
type Listing struct {
	Prepared       []GID
	earlier, later string // the count, on either side of that moment
}

// ParseListing takes the row of ListingSQL.
func ParseListing(row [][]byte) Listing {
	l := Listing{earlier: string(row[0]), later: string(row[2])}
	for name := range strings.SplitSeq(string(row[1]), "\n") {
		if gid, ours := ParseGID(name); ours {
			l.Prepared = append(l.Prepared, gid)
		}
	}
	return l
}

// List takes a Listing on a connection of cleave's own.
func List(ctx context.Context, p *store.Primary) (Listing, error) {
	row := make([][]byte, 3)
	if err := p.Pool.QueryRow(ctx, `SELECT earlier::text, names, later::text FROM cleave.listing()`).Scan(&row[0], &row[1], &row[2]); err != nil {
		return Listing{}, fmt.Errorf("list prepared transactions: %w", err)
	}
	return ParseListing(row), nil
}

// Adjoins says that no participant was both prepared and committed between the listing and a later one of the same primary.
func (l Listing) Adjoins(later Listing) bool { return l.earlier == later.later }
