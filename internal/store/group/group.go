// Package group declares groups of tables, and finds out which store owns one.
package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// Group is a set of tables and sequences that always live in one store.
type Group struct {
	ID        int      `json:"id"`
	Name      string   `json:"name"`
	Owner     string   `json:"owner"`
	Role      string   `json:"role"`   // if set, its members may move the group, and only they and superusers may change its schema
	Tables    []string `json:"tables"` // qualified and quoted; partitions are left out
	Sequences []string `json:"sequences"`
	Views     []string `json:"-"` // the materialized ones that have joined it by themselves
}

// ErrNotFound reports a name that no group has.
var ErrNotFound = errors.New("no such group; `cleave group list` shows them")

// List returns the groups that a store knows, by name. The first store knows them all.
func List(ctx context.Context, db fence.DB) ([]Group, error) {
	rows, _ := db.Query(ctx, `
		SELECT g.id, g.name, g.owner, g.role,
			coalesce(array_agg(r.name ORDER BY r.name) FILTER (WHERE c.relkind NOT IN ('S', 'm')), '{}'),
			coalesce(array_agg(r.name ORDER BY r.name) FILTER (WHERE c.relkind = 'S'), '{}'),
			array_agg(r.name ORDER BY r.name) FILTER (WHERE c.relkind = 'm')
		FROM cleave.groups g
		LEFT JOIN cleave.members m ON m.group_id = g.id
		LEFT JOIN pg_class c ON c.oid = m.relation,
		LATERAL (SELECT c.relnamespace::regnamespace || '.' || quote_ident(c.relname)) r (name)
		GROUP BY g.id ORDER BY g.name`)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Group])
}

// Get returns one group as the first store defines it.
func Get(ctx context.Context, stores *store.Set, name string) (Group, error) {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return Group{}, err
	}
	return GetFrom(ctx, db, name)
}

// GetFrom returns one group as any store has it.
func GetFrom(ctx context.Context, db fence.DB, name string) (Group, error) {
	groups, err := List(ctx, db)
	if err != nil {
		return Group{}, err
	}
	if i := slices.IndexFunc(groups, func(g Group) bool { return g.Name == name }); i >= 0 {
		return groups[i], nil
	}
	return Group{}, fmt.Errorf("%s: %w", name, ErrNotFound)
}

// Admit fails unless the role is a member of the group's role, or a superuser.
func Admit(ctx context.Context, stores *store.Set, name, role string) error {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	g, err := GetFrom(ctx, db, name)
	if err != nil {
		return err
	}
	var member bool
	err = db.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_roles caller LEFT JOIN pg_roles team ON team.rolname = $2
		WHERE caller.rolname = $1 AND (caller.rolsuper OR pg_has_role(caller.oid, team.oid, 'MEMBER')))`, role, g.Role).Scan(&member)
	switch {
	case err != nil || member:
		return err
	case g.Role == "":
		return fmt.Errorf("group %s has no role, so only an administrator may do this", name)
	}
	return fmt.Errorf("group %s belongs to %s; only members of role %s and administrators may do this", name, g.Owner, g.Role)
}

// Mirror copies a group's definition into a seeded store, which gets an empty placeholder of it if it had no record.
func Mirror(ctx context.Context, db *pgxpool.Pool, g Group) error {
	return fence.Gently(ctx, db, "declare "+g.Name, func(tx pgx.Tx) error { return g.define(ctx, tx, false) })
}

// define gives a store other than the first a group's definition. If it has no record of the group, it starts one.
func (g Group) define(ctx context.Context, tx pgx.Tx, owned bool) error {
	// A declaration that was cut short may have left the name with an id that the first store never used.
	if _, err := tx.Exec(ctx, `UPDATE cleave.groups SET name = concat(name, ' ', id) WHERE name = $1 AND id <> $2`, g.Name, g.ID); err != nil {
		return err
	}
	if err := g.save(ctx, tx); err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, `DELETE FROM cleave.members USING pg_class WHERE oid = relation AND group_id = $1 AND relkind = 'm'
		AND NOT (cleave.owns($1) OR cleave.is_paired($1))`, g.ID); err != nil { // those of an earlier move may have left since
		return err
	}
	if err := g.setMembers(ctx, tx); sqlstate.Of(err) == sqlstate.UndefinedTable {
		return fmt.Errorf("%w; it was made without a router, so make it in every store and run `cleave reconcile`", err)
	} else if err != nil {
		return err
	}
	return fence.Enrol(ctx, tx, g.ID, owned)
}

func (g Group) save(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, `INSERT INTO cleave.groups (id, name, owner, role) OVERRIDING SYSTEM VALUE VALUES ($1, $2, $3, $4)
		ON CONFLICT (id) DO UPDATE SET owner = excluded.owner, role = excluded.role`, g.ID, g.Name, g.Owner, g.Role)
	return err
}

// setMembers leaves the group its materialized views, whose rows are in its store.
func (g Group) setMembers(ctx context.Context, tx pgx.Tx) error {
	_, err := tx.Exec(ctx, `SELECT cleave.set_members($1, $2::text[]::regclass[] || ARRAY(
		SELECT relation FROM cleave.members JOIN pg_class ON oid = relation WHERE group_id = $1 AND relkind = 'm'))`, g.ID, slices.Concat(g.members(), g.Views))
	return err
}

func (g Group) members() []string { return slices.Concat(g.Tables, g.Sequences) }

// Place is the store that owns a group, or is handing it over, with its record of the group.
type Place struct {
	Store *store.Store
	store.Authority
}

// surveyPatience is how long a store that does not answer delays the search for an owner.
const surveyPatience = 3 * time.Second

// Places asks every store which groups it owns. A group whose owner does not answer is left out.
func Places(ctx context.Context, stores *store.Set) map[int]Place {
	ctx, cancel := context.WithTimeout(ctx, surveyPatience)
	defer cancel()
	all := stores.All()
	grants := make([]*store.Grant, len(all))
	var asking sync.WaitGroup
	for i, s := range all {
		asking.Go(func() { grants[i], _ = s.Refresh(ctx) })
	}
	asking.Wait()
	places := map[int]Place{}
	for i, g := range grants {
		if g == nil {
			continue
		}
		for _, a := range g.State.Authority {
			if a.State != store.Follower && a.Epoch > places[a.Group].Epoch {
				places[a.Group] = Place{all[i], a}
			}
		}
	}
	return places
}

// Locate finds the store that owns a group.
func Locate(ctx context.Context, stores *store.Set, g Group) (Place, error) {
	// A flip can pass between the answers of its two stores, so one miss proves nothing.
	for range 2 {
		if place, ok := Places(ctx, stores)[g.ID]; ok {
			return place, nil
		}
	}
	return Place{}, fmt.Errorf("the store that owns group %s does not answer; see `cleave status`", g.Name)
}
