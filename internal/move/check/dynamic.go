package check

import (
	"fmt"
	"slices"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// judgeHidden takes a statement whose dynamic SQL has been seen to use some tables. It runs where the tables that it names are, and can reach no others.
func (m *move) judgeHidden(seen traffic.Seen) Finding {
	writes, reads := m.named(seen.Writes), m.named(seen.Reads)
	statement, revived := m.revive(seen.Pattern)
	if len(writes)+len(reads) < len(seen.Writes)+len(seen.Reads) || revived && !statement.Opaque {
		return Finding{} // it no longer runs, or no longer has dynamic SQL
	}
	triggered := slices.DeleteFunc(slices.Clone(writes), func(r *catalog.Relation) bool { return !m.hasDynamicTrigger(r) })
	var homes []*catalog.Relation
	switch {
	case len(triggered) > 0:
		homes = triggered
	case len(writes) > 0:
		homes = writes
	case len(reads) > 0:
		homes = reads
	case revived && len(statement.Sequences) > 0:
		homes = statement.Sequences
	default:
		homes = []*catalog.Relation{{Qualified: "what names no table"}}
	}
	beyond := slices.DeleteFunc(m.named(seen.Hidden), func(r *catalog.Relation) bool {
		return slices.Contains(m.storesOf(homes), m.storeOf(r)) || !m.cuts(append(slices.Clip(homes), r))
	})
	if len(beyond) == 0 {
		return Finding{}
	}
	f := Finding{
		Verdict: BlocksFlip, Kind: "statement", Subject: seen.Shape, headline: analyze.Abridge(seen.Shape, longestHeadline), refused: true,
		Detail: fmt.Sprintf("Its dynamic SQL has used %s, and would run with %s. It would be refused.", m.where(beyond), m.where(homes)),
		Action: "Put these in one group, or let the application use each in a statement of its own.",
	}
	if len(triggered) == 0 && seen.Count < habitual { // as a migration does, once
		f.Verdict, f.refused = Costs, false
	}
	return f
}

func (s *schema) hasDynamicTrigger(r *catalog.Relation) bool {
	return slices.ContainsFunc(r.Triggers, func(t *catalog.Trigger) bool { return s.analyzer.Routine(t.Function, s.path).Opaque }) ||
		slices.ContainsFunc(r.Children, s.hasDynamicTrigger)
}
