package router_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestTicketsKeepIDsInTheOrderOfEachRow(t *testing.T) {
	h := startHotShop(t)
	h.exec(`CREATE TABLE lines (id bigserial PRIMARY KEY, product int); INSERT INTO stock SELECT n, 100 FROM generate_series(3, 9) n`)
	h.awaitDeferring()
	const line = `INSERT INTO lines (product) VALUES ($1) RETURNING id`
	draw := func(tx pgx.Tx, sql string) (id int64) {
		require.NoError(t, tx.QueryRow(t.Context(), sql, 0).Scan(&id))
		return id
	}
	// basket updates two rows, and is given an id after each. It returns the second.
	basket := func(second int, between func()) int64 {
		tx := h.begin(`UPDATE stock SET available = available - 1 WHERE id = 1`)
		draw(tx, order)
		between()
		_, err := tx.Exec(t.Context(), take, 1, second)
		require.NoError(t, err)
		id := draw(tx, line)
		require.NoError(t, tx.Commit(t.Context()))
		return id
	}
	for range 3 { // from now on it reserves the second id with the first
		basket(2, func() {})
	}

	for i, lock := range []string{
		`SELECT FROM stock WHERE id = %d FOR UPDATE`,               // a holder
		`UPDATE stock SET available = available WHERE id + 0 = %d`, // a foreigner
	} {
		var rivals int64
		own := basket(3+i, func() {
			rival := h.begin(fmt.Sprintf(lock, 3+i))
			rivals = draw(rival, line)
			require.NoError(t, rival.Commit(t.Context()))
		})
		require.Greater(t, own, rivals, lock)
	}

	// A ticket that nobody has passed still holds once its transaction has locked the row.
	tx := h.begin(`UPDATE stock SET available = available - 1 WHERE id = 9`)
	draw(tx, order)
	var left int
	require.NoError(t, tx.QueryRow(t.Context(), `SELECT available FROM stock WHERE id = 9`).Scan(&left))
	require.Equal(t, 99, left)
	require.NoError(t, tx.Commit(t.Context()))
}
