package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/internal/commit/xact"
	"cleave/internal/store"
)

// Doubt is a transaction that has stayed prepared on a store.
type Doubt struct {
	Store       string       `json:"store"`
	GID         string       `json:"gid"`
	Transaction string       `json:"transaction,omitempty"` // empty unless it is cleave's
	User        string       `json:"user"`
	Seconds     float64      `json:"seconds"`
	Router      string       `json:"router,omitempty"` // empty once its lease on the decider is gone
	Decider     string       `json:"decider,omitempty"`
	Outcome     xact.Outcome `json:"outcome,omitempty"` // empty if the decider cannot be asked
	Explanation string       `json:"explanation"`
}

// Doubts lists what has been prepared for at least minAge, oldest first. It changes nothing. If some stores cannot be
// read, it returns the rest with an error.
func Doubts(ctx context.Context, stores *store.Set, minAge time.Duration) ([]Doubt, error) {
	all := stores.All()
	found, errs := make([][]Doubt, len(all)), make([]error, len(all))
	var lists sync.WaitGroup
	for i, s := range all {
		lists.Go(func() { found[i], errs[i] = listDoubts(ctx, s, minAge) })
	}
	lists.Wait()
	doubts := append([]Doubt{}, slices.Concat(found...)...)
	for i := range doubts {
		doubts[i].explain(ctx, stores)
	}
	slices.SortFunc(doubts, func(a, b Doubt) int { return cmp.Compare(b.Seconds, a.Seconds) })
	return doubts, errors.Join(errs...)
}

func listDoubts(ctx context.Context, s *store.Store, minAge time.Duration) ([]Doubt, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*stepTimeout)
	defer cancel()
	pool, err := s.Pool(ctx)
	if err != nil {
		return nil, err
	}
	rows, _ := pool.Query(ctx, `
		SELECT $1::text AS store, gid, owner AS user, extract(epoch FROM now() - prepared)::float8 AS seconds
		FROM pg_prepared_xacts WHERE database = current_database() AND now() - prepared >= $2`, s.Name, minAge)
	return pgx.CollectRows(rows, pgx.RowToStructByNameLax[Doubt])
}

func (d *Doubt) explain(ctx context.Context, stores *store.Set) {
	participant, ok := xact.ParseGID(d.GID)
	if !ok {
		d.Explanation = "cleave did not prepare it and leaves it alone; ask its owner to commit it or roll it back"
		return
	}
	d.Transaction, d.Decider = participant.ID.String(), participant.Decider
	decider, err := stores.Get(participant.Decider)
	if err == nil {
		err = d.askDecider(ctx, decider, participant)
	}
	const unless = "; if it stays, check that a coordinator is running and reaches both stores"
	switch {
	case err != nil:
		d.Explanation = fmt.Sprintf("only store %s knows its outcome (%v); bring that store back, and do not finish it by hand", d.Decider, err)
	case d.Outcome == xact.Committed:
		d.Explanation = "it is decided, and a coordinator will commit this participant" + unless
	case d.Outcome == xact.Aborted:
		d.Explanation = "it is aborted, and a coordinator will roll this participant back" + unless
	case d.Router == "":
		d.Explanation = "its router is gone, and a coordinator will roll it back" + unless
	default:
		d.Explanation = "its router has not decided it yet; a coordinator will roll it back if the router goes silent, or after a minute"
	}
}

func (d *Doubt) askDecider(ctx context.Context, decider *store.Store, participant xact.GID) error {
	g := decider.Last()
	if g == nil {
		return errors.New("it has no primary")
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outcomes, err := xact.Outcomes(ctx, g.Primary, []xact.ID{participant.ID})
	if err != nil {
		return err
	}
	d.Outcome = outcomes[0]
	leases, err := g.Leases(ctx)
	for _, l := range leases {
		if xact.OriginOf(l.Router) == participant.Origin {
			d.Router = l.Router
		}
	}
	return err
}
