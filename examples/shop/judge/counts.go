package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"cleave/examples/shop/history"
)

// count is a count with the operation that made it.
type count struct {
	history.Count
	op *history.Op
}

func (c count) String() string {
	return fmt.Sprintf("%d units of bin %d in %s from %s to %s, by %s %s", c.Units, c.Bin, c.Table, c.Start, c.End, c.op.Load, described{c.op})
}

// looksEmpty says whether a count met PostgreSQL's own exception: to a snapshot from before a rewrite, the table is empty afterwards.
// A REFRESH and a stable function too take their snapshots before their locks.
func (j *judge) looksEmpty(c count) bool {
	stable := c.op.Kind == history.Tally && c.op.Label == history.InFunction
	if c.Units != 0 || c.op.Label != history.RepeatableRead && c.op.Kind != history.Refresh && !stable {
		return false
	}
	for op := range j.ops(history.Alter) {
		if op.Table == c.Table && strings.HasSuffix(op.Label, history.Rewrites) && j.data.Day.applied(op) && c.Start < op.End && op.Commit < c.End {
			return true
		}
	}
	return false
}

// countsByBin leaves out what a failed transaction was shown, since an early answer may turn out false.
func (j *judge) countsByBin(r *history.Record) map[int64][]count {
	counts := map[int64][]count{}
	for i := range r.Ops {
		if op := &r.Ops[i]; op.Answered() || op.Kind.Reads() || j.data.Day.applied(op) {
			for _, c := range op.Counts {
				if c := (count{c, op}); !j.looksEmpty(c) {
					counts[c.Bin] = append(counts[c.Bin], c)
				}
			}
		}
	}
	return counts
}

// checkCounts requires that each bin's sold units behave as one counter, in whichever table and through whichever router
// they are counted: no less than what was acknowledged or shown before, and no more than what had been sent to commit.
func (j *judge) checkCounts(r *history.Record) {
	sent, acknowledged := map[int64][]history.Time{}, map[int64][]history.Time{}
	for i := range r.Ops {
		op := &r.Ops[i]
		if op.Kind.Sells() && j.data.Day.applied(op) {
			for _, l := range op.Lines {
				if sent[l.Product] = append(sent[l.Product], op.Commit); op.Outcome == history.Done {
					acknowledged[l.Product] = append(acknowledged[l.Product], op.End)
				}
			}
		}
		j.checkPair(op)
	}
	for bin, counts := range j.countsByBin(r) {
		slices.Sort(sent[bin])
		slices.Sort(acknowledged[bin])
		ended := slices.SortedFunc(slices.Values(counts), func(a, b count) int { return cmp.Compare(a.End, b.End) })
		slices.SortFunc(counts, func(a, b count) int { return cmp.Compare(a.Start, b.Start) })
		var shown count
		for _, c := range counts {
			for ; len(ended) > 0 && ended[0].End < c.Start; ended = ended[1:] {
				if ended[0].Units > shown.Units {
					shown = ended[0]
				}
			}
			most, _ := slices.BinarySearch(sent[bin], c.End)
			least, _ := slices.BinarySearch(acknowledged[bin], c.Start)
			j.require(P3, c.Units <= int64(most), "%s, when only %d could have been committed", c, most)
			if !c.OrMore {
				j.require(P4, c.Units >= int64(least), "%s, after %d were acknowledged", c, least)
				j.require(P6, c.Units >= shown.Units, "%s, after %s", c, shown)
			}
		}
	}
}

// checkPair compares the two counts of an operation whose times do not tell their order.
func (j *judge) checkPair(op *history.Op) {
	if len(op.Counts) != 2 {
		return
	}
	switch a, b := (count{op.Counts[0], op}), (count{op.Counts[1], op}); {
	case op.Kind == history.Tally || op.Kind == history.Refresh:
		j.require(P4, a.Units == b.Units || j.looksEmpty(a) || j.looksEmpty(b), "one moment had %s, and %s", a, b)
	case op.Label == history.InFunction:
		j.require(P6, a.Units <= b.Units, "a function saw %s, and then %s", a, b)
	}
}

// checkTurns requires that those who took a unit under the bin's lock did so one at a time, and drew their ids and fired the ledger's trigger in that order.
func (j *judge) checkTurns(r *history.Record) {
	d := &j.data.Day
	for bin, turns := range j.countsByBin(r) {
		turns = slices.DeleteFunc(turns, func(c count) bool { return !c.op.Kind.Sells() || !d.applied(c.op) })
		slices.SortFunc(turns, func(a, b count) int { return cmp.Compare(a.Units, b.Units) })
		var lastID int64
		for i, c := range turns {
			if i > 0 {
				j.require(P4, turns[i-1].Units < c.Units, "two had the same turn: %s, and %s", turns[i-1], c)
			}
			if ledger := d.Ledger[bin]; c.Units < int64(len(ledger)) {
				j.require(P3, ledger[c.Units].Tenant == c.op.Label, "the ledger has another tenant at %s", c)
			}
			if c.op.Kind == history.Purchase {
				id := d.Parts["holds"][Item{c.op.Order, bin}].ID
				j.require(P4, id > lastID, "hold %d came after hold %d, at %s", id, lastID, c)
				lastID = id
			}
		}
	}
}
