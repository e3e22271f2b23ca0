package judge

import (
	"maps"
	"slices"
	"strings"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// applied says whether a sale day's write is in the data.
func (d *Day) applied(op *history.Op) bool {
	switch op.Kind {
	case history.Purchase:
		return d.Purchases[op.Order].Ref == op.Ref
	case history.Amend:
		return d.Purchases[op.Order].AmendedBy == op.Ref
	case history.Restock:
		return slices.Contains(d.Bins[op.Row].Deliveries, op.Ref)
	}
	return op.Kind == history.Alter && d.Columns[op.Label]
}

func writesDay(op *history.Op) bool {
	return op.Kind.Sells() || op.Kind == history.Restock || op.Kind == history.Alter
}

// checkDay judges a sale day, which has one generator.
func (j *judge) checkDay(r *history.Record) {
	for i := range r.Ops {
		if op := &r.Ops[i]; writesDay(op) {
			j.requireOutcome(op, j.data.Day.applied(op), P1, P3)
		}
	}
	j.checkWhole(r, &j.data.Day)
	j.checkAnswers(r)
	j.checkCounts(r)
	j.checkTurns(r)
	j.checkFeed(r)
}

// checkAnswers requires that no purchase's id is shown twice, also after a rollback, and that nothing is declined unless its bin has sold out.
func (j *judge) checkAnswers(r *history.Record) {
	shown := map[int64]*history.Op{}
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Kind == history.Purchase && op.Order != 0 {
			other := shown[op.Order]
			shown[op.Order] = op
			j.require(P1, other == nil, "%s has the id of %s", described{op}, described{other})
		}
		if writesDay(op) && op.Outcome == history.Declined && !strings.HasPrefix(op.Error, history.ChangedMind) {
			soldOut := slices.ContainsFunc(op.Counts, func(c history.Count) bool { return c.Units >= schema.OnHand(c.Bin) })
			j.require(P4, soldOut && op.Code != history.ForeignKeyViolation, "%s was declined for no reason: %s", described{op}, op.Error)
		}
	}
}

// Restored adds the checks of a cluster that was restored to a point, which was taken between two times of a sale day.
func (v *Verdict) Restored(data *Data, r *history.Record, start, end history.Time) {
	j := &judge{verdict: *v}
	for i := range r.Ops {
		switch op := &r.Ops[i]; {
		case !writesDay(op):
		case data.Day.applied(op):
			j.require(P3, op.MayHaveApplied() && op.Commit < end, "%s is in the restored data of %s", described{op}, end)
		default:
			j.require(P1, op.Outcome != history.Done || op.End > start, "%s is not in the restored data of %s", described{op}, start)
		}
	}
	j.checkWhole(r, &data.Day)
	for id, o := range data.Orders {
		_, invoiced := data.Invoices[id]
		j.require(P7, data.Customers[o.Customer] && invoiced, "restored order %d lacks its customer or its invoice", id)
	}
	*v = j.verdict
}

// checkWhole requires that the tables hold all of each applied operation, and nothing else.
func (j *judge) checkWhole(r *history.Record, d *Day) {
	items, held, purchases := map[Item]int64{}, map[int64]int64{}, 0
	for i := range r.Ops {
		op := &r.Ops[i]
		if !op.Kind.Sells() || !d.applied(op) {
			continue
		}
		for _, l := range op.Lines {
			items[Item{op.Order, l.Product}]++
			held[l.Product]++
		}
		if p := d.Purchases[op.Order]; op.Kind == history.Purchase {
			purchases++
			j.require(P3, p.Events == 1 && p.Tenant == op.Label, "%s of tenant %s is stored as %+v", described{op}, op.Label, p)
		}
	}
	j.require(P3, purchases == len(d.Purchases), "there are %d purchases, and clients made %d of them", len(d.Purchases), purchases)
	j.checkTriggers(r, d)
	for table, parts := range d.Parts {
		for item, units := range items {
			j.require(P3, parts[item].Units == units, "%+v has %d units in %s, and not %d", item, parts[item].Units, table, units)
		}
		for item := range parts {
			j.require(P7, items[item] > 0, "%+v is in %s, and was never bought", item, table)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(d.Bins)) {
		b := d.Bins[id]
		if right := b.Held == held[id] && b.OnHand == schema.OnHand(id)+int64(len(b.Deliveries)); !right || b.Held > 0 {
			j.require(P3, right, "bin %d is %+v, and %d units were sold", id, b, held[id])
		}
		if ledger := d.Ledger[id]; len(ledger) > 0 || b.Held > 0 && schema.Habit(id) == "logged" {
			j.require(P3, int64(len(ledger)) == b.Held, "bin %d holds %d units, and has %d movements", id, b.Held, len(ledger))
			for n, m := range ledger {
				j.require(P4, m.Was == int64(n), "movement %d of bin %d began at %d", n, id, m.Was)
			}
		}
	}
}

// checkTriggers requires that the rows which fire triggers are there exactly if their purchases are.
func (j *judge) checkTriggers(r *history.Record, d *Day) {
	sold := map[Trigger]bool{}
	for i := range r.Ops {
		if op := &r.Ops[i]; (op.Table == history.ByAfterTrigger || op.Table == history.ByBeforeTrigger) && op.Kind == history.Purchase && d.applied(op) {
			for _, l := range op.Lines {
				t := Trigger{op.Table, Item{op.Order, l.Product}}
				sold[t] = true
				j.require(P3, d.Triggers[t] == 1, "a trigger has sold %+v, which has %d rows", t, d.Triggers[t])
			}
		}
	}
	for t := range d.Triggers {
		j.require(P3, sold[t], "%+v has a row, and its trigger has sold nothing", t)
	}
}

// checkFeed requires that the feed's reader got every purchase and no other, and none before one that was acknowledged before its commit.
func (j *judge) checkFeed(r *history.Record) {
	if r.Feed == nil {
		return
	}
	unheard, heard := map[int64]*history.Op{}, map[int64]bool{}
	for op := range j.ops(history.Purchase) {
		if j.data.Day.applied(op) {
			unheard[op.Ref] = op
		}
	}
	var latest history.Time
	for _, ref := range r.Feed {
		if op := unheard[ref]; j.require(P3, op != nil || heard[ref], "the feed has the purchase with ref %d, which was not committed", ref) && op != nil {
			j.require(P4, op.End > latest, "the feed has %s after a commit that was sent at %s", described{op}, latest)
			latest, heard[ref] = max(latest, op.Commit), true
			delete(unheard, ref)
		}
	}
	for _, op := range unheard {
		j.require(P1, false, "the feed lacks %s", described{op})
	}
}
