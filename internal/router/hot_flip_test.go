package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/testkit/clustertest"
)

// Each order is shown two ids after its update. The table of the second is grouped and flipped once the router knows that habit.
func TestOrdersThatAreShownIDsOutlastAFlip(t *testing.T) {
	h := startHotShop(t)
	ctx := t.Context()
	h.exec(`CREATE TABLE lines (id bigserial PRIMARY KEY); CREATE TABLE bills (id bigserial PRIMARY KEY)`)
	place := func(conn *pgx.Conn) error {
		return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
			for _, sql := range []string{
				`UPDATE stock SET available = available - 1 WHERE id = 1`,
				`INSERT INTO lines DEFAULT VALUES RETURNING id`, `INSERT INTO bills DEFAULT VALUES RETURNING id`,
			} {
				if _, err := tx.Exec(ctx, sql); err != nil {
					return err
				}
			}
			return nil
		})
	}
	conns := []*pgx.Conn{h.Connect(0), h.Connect(0), h.Connect(0)}
	warm := func() {
		h.awaitDeferring()
		for _, conn := range conns {
			require.NoError(t, place(conn))
		}
	}
	warm()
	h.Run("group", "create", "billing", "--owner", "billing", "--tables", "bills")
	h.Run("move", "billing", "--to", "inventory")
	warm()

	trap := h.Arm("flip/drain", clustertest.Pause)
	var all errgroup.Group
	all.Go(func() error {
		_, err := h.Try("flip", "billing")
		return err
	})
	mover := trap.Wait()
	for _, conn := range conns {
		all.Go(func() error { return place(conn) })
	}
	time.Sleep(200 * time.Millisecond) // for them to meet the flip
	h.Resume(mover)
	require.NoError(t, all.Wait())

	const denied = `cleave_hot_slow_total\{reason=".*outside the queue".*\}`
	before := h.metric(denied)
	warm()
	require.Equal(t, before, h.metric(denied), "its ids come from the new owner")
}
