package xact

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// A participant that has ids which were drawn under a hot row must show after those of the row's earlier updates. Its transaction
// is ranked, which its serial shows, and is decided after those.
//
// The batch that decides it also finishes it, since that knows which others it follows. Anyone else first finishes all that were
// decided before it.

// firstRanked is above all other serials.
const firstRanked = 7 << 60

// NewRanks returns the serial from which a queue counts.
func NewRanks() int64 { return firstRanked + rand.Int64N(1<<59) } //nolint:gosec // serials are not secret

func (id ID) isRanked() bool { return id.Serial >= firstRanked }

// Rank is what such a participant has.
type Rank struct {
	Serial   int64
	GID      GID  // set before the decision
	Finished bool // the decision may set it, if the participant is committed and that is replicated
}

// CommitLocally commits a decided participant and does not wait for the standbys, so that the next can follow it at once.
// A failover may leave it prepared again, until a later replicated write on the same primary.
func CommitLocally(ctx context.Context, p *store.Primary, participant GID) error {
	conn, err := p.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	var queries pgconn.Batch
	queries.ExecParams("SET synchronous_commit = local", nil, nil, nil, nil)
	if err := queueBeforeFinish(ctx, conn.Conn(), &queries, nil); err != nil {
		return err
	}
	queries.ExecParams("COMMIT PREPARED "+participant.literal(), nil, nil, nil, nil)
	queries.ExecParams("SET synchronous_commit = on", nil, nil, nil, nil)
	if err = conn.Conn().PgConn().ExecBatch(ctx, &queries).Close(); err == nil { //nolint:forbidigo // a pgx.Batch would keep each text prepared, and these have no results
		return nil
	}
	if _, unset := conn.Exec(ctx, "SET synchronous_commit = on"); unset != nil {
		_ = conn.Conn().Close(ctx) // the pool then drops it
	}
	if sqlstate.Of(err) == sqlstate.UndefinedObject { // a barrier was quicker
		return nil
	}
	return err
}

// Replicate returns once all that a primary shows would survive a failover.
func Replicate(ctx context.Context, p *store.Primary) error {
	return p.Durably(ctx, func(conn *pgx.Conn) error { return store.Sync(ctx, conn) })
}

// finishing has a lock for each store, so that a crowd of sessions does not finish the same participants.
var finishing sync.Map

// FinishEarlier commits, in their order, the participants that were decided before one that is, if any in its store is ranked.
func FinishEarlier(ctx context.Context, p *store.Primary, decider *store.Store, participant GID) error {
	found, _ := finishing.LoadOrStore([2]*store.Store{p.Store, decider}, make(chan struct{}, 1))
	lock := found.(chan struct{}) //nolint:forcetypeassert // the map holds nothing else
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	prepared, err := Prepared(ctx, p.Pool)
	prepared = slices.DeleteFunc(prepared, func(other GID) bool { return other.Decider != decider.Name })
	if !slices.ContainsFunc(prepared, GID.isRanked) {
		return err
	}
	g, err := decider.Await(ctx)
	if err != nil {
		return err
	}
	earlier, err := decidedBefore(ctx, g.Primary, participant.ID, IDs(prepared))
	if len(earlier) > 0 {
		err = Replicate(ctx, g.Primary)
	}
	for i := 0; err == nil && i < len(earlier); i++ {
		err = CommitLocally(ctx, p, prepared[earlier[i]])
	}
	return err
}

// decidedBefore returns the indexes of the transactions that were committed before another, in that order.
func decidedBefore(ctx context.Context, decider *store.Primary, last ID, ids []ID) ([]int, error) {
	epochs, serials := columnsOf(ids)
	rows, _ := decider.Pool.Query(ctx, `SELECT n - 1 FROM unnest($1::int8[], $2::int8[]) WITH ORDINALITY i (era, serial, n) JOIN cleave.decisions USING (era, serial)
		WHERE committed AND place < (SELECT place FROM cleave.decisions WHERE (era, serial) = ($3, $4)) ORDER BY place`,
		epochs, serials, last.DecisionEpoch, last.Serial)
	return pgx.CollectRows(rows, pgx.RowTo[int])
}
