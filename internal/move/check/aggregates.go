package check

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// checkAggregates finds those that could use a sequence past the fence, or set one of cleave's own. No new one can be made.
func (m *move) checkAggregates(ctx context.Context) error {
	db, err := m.stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	var aggregate, function string
	rows, _ := db.Query(ctx, `SELECT aggregate::regprocedure::text, min(function::text) FROM cleave.unplanned_calls GROUP BY 1 ORDER BY 1`)
	_, err = pgx.ForEachRow(rows, []any{&aggregate, &function}, func() error {
		m.add(Finding{
			Verdict: BlocksMove, Kind: "function", Subject: aggregate, Detail: "This aggregate would call " + function + " past the fence.",
			Action: "Give it a function of your own that makes the call.",
		})
		return nil
	})
	return err
}
