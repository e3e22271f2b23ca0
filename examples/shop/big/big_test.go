package big

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
	"cleave/internal/testkit/pgtest"
)

func TestPlantedFaultsAreFound(t *testing.T) {
	dsn, ctx := pgtest.Start(t).DSN, t.Context()
	all := newWriters(Options{Rows: 10_000, Rate: 2000, Together: 1})
	require.NoError(t, execute(ctx, dsn, tableSQL, `ALTER TABLE big ADD PRIMARY KEY (id)`))
	require.NoError(t, insertRows(ctx, dsn, all.Rows))
	write := func(more int) error {
		before, _, _ := all.take()
		return all.during(ctx, []string{dsn}, func(ctx context.Context) error {
			for written := before; written < before+more && sleep.For(ctx, 10*time.Millisecond); {
				written, _, _ = all.take()
			}
			return nil
		})
	}
	require.NoError(t, write(1000))
	require.NoError(t, execute(ctx, dsn, `CREATE TABLE sound AS TABLE big`, `ALTER TABLE big DROP CONSTRAINT big_pkey`))
	const written, untouched, deleted = `(SELECT max(id) FROM sound WHERE version > 0)`, `(SELECT max(id) FROM sound WHERE version = 0)`,
		`(SELECT generate_series(0, 9999) EXCEPT SELECT id FROM sound LIMIT 1)`
	for _, fault := range []string{
		`UPDATE big SET version = 0 WHERE id = ` + written,
		`UPDATE big SET version = version + 1 WHERE id = ` + written,
		`DELETE FROM big WHERE id = ` + written,
		`DELETE FROM big WHERE id = ` + untouched,
		`INSERT INTO big SELECT * FROM big WHERE id = ` + written,
		`INSERT INTO big VALUES (` + deleted + `, 0)`,
		`UPDATE big SET id = ` + deleted + ` WHERE id = ` + untouched,
	} {
		require.NoError(t, all.compare(ctx, dsn))
		require.NoError(t, execute(ctx, dsn, fault))
		require.ErrorIs(t, all.compare(ctx, dsn), errWrong, fault)
		require.NoError(t, execute(ctx, dsn, `TRUNCATE big; INSERT INTO big TABLE sound`))
	}
	require.NoError(t, execute(ctx, dsn, `ALTER TABLE big ADD PRIMARY KEY (id)`, `UPDATE big SET version = version - 1`))
	require.ErrorIs(t, write(1000), errWrong)
}
