package check

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// doubtfulSQL lists the columns of group $1 that a copy could change, each with the reason why it cannot be copied, if there is one.
// Values are tried for 2 s in all, and only before the move, which meets every one.
const doubtfulSQL = `
	SELECT format('%s.%I', (pg_identify_object('pg_class'::regclass, coalesce(pg_partition_root(rel), rel), 0)).identity, name), bool_or(tried_by_move),
		coalesce(min(CASE WHEN trial IS NULL THEN 'the text of its type may read back as another value'
			WHEN NOT cleave.is_paired($1) THEN cleave.try_values(rel, name, trial, statement_timestamp() + '2 s') END), '')
	FROM cleave.doubtful_columns($1, $2) GROUP BY 1 ORDER BY 1`

// checkValues finds the columns that a copy could change.
func (m *move) checkValues(ctx context.Context, target *facts) error {
	db, err := m.source.Pool(ctx)
	if err != nil {
		return err
	}
	tx, err := db.Begin(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback(ctx) }()
	var column, obstacle string
	var tried bool
	rows, _ := tx.Query(ctx, doubtfulSQL, m.group, target.Major)
	_, err = pgx.ForEachRow(rows, []any{&column, &tried, &obstacle}, func() error {
		if obstacle != "" {
			m.add(Finding{
				Verdict: BlocksMove, Kind: "column", Subject: column, Detail: "It cannot be copied: " + obstacle + ".",
				Action: "Replace such values, give the column another type, or leave the table out of the group.",
			})
		} else if tried {
			m.add(Finding{
				Verdict: Costs, Kind: "column", Subject: column,
				Detail: "Its type may have values that cannot be copied unchanged. One of those would stop the move until it is replaced.",
			})
		}
		return nil
	})
	return err
}
