package big

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// modulus keeps the sum of the ids' squares within a bigint.
const modulus = 1<<31 - 1

func square(id int) int { return id * id % modulus }

// rows is how many the table should have.
func (all *writers) rows() int {
	rows, _, _ := all.expected()
	return rows
}

func (all *writers) expected() (rows, changed, deletedSquares int) {
	rows = all.Rows
	for _, w := range all.each {
		for id, version := range w.versions {
			if version > 0 {
				changed++
			} else {
				rows, deletedSquares = rows-1, deletedSquares+square(int(id))
			}
		}
	}
	return rows, changed, deletedSquares
}

// compare scans the table, once the writers have stopped. It checks each changed row by itself, and the ids of all by a count and a sum.
func (all *writers) compare(ctx context.Context, dsn string) error {
	wantRows, wantChanged, deletedSquares := all.expected()
	wantSquares := -deletedSquares
	for id := range all.Rows {
		wantSquares += square(id)
	}
	return connected(ctx, dsn, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, `SET max_parallel_workers_per_gather = 12; SET enable_indexonlyscan = off`); err != nil {
			return err
		}
		var id, version int32
		seen := make(map[int32]struct{}, wantChanged)
		changed, _ := conn.Query(ctx, `SELECT id, version FROM big WHERE version <> 0`)
		if _, err := pgx.ForEachRow(changed, []any{&id, &version}, func() error {
			if want := all.each[uint32(id)%writerCount].versions[id]; want != version {
				return fmt.Errorf("%w: row %d has version %d, where its writer recorded %d", errWrong, id, version, want)
			}
			seen[id] = struct{}{}
			return nil
		}); err != nil {
			return err
		}
		if len(seen) != wantChanged {
			return fmt.Errorf("%w: %d of the %d rows that were written are gone or have lost their writes", errWrong, wantChanged-len(seen), wantChanged)
		}
		var rows, squares int
		if err := conn.QueryRow(ctx, fmt.Sprintf(`SELECT count(*), sum(id::bigint * id %% %d)::bigint FROM big`, modulus)).Scan(&rows, &squares); err != nil {
			return err
		}
		if rows != wantRows || squares != wantSquares {
			return fmt.Errorf("%w: there are %d rows whose ids sum up as %d, where the record has %d and %d", errWrong, rows, squares, wantRows, wantSquares)
		}
		return nil
	})
}
