package judge

import (
	"cmp"
	"slices"

	"cleave/examples/shop/history"
)

// checkDirect checks the writes sent straight to the stores. One that a store accepted must be in the final data,
// or that store was not the table's writer. And the accepting store changes only in a cutover.
func (j *judge) checkDirect(r *history.Record) {
	var accepted []*history.Op
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Kind == history.Direct {
			j.requireOutcome(op, j.directApplied(op), P2, P2)
			if op.Outcome == history.Done {
				accepted = append(accepted, op)
			}
		}
	}
	cutovers := events(r, history.Cutover)
	if len(cutovers) == 0 {
		return // the record does not know when the owners changed
	}
	slices.SortFunc(accepted, func(a, b *history.Op) int { return cmp.Compare(a.Start, b.Start) })
	groupOf := map[string]string{}
	for _, g := range j.data.Size.Groups() {
		for _, table := range g.Tables {
			groupOf[table] = g.Name
		}
	}
	previous := map[string]*history.Op{}
	for _, op := range accepted {
		if last := previous[op.Table]; last != nil && last.Via != op.Via {
			flipped := slices.ContainsFunc(cutovers, func(e history.Event) bool {
				return (e.Target == "" || e.Target == groupOf[op.Table]) && e.Overlaps(last.Start, max(last.End, op.End))
			})
			j.require(P2, flipped,
				"two stores accepted writes with no cutover between them: %s and %s", described{last}, described{op})
		}
		previous[op.Table] = op
	}
}

func (j *judge) directApplied(op *history.Op) bool {
	switch op.Table {
	case "orders":
		return j.data.Orders[op.Order].Audit == op.Ref
	case "invoices":
		return j.data.Invoices[op.Order].Audit == op.Ref
	case "reservations":
		return j.data.Audited[op.Order] == op.Ref
	}
	_, found := j.data.Stock[op.Ref]
	return found
}
