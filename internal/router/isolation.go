package router

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// barrierSetting lets a session or role give up P6 for quicker reads.
const barrierSetting = "cleave.barrier"

var wholeStore = []string{store.AllTables}

// isolate gives a REPEATABLE READ or SERIALIZABLE transaction its snapshots before its first query, and keeps later
// ones to the stores that those cover.
func (s *session) isolate(r *request, homes []*store.Store) error {
	tx := &s.tx
	if !takesSnapshot(r.Kind) {
		return nil
	}
	tx.queried = true
	switch {
	case tx.isolation == serializable:
		return s.keepToOneStore(r, homes)
	case tx.isolation != repeatableRead || r.alone && (len(homes) == 1 || !r.MayWrite):
		return nil
	case tx.frozen == nil:
		if err := s.freeze(); err != nil {
			return err
		}
	}
	for _, at := range homes {
		if len(tx.frozen.Owners) > 1 && !tx.participant(at).begun {
			return sqlstate.Errorf(sqlstate.Retry, "store %s was down when the transaction took its snapshot", at.Name)
		}
	}
	return nil
}

func takesSnapshot(k analyze.Kind) bool {
	return k != analyze.Show && k != analyze.Lock && k != analyze.Set
}

func (tx *txn) keepsSnapshot() bool {
	return tx.isolation == repeatableRead || tx.isolation == serializable
}

// beforeSnapshot comes before any other query that would fix the transaction's snapshot in a store.
func (s *session) beforeSnapshot(p *participant) error {
	switch tx := &s.tx; {
	case tx.isolation == serializable:
		tx.queried, tx.frozen = true, cmp.Or(tx.frozen, s.view)
		if err := s.watchStore(p); err != nil {
			return err
		}
		return s.passBarrier(p) // its one snapshot must serve every table
	case tx.isolation == repeatableRead && tx.frozen == nil && !tx.alone:
		tx.queried = true
		return s.freeze()
	}
	return nil
}

func (s *session) keepToOneStore(r *request, homes []*store.Store) error {
	tx := &s.tx
	p := tx.participant(homes[0])
	usesTables := len(r.Reads)+len(r.Writes)+len(r.Locks) > 0 || r.Opaque
	if len(homes) > 1 || usesTables && tx.serialAt != nil && tx.serialAt != p.store {
		other := tx.serialAt
		if len(homes) > 1 {
			other = homes[1]
		}
		e := sqlstate.Errorf(sqlstate.Unsupported, "a SERIALIZABLE transaction cannot use both store %s and store %s", other.Name, p.store.Name)
		e.Hint = "Keep its tables in one store, or use REPEATABLE READ with row locks."
		return e
	}
	if usesTables {
		tx.serialAt = p.store
	}
	return s.beforeSnapshot(p)
}

// freeze takes a snapshot in every store that is up, on one cut.
func (s *session) freeze() error {
	tx := &s.tx
	s.stores.WakeAll()
	frozen := s.view
	if len(frozen.Owners) == 1 {
		tx.frozen = frozen
		return nil
	}
	var participants []*participant
	var tables []xact.Table
	for _, at := range frozen.Owners {
		if p := tx.participant(at); p.begun || at.Last().Valid() {
			if err := s.connect(p); err != nil {
				return err
			}
			participants, tables = append(participants, p), append(tables, xact.Table{Store: at, Name: store.AllTables})
		}
	}
	if len(participants) == 1 { // the other owners are down, and a cut would wait for those that are its deciders
		err := s.passBarrier(participants[0])
		if err == nil {
			err = s.snapshot(participants)
		}
		if err == nil {
			tx.frozen = frozen
		}
		return err
	}
	restartable, taken := len(tx.begun()) == 0, false
	err := s.cutter.Do(s.ctx, tables, func(context.Context) error {
		if taken && !restartable {
			return sqlstate.Errorf(sqlstate.Retry, "could not take a snapshot of all stores at one moment")
		}
		if taken = true; restartable {
			return s.snapshotAnew(participants)
		}
		return s.snapshot(participants)
	})
	if err == nil {
		tx.frozen = frozen
	}
	return err
}

// snapshot has the participants take their transactions' snapshots, all at once.
func (s *session) snapshot(participants []*participant) error {
	var all errgroup.Group
	for _, p := range participants {
		all.Go(func() error {
			_, err := s.exec(p, wire.Query{SQL: "SELECT"})
			return err
		})
	}
	return all.Wait()
}

// snapshotAnew is snapshot for participants that hold nothing but, perhaps, the snapshots of a cut that failed.
func (s *session) snapshotAnew(participants []*participant) error {
	for _, p := range participants {
		if p.begun {
			s.drop(p)
		}
		if err := s.connect(p); err != nil {
			return err
		}
	}
	return s.snapshot(participants)
}

// awaitWindows is the barrier before a statement: it waits until the cross-store transactions that any client may have
// seen part of are whole in this store. A blind write only starts the wait, for its commit to finish.
func (s *session) awaitWindows(p *participant, r *request) error {
	g, err := p.store.AwaitBriefly(s.ctx) // only a lease vouches for the absence of a mark
	if err != nil || len(g.State.Marks) == 0 || s.tx.frozen != nil || s.env.noBarrier {
		return err
	}
	state := g.State
	if read := crossedReads(state, r); len(read) > 0 || r.Opaque {
		p.ticket = nil // another client may have seen a transaction since the last one began
		if s.startBarrier(p); r.Opaque {
			return p.ticket.Wait(s.ctx)
		}
		return p.ticket.WaitFor(s.ctx, read)
	}
	if slices.ContainsFunc(r.Writes, func(rel *catalog.Relation) bool { return xact.Ordered(state, rel.Qualified) }) {
		s.startBarrier(p)
	}
	return nil
}

// crossedReads lists the crossed tables that a statement reads or locks, itself or through native foreign keys.
func crossedReads(state *store.State, r *request) (tables []string) {
	add := func(relations ...*catalog.Relation) {
		for _, rel := range relations {
			if name := rel.Root.Qualified; xact.Crossed(state, name) {
				tables = append(tables, name)
			}
		}
	}
	add(r.Reads...)
	add(r.Locks...)
	for _, rel := range r.Writes {
		for _, fk := range rel.ForeignKeys {
			if !fk.StandIn {
				add(fk.Parent)
			}
		}
		for _, fk := range rel.ReferencedBy {
			if !fk.StandIn && !r.Blind {
				add(fk.Child)
			}
		}
	}
	return tables
}

func (s *session) startBarrier(p *participant) {
	if p.ticket == nil {
		ticket := s.barrier.Start(p.store, wholeStore)
		p.ticket = &ticket
	}
}

func (s *session) passBarrier(p *participant) error {
	s.startBarrier(p)
	return p.ticket.Wait(s.ctx)
}

// writesCrossed says whether the participant's writes could become visible ahead of a transaction that they follow.
func (s *session) writesCrossed(p *participant) bool {
	state := p.store.Last().State
	return !s.env.noBarrier && slices.ContainsFunc(p.wrote, func(table string) bool { return xact.Ordered(state, table) })
}

func (s *session) awaitWindowsToCommit(p *participant) error {
	if !s.writesCrossed(p) {
		return nil
	}
	return s.passBarrier(p)
}

// noteLearnt follows a statement, and retires the barriers for its writes that what it has shown may be ahead of.
func (s *session) noteLearnt(r *request) {
	switch {
	case r.Blind:
	case r.ranAt == nil || r.Opaque || !allCrossed(r.ranAt.store.Last().State, slices.Concat(r.Reads, r.Locks)):
		s.revealed(nil) // a write to any other table has passed no barrier, so it can be ahead of its own store
	default:
		s.revealed(r.ranAt)
	}
}

func allCrossed(state *store.State, tables []*catalog.Relation) bool {
	return !slices.ContainsFunc(tables, func(rel *catalog.Relation) bool { return !xact.Crossed(state, rel.Root.Qualified) })
}

// revealed notes that the client has learnt something from one store, which the others must not lag behind.
func (s *session) revealed(from *participant) {
	for _, p := range s.tx.participants {
		if p != from {
			p.ticket = nil
		}
	}
}
