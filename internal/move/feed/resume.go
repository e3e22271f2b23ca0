package feed

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
	"cleave/internal/store/group"
)

const (
	// hiddenSlot is the name that a row of cleave.arriving_feeds has its slot under, until its reader may have it.
	hiddenSlot = `('cleave_feed_' || md5(slot))::name`
	pollEvery  = 200 * time.Millisecond
)

// Feed is one reader's way on, in a group's new owner.
type Feed struct {
	Slot         string   `json:"slot"`
	Publications []string `json:"publications"`
	Source       string   `json:"old_store"`
	SourceSlot   string   `json:"old_slot"`
	Store        string   `json:"store"`
}

func arriving(ctx context.Context, db *pgxpool.Pool, id int) ([]Feed, error) {
	rows, _ := db.Query(ctx, `SELECT slot, publications::text[], source, source_slot, store FROM cleave.arriving_feeds, cleave.meta WHERE group_id = $1 ORDER BY 1`, id)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Feed])
}

// Resume follows a flip. It waits until each reader has confirmed all that the old owner published, and returns their new slots.
func Resume(ctx context.Context, stores *store.Set, name string, show func(string)) ([]Feed, error) {
	g, place, err := locate(ctx, stores, name)
	if err != nil {
		return nil, err
	}
	db, err := place.Store.Pool(ctx)
	if err != nil {
		return nil, err
	}
	feeds, err := arriving(ctx, db, g.ID)
	if err != nil {
		return nil, err
	}
	for _, f := range feeds {
		if err := f.awaitReader(ctx, stores, g.ID, show); err != nil {
			return nil, fmt.Errorf("slot %s of store %s has yet to be read to its end; run `cleave feeds %s` to go on waiting: %w", f.SourceSlot, f.Source, name, err)
		}
	}
	if db, err = withSlots(ctx, place.Store); err != nil {
		return nil, err
	}
	var lost []string
	for _, f := range feeds {
		if found, err := f.release(ctx, db, g.ID); err != nil {
			return nil, err
		} else if !found {
			lost = append(lost, f.SourceSlot)
		}
	}
	if _, err := withSlots(ctx, place.Store); err != nil { // after a failover, what follows fails
		return nil, err
	}
	var batch pgx.Batch
	queueTidying(&batch, g.ID)
	if err := db.SendBatch(ctx, &batch).Close(); err != nil || lost != nil {
		return nil, orElse(err, "store %s has lost its slots, as in a failover, so the readers of %s must copy the tables afresh", place.Store.Name, strings.Join(lost, ", "))
	}
	return feeds, nil
}

// awaitReader also returns if the old slot is gone.
func (f Feed) awaitReader(ctx context.Context, stores *store.Set, id int, show func(string)) error {
	var end *string
	for {
		db, err := poolOf(ctx, stores, f.Source)
		if err != nil {
			return err
		}
		var behind int64
		if end == nil {
			err = db.QueryRow(ctx, `SELECT CASE WHEN state = 'follower' THEN pg_current_wal_flush_lsn()::text END FROM cleave.authority WHERE group_id = $1`, id).Scan(&end)
		}
		if err == nil {
			err = db.QueryRow(ctx, `SELECT coalesce(max($2::text::pg_lsn - confirmed_flush_lsn), 0) FROM pg_replication_slots WHERE slot_name = $1`, f.SourceSlot, end).Scan(&behind)
		}
		if err != nil || end != nil && behind <= 0 {
			return err
		}
		show(fmt.Sprintf("waiting for the reader of slot %s in store %s, %d kB behind; drop the slot if it has none", f.SourceSlot, f.Source, behind/1000))
		if !sleep.For(ctx, pollEvery) {
			return context.Cause(ctx)
		}
	}
}

// release gives the new slot its name, unless it has that already, and says whether there is one.
func (f Feed) release(ctx context.Context, db *pgxpool.Pool, id int) (found bool, err error) {
	from := fmt.Sprintf(` FROM cleave.arriving_feeds JOIN pg_replication_slots ON slot_name = %s, (SELECT '0/0'::pg_lsn + last_value FROM cleave.feed_start_%d) s (start)
		WHERE slot = $1 AND slot NOT IN (SELECT slot_name FROM pg_replication_slots) AND confirmed_flush_lsn <= start`, hiddenSlot, id)
	for _, step := range []string{`pg_replication_slot_advance(slot_name, start)`, `pg_copy_logical_replication_slot(slot_name, slot)`} {
		if _, err := db.Exec(ctx, `SELECT `+step+from, f.Slot); err != nil {
			return false, err
		}
	}
	err = db.QueryRow(ctx, `SELECT $1 IN (SELECT slot_name FROM pg_replication_slots)`, f.Slot).Scan(&found)
	return found, err
}

func queueTidying(batch *pgx.Batch, id int) {
	batch.Queue(`WITH gone AS (DELETE FROM cleave.arriving_feeds WHERE group_id = $1 RETURNING slot)
		SELECT pg_drop_replication_slot(slot_name) FROM gone JOIN pg_replication_slots ON slot_name = `+hiddenSlot, id)
	batch.Queue(`SELECT cleave.run_own_ddl('DROP SEQUENCE ' || start) FROM to_regclass('cleave.feed_start_' || $1::int) start WHERE start IS NOT NULL`, id)
}

// Waiting names the groups whose feeds a store holds back, and so keeps its log for.
func Waiting(ctx context.Context, db *pgxpool.Pool) (groups []string, err error) {
	err = db.QueryRow(ctx, `SELECT array_agg(DISTINCT name) FROM cleave.arriving_feeds JOIN cleave.groups ON id = group_id`).Scan(&groups)
	return groups, err
}

// Advice says what the feed's reader must do.
func (f Feed) Advice(c *config.Cluster) string {
	var routers []string
	for _, r := range c.Routers {
		routers = append(routers, r.Addr)
	}
	url := "postgres://USER:PASSWORD@" + strings.Join(routers, ",") + "/" + c.Database + "?options=--cleave.store%3D" + f.Store
	var quoted []string
	for _, name := range f.Publications {
		quoted = append(quoted, pgx.Identifier{name}.Sanitize())
	}
	return fmt.Sprintf("The reader of slot %s has all that store %s published of the group. It must now also read slot %s in store %s, with no first copy. A subscriber runs:\n"+
		"  CREATE SUBSCRIPTION %[3]s CONNECTION %[5]s PUBLICATION %s WITH (create_slot = false, copy_data = false);",
		f.SourceSlot, f.Source, f.Slot, f.Store, literal.Text(url), strings.Join(quoted, ", "))
}

func locate(ctx context.Context, stores *store.Set, name string) (group.Group, group.Place, error) {
	ctx, cancel := context.WithTimeout(ctx, 3*store.HoldLimit)
	defer cancel()
	g, err := group.Get(ctx, stores, name)
	if err != nil {
		return g, group.Place{}, err
	}
	place, err := group.Locate(ctx, stores, g)
	return g, place, err
}

func poolOf(ctx context.Context, stores *store.Set, name string) (*pgxpool.Pool, error) {
	s, err := stores.Get(name)
	if err != nil {
		return nil, err
	}
	return withSlots(ctx, s)
}

// withSlots returns the pool of a store's primary, once that has its forerunner's slots, and its successor would have the present ones.
func withSlots(ctx context.Context, s *store.Store) (db *pgxpool.Pool, _ error) {
	err := s.Retry(ctx, func(g *store.Grant) error {
		db = g.Pool
		return g.KeepSlots(ctx)
	})
	return db, err
}

// orElse returns err, or if that is nil a new one.
func orElse(err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	return fmt.Errorf(format, args...)
}

// Slots names a managed store's logical slots: those that a new primary would make again, and those that are read past the routers.
func Slots(ctx context.Context, db *pgxpool.Pool) (kept, direct []string, err error) {
	err = db.QueryRow(ctx, `SELECT array_agg(name::text) FILTER (WHERE routed IS NOT false), array_agg(name::text) FILTER (WHERE NOT routed)
		FROM cleave.slots WHERE name <> 'cleave_keeper'`).Scan(&kept, &direct)
	return kept, direct, err
}
