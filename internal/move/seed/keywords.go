package seed

import (
	"context"

	"cleave/internal/store"
)

// shareKeywords keeps a store from reading as a keyword what is a name to the first store.
func shareKeywords(ctx context.Context, first, to *store.Grant) error {
	var major int
	if err := first.Pool.QueryRow(ctx, `SELECT current_setting('server_version_num')::int / 10000`).Scan(&major); err != nil {
		return err
	}
	_, err := to.Pool.Exec(ctx, `SELECT cleave.follow_keywords($1)`, major)
	return err
}
