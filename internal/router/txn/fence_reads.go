package txn

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// HasEntered says whether a flip of a group would wait for the transaction.
func (tx *Tx) HasEntered(group int) bool {
	return slices.ContainsFunc(tx.entered, func(e entry) bool { return e.group == group })
}

// LeaveRead follows a statement that has entered these tables' groups only so that no flip would overtake its reads. It stays in
// any that it has since entered for another table.
func (tx *Tx) LeaveRead(tables []*catalog.Relation) {
	for _, table := range tables {
		i := slices.IndexFunc(tx.entered, func(e entry) bool { return e.group == table.Group })
		if i >= 0 && tx.entered[i].first && tx.entered[i].table == table.OID && !slices.ContainsFunc(tx.entered[i+1:], func(e entry) bool { return e.group == table.Group }) {
			tx.cluster.tracker.Leave(table.Group)
			tx.entered = slices.Delete(tx.entered, i, i+1)
		}
	}
}
