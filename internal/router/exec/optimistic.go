package exec

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"cleave/internal/base/contain"
	"cleave/internal/commit/xact"
	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file makes across implement join.Optimistic.

// errDisproved reports rows that changed while a statement was evaluated over them. The client has had none of it.
var errDisproved = errors.New("the statement's rows did not stand still")

// A statement can fail over such rows too. Inside a transaction it therefore runs under a savepoint.
var (
	beforeProof = wire.Query{SQL: "SAVEPOINT cleave_proof"}
	keepProved  = wire.Query{SQL: "RELEASE cleave_proof"}
	undoFailure = wire.Query{SQL: "ROLLBACK TO cleave_proof"}
)

func (a *across) Loosen() { a.loose = a.mayLoosen }

func (a *across) Barrier(tables []*catalog.Relation) (wait func(context.Context) error) {
	var buf [4]xact.Table
	placed := buf[:0]
	for _, rel := range tables {
		placed = append(placed, xact.Table{Store: a.participants[a.owner(rel)].Store, Name: rel.Qualified})
	}
	return a.x.Tx.BarrierFor(placed)
}

func (a *across) Lags(table *catalog.Relation, before, after xact.Listing) (bool, error) {
	return a.x.Tx.Lags(a.participants[a.owner(table)].Store, before, after, []string{table.Root.Qualified})
}

// Crossed goes by a lease, since only that vouches for the absence of a mark.
func (a *across) Crossed(table *catalog.Relation) bool {
	g := a.participants[a.owner(table)].Store.Last()
	return !g.Valid() || xact.Crossed(g.State, table.Root.Qualified)
}

// Confirm goes by the leases: one that runs now shows that its primary has been the true one.
func (a *across) Confirm(ctx context.Context) error {
	for _, p := range a.participants {
		g, err := p.Store.AwaitBriefly(ctx)
		if err != nil {
			return err
		}
		if p.Conn() != nil && g.Primary != p.Conn().Primary {
			return &wire.LostError{Cause: store.ErrDeposed.Error()}
		}
	}
	return a.confirmOwners()
}

func (a *across) Nearest() int {
	nearest := -1
	for index, p := range a.participants {
		if nearest < 0 || p.Begun() {
			nearest = index
		}
	}
	return nearest
}

// Overlap leaves out a statement that is a whole transaction and has begun one, as it could not be run again after an error.
func (a *across) Overlap(proof join.Proof) bool {
	if !a.mayOverlap || a.mayLoosen && (!a.loose || len(a.x.Tx.Begun()) > 0) {
		return false
	}
	a.proof = &proof
	return true
}

// besideProof evaluates the statement while the proof runs, and lets the client have the answer only if that holds.
func (a *across) besideProof(home *txn.Participant, r *state.Request, evaluate func() (string, error)) (string, error) {
	x, proof := a.x, a.proof
	defer func() { a.proof = nil }()
	var proving contain.Group
	proving.Go(proof.Beside)
	verdict := sync.OnceValue(func() error {
		if err := proving.Wait(); err != nil {
			return err
		}
		if r.Probe != nil && !r.ProbeHolds {
			return nil // its pipeline has failed before it
		}
		if !proof.Held() {
			return errDisproved
		}
		return a.Confirm(x.Tx.Context())
	})
	start := x.Out.Mark()
	r.Probe, x.Out.Stands = proof.Ahead, func() bool {
		if proof.Ahead != nil {
			return false // its result comes with the pipeline's end
		}
		if verdict() != nil {
			x.Out.Retract(start)
		}
		return verdict() == nil
	}
	if !a.loose {
		home.Owe(beforeProof)
	}
	tag, err := evaluate()
	if err == nil && !a.loose {
		home.Owe(keepProved)
	}
	if x.Out.Stands = nil; verdict() == nil {
		return tag, err
	}
	x.Out.Retract(start)
	if err != nil && home.Begun() && errors.Is(verdict(), errDisproved) {
		return "", cmp.Or(x.revive(home), errDisproved)
	}
	return "", verdict()
}

// revive undoes a statement that has failed beside its proof, unless it was interrupted.
func (x *Executor) revive(home *txn.Participant) error {
	if err := x.Tx.Interruption(); err != nil {
		return err
	}
	if err := x.Tx.RollBackTo(home, undoFailure); err != nil {
		return err
	}
	home.Owe(keepProved)
	x.Clock.Undone(home)
	return nil
}
