// Package licence keeps P6 while a queue shows borrowers the effects of orders that are still undecided.
//
// A barrier waits only for what is decided. So a statement first asks the queue to wait for the orders that it has shown. It knows
// to ask from a licence: marks in every seeded store, which all routers know of before the first such order is shown.
//
// If the queue does not answer, the statement revokes the licence in the store that decides those orders. Each of their batches
// checks it there as it decides, and if it is gone, all who were shown them fail. models/loan.pml checks this.
package licence

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// Name is a licence's, and stands where a crossed mark has its decider.
type Name string

// NewName returns one for orders that a store decides.
func NewName(decider *store.Store) Name {
	return Name(xact.LicenceMark + rand.Text()[:12] + " " + decider.Name)
}

func (n Name) decider() string {
	_, name, _ := strings.Cut(string(n), " ")
	return name
}

// Any says whether a store shows a licence.
func Any(state *store.State) bool { return state.Marks[xact.LicenceMark] != nil }

// Covers says whether an order that has been shown may write a table, or draw from a sequence.
func Covers(state *store.State, relation string) bool {
	return slices.ContainsFunc(state.Marks[relation], xact.IsLicence) || slices.ContainsFunc(state.Marks[store.AllTables], xact.IsLicence)
}

// Witness returns a state that has every licence in use, or nil if no lease vouches for one.
func Witness(stores *store.Set) *store.State {
	owns := func(a store.Authority) bool { return a.State != store.Follower }
	for _, at := range stores.All() {
		if g := at.Last(); g.Valid() && (at.Index == 0 || slices.ContainsFunc(g.State.Authority, owns)) {
			return g.State
		}
	}
	return nil
}

// Begin makes the mark that batches check. It comes before any other, and is not tried again, or it could undo a revocation.
func (n Name) Begin(ctx context.Context, decider *store.Store) error {
	return n.mark(ctx, decider, []string{xact.LicenceMark})
}

// Extend returns once every router knows that the licence covers the relations.
func (n Name) Extend(ctx context.Context, seeded []*store.Store, relations []string) error {
	var all errgroup.Group
	for _, at := range seeded {
		all.Go(func() error {
			if at.Name == n.decider() {
				return n.mark(ctx, at, relations)
			}
			return n.mark(ctx, at, append(slices.Clip(relations), xact.LicenceMark))
		})
	}
	return all.Wait()
}

func (n Name) mark(ctx context.Context, at *store.Store, relations []string) error {
	g, err := at.Await(ctx)
	if err != nil {
		return err
	}
	return xact.Mark(ctx, g, relations, string(n), 0)
}

// Check is the statement by which a batch requires the licence.
func (n Name) Check(token string) wire.Query {
	return wire.Text(`SELECT cleave.require_licence($1, $2)`, token, string(n))
}

// Drop takes the licence from one store. Any but its decider must wait until no borrower can commit under it.
func (n Name) Drop(ctx context.Context, at *store.Store) error {
	defer at.Kick()
	return at.Retry(ctx, func(g *store.Grant) error {
		return g.Durably(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, `SELECT cleave.end_licence($1)`, string(n))
			return err
		})
	})
}

// DropAtLast is Drop that outlasts any outage. It is false if ctx ends first.
func (n Name) DropAtLast(ctx context.Context, at *store.Store) bool {
	for n.Drop(ctx, at) != nil {
		if !sleep.For(ctx, timing.RenewEvery) {
			return false
		}
	}
	return true
}
