// Package feed carries publications over a flip, with no pause of the writers.
//
// Only an owner's log has each change as it was made, so a reader must go on in the new owner. Before each attempt at the flip, that gets
// a copy of each publication, and a slot under a name that no reader knows. The attempt backs off if the publications behind its fence
// are not those. The take-over notes where in its log the group's own changes begin. The old owner stops publishing the tables before the
// relay writes to them, and lists its slots at that moment. Once a reader has confirmed all that the old owner published, it gets a copy
// of the new slot, moved to that beginning. So no reader can get ahead of itself.
package feed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

func refusal(format string, args ...any) error { return &RefusalError{fmt.Sprintf(format, args...)} }

// RefusalError says why feeds cannot be carried until someone acts.
type RefusalError struct{ reason string }

func (e *RefusalError) Error() string { return e.reason }

var errOvertaken = errors.New("the group's publications or slots have changed")

// Turn is the right to ready a group's feeds for its next flip. Each voids the one before, whose holder may only be paused.
type Turn struct {
	group  int
	owner  string
	source *pgxpool.Pool
	rank   []int64 // the group's epoch, and the owner's count of turns
	digest string
}

// Begin takes a turn in a group's owner. No flip passes its fence until the turn has ended.
func Begin(ctx context.Context, owner *store.Store, group int) (t *Turn, err error) {
	t = &Turn{group: group, owner: owner.Name}
	if t.source, err = owner.Pool(ctx); err != nil {
		return nil, err
	}
	err = t.source.QueryRow(ctx, `SELECT cleave.take_feed_turn($1), cleave.feeds_digest($1)`, group).Scan(&t.rank, &t.digest)
	if err != nil || t.rank == nil {
		return nil, orElse(err, "the group is flipping")
	}
	return t, nil
}

// End lets a flip go ahead, for as long as the feeds are as the turn found them.
func (t *Turn) End(ctx context.Context) error {
	_, err := t.source.Exec(ctx, `UPDATE cleave.feed_turns SET digest = $3 WHERE group_id = $1 AND turn = $2`, t.group, t.rank[1], t.digest)
	return err
}

// Confirm fails unless the owner's feeds are as the last turn found them. Behind the fence, its publications stay so.
func Confirm(ctx context.Context, owner *store.Store, group int) error {
	db, err := owner.Pool(ctx)
	if err != nil {
		return err
	}
	var same bool
	if err = db.QueryRow(ctx, `SELECT cleave.feeds_are_ready($1)`, group).Scan(&same); err == nil && !same {
		return errOvertaken
	}
	return err
}

// Carry gives the follower the group's publications.
func (t *Turn) Carry(ctx context.Context, to *store.Store, name string) error {
	var waiting bool
	err := t.source.QueryRow(ctx, `SELECT $1 IN (SELECT group_id FROM cleave.held_feeds)`, t.group).Scan(&waiting)
	if err != nil {
		return err
	} else if waiting {
		return refusal("the feeds of its last flip are still waiting; run `cleave feeds %s`", name)
	}
	var publications []publication
	err = fence.Gently(ctx, t.source, "list the tables of published schemas", func(tx pgx.Tx) (err error) {
		publications, err = t.list(ctx, tx)
		return err
	})
	if err != nil {
		return err
	}
	if len(publications) == 0 {
		return t.Forget(ctx, to)
	}
	var slots, commands []string
	var unused string // a subscription that is made after the flip would list none of the tables, and skip their changes
	err = t.source.QueryRow(ctx, `SELECT array_agg(slot::text), array_agg(command), (SELECT coalesce(min(slot::text), '') FROM cleave.feed_origins JOIN pg_replication_slots ON slot_name = slot
		WHERE confirmed_flush_lsn <= start AND NOT active AND wal_status <> 'lost' AND slot ~ format('_g%se\d+$', $1::int))
		FROM cleave.feed_readers`, t.group).Scan(&slots, &commands, &unused) // after the digest
	if err != nil || unused != "" {
		return orElse(err, "waiting for the reader of slot %s to begin, after the last flip; drop the slot if it has none", unused)
	}
	for i, slot := range slots {
		if firstCopy.MatchString(slot) {
			return fmt.Errorf("waiting for a subscriber's first copy; drop slot %s if none is under way", slot)
		}
		for _, p := range publications {
			if parseCommand(commands[i]).hides(p.Name) {
				return refusal("the command that reads slot %s is too long to show whether it takes publication %s; raise track_activity_query_size in store %s, "+
					"or stop the reader until the flip waits for it, to have it given every publication", slot, p.Name, t.owner)
			}
		}
	}
	target, err := withSlots(ctx, to)
	if err == nil {
		err = t.replace(ctx, target, publications, slots)
	}
	if err == nil {
		err = t.makeSlot(ctx, target)
	}
	if err == nil {
		_, err = withSlots(ctx, to)
	}
	if err != nil {
		return fmt.Errorf("store %s cannot take the feeds: %w", to.Name, err)
	}
	return nil
}

// list returns what the owner publishes of the group, and has that end at the flip.
func (t *Turn) list(ctx context.Context, tx pgx.Tx) ([]publication, error) {
	if tag, err := tx.Exec(ctx, `SELECT cleave.list_schemas_of($1), cleave.fill_publications() FROM cleave.feed_turns WHERE group_id = $1 AND turn = $2 FOR SHARE`, t.group, t.rank[1]); err != nil {
		return nil, err
	} else if tag.RowsAffected() == 0 {
		return nil, errOvertaken
	}
	if err := tx.QueryRow(ctx, `SELECT cleave.feeds_digest($1)`, t.group).Scan(&t.digest); err != nil {
		return nil, err
	}
	rows, _ := tx.Query(ctx, publicationsSQL, t.group)
	publications, err := pgx.CollectRows(rows, pgx.RowToStructByPos[publication])
	for _, p := range publications {
		if err == nil {
			_, err = tx.Exec(ctx, `INSERT INTO cleave.leaving_feeds SELECT $1, $2, unnest($3::oid[])`, t.group, p.Name, p.Relations)
		}
	}
	return publications, err
}

// Forget takes from a follower what an earlier turn gave it.
func (t *Turn) Forget(ctx context.Context, follower *store.Store) error {
	grant, err := follower.AwaitBriefly(ctx)
	if err != nil {
		return err
	}
	return t.replace(ctx, grant.Pool, nil, nil)
}

// replace leaves a follower with copies of these publications. A slot must be younger than its publications, so if they change it goes too.
func (t *Turn) replace(ctx context.Context, target *pgxpool.Pool, publications []publication, slots []string) error {
	plan, err := json.Marshal(map[string]any{t.owner: publications})
	if err != nil {
		return err
	}
	var batch pgx.Batch // one transaction, in which a paused caller holds no lock
	batch.Queue(`SELECT cleave.admit_feed_turn($1, $2)`, t.group, t.rank)
	var same bool
	var suffix, level string
	err = target.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cleave.feed_carries WHERE group_id = $1 AND plan = $2),
		format('_g%se%s', $1::int, cleave.next_feed_number($1, $2 || $3)), current_setting('wal_level')`, t.group, string(plan), fmt.Sprintf("%q", slots)).Scan(&same, &suffix, &level)
	switch {
	case err != nil:
		return err
	case len(publications) > 0 && level != "logical":
		return refusal("it needs wal_level = logical")
	case !same:
		batch.Queue(`SELECT cleave.discard_feeds($1)`, t.group)
	}
	if len(publications) > 0 && !same {
		batch.Queue(`UPDATE cleave.feed_carries SET (plan, source, suffix) = ($2, $3, $4) WHERE group_id = $1`, t.group, string(plan), t.owner, suffix)
		err = t.publish(&batch, publications, suffix)
	}
	for _, slot := range slots {
		if err == nil {
			_, err = successor(slot, suffix)
		}
	}
	if err != nil {
		return err
	}
	batch.Queue(`SELECT EXISTS (SELECT FROM cleave.feed_carries WHERE group_id = $1 AND plan = $2)`, t.group, string(plan)).
		QueryRow(func(row pgx.Row) error { return row.Scan(&same) })
	if err = target.SendBatch(ctx, &batch).Close(); err == nil && len(publications) > 0 && !same {
		return errOvertaken // an earlier turn came between
	}
	return err
}

func (t *Turn) publish(batch *pgx.Batch, publications []publication, suffix string) error {
	const ownDDL = `SELECT cleave.hush_capture(true), cleave.run_own_ddl($1), cleave.hush_capture(false)`
	batch.Queue(`SELECT cleave.run_own_ddl($1)`, fmt.Sprintf(`CREATE SEQUENCE cleave.feed_start_%d`, t.group))
	taken := map[string]bool{}
	for _, p := range publications {
		next, err := successor(p.Name, suffix)
		for n := 2; err == nil && taken[next]; n++ {
			next, err = successor(p.Name, fmt.Sprint("_", n, suffix))
		}
		if err != nil {
			return err
		}
		taken[next] = true
		making, opening := p.ddl(next)
		batch.Queue(ownDDL, making)
		batch.Queue(`INSERT INTO cleave.arriving_publications VALUES ($1, $2, $3, $4)`, next, t.group, p.Name, opening)
		batch.Queue(`INSERT INTO cleave.listed_schemas SELECT p.oid, schema, $3, '{}',
				ARRAY(SELECT prrelid FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid AND schema IN (relnamespace, 0)), $4
			FROM pg_publication p, unnest(CASE WHEN '' = ANY ($2::text[]) THEN '{0}' ELSE ARRAY(SELECT oid FROM pg_namespace WHERE nspname = ANY ($2)) END) schema
			WHERE pubname = $1`, next, p.Schemas, t.group, p.Family)
	}
	return nil
}

// makeSlot waits for the target's open transactions. Its statement must scan no table, since decoding a change of the catalog would take the scan's buffer.
func (t *Turn) makeSlot(ctx context.Context, target *pgxpool.Pool) error {
	_, err := target.Exec(ctx, `SELECT pg_create_logical_replication_slot($1, 'pgoutput')
		WHERE NOT EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = $1 AND confirmed_flush_lsn IS NOT NULL)`, hiddenSlot(t.group))
	if code := sqlstate.Of(err); code == "42710" { // duplicate_object
		return errors.New("an earlier attempt is still making its slot")
	} else if code == "53400" { // configuration_limit_exceeded
		return refusal("it needs a higher max_replication_slots")
	}
	return err
}

// Forget undoes a Carry that no flip has followed, and ends the report of feeds that are lost.
func Forget(ctx context.Context, stores *store.Set, name string) error {
	g, place, err := locate(ctx, stores, name)
	if err != nil {
		return err
	}
	t, err := Begin(ctx, place.Store, g.ID)
	if err != nil {
		return err
	}
	if _, err := t.source.Exec(ctx, `DELETE FROM cleave.arriving_feeds WHERE group_id = $1 AND lost IS NOT NULL`, g.ID); err != nil {
		return err
	}
	used, err := stores.InUse(ctx)
	for _, s := range used {
		if err == nil && s != place.Store {
			err = t.Forget(ctx, s)
		}
	}
	return err
}
