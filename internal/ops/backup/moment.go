package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/crashpoint"
	"cleave/internal/commit/barrier"
	"cleave/internal/commit/cut"
	"cleave/internal/commit/xact"
	"cleave/internal/move/seed"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
	"cleave/internal/store/indexstep"
)

var errFlipped = errors.New("a group flipped at the moment of the backup; run it again")

// relationsSQL lists the tables and sequences, with the epoch at which the store has each one's latest content. The hash of an
// enum is that of its OID, so under a table that is partitioned by hash, rows are loaded through the root.
const relationsSQL = `
	SELECT relation::oid, relation::text, kind::text,
		CASE WHEN p.group_id = 0 AND NOT guarded THEN 0 WHEN state <> 'follower' THEN epoch ELSE -1 END,
		(SELECT coalesce('(' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')', '')
			FROM pg_attribute WHERE attrelid = relation AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		CASE WHEN EXISTS (SELECT FROM pg_partition_ancestors(relation) JOIN pg_partitioned_table ON partrelid = relid WHERE partstrat = 'h')
			THEN pg_partition_root(relation) ELSE relation END::text
	FROM cleave.placements p LEFT JOIN cleave.authority USING (group_id) WHERE kind <> 'm' ORDER BY 2`

// settingsSQL makes names qualified, and values read back the same under any settings. Not every text of a database can be
// converted, so a backup has the first store's encoding, $1.
const settingsSQL = `SELECT set_config(name, value, false) FROM (VALUES ('search_path', ''), ('client_encoding', $1), ('DateStyle', 'ISO'),
	('IntervalStyle', 'postgres'), ('extra_float_digits', '3'), ('row_security', 'off'), ('cleave.relay', 'on')) s (name, value)`

// The kinds of relation that have content, as pg_class names them.
const (
	table    = "r"
	sequence = "S"
)

type relation struct {
	OID     uint32
	Name    string
	Kind    string
	Epoch   int64 // negative in a placeholder
	Columns string
	Target  string // the table that its rows are loaded into

	owner *source
	value string // a sequence's, as the arguments of setval
}

// A source is one store's transaction.
type source struct {
	store *store.Store
	grant *store.Grant
	conn  *pgx.Conn
	begin string // its locks keep out TRUNCATE, which an older snapshot would not survive
	cut   bool   // it has taken a snapshot
}

// A moment is a snapshot of every seeded store, on one cut. The first store comes first.
type moment []*source

func connect(ctx context.Context, stores *store.Set) (m moment, err error) {
	used, err := stores.InUse(ctx)
	if err != nil {
		return nil, err
	}
	for _, s := range used {
		if _, err := s.AwaitBriefly(ctx); err != nil {
			return m, err
		}
		src := &source{store: s}
		if src.grant, err = s.Refresh(ctx); err != nil {
			return m, err
		}
		if err := stores.RequireWhole(src.grant.State); err != nil {
			return m, err
		}
		if !src.grant.State.Seeded {
			continue
		}
		if src.conn, err = src.grant.Connect(ctx); err != nil {
			return m, err
		}
		m = append(m, src)
		if _, err := src.conn.Exec(ctx, settingsSQL, m.encoding()); err != nil {
			return m, err
		}
		err = src.conn.QueryRow(ctx, `SELECT format('BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = %L; %s; SET LOCAL lock_timeout = 0', $1::text,
			'LOCK ' || string_agg('ONLY ' || relation::text, ', ') || ' IN ACCESS SHARE MODE') FROM cleave.placements WHERE kind = 'r'`, seed.TablePatience).Scan(&src.begin)
		if err != nil {
			return m, err
		}
	}
	return m, nil
}

// unlock gives the tables up, and keeps the snapshot. It is for a source whose rows have been read.
func (src *source) unlock(ctx context.Context) error {
	var snapshot string
	locking := src.conn
	if err := locking.QueryRow(ctx, `SELECT pg_export_snapshot()`).Scan(&snapshot); err != nil {
		return err
	}
	conn, err := src.grant.Connect(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = locking.Close(ctx) }()
	src.conn = conn
	if _, err := conn.Exec(ctx, settingsSQL, locking.PgConn().ParameterStatus("client_encoding")); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "+literal.Text(snapshot)+"; SET LOCAL lock_timeout = '10s'")
	return err
}

func (m moment) encoding() string { return m[0].conn.PgConn().ParameterStatus("server_encoding") }

func (m moment) close(ctx context.Context) {
	for _, src := range m {
		_ = src.conn.Close(ctx)
	}
}

func (m moment) each(work func(*source) error) error {
	var all errgroup.Group
	for _, src := range m {
		all.Go(func() error {
			if err := work(src); err != nil {
				return fmt.Errorf("store %s: %w", src.store.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// takeAlike takes the snapshots of stores whose schemas agree. The comparison has connections of its own, which would queue behind
// whoever waits for the backup's locks. So it comes first, and is repeated only if a direct client has run DDL since.
func (m moment) takeAlike(ctx context.Context, stores *store.Set) error {
	var seeded []*store.Store
	for _, src := range m {
		seeded = append(seeded, src.store)
	}
	if err := indexstep.FollowOwners(ctx, seeded); err != nil { // the script has the indexes that are valid in the first store
		return seed.StartOverIfLocked(err)
	}
	before, err := m.versions(ctx)
	if err != nil {
		return err
	}
	if err := m.requireAlike(ctx, stores); err != nil {
		return err
	}
	if err := m.take(ctx, stores); err != nil {
		return err
	}
	if after, err := m.versions(ctx); err != nil || slices.Equal(before, after) {
		return err
	}
	return m.requireAlike(ctx, stores)
}

// versionSQL changes with a direct client's DDL. In a split database the catalog's version also rises without any.
const versionSQL = `SELECT concat((SELECT version FROM cleave.catalog WHERE NOT cleave.is_split()), ' ', count(*), ' ', extract(epoch FROM max(at))) FROM cleave.strays`

func (m moment) versions(ctx context.Context) (_ []string, err error) {
	versions := make([]string, len(m))
	for i, src := range m {
		err = errors.Join(err, src.conn.QueryRow(ctx, versionSQL).Scan(&versions[i]))
	}
	return versions, err
}

func (m moment) requireAlike(ctx context.Context, stores *store.Set) error {
	for _, src := range m[1:] {
		if err := seed.RequireFirstDescribes(ctx, stores, src.store); err != nil {
			return fmt.Errorf("a backup would lack rows or not restore, because %w", err)
		}
	}
	return nil
}

// take takes the snapshots. The tables are locked first, so that the cut does not wait for that.
func (m moment) take(ctx context.Context, stores *store.Set) error {
	var everything []xact.Table
	for _, src := range m {
		everything = append(everything, xact.Table{Store: src.store, Name: store.AllTables})
	}
	if err := m.each(func(src *source) error { return src.beginAnew(ctx) }); err != nil {
		return err
	}
	err := cut.New(stores, barrier.New(stores)).Do(ctx, everything, func(ctx context.Context) error {
		return m.each(func(src *source) error { return src.takeSnapshot(ctx) })
	})
	if err != nil {
		return err
	}
	crashpoint.Hit("backup/cut")
	return m.each(func(src *source) error { return src.store.Vouch(ctx, src.grant) })
}

func (src *source) beginAnew(ctx context.Context) error {
	_, err := src.conn.Exec(ctx, "BEGIN; ROLLBACK; "+src.begin)
	return seed.StartOverIfLocked(err)
}

func (src *source) takeSnapshot(ctx context.Context) error {
	if src.cut { // that failed
		if err := src.beginAnew(ctx); err != nil {
			return err
		}
	}
	src.cut = true
	_, err := src.conn.Exec(ctx, `SELECT`)
	return err
}

// relations returns each table and sequence with its owner. In mid-flip two stores have it, and the later epoch counts.
func (m moment) relations(ctx context.Context) ([]*relation, error) {
	var all []*relation
	byName := map[string]*relation{}
	for _, src := range m {
		rows, _ := src.conn.Query(ctx, relationsSQL)
		here, err := pgx.CollectRows(rows, pgx.RowToAddrOfStructByPos[relation])
		if err != nil {
			return nil, err
		}
		for _, r := range here {
			r.owner = src
			if known := byName[r.Name]; src == m[0] {
				all, byName[r.Name] = append(all, r), r
			} else if known != nil && r.Epoch > known.Epoch {
				*known = *r
			}
		}
	}
	for _, r := range all {
		if r.Epoch < 0 {
			return nil, errFlipped
		}
		if r.Kind == sequence {
			if err := r.readValue(ctx); err != nil {
				return nil, err
			}
		}
	}
	return all, nil
}

// readValue reads a sequence. No snapshot covers one, and a flip uses up the old store's, so the store must have held
// it from the snapshot until after the read. A hand-over may have done so behind the fence.
func (r *relation) readValue(ctx context.Context) error {
	if err := r.owner.conn.QueryRow(ctx, `SELECT format('%s, %L', last_value, is_called) FROM `+r.Name).Scan(&r.value); err != nil {
		return err
	}
	var held bool
	err := r.owner.grant.Pool.QueryRow(ctx, `
		SELECT coalesce(state <> 'follower' AND epoch = $2 AND cleave.epoch(group_id) <> 0
			AND (cleave.epoch(group_id) = $2 OR split_part($3, ',', 1)::bigint <> CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END), $2 = 0)
		FROM cleave.placements JOIN pg_sequence ON seqrelid = relation LEFT JOIN cleave.authority USING (group_id) WHERE relation = $1::oid`, r.OID, r.Epoch, r.value).Scan(&held)
	if err == nil && !held {
		err = errFlipped
	}
	return err
}

func (r *relation) setval() string {
	return fmt.Sprintf("SELECT pg_catalog.setval(%s, %s);\n", literal.Text(r.Name), r.value)
}
