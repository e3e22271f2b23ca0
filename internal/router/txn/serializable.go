package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

func (tx *Tx) beforeSerializable(p *Participant) error {
	if tx.Queried = true; tx.Frozen == nil {
		frozen := tx.View
		if err := tx.snapshotOthers(p); err != nil {
			return err
		}
		tx.Frozen = frozen
	}
	return tx.readyForSnapshot(p)
}

func (tx *Tx) readyForSnapshot(p *Participant) error {
	if err := tx.watchStore(p); err != nil {
		return err
	}
	return tx.PassBarrier(p) // its one snapshot must serve every table
}

// snapshotOthers comes before a SERIALIZABLE transaction's first snapshot. Any other store that it may come to read must show that moment too.
func (tx *Tx) snapshotOthers(p *Participant) error {
	others := tx.storesInReach(p, true)
	if len(others) == 0 {
		return nil
	}
	restartable := len(tx.Begun()) == 0
	shown, err := tx.Exec(p, wire.Query{SQL: `SHOW transaction_read_only`}, wire.Query{SQL: `SHOW transaction_deferrable`})
	if err != nil {
		return err
	}
	readOnly, deferrable := string(shown[0].Rows[0][0]) == "on", string(shown[1].Rows[0][0]) == "on"
	if readOnly && !tx.session.ModeMayEnd() { // it will check no key
		if others = tx.storesInReach(p, false); len(others) == 0 {
			return nil
		}
	}
	tx.reach.deferred = readOnly && deferrable
	tx.cluster.stores.WakeAll()
	return tx.snapshotBeside(p, others, restartable)
}

// snapshotBeside leaves out the other stores that are silent.
func (tx *Tx) snapshotBeside(p *Participant, others []*store.Store, restartable bool) error {
	if others = slices.DeleteFunc(others, tx.doesWithout); tx.Interruption() != nil {
		return tx.Interruption()
	} else if len(others) > 0 && !tx.reach.deferred {
		return tx.snapshotWith(p, others, restartable)
	}
	return tx.snapshotApart(p, others) // it may wait for the very commits that a cut holds
}

// doesWithout is misses for a store that the transaction may never need, so one that gives no connection counts too.
func (tx *Tx) doesWithout(at *store.Store) bool {
	p := tx.Participant(at)
	if !tx.misses(at) && !p.begun && tx.connectWhileLeased(p) != nil {
		tx.Release(p)
		p.missed = true
	}
	return p.missed
}

var errLapsed = fmt.Errorf("%w: a store has fallen silent", errCutIsSlow)

func (tx *Tx) connectWhileLeased(p *Participant) error {
	ctx, cancel := store.WhileLeased(tx.ctx, errLapsed, p.Store)
	defer cancel()
	swap := func() {
		tx.mu.Lock()
		defer tx.mu.Unlock()
		tx.ctx, ctx = ctx, tx.ctx
	}
	swap()
	defer swap()
	return tx.Connect(p)
}

// snapshotApart takes the other stores' snapshots with no cut. Any one of them can serve, but no key between two.
func (tx *Tx) snapshotApart(p *Participant, others []*store.Store) error {
	p.apart = true
	for _, at := range others {
		other := tx.Participant(at)
		if other.apart = true; tx.SerialAt != nil {
			continue
		}
		unused := !other.begun
		if err := tx.readyForSnapshot(other); err != nil {
			return err
		}
		if err := tx.OrderSnapshot(other, WholeStore); err != nil {
			return err
		}
		if err := tx.snapshot([]*Participant{other}); err != nil {
			return err
		}
		other.spare = unused
	}
	return nil
}

// snapshotWith takes a participant's snapshot on one cut with those of other stores.
func (tx *Tx) snapshotWith(p *Participant, others []*store.Store, restartable bool) error {
	ctx, cancel := context.WithTimeoutCause(tx.ctx, lastCutWait, errCutIsSlow)
	defer cancel()
	ctx, stop := store.WhileLeased(ctx, errLapsed, slices.DeleteFunc(slices.Clone(others), tx.BegunAt)...)
	defer stop()
	all := slices.Concat(others, []*store.Store{p.Store})
	switch err := tx.snapshotTogether(ctx, all, restartable); {
	case errors.Is(err, errLapsed):
		if restartable {
			tx.DropAll(tx.participants)
		}
		return tx.snapshotBeside(p, others, restartable)
	case errors.Is(err, errCutIsSlow): // it may never check a key
		if restartable {
			tx.DropAll(tx.participants)
		}
		return tx.snapshotApart(p, others)
	case err != nil:
		return err
	default:
		for _, at := range all {
			taken := tx.Participant(at)
			taken.snapshotted, taken.ordered, taken.onCut, taken.spare = true, true, true, restartable
		}
	}
	return nil
}

func (tx *Tx) keepToOneStore(plan *analyze.Plan, homes []*store.Store) error {
	p := tx.Participant(homes[0])
	usesTables := len(plan.Reads)+len(plan.Writes)+len(plan.Locks) > 0 || plan.Opaque ||
		plan.LargeObjects && plan.SystemCatalog // unlike a logical message
	if usesTables && len(homes) == 1 && tx.reach.onlyPrepared && tx.SerialAt != p.Store {
		tx.cluster.farReaching.Add(tx.reach.opening.Digest(), struct{}{})
		return ErrMomentGone
	}
	if len(homes) > 1 || usesTables && tx.SerialAt != nil && tx.SerialAt != p.Store {
		other := tx.SerialAt
		if len(homes) > 1 {
			other = homes[1]
		}
		return errTwoStores(other, p.Store)
	}
	if usesTables {
		tx.SerialAt, tx.reach.onlyPrepared = p.Store, false
	}
	read := plan.Reads
	if plan.Opaque || plan.Unknown {
		read = tx.View.Catalog.Relations
	}
	if p.serialReads == nil {
		p.serialReads = map[*catalog.Relation]bool{}
	}
	for _, rel := range read {
		if tx.View.Place(rel.Group).Store == p.Store {
			p.serialReads[rel] = true
		}
	}
	if tx.Frozen == nil {
		tx.reach.opening = plan
	}
	if err := tx.beforeSerializable(p); err != nil {
		return err
	}
	return tx.keepToOneMoment(p, plan)
}

func errTwoStores(one, other *store.Store) error {
	e := unsupported.Serializable.Errorf("a SERIALIZABLE transaction cannot use both store %s and store %s", one.Name, other.Name)
	e.Hint = "Keep its tables in one store, or use REPEATABLE READ with row locks."
	return e
}

// confirmOneStore asks a SERIALIZABLE transaction's other stores whether it has read tables that no plan showed, as through a
// temporary view.
func (tx *Tx) confirmOneStore() error {
	for _, p := range tx.participants {
		if tx.SerialAt == nil || p.Store == tx.SerialAt || !p.begun || !p.obscure {
			continue
		}
		results, err := tx.Exec(p, wire.Query{SQL: `SELECT cleave.has_predicate_locks()`})
		if err != nil {
			return err
		} else if string(results[0].Rows[0][0]) == "t" {
			return errTwoStores(tx.SerialAt, p.Store)
		}
	}
	return nil
}

// guardReads fails a SERIALIZABLE writer if a group that it has read has flipped, even there and back. The relay's writes
// meet no predicate lock.
func (tx *Tx) guardReads(p *Participant) error {
	latest := tx.cluster.tracker.Latest()
	if len(p.serialReads) > 0 && tx.Frozen != nil && latest.Catalog.Version != tx.Frozen.Catalog.Version && latest.FlipsSince(tx.Frozen) > 1 {
		return sqlstate.Errorf(sqlstate.Retry, "could not serialize access: a table may have left its store and its group, and come back, since the transaction read it")
	}
	for rel := range p.serialReads {
		group := latest.Current(rel).Group
		regrouped := rel.Group != group || tx.Frozen != nil && tx.Frozen.Current(rel).Group != group
		if regrouped && (tx.Frozen == nil || latest.FlipsSince(tx.Frozen) > 0) { // any of them may have had the table
			return sqlstate.Errorf(sqlstate.Retry, "could not serialize access: %s has changed groups since the transaction read it", rel)
		}
		if group == 0 {
			continue
		}
		if !regrouped && tx.Frozen != nil && tx.Frozen.Place(group).Epoch != tx.View.Place(group).Epoch {
			return sqlstate.Errorf(sqlstate.Retry, "could not serialize access: group %s has moved since the transaction read it", tx.View.Catalog.Groups[group])
		}
		if !slices.Contains(p.unguarded, group) {
			p.unguarded = append(p.unguarded, group) // the store checks that view
		}
	}
	return nil
}
