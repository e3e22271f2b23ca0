package group

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/yamlfile"
	"cleave/internal/store"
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
// declaration is left alone. It returns an ElsewhereError if a table would have to change stores.
func Declare(ctx context.Context, stores *store.Set, declarations []Declaration, mode Mode) ([]Group, error) {
	groups, err := regroup(ctx, stores, mode.DryRun, func(ctx context.Context, r *regrouping) error {
		return r.declare(ctx, declarations, mode.Redefine)
	})
	return slices.DeleteFunc(groups, Group.isTransit), err
}

func (r *regrouping) declare(ctx context.Context, declarations []Declaration, redefine bool) (err error) {
	if r.wanted, err = r.resolveAll(ctx, declarations); err != nil {
		return err
	}
	listed := slices.Collect(maps.Keys(groupsOf(r.wanted)))
	rows, _ := r.tx.Query(ctx, `
		WITH dropped AS (DELETE FROM cleave.unlisted WHERE relation = ANY ($1::text[]::regclass[]) OR relation NOT IN (SELECT relation FROM cleave.members))
		SELECT relation::text FROM cleave.unlisted WHERE relation <> ALL ($1::text[]::regclass[])`, listed)
	unlisted, err := pgx.CollectRows(rows, pgx.RowTo[string])
	if err != nil {
		return err
	}
	for i := range r.wanted {
		if err := requireRole(ctx, r.tx, r.wanted[i].Role); err != nil {
			return declarations[i].at.Key("role").Blame(fmt.Errorf("group %s: %w", r.wanted[i].Name, err))
		}
		if err := r.succeed(&r.wanted[i], unlisted, redefine); err != nil {
			return declarations[i].at.Blame(fmt.Errorf("group %s: %w", r.wanted[i].Name, err))
		}
	}
	for _, g := range r.existing {
		if g.isTransit() {
			r.wanted = append(r.wanted, r.unload(g, listed))
		}
	}
	if i, err := checkDisjoint(r.wanted, r.existing); err != nil {
		return declarations[i].at.Key("tables").Blame(err)
	}
	if err := r.define(ctx); err != nil {
		return err
	}
	for i, d := range declarations {
		_, err := r.tx.Exec(ctx, `WITH old AS (DELETE FROM cleave.patterns WHERE group_id = $1)
			INSERT INTO cleave.patterns SELECT $1, pattern FROM unnest($2::text[]) pattern WHERE '' ~ pattern IS NOT NULL`, r.wanted[i].ID, d.patterns())
		if err != nil {
			return d.at.Key("tables").Blame(err)
		}
	}
	return nil
}

func requireRole(ctx context.Context, tx pgx.Tx, role string) error {
	var exists bool
	err := tx.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = $1)`, role).Scan(&exists)
	if err == nil && role != "" && !exists {
		return fmt.Errorf("there is no role %q; create it first", role)
	}
	return err
}

// succeed makes a wanted group take the place of the one with its name, if there is one.
func (r *regrouping) succeed(g *Group, unlisted []string, redefine bool) error {
	i := slices.IndexFunc(r.existing, g.sameName)
	if i < 0 {
		return nil
	}
	old := r.existing[i]
	g.ID = old.ID
	g.Tables = slices.Sorted(slices.Values(append(g.Tables, old.without(old.without(unlisted).Tables).Tables...)))
	sameMembers := slices.Equal(slices.Sorted(slices.Values(old.Tables)), g.Tables) && len(g.without(old.Sequences).Sequences) == 0
	if sameMembers {
		g.Sequences = old.Sequences
	}
	if !redefine && (!sameMembers || old.Owner != g.Owner || old.Role != g.Role) {
		return errors.New("it exists with another owner or other tables; add --replace to change it")
	}
	return nil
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
