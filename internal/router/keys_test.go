package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
)

// reserveDeferred takes from the hot product and reserves it, and leaves both statements deferred.
func (h hotShop) reserveDeferred(conn *pgx.Conn, n int, first string) pgx.Tx {
	const inserts = `cleave_hot_deferred_total\{table="public.reservations"\}`
	// After a schema change, statements run at once until their templates are prepared again.
	seen := h.metric(inserts)
	require.Eventually(h.t, func() bool { return h.metric(inserts) > seen+3 }, time.Minute, 20*time.Millisecond)
	ctx := h.t.Context()
	tx, err := conn.Begin(ctx)
	require.NoError(h.t, err)
	var id int64
	require.NoError(h.t, tx.QueryRow(ctx, order, 0).Scan(&id))
	if first != "" {
		_, err = tx.Exec(ctx, first, id)
		require.NoError(h.t, err)
	}
	before := h.metric(inserts)
	_, err = tx.Exec(ctx, guarded, 1, 0)
	require.NoError(h.t, err)
	_, err = tx.Exec(ctx, reserve, id, 0, n)
	require.NoError(h.t, err)
	require.Greater(h.t, h.metric(inserts), before)
	return tx
}

func TestDeferredStatementsKeepForeignKeys(t *testing.T) {
	h := startHotShop(t)
	conn := h.Connect(0)
	h.exec(`CREATE TABLE sizes (n int PRIMARY KEY); INSERT INTO sizes VALUES (1);
		CREATE TABLE labels (order_id bigint, product int, FOREIGN KEY (order_id, product) REFERENCES reservations INITIALLY DEFERRED)`)

	parentDeferred := h.reserveDeferred(conn, 1, `INSERT INTO labels VALUES ($1, 0)`)
	require.NoError(t, parentDeferred.Commit(t.Context()))

	keyAddedSince := h.reserveDeferred(conn, 7, "")
	h.exec(`ALTER TABLE reservations ADD FOREIGN KEY (n) REFERENCES sizes`)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(keyAddedSince.Commit(t.Context())))
	require.Zero(t, h.count(`SELECT count(*) FROM reservations WHERE n = 7`))
}
