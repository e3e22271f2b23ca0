package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

func TestDerivedInsertsGetTheirOwnAnswers(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	h.exec(`CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
		CREATE TABLE lines (id bigserial PRIMARY KEY, order_id bigint NOT NULL REFERENCES orders, place smallint NOT NULL CHECK (place > 0 AND place <= 9),
			price cents, odd int CHECK (odd % 2 = 1), note text DEFAULT repeat('x', 2), made timestamptz DEFAULT now(), UNIQUE (order_id, place))`)
	h.awaitWholeDeferring()
	const line = `INSERT INTO lines (order_id, place, price, odd) VALUES ($1, $2::int, $3, $4)`
	start := func() (tx pgx.Tx, id int64) {
		tx = h.begin()
		require.NoError(t, tx.QueryRow(ctx, order, 0).Scan(&id))
		_, err := tx.Exec(ctx, guarded, 1, 0)
		require.NoError(t, err)
		return tx, id
	}
	for _, c := range []struct {
		name, code string
		rows       [][]any // without the order
		stranger   bool
	}{
		{name: "other numbers", rows: [][]any{{2, 70, 1}, {9, 0, 1}}},
		{name: "a null, and another value under a store's check", rows: [][]any{{2, nil, 1}, {3, 5, 3}}},
		{name: "under a bound", rows: [][]any{{0, 1, 1}}, code: "23514"},
		{name: "over a bound", rows: [][]any{{10, 1, 1}}, code: "23514"},
		{name: "outside a domain", rows: [][]any{{1, -1, 1}}, code: "23514"},
		{name: "fails a store's check", rows: [][]any{{1, 1, 2}}, code: "23514"},
		{name: "too large", rows: [][]any{{1 << 16, 1, 1}}, code: "22003"},
		{name: "not null", rows: [][]any{{nil, 1, 1}}, code: "23502"},
		{name: "twice", rows: [][]any{{1, 1, 1}, {1, 2, 1}}, code: "23505"},
		{name: "twice, and then rehearsed", rows: [][]any{{1, 1, 1}, {1, 2, 3}}, code: "23505"},
		{name: "no such order", rows: [][]any{{1, 1, 1}}, code: "23503", stranger: true},
	} {
		tx, id := start()
		other, otherID := start()
		for place := 1; place <= 2; place++ { // the second is the model, unless the first has served it
			_, err := other.Exec(ctx, line, otherID, place, 100, 1)
			require.NoError(t, err)
		}
		require.NoError(t, other.Rollback(ctx))
		if c.stranger {
			id = -id
		}
		var err error
		for _, row := range c.rows {
			require.NoError(t, err, c.name)
			_, err = tx.Exec(ctx, line, append([]any{id}, row...)...)
		}
		require.Equal(t, c.code, sqlstate.Of(err), "%s: %v", c.name, err)
		if c.code != "" {
			require.NoError(t, tx.Rollback(ctx))
			continue
		}
		require.NoError(t, err)
		require.NoError(t, tx.Commit(ctx))
		for _, row := range c.rows {
			var n int
			require.NoError(t, h.Connect(0).QueryRow(ctx, `SELECT count(*) FROM lines WHERE (order_id, place, price, odd, note) IS NOT DISTINCT FROM
				($1::int8, $2::int, $3::int8, $4::int, 'xx') AND made = (SELECT min(made) FROM lines WHERE order_id = $1)`, append([]any{id}, row...)...).Scan(&n))
			require.Equal(t, 1, n, c.name)
		}
	}
	require.Positive(t, h.metric(`cleave_hot_echoes_total`))
}
