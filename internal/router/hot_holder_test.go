package router_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// holdAndBuy places an order that locks its products first.
func holdAndBuy(ctx context.Context, conn *pgx.Conn, beforeCommit func(), products ...int) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		var id int64
		if err := tx.QueryRow(ctx, order, products[0]).Scan(&id); err != nil {
			return err
		}
		for _, product := range products {
			var left int
			if err := tx.QueryRow(ctx, `SELECT available FROM stock WHERE id = $1 FOR UPDATE`, product).Scan(&left); err != nil {
				return err
			}
			if _, err := tx.Exec(ctx, `UPDATE stock SET available = $1 WHERE id = $2`, left-1, product); err != nil {
				return err
			}
			if _, err := tx.Exec(ctx, reserve, id, product, 1); err != nil {
				return err
			}
		}
		beforeCommit()
		return nil
	})
}

func TestHoldersInsertsRideWithItsCommit(t *testing.T) {
	h := startHotShop(t)
	locker := h.Connect(0)
	lockTable := func() error {
		return pgx.BeginFunc(t.Context(), locker, func(tx pgx.Tx) error {
			_, err := tx.Exec(t.Context(), `DO $$ BEGIN LOCK reservations IN SHARE MODE NOWAIT; END $$`)
			return err
		})
	}

	var crowd sync.WaitGroup
	var last *pgx.Conn // has prepared its statements, which takes locks too
	for i := range 8 {
		conn := h.Connect(0)
		last = conn
		crowd.Go(func() {
			for range 5 {
				assert.NoError(t, holdAndBuy(t.Context(), conn, func() {}, []int{1, 2}[i%2:]...))
			}
		})
	}
	crowd.Wait()
	require.Equal(t, 140, h.count(`SELECT sum(available) FROM stock WHERE id > 0`))
	require.Equal(t, 60, h.count(`SELECT count(*) FROM reservations WHERE product > 0`))

	// A rider has no lock yet. Whoever takes the table meanwhile makes all of its transaction fail.
	orders := h.count(`SELECT count(*) FROM orders WHERE product = 1`)
	err := holdAndBuy(t.Context(), last, func() {
		h.stopHeating()
		require.NoError(t, lockTable())
	}, 1, 2)
	require.Equal(t, sqlstate.Retry, sqlstate.Of(err), err)
	require.Equal(t, 140, h.count(`SELECT sum(available) FROM stock WHERE id > 0`))
	require.Equal(t, orders, h.count(`SELECT count(*) FROM orders WHERE product = 1`))

	// One that draws an id runs after all, for the sake of currval.
	h.exec(`CREATE TABLE notes (id serial, order_id bigint UNIQUE REFERENCES orders)`)
	h.heat()
	tx := h.begin()
	var id, note int64
	require.NoError(t, tx.QueryRow(t.Context(), order, 1).Scan(&id))
	require.NoError(t, tx.QueryRow(t.Context(), `SELECT available FROM stock WHERE id = 1 FOR UPDATE`).Scan(new(int)))
	_, err = tx.Exec(t.Context(), `INSERT INTO notes (order_id) VALUES ($1)`, id)
	require.NoError(t, err)
	require.Equal(t, 1, h.metric(`cleave_hot_deferred_total\{table="public.notes"\}`))
	require.NoError(t, tx.QueryRow(t.Context(), `SELECT currval('notes_id_seq')`).Scan(&note))
	require.NoError(t, tx.Commit(t.Context()))
	require.EqualValues(t, note, h.count(`SELECT id FROM notes`))
}

func TestAReadThatGoesBehindADeferredUpdateSeesTheRowsLastHolder(t *testing.T) {
	h := startHotShop(t)
	direct := pgtest.Connect(t, h.StoreDSN("inventory"))
	for i, test := range []struct{ read, want string }{
		{`SELECT sum(available)::text FROM stock WHERE id > 0`, "198"},
		{`SELECT repeat(sum(available)::text, 20000) FROM stock WHERE id > 0`, strings.Repeat("197", 20000)},
		{`SELECT (1 / (sum(available) - 196))::text FROM stock WHERE id > 0`, "22012"},
	} {
		h.awaitDeferring()
		tx := h.begin(`UPDATE stock SET available = available - 1 WHERE id = 1`)
		for try := 0; try < 10 && h.locked(1); try++ { // it was not deferred
			require.NoError(t, tx.Rollback(t.Context()))
			tx = h.begin(`UPDATE stock SET available = available - 1 WHERE id = 1`)
		}
		runAll(t, direct, `BEGIN`, `UPDATE stock SET available = available - (id - 1) WHERE id > 0`)
		answer := make(chan string)
		go func() {
			var got string
			err := tx.QueryRow(t.Context(), test.read, pgx.QueryExecModeExec).Scan(&got)
			answer <- got + sqlstate.Of(err)
		}()
		awaitBackend(t, pgtest.Connect(t, h.StoreDSN("inventory")), fmt.Sprint(direct.PgConn().PID(), ` = ANY (pg_blocking_pids(pid))`))
		runAll(t, direct, `COMMIT`)
		require.Equal(t, test.want, <-answer, i)
		require.NoError(t, tx.Rollback(t.Context()))
	}
}
