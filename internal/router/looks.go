package router

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"cleave/internal/commit/barrier"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// This file makes across implement join.Looks.

// errDisproved reports rows that changed while a statement was evaluated over them. The client has had none of it.
var errDisproved = errors.New("the statement's rows did not stand still")

func (a *across) Loosen() { a.loose = a.mayLoosen }

func (a *across) Barrier(tables []*catalog.Relation) (wait func(context.Context) error) {
	tickets := make([]barrier.Ticket, len(tables))
	for i, rel := range tables {
		tickets[i] = a.s.barrier.Start(a.parts[a.owner(rel)].store, []string{rel.Qualified})
	}
	return func(ctx context.Context) error {
		for _, t := range tickets {
			if err := t.Wait(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}

// Confirm goes by the leases: one that runs now shows that its primary has been the true one.
func (a *across) Confirm(ctx context.Context) error {
	for _, p := range a.parts {
		g, err := p.store.AwaitBriefly(ctx)
		if err != nil {
			return err
		}
		if g.Primary != p.conn.Primary {
			return &wire.LostError{Cause: store.ErrDeposed.Error()}
		}
	}
	return a.confirmOwners()
}

// Overlap needs a final query whose error would abort nothing.
func (a *across) Overlap(proof func() (bool, error)) bool {
	if !a.mayOverlap || !a.loose || len(a.s.tx.begun()) > 0 {
		return false
	}
	a.proof = proof
	return true
}

// besideProof evaluates the statement while the proof runs, and lets the client have the answer only if that holds.
func (a *across) besideProof(evaluate func() (string, error)) (string, error) {
	s, proof, proved := a.s, a.proof, make(chan error, 1)
	a.proof = nil
	go func() {
		held, err := proof()
		if !held {
			err = cmp.Or(err, errDisproved)
		}
		proved <- err
	}()
	verdict := sync.OnceValue(func() error {
		if err := <-proved; err != nil {
			return err
		}
		return a.Confirm(s.ctx)
	})
	sent := len(s.out)
	stands := func() bool {
		if verdict() != nil {
			s.out = s.out[:sent]
		}
		return verdict() == nil
	}
	s.relay.stands = stands
	tag, err := evaluate()
	if s.relay.stands = nil; !stands() {
		return "", verdict()
	}
	return tag, err
}
