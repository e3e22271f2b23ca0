package txn

import (
	"cmp"
	"context"
	"slices"

	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A SERIALIZABLE transaction has its tables in one store, but a key, the catalog or pg_current_snapshot() can show it another.
// A cut of all stores would serve those, and slow every such transaction. So it takes one only where that need is foreseen, and
// whatever comes to a store that was left out fails. See journal/bugs/serializable-shows-a-later-snapshot-than-it-read.md.

// farReachingShapes bounds the first statements that are remembered for such a failure.
const farReachingShapes = 1024

// reach is what a SERIALIZABLE transaction's snapshots were taken for, and what has been seen of them.
type reach struct {
	opening       *analyze.Plan // the statement that took them, unless the router's own query did
	onlyPrepared  bool          // that statement was only prepared or bound, and no table has been used since
	deferred      bool          // it is READ ONLY DEFERRABLE, and so can take no cut
	shownSnapshot bool
	sameSchema    bool // the first store's snapshot, though later, shows no later schema
}

// storesInReach returns the other stores that a transaction which begins in a participant is expected to be shown.
func (tx *Tx) storesInReach(p *Participant, mayWrite bool) []*store.Store {
	if tx.Alone {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(tx.View.Owners), func(at *store.Store) bool { return at == p.Store })
	opening := tx.reach.opening
	if tx.SerialAt == nil || opening == nil || tx.cluster.farReaching.Contains(opening.Digest()) {
		return others
	}
	reached := map[*store.Store]bool{tx.cluster.stores.First(): slices.ContainsFunc(opening.Reads, keepsTransactionIDs)}
	for _, rel := range tx.View.Catalog.Relations {
		for _, key := range rel.ForeignKeys {
			child, parent := tx.View.Place(key.Child.Group).Store, tx.View.Place(key.Parent.Group).Store
			if mayWrite && child != parent && (tx.SerialAt == child || tx.SerialAt == parent) {
				reached[child], reached[parent] = true, true
			}
		}
	}
	return slices.DeleteFunc(others, func(at *store.Store) bool { return !reached[at] })
}

// keepsTransactionIDs says whether a table's reader is likely to compare its rows with a snapshot.
func keepsTransactionIDs(table *catalog.Relation) bool {
	return slices.ContainsFunc(table.Columns, func(c *catalog.Column) bool {
		return c.Type == "xid8" || c.Type == "pg_snapshot" || c.Type == "txid_snapshot" ||
			c.Default != nil && slices.ContainsFunc(c.Default.Functions, func(f *catalog.Function) bool { return analyze.IsOwnID(f.Name) })
	})
}

// RequireSameMoment comes before a key's check in a participant.
func (tx *Tx) RequireSameMoment(p *Participant) error {
	if !p.apart && tx.SerialAt == nil {
		return nil
	}
	return tx.requireMomentOfTables(p)
}

// requireMomentOfTables fails unless a participant's snapshot is of the same moment as that of the transaction's tables.
func (tx *Tx) requireMomentOfTables(p *Participant) error {
	switch {
	case tx.Alone || p.Store == tx.SerialAt || p.onCut:
		return nil
	case tx.reach.deferred:
		e := unsupported.Serializable.Errorf("a DEFERRABLE transaction cannot see one moment in store %s and in another", p.Store.Name)
		e.Hint = "Leave DEFERRABLE out."
		return e
	case !p.apart && !p.missed && tx.reach.opening != nil:
		tx.cluster.farReaching.Add(tx.reach.opening.Digest(), struct{}{})
	}
	return ErrMomentGone
}

// keepToOneMoment comes before a statement. The first store has the catalog, and the snapshots that clients are shown.
func (tx *Tx) keepToOneMoment(p *Participant, plan *analyze.Plan) error {
	first := tx.cluster.stores.First()
	tx.reach.shownSnapshot = tx.reach.shownSnapshot || plan.State.ShowsSnapshot
	switch {
	case tx.SerialAt == nil || tx.SerialAt == first:
	case tx.reach.shownSnapshot:
		return tx.requireMomentOfTables(tx.Participant(first))
	case plan.SystemCatalog && p.Store == first && !p.onCut && !tx.reach.sameSchema:
		later, err := tx.showsLaterSchema(p)
		if err == nil && later {
			return ErrMomentGone
		}
		tx.reach.sameSchema = err == nil
		return err
	}
	return nil
}

// showsLaterSchema has the first store's participant take its snapshot, and says whether DDL may have committed since the transaction's first.
func (tx *Tx) showsLaterSchema(first *Participant) (bool, error) {
	known := tx.Frozen.Catalog
	results, err := tx.Exec(first, *withVersion(`SELECT WHERE `+schemaIsLater, known.Version))
	if err != nil || len(results[0].Rows) == 0 {
		return false, err
	}
	ctx, cancel := context.WithTimeout(tx.ctx, store.HoldLimit)
	defer cancel()
	var committed int64 // that clock also counts DDL that is open or rolled back
	if err := first.conn.Primary.Pool.QueryRow(ctx, `SELECT version - regroupings FROM cleave.catalog`).Scan(&committed); err != nil {
		return false, cmp.Or(tx.Interruption(), errUnreached(first.Store, err))
	}
	return committed > known.Schema, nil
}
