package txn

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// MayBeOvertaken says whether a flip could take the table away without waiting for the transaction, and the
// transaction go on in the new owner.
func (tx *Tx) MayBeOvertaken(table *catalog.Relation) bool {
	return tx.View.Place(table.Group).Peer != "" && !tx.KeepsSnapshot() &&
		!slices.ContainsFunc(tx.entered, func(e entry) bool { return e.group == table.Group })
}
