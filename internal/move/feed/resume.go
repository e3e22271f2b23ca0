package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

const pollEvery = 200 * time.Millisecond

// hiddenSlot keeps a group's changes in its new owner, until each reader has a copy of it.
func hiddenSlot(group int) string { return fmt.Sprint("cleave_feed_", group) }

// firstCopy matches the slots by which a subscriber copies a table.
var firstCopy = regexp.MustCompile(`^pg_\d+_sync_\d+`)

// Feed is one reader's way on, in a group's new owner. Slots that flips have made of one slot become one again if any of them is idle.
type Feed struct {
	Slot         string   `json:"slot"`
	Publications []string `json:"publications"`
	Source       string   `json:"old_store"`
	SourceSlot   string   `json:"old_slot"`
	Store        string   `json:"store"`
	// Dropped names an old slot that someone dropped before it was seen to be read to its end.
	Dropped string `json:"dropped,omitempty"`

	Unread   []string `json:"-"`
	Lost     string   `json:"-"` // why the reader cannot go on
	Hidden   string   `json:"-"`
	Until    *string  `json:"-"` // where the group's events end in the old store's log
	Timeline string   `json:"-"`
	Sources  []string `json:"-"` // all the old slots
}

// Resume follows a flip. It waits until each reader has confirmed all that the old owner published, and returns their new slots.
// If some cannot go on, it returns the others with an error, and gives that error again until Forget.
func Resume(ctx context.Context, stores *store.Set, name string, show func(string)) (whole []Feed, _ error) {
	g, place, err := locate(ctx, stores, name)
	if err != nil {
		return nil, err
	}
	if err := enlist(ctx, stores, place.Store, g.ID); err != nil {
		return nil, fmt.Errorf("run `cleave feeds %s` to go on waiting: %w", name, err)
	}
	db, err := place.Store.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := db.Query(ctx, `SELECT slot, publications::text[], source, source_slot, store, coalesce(dropped, ''), unread::text[], coalesce(lost, ''), hidden, until::text, timeline, sources
		FROM cleave.arriving_feeds LEFT JOIN cleave.feed_origins USING (slot), cleave.meta WHERE group_id = $1 ORDER BY 1`, g.ID)
	feeds, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[Feed])
	if err != nil {
		return nil, err
	}
	if err := awaitReaders(ctx, stores, feeds, g.ID, show); err != nil {
		return nil, fmt.Errorf("run `cleave feeds %s` to go on waiting: %w", name, err)
	}
	if db, err = withSlots(ctx, place.Store); err != nil {
		return nil, err
	}
	err = fence.Gently(ctx, db, "complete the publications", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.open_publications($1), cleave.fill_publications()`, g.ID)
		return err
	})
	var losses []error
	for _, f := range feeds {
		if err == nil && f.Lost == "" {
			err = f.release(ctx, db, g.ID)
		}
		if f.Lost == "" {
			whole = append(whole, *f)
		} else {
			losses = append(losses, fmt.Errorf("the reader of slot %s must copy the group's tables afresh: %s", f.SourceSlot, f.Lost))
		}
	}
	if err == nil {
		_, err = withSlots(ctx, place.Store) // after a failover, what follows fails
	}
	if err == nil {
		_, err = db.Exec(ctx, `SELECT cleave.tidy_feeds($1) FROM cleave.authority WHERE group_id = $1 AND state <> 'follower'`, g.ID)
	}
	if err != nil {
		return nil, err
	}
	return whole, errors.Join(losses...)
}

// enlist copies to the new owner the list of readers that the old one made as it stopped publishing.
func enlist(ctx context.Context, stores *store.Set, owner *store.Store, group int) error {
	db, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	var source, suffix, until, timeline string
	var originals, readers, origins map[string]string
	err = db.QueryRow(ctx, `SELECT source, suffix, jsonb_object_agg(name, original) FROM cleave.feed_carries JOIN cleave.arriving_publications USING (group_id)
		WHERE group_id = $1 AND group_id NOT IN (SELECT group_id FROM cleave.arriving_feeds) GROUP BY 1, 2`, group).Scan(&source, &suffix, &originals)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	old, err := stores.Get(source)
	if err != nil {
		return err
	}
	err = old.Retry(ctx, func(g *store.Grant) error {
		return g.Durably(ctx, func(conn *pgx.Conn) error {
			err := conn.QueryRow(ctx, `SELECT readers, until::text, timeline,
					(SELECT jsonb_object_agg(name, coalesce(o.origin, CASE WHEN first THEN name ELSE name || ' ' || store END))
					FROM cleave.meta, jsonb_object_keys(readers) name LEFT JOIN cleave.feed_origins o ON slot = name)
				FROM cleave.feed_turns JOIN cleave.authority USING (group_id) WHERE group_id = $1 AND state = 'follower'`, group).Scan(&readers, &until, &timeline, &origins)
			return cmp.Or(err, store.Sync(ctx, conn))
		})
	})
	if err != nil {
		return err
	}
	var successors, slots, publications []string
	idle, taken := map[string]bool{}, map[string]string{} // by origin; the origin of each new slot
	shared := map[string]string{}                         // the one new slot of an origin with an idle one
	for slot, command := range readers {
		idle[origins[slot]] = idle[origins[slot]] || !parseCommand(command).whole
	}
	for _, slot := range slices.Sorted(maps.Keys(readers)) {
		reader, origin := parseCommand(readers[slot]), origins[slot]
		next, err := successor(slot, suffix)
		for longer := slot + "_"; err == nil && taken[next] != ""; longer += "_" {
			next, err = successor(longer, suffix[1:])
		}
		if err != nil { // it came too late to be refused
			next = fmt.Sprintf("feed_%x%s", crc32.ChecksumIEEE([]byte(slot)), suffix)
		}
		next = cmp.Or(shared[origin], next)
		for publication, original := range originals {
			if reader.mayRead(original) && !firstCopy.MatchString(slot) {
				if taken[next] = origin; idle[origin] {
					shared[origin] = next
				}
				successors, slots, publications = append(successors, next), append(slots, slot), append(publications, publication)
			}
		}
	}
	_, err = db.Exec(ctx, `WITH noted AS (
			INSERT INTO cleave.feed_origins SELECT next, $9::jsonb ->> next, array_agg(DISTINCT slot) FROM unnest($2::text[], $3::text[]) r (next, slot) GROUP BY next
			ON CONFLICT (slot) DO UPDATE SET (origin, sources) = (excluded.origin, excluded.sources))
		INSERT INTO cleave.arriving_feeds (slot, group_id, publications, source, source_slot, unread, hidden, until, timeline)
		SELECT next, group_id, array_agg(DISTINCT publication), source, max(slot), array_agg(DISTINCT slot), $5, $6::text::pg_lsn, $7
		FROM cleave.feed_carries, unnest($2::text[], $3::text[], $4::text[]) r (next, slot, publication) WHERE group_id = $1 AND suffix = $8
		GROUP BY next, group_id ON CONFLICT DO NOTHING`, group, successors, slots, publications, hiddenSlot(group), until, timeline, suffix, taken)
	return err
}

func awaitReaders(ctx context.Context, stores *store.Set, feeds []*Feed, group int, show func(string)) error {
	for {
		var waiting string
		for _, f := range feeds {
			for _, slot := range slices.Clone(f.Unread) {
				behind, err := f.look(ctx, stores, group, slot)
				if err != nil {
					return fmt.Errorf("slot %s of store %s has yet to be read to its end: %w", slot, f.Source, err)
				}
				if waiting == "" && slices.Contains(f.Unread, slot) {
					waiting = fmt.Sprintf("waiting for the reader of slot %s in store %s, %d kB behind; drop the slot if it has none", slot, f.Source, behind/1000)
				}
			}
		}
		if waiting == "" {
			return nil
		}
		if show(waiting); !sleep.For(ctx, pollEvery) {
			return context.Cause(ctx)
		}
	}
}

// look takes an old slot off the unread ones, if it is read to its end or never will be.
// PostgreSQL drops no slot by itself, so one that goes on the same timeline was dropped on purpose. One that began after a failover only has the old name.
// In an external store that could be any slot which PostgreSQL has not synchronized.
func (f *Feed) look(ctx context.Context, stores *store.Set, group int, slot string) (behind int64, _ error) {
	db, err := poolOf(ctx, stores, f.Source)
	if err == nil && f.Until == nil { // a flip in store format 6 noted none
		err = db.QueryRow(ctx, `SELECT CASE WHEN state = 'follower' THEN pg_current_wal_flush_lsn()::text END FROM cleave.authority WHERE group_id = $1`, group).Scan(&f.Until)
	}
	if err != nil || f.Until == nil {
		return 0, err
	}
	source, err := stores.Get(f.Source)
	if err != nil {
		return 0, err
	}
	var gone, spoiled, failedOver, younger bool
	err = db.QueryRow(ctx, `SELECT coalesce($2::text::pg_lsn - confirmed_flush_lsn, 1), slot_name IS NULL OR cleave.timeline() = $3 AND stats_reset IS NULL, wal_status IS NOT DISTINCT FROM 'lost',
			cleave.timeline() <> $3, EXISTS (SELECT FROM cleave.slots WHERE name = $1 AND since > $2::pg_lsn)
				OR $4 AND to_jsonb(pg_replication_slots) -> 'synced' IS DISTINCT FROM 'true'
		FROM (SELECT) one LEFT JOIN (pg_replication_slots JOIN pg_stat_replication_slots USING (slot_name)) ON slot_name = $1`,
		slot, f.Until, f.Timeline, source.External).Scan(&behind, &gone, &spoiled, &failedOver, &younger)
	switch {
	case err != nil:
		return 0, err
	case failedOver && (gone || younger):
		f.Lost, f.Unread = fmt.Sprintf("store %s has failed over, and lost slot %s before that was read to its end", f.Source, slot), nil
	case gone:
		f.Dropped = slot
	case behind <= 0:
	case spoiled:
		f.Lost, f.Unread = fmt.Sprintf("slot %s fell further behind than store %s keeps its log", slot, f.Source), nil
	default:
		return behind, nil
	}
	f.Unread = slices.DeleteFunc(f.Unread, func(s string) bool { return s == slot })
	if db, err = poolOf(ctx, stores, f.Store); err != nil {
		return 0, err
	}
	return 0, f.save(ctx, db)
}

func (f *Feed) save(ctx context.Context, db *pgxpool.Pool) error {
	_, err := db.Exec(ctx, `UPDATE cleave.arriving_feeds SET unread = coalesce($2::text[], '{}'), dropped = nullif($3, ''), lost = nullif($4, '') WHERE slot = $1`,
		f.Slot, f.Unread, f.Dropped, f.Lost)
	return err
}

// release makes the reader's slot, unless it has been made.
func (f *Feed) release(ctx context.Context, db *pgxpool.Pool, group int) error {
	from := fmt.Sprintf(` FROM pg_get_replication_slots(), pg_lsn_pli('0/0', pg_sequence_last_value('cleave.feed_start_%d')) start
		WHERE slot_name = $1 AND $2 NOT IN (SELECT slot_name FROM pg_get_replication_slots()) AND confirmed_flush_lsn <= start AND wal_status <> 'lost'`, group)
	for _, step := range []string{`pg_replication_slot_advance($1, start)`, `pg_copy_logical_replication_slot($1, $2)`} {
		if _, err := db.Exec(ctx, `SELECT `+step+from, f.Hidden, f.Slot); err != nil {
			return err
		}
	}
	var found bool
	if err := db.QueryRow(ctx, `WITH noted AS (UPDATE cleave.feed_origins SET start = confirmed_flush_lsn FROM pg_replication_slots WHERE slot = $1 AND slot_name = $2)
		SELECT $1 IN (SELECT slot_name FROM pg_replication_slots)`, f.Slot, f.Hidden).Scan(&found); err != nil || found {
		return err
	}
	f.Lost = fmt.Sprintf("store %s has lost the slot that it kept for it, as in a failover", f.Store)
	return f.save(ctx, db)
}

// Warnings tell of the groups whose feeds a store keeps its log for, or has given up.
func Warnings(ctx context.Context, db *pgxpool.Pool) (warnings []string, err error) {
	err = db.QueryRow(ctx, `SELECT ARRAY(SELECT format($1, store, name) FROM cleave.held_feeds JOIN cleave.groups ON id = group_id, cleave.meta
		UNION SELECT format($2, source_slot, name, lost) FROM cleave.arriving_feeds JOIN cleave.groups ON id = group_id WHERE lost IS NOT NULL)`,
		"store %s keeps its log for the feeds of group %s; run `cleave feeds %2$s` after the flip, or with --forget in its place",
		"the reader of slot %s must copy the tables of group %s afresh: %s; then run `cleave feeds %2$s --forget`").Scan(&warnings)
	return warnings, err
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

// Slots names a managed store's logical slots: those that a new primary would make again, those that are read past the routers,
// and those with two_phase whose plugin cannot give a copy that flag.
func Slots(ctx context.Context, db *pgxpool.Pool) (kept, direct, twoPhase []string, err error) {
	err = db.QueryRow(ctx, `SELECT array_agg(name::text) FILTER (WHERE routed IS NOT false), array_agg(name::text) FILTER (WHERE NOT routed),
			(SELECT array_agg(slot_name::text) FROM pg_replication_slots WHERE two_phase AND plugin <> 'pgoutput' AND NOT temporary AND EXISTS (TABLE cleave.slots))
		FROM cleave.slots WHERE name <> 'cleave_keeper'`).Scan(&kept, &direct, &twoPhase)
	return kept, direct, twoPhase, err
}
