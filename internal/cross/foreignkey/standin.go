package foreignkey

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/crashpoint"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/store/group"
)

// listed is a row of the first store's list of stand-ins.
type listed struct {
	ID                      int
	Name, Child, Parent     string
	Since, Claim            int64
	ChildGroup, ParentGroup int
}

func (k listed) String() string { return fmt.Sprintf("foreign key %q of %s", k.Name, k.Child) }

// StandIn hands to the routers every foreign key that has exactly one end in the group, and gives the two stores of
// its move all the stand-ins that they lack. Any other store has them, or has only shells of their tables.
// It is safe to repeat, and to interrupt.
func StandIn(ctx context.Context, stores *store.Set, id int) error {
	first, err := stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	err = fence.Gently(ctx, first, "list foreign keys", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.list_stand_ins($1)`, id)
		return err
	})
	if err != nil {
		return fmt.Errorf("list foreign keys: %w", err)
	}
	crashpoint.Hit("keys/listed")
	keys, err := list(ctx, first)
	if err != nil || len(keys) == 0 {
		return err
	}
	pair, err := pairOf(ctx, stores, id)
	if err != nil {
		return err
	}
	announce := sync.OnceValue(func() error { return stores.First().Announce(ctx) })
	return eachSeeded(ctx, pair, func(s *store.Store, db *pgxpool.Pool) error { return install(ctx, s, db, keys, id, announce) })
}

// pairOf returns the two stores of a group's move.
func pairOf(ctx context.Context, stores *store.Set, id int) ([]*store.Store, error) {
	place, err := group.Locate(ctx, stores, group.Group{ID: id, Name: strconv.Itoa(id)})
	if err != nil {
		return nil, err
	}
	if place.Peer == "" {
		return nil, fmt.Errorf("group %d has no move under way", id)
	}
	peer, err := stores.Get(place.Peer)
	return []*store.Store{place.Store, peer}, err
}

func install(ctx context.Context, s *store.Store, db *pgxpool.Pool, keys []listed, id int, announce func() error) error {
	// The lock waits for a restore that is under way.
	rows, _ := db.Query(ctx, `SELECT id FROM cleave.stand_ins WHERE installed FOR SHARE`)
	installed, err := pgx.CollectRows(rows, pgx.RowTo[int])
	if err != nil {
		return err
	}
	for _, k := range keys {
		if slices.Contains(installed, k.ID) {
			continue
		}
		if err := announce(); err != nil {
			return err
		}
		done, err := swap(ctx, db, "stand_in", k)
		if err != nil {
			return err
		}
		if !done && (k.ChildGroup == id || k.ParentGroup == id) {
			return fmt.Errorf("%s needs no stand-in, because store %s has no move under way for it", k, s.Name)
		}
		crashpoint.Hit("keys/installed")
	}
	return nil
}

// Restore gives back to PostgreSQL the foreign keys whose ends are in one store, with no move under way.
// It is safe to repeat, and to interrupt.
func Restore(ctx context.Context, stores *store.Set) error {
	first, err := stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	keys, err := list(ctx, first)
	if err != nil || len(keys) == 0 {
		return err
	}
	places := group.Places(ctx, stores)
	places[0] = group.Place{Store: stores.First()}
	for _, k := range keys {
		// A key that plainly stays apart must not make this wait for every store.
		child, parent := places[k.ChildGroup], places[k.ParentGroup]
		if child.Store != parent.Store || child.Peer != "" || parent.Peer != "" {
			continue
		}
		if err := restore(ctx, stores, k); err != nil {
			return err
		}
	}
	return nil
}

func restore(ctx context.Context, stores *store.Set, k listed) error {
	together := true
	err := eachSeeded(ctx, stores.All(), func(_ *store.Store, db *pgxpool.Pool) error {
		var ends *int
		err := db.QueryRow(ctx, `SELECT cleave.key_ends_at_rest($1)`, []int{k.ChildGroup, k.ParentGroup}).Scan(&ends)
		together = together && ends != nil && *ends != 1
		return err
	})
	if err != nil {
		return err
	}
	return eachSeeded(ctx, stores.All(), func(_ *store.Store, db *pgxpool.Pool) (err error) {
		if together {
			together, err = swap(ctx, db, "restore_key", k)
			crashpoint.Hit("keys/restored")
		}
		return err
	})
}

func list(ctx context.Context, first fence.DB) ([]listed, error) {
	rows, _ := first.Query(ctx, `
		SELECT id, name, (pg_identify_object('pg_class'::regclass, child, 0)).identity,
			(pg_identify_object('pg_class'::regclass, parent, 0)).identity, since, claim, child_group, parent_group
		FROM cleave.stand_ins JOIN cleave.foreign_keys USING (child, name) ORDER BY id`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[listed])
}

// eachSeeded goes backwards, so that the first store's list outlives every stand-in.
func eachSeeded(ctx context.Context, stores []*store.Store, visit func(*store.Store, *pgxpool.Pool) error) error {
	for _, s := range slices.Backward(stores) {
		g, err := s.Refresh(ctx)
		if err == nil && g.State.Seeded {
			if err = visit(s, g.Pool); err == nil {
				err = g.Durably(ctx, func(conn *pgx.Conn) error { return store.Sync(ctx, conn) })
			}
		}
		if err != nil {
			return fmt.Errorf("foreign keys in store %s: %w", s.Name, err)
		}
	}
	return nil
}

// swap calls cleave.stand_in or cleave.restore_key. Busy writers may take the two tables in either order, so it tries both.
func swap(ctx context.Context, db *pgxpool.Pool, function string, k listed) (done bool, err error) {
	tables := []string{k.Child, k.Parent}
	err = fence.Gently(ctx, db, "change "+k.String(), func(tx pgx.Tx) error {
		slices.Reverse(tables)
		return tx.QueryRow(ctx, `SELECT cleave.`+function+`(($1, $2::text, $3, $4, $5, true, NULL, NULL), $6::text[]::regclass[], $7)`,
			k.ID, k.Child, k.Name, k.Since, k.Claim, tables, []int{k.ChildGroup, k.ParentGroup}).Scan(&done)
	})
	if err != nil {
		return false, fmt.Errorf("%s: %w", k, err)
	}
	return done, nil
}
