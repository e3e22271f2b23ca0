package txn

import (
	"slices"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/view"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// MayBeOvertaken says whether a flip could take the table away without waiting for the transaction, and the
// transaction go on in the new owner.
func (tx *Tx) MayBeOvertaken(table *catalog.Relation) bool {
	return tx.View.Place(table.Group).Peer != "" && tx.readsUnfenced(table)
}

func (tx *Tx) readsUnfenced(table *catalog.Relation) bool {
	return !tx.KeepsSnapshot() && !slices.ContainsFunc(tx.entered, func(e entry) bool { return e.group == table.Group })
}

// Rereads returns what a statement reads past its snapshot: the tables of its functions, and the sequences that it may find in the catalog.
func Rereads(v *view.View, plan *analyze.Plan) []*catalog.Relation {
	if !plan.SequenceList {
		return plan.Rereads
	}
	return append(slices.DeleteFunc(slices.Clone(v.Catalog.Relations), func(rel *catalog.Relation) bool { return rel.Kind != catalog.Sequence }), plan.Rereads...)
}

// ConfirmRereads follows a statement that was routed by a view, and fails if its functions may have read a copy after it was
// handed over. They keep their plans, so no guard of the table's stops them.
func (tx *Tx) ConfirmRereads(routed *view.View, plan *analyze.Plan) error {
	var asked []int
	for _, rel := range Rereads(routed, plan) {
		then := routed.Place(routed.Current(rel).Group)
		if then.Store == nil || rel.Kind != catalog.Sequence && !tx.readsUnfenced(rel) {
			continue
		}
		g, err := then.Store.AwaitBriefly(tx.ctx) // with a lease, the router knows of every flip that is over
		if err != nil {
			return err
		}
		latest := tx.cluster.tracker.Latest()
		group := latest.Current(rel).Group
		now := latest.Place(group)
		left := now.Store != then.Store || now.Epoch >= max(then.Epoch, 1)+2 // there and back
		if !left && now.Peer != "" && !slices.Contains(asked, group) {
			asked = append(asked, group)
			err = g.Pool.QueryRow(tx.ctx, `SELECT EXISTS (SELECT FROM cleave.authority WHERE group_id = $1 AND state IN ('handed', 'follower'))`, group).Scan(&left)
		}
		if left {
			return sqlstate.Errorf(sqlstate.StaleEpoch, "%s has moved while the statement was reading it", rel)
		} else if err != nil {
			return err
		}
	}
	return nil
}
