package seed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/crashpoint"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
	"cleave/internal/store/fence"
)

const keepOnlySQL = asReplica + `SET LOCAL client_min_messages = warning; SELECT cleave.keep_own_group(); DROP SCHEMA cleave CASCADE`

const dismissSQL = `INSERT INTO cleave.dismissals DEFAULT VALUES; `

var errTrial = errors.New("the trial has passed")

// Release has the cluster forget a store, and the one group that rests there. Strip must follow. Admit finds that group, while no DDL can run.
//
// The group's rows are never touched. Each store changes in one transaction, the first store last, and all of it can be repeated until then.
func Release(ctx context.Context, stores *store.Set, leaving *store.Store, admit func(ctx context.Context, first, leaving *store.Grant) (store.Authority, error)) error {
	return WithoutDDL(ctx, stores, func(ctx context.Context, _ *store.Grant) error {
		grants, err := seededGrants(ctx, stores)
		if err != nil {
			return err
		}
		if err := AwaitCommits(ctx, leaving); err != nil {
			return err
		}
		held := released{from: leaving}
		if held.Authority, err = admit(ctx, grants[0], leaving.Last()); err != nil {
			return err
		}
		err = leaving.Last().Pool.QueryRow(ctx, `SELECT ARRAY(SELECT relation::text FROM cleave.placements WHERE group_id = $1)`, held.Group).Scan(&held.tables)
		if err != nil {
			return err
		}
		enact := func(outcome error) error {
			for _, g := range slices.Backward(grants) {
				if err := held.enact(ctx, g, outcome); err != nil && !errors.Is(err, errTrial) {
					return fmt.Errorf("store %s: %w", g.Store.Name, err)
				}
			}
			return nil
		}
		if err := cmp.Or(enact(errTrial), requireSameTables(ctx, grants[0], leaving.Last(), held.Group)); err != nil {
			return err
		}
		return enact(nil)
	})
}

// requireSameTables refuses what direct DDL would spoil. A table or sequence that only the leaving store has is in no group, and would be
// dropped. One of the group that it has renamed would leave its placeholders behind.
func requireSameTables(ctx context.Context, first, leaving *store.Grant, group int) error {
	for _, pair := range [][2]*store.Grant{{leaving, first}, {first, leaving}} {
		var known, unknown []string
		if err := pair[1].Pool.QueryRow(ctx, `SELECT ARRAY(SELECT relation::text FROM cleave.placements)`).Scan(&known); err != nil {
			return err
		}
		err := pair[0].Pool.QueryRow(ctx, `SELECT ARRAY(SELECT relation::text FROM cleave.placements WHERE (group_id = $1) = $2 EXCEPT SELECT unnest($3::text[]) ORDER BY 1)`,
			group, pair[0] == first, known).Scan(&unknown)
		if err != nil || len(unknown) > 0 {
			return cmp.Or(err, fmt.Errorf("only store %s has %s; undo the DDL that bypassed the routers, and run it through one", pair[0].Store.Name, strings.Join(unknown, ", ")))
		}
	}
	return nil
}

// released is a group that leaves with its store.
type released struct {
	store.Authority
	from   *store.Store
	tables []string
}

// enact rolls back, unless outcome is nil. The store that leaves only has that trial, and is told that it may go.
func (r released) enact(ctx context.Context, g *store.Grant, outcome error) error {
	switch {
	case g.Store == r.from && outcome == nil:
		_, err := g.Pool.Exec(ctx, dismissSQL)
		return err
	case g.Store == r.from:
		return strip(ctx, g.Primary, dismissSQL, outcome)
	case outcome == nil:
		defer crashpoint.Hit("release/store")
		if err := forgetDeciders(ctx, g, []string{r.from.Name}); err != nil {
			return err
		}
	}
	if outcome == nil && g.Store.Index == 0 {
		r.from.Leave()
	}
	return fence.Gently(ctx, g.Pool, "drop placeholders", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, `SELECT cleave.forget_group($1, $2, $3)`, r.Group, r.Epoch, r.tables)
		if err == nil && g.Store.Index == 0 {
			_, err = tx.Exec(ctx, strikeSQL, r.from.Name)
		}
		return cmp.Or(err, outcome)
	})
}

func strip(ctx context.Context, p *store.Primary, before string, outcome error) error {
	return fence.Gently(ctx, p.Pool, "remove cleave", func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, before+keepOnlySQL)
		return cmp.Or(err, outcome)
	})
}

// Strip makes a plain database of a store that has been released, once no router uses it.
func Strip(ctx context.Context, stores *store.Set, leaving *store.Store) error {
	crashpoint.Hit("release/struck")
	if err := stores.First().Announce(ctx); err != nil {
		return err
	}
	var reached bool
	err := leaving.Visit(ctx, func(p *store.Primary, _ int) error {
		reached = true
		return strip(ctx, p, "", nil)
	})
	switch code := sqlstate.Of(err); {
	case code == sqlstate.UndefinedTable && !reached: // nothing of cleave's is left
		return nil
	case strings.HasPrefix(code, "P0"):
		return fmt.Errorf("store %s is not this cluster's, or has no group: %w", leaving.Name, err)
	}
	return err
}
