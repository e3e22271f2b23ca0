package group

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/yamlfile"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

// Declaration is what a team says about its group.
type Declaration struct {
	Name  string `yaml:"name"`
	Owner string `yaml:"owner"`
	Role  string `yaml:"role"`
	// Tables holds names as SQL writes them, or patterns with * and ?. Without a schema, either is in public. It may
	// also name sequences that the tables use other than in a default.
	Tables []string `yaml:"tables"`

	at yamlfile.Place // zero unless it is from a file
}

// Mode says what Declare may do.
type Mode struct {
	Redefine bool // change groups that exist
	DryRun   bool // keep nothing
}

// Declare creates groups, all or none, and returns them once every router knows. A group that already matches its
// declaration is left alone.
func Declare(ctx context.Context, stores *store.Set, declarations []Declaration, mode Mode) ([]Group, error) {
	db, err := stores.First().Pool(ctx)
	if err != nil {
		return nil, err
	}
	var groups []Group
	err = fence.Gently(ctx, db, "declare groups", func(tx pgx.Tx) (err error) {
		if groups, err = declare(ctx, tx, declarations, mode.Redefine); err == nil && mode.DryRun {
			return errDryRun
		}
		return err
	})
	switch {
	case errors.Is(err, errDryRun):
		return groups, nil
	case err != nil:
		return nil, err
	}
	return groups, stores.First().Announce(ctx)
}

var (
	errDryRun    = errors.New("dry run")
	errNotAtRest = errors.New("its tables can change only while it is in the first store and not moving")
)

func declare(ctx context.Context, tx pgx.Tx, declarations []Declaration, redefine bool) ([]Group, error) {
	// The lock on the catalog's version puts this in order with DDL and with other declarations.
	if _, err := tx.Exec(ctx, `UPDATE cleave.catalog SET version = version + 1; SELECT cleave.refresh_members()`); err != nil {
		return nil, err
	}
	existing, err := List(ctx, tx)
	if err != nil {
		return nil, err
	}
	wanted, err := resolveAll(ctx, tx, declarations)
	if err != nil {
		return nil, err
	}
	if i, err := checkDisjoint(wanted, existing); err != nil {
		return nil, declarations[i].at.Key("tables").Blame(err)
	}
	for i, g := range wanted {
		if err := define(ctx, tx, g, existing, redefine); err != nil {
			return nil, declarations[i].at.Blame(fmt.Errorf("group %s: %w", g.Name, err))
		}
	}
	if _, err := tx.Exec(ctx, `SELECT cleave.refresh_members()`); err != nil {
		return nil, err
	}
	groups, err := List(ctx, tx)
	return slices.DeleteFunc(groups, func(g Group) bool { return !slices.ContainsFunc(wanted, g.sameName) }), err
}

func (g Group) sameName(other Group) bool { return g.Name == other.Name }

// checkDisjoint also says which of the wanted groups is at fault.
func checkDisjoint(wanted, existing []Group) (int, error) {
	kept := slices.DeleteFunc(slices.Clone(existing), func(g Group) bool { return slices.ContainsFunc(wanted, g.sameName) })
	home := map[string]string{}
	for i, g := range slices.Concat(kept, wanted) {
		for _, member := range g.members() {
			if other, taken := home[member]; taken {
				return max(i-len(kept), 0), fmt.Errorf("%s cannot be in both group %s and group %s", member, other, g.Name)
			}
			home[member] = g.Name
		}
	}
	return 0, nil
}

func define(ctx context.Context, tx pgx.Tx, g Group, existing []Group, redefine bool) error {
	var old Group
	if i := slices.IndexFunc(existing, g.sameName); i >= 0 {
		old = existing[i]
	}
	sameMembers := slices.Equal(slices.Sorted(slices.Values(old.Tables)), g.Tables) &&
		!slices.ContainsFunc(g.Sequences, func(name string) bool { return !slices.Contains(old.Sequences, name) })
	if old.ID != 0 && !redefine && (!sameMembers || old.Owner != g.Owner || old.Role != g.Role) {
		return errors.New("it exists with another owner or other tables; add --replace to change it")
	}
	// An id is a place in cleave.epochs, so failed declarations must not use any up.
	var roleExists bool
	err := tx.QueryRow(ctx, `SELECT coalesce(nullif($1, 0), max(id) + 1, 1), EXISTS (SELECT FROM pg_roles WHERE rolname = $2)
		FROM cleave.groups`, old.ID, g.Role).Scan(&g.ID, &roleExists)
	if err != nil {
		return err
	}
	if g.Role != "" && !roleExists {
		return fmt.Errorf("there is no role %q; create it first", g.Role)
	}
	if err := g.save(ctx, tx); err != nil || sameMembers {
		return err
	}
	if err := requireAtRest(ctx, tx, g.ID); errors.Is(err, errNotAtRest) {
		return fmt.Errorf("%w; list exactly what it has now: %s", err, strings.Join(old.Tables, ", "))
	} else if err != nil {
		return err
	}
	return g.setMembers(ctx, tx)
}

func requireAtRest(ctx context.Context, tx pgx.Tx, id int) error {
	if err := fence.Enrol(ctx, tx, id, true); err != nil {
		return err
	}
	var atRest bool
	err := tx.QueryRow(ctx, `SELECT state = 'owner' AND peer = '' FROM cleave.authority WHERE group_id = $1 FOR UPDATE`, id).Scan(&atRest)
	if err == nil && !atRest {
		err = errNotAtRest
	}
	return err
}
