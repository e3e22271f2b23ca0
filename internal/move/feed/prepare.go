// Package feed carries publications over a flip, with no pause of the writers.
//
// Only an owner's log has each change as it was made, so a reader must go on in the new owner. Before the flip, that gets a copy of
// each publication, and a slot for each reader under a name that none knows. The take-over notes where in its log the group's own
// changes begin. The old owner stops publishing the tables before the relay writes to them. Once a reader has confirmed all
// that the old owner published, its new slot is moved to that beginning and given its name. So no reader can get ahead of itself.
package feed

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

// publication is what one publishes of a group.
type publication struct {
	Name       string
	Definition string // all that follows its name in CREATE PUBLICATION
	Owner      string // quoted
	Relations  []uint32
	Schemas    []string // of which it takes every table
}

const publicationsSQL = `
	SELECT pubname, format('FOR TABLE %s WITH (publish = %L, publish_via_partition_root = %L%s)',
		string_agg(concat('ONLY ', relation,
			(SELECT ' (' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (prattrs)),
			' WHERE (' || pg_get_expr(prqual, prrelid) || ')'), ', '),
		concat_ws(',', CASE WHEN pubinsert THEN 'insert' END, CASE WHEN pubupdate THEN 'update' END, CASE WHEN pubdelete THEN 'delete' END,
			CASE WHEN pubtruncate THEN 'truncate' END), pubviaroot::text,
		CASE WHEN to_jsonb(p) ->> 'pubgencols' = 's' THEN ', publish_generated_columns = stored' END),
		pubowner::regrole::text, array_agg(prrelid), ARRAY(SELECT nspname::text FROM cleave.listed_schemas JOIN pg_namespace n ON n.oid = schema WHERE publication = p.oid)
	FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN cleave.placements ON relation = prrelid WHERE group_id = $1 GROUP BY p.oid, p`

// slot is one of the owner's. Only while it is being read does anything show which publications it is for.
type slot struct{ Name, Command string }

const slotsSQL = `SELECT slot_name, CASE WHEN query ~ '^START_REPLICATION.*\)\s*$' THEN query ELSE '' END
	FROM pg_replication_slots LEFT JOIN pg_stat_activity ON pid = active_pid WHERE database = current_database() AND plugin = 'pgoutput' AND NOT slot_name ^@ 'cleave_'`

func (s slot) mayRead(p publication) bool {
	_, names, found := strings.Cut(s.Command, "publication_names")
	return !found || strings.ContainsAny(p.Name, `'"`) || regexp.MustCompile(`(?i)['", ]`+regexp.QuoteMeta(p.Name)+`['", ]`).MatchString(names)
}

var carried = regexp.MustCompile(`_g\d+e\d+$`)

// successor names a publication or a slot in the next owner.
func successor(name, suffix string) (string, error) {
	const longest = 63
	if next := carried.ReplaceAllString(name, "") + suffix; len(next) <= longest {
		return next, nil
	}
	return "", fmt.Errorf("the name %s is too long to take the ending %s", name, suffix)
}

// Prepare readies the next flip of a group. It may be repeated, and does nothing if the group is in that store.
func Prepare(ctx context.Context, stores *store.Set, name, to string) error {
	g, place, err := locate(ctx, stores, name)
	if err != nil || place.Peer != to {
		return err
	}
	source, err := withSlots(ctx, place.Store)
	if err != nil {
		return err
	}
	if waiting, err := arriving(ctx, source, g.ID); err != nil || len(waiting) > 0 {
		return orElse(err, "the feeds of its last flip are still waiting; run `cleave feeds %s`", name)
	}
	err = fence.Gently(ctx, source, "list the tables of published schemas", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.list_schemas_of($1)`, g.ID)
		return err
	})
	if err != nil {
		return err
	}
	rows, _ := source.Query(ctx, publicationsSQL, g.ID)
	publications, err := pgx.CollectRows(rows, pgx.RowToStructByPos[publication])
	if err != nil || len(publications) == 0 {
		return err
	}
	rows, _ = source.Query(ctx, slotsSQL)
	slots, err := pgx.CollectRows(rows, pgx.RowToStructByPos[slot])
	if err != nil {
		return err
	}
	target, err := poolOf(ctx, stores, to)
	if err != nil {
		return err
	}
	err = pgx.BeginFunc(ctx, target, func(tx pgx.Tx) error { return publish(ctx, tx, g.ID, place.Store.Name, publications, slots) })
	if err == nil { // a slot cannot be made in a transaction that has written
		_, err = target.Exec(ctx, `SELECT pg_create_logical_replication_slot(`+hiddenSlot+`, 'pgoutput') FROM cleave.arriving_feeds
			WHERE group_id = $1 AND `+hiddenSlot+` NOT IN (SELECT slot_name FROM pg_replication_slots)`, g.ID)
	}
	if err == nil {
		_, err = poolOf(ctx, stores, to)
	}
	if err != nil {
		return fmt.Errorf("store %s cannot take the feeds: %w", to, err)
	}
	for _, p := range publications {
		if _, err := source.Exec(ctx, `INSERT INTO cleave.leaving_feeds SELECT $1, $2, unnest($3::oid[]) ON CONFLICT DO NOTHING`, g.ID, p.Name, p.Relations); err != nil {
			return err
		}
	}
	return nil
}

func publish(ctx context.Context, tx pgx.Tx, id int, source string, publications []publication, slots []slot) error {
	var suffix, level string
	err := tx.QueryRow(ctx, `SELECT format('_g%se%s', group_id, epoch + 1), current_setting('wal_level') FROM cleave.authority WHERE group_id = $1 AND state = 'follower'`, id).
		Scan(&suffix, &level)
	if err != nil || level != "logical" {
		return orElse(err, "it needs wal_level = logical")
	}
	var batch pgx.Batch
	const ownDDL = `SELECT cleave.run_own_ddl($1)`
	batch.Queue(ownDDL, fmt.Sprintf(`CREATE SEQUENCE IF NOT EXISTS cleave.feed_start_%d`, id))
	reads := map[string][]string{}
	for _, p := range publications {
		next, err := successor(p.Name, suffix)
		if err != nil {
			return err
		}
		batch.Queue(ownDDL, fmt.Sprintf(`DROP PUBLICATION IF EXISTS %s; CREATE PUBLICATION %[1]s %s; ALTER PUBLICATION %[1]s OWNER TO %[3]s`,
			pgx.Identifier{next}.Sanitize(), p.Definition, p.Owner))
		batch.Queue(`INSERT INTO cleave.listed_schemas SELECT p.oid, n.oid, $3, '{}',
				ARRAY(SELECT prrelid FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid WHERE prpubid = p.oid AND relnamespace = n.oid)
			FROM pg_publication p, pg_namespace n WHERE pubname = $1 AND nspname = ANY ($2)`, next, p.Schemas, id)
		for _, s := range slices.DeleteFunc(slices.Clone(slots), func(s slot) bool { return !s.mayRead(p) }) {
			reads[s.Name] = append(reads[s.Name], next)
		}
	}
	for name, list := range reads {
		next, err := successor(name, suffix)
		if err != nil {
			return err
		}
		batch.Queue(`INSERT INTO cleave.arriving_feeds VALUES ($1, $2, $3, $4, $5) ON CONFLICT (slot) DO UPDATE SET publications = $3`, next, id, list, source, name)
	}
	return tx.SendBatch(ctx, &batch).Close()
}

// Forget undoes a Prepare that no flip has followed.
func Forget(ctx context.Context, stores *store.Set, name string) error {
	g, place, err := locate(ctx, stores, name)
	if err != nil {
		return err
	}
	source, err := place.Store.Pool(ctx)
	if err != nil {
		return err
	}
	var open bool
	err = source.QueryRow(ctx, `WITH open AS (SELECT FROM cleave.authority WHERE group_id = $1 AND state = 'owner' FOR SHARE),
		gone AS (DELETE FROM cleave.leaving_feeds USING open WHERE group_id = $1) SELECT EXISTS (TABLE open)`, g.ID).Scan(&open)
	if err != nil || !open {
		return orElse(err, "group %s is flipping", name)
	}
	used, err := stores.InUse(ctx)
	for _, s := range used {
		if err == nil && s != place.Store {
			err = discard(ctx, s, g)
		}
	}
	return err
}

func discard(ctx context.Context, s *store.Store, g group.Group) error {
	grant, err := s.AwaitBriefly(ctx)
	if err != nil {
		return err
	}
	var batch pgx.Batch
	batch.Queue(`SELECT cleave.run_own_ddl(format('DROP PUBLICATION %I', pubname)) FROM pg_publication, cleave.authority
		WHERE group_id = $1 AND state = 'follower' AND pubname ~ format('_g%se%s$', group_id, epoch + 1)`, g.ID)
	queueTidying(&batch, g.ID)
	return grant.Pool.SendBatch(ctx, &batch).Close()
}
