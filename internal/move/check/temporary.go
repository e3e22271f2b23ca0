package check

import (
	"slices"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// judgeDefinition finds a temporary relation that uses the group whenever it is used itself.
// Later statements name only that relation, which is in no catalog.
func (m *move) judgeDefinition(seen traffic.Seen) Finding {
	if m.target.Index == 0 || seen.Count < habitual || !m.reachesGroup(m.named(seen.Reads), nil) {
		return Finding{}
	}
	return Finding{
		Verdict: BlocksFlip, Kind: "statement", Subject: seen.Shape, headline: analyze.Abridge(seen.Shape, longestHeadline), refused: true,
		Detail: "A temporary relation cannot use a table or sequence that has moved: by its query, a default, a trigger or inheritance.",
		Action: "Use WITH in place of a view, and LIKE in place of INHERITS. Leave out such a default, as from INCLUDING DEFAULTS, unless every insert gives its own ids.",
	}
}

func (m *move) reachesGroup(relations, through []*catalog.Relation) bool {
	return slices.ContainsFunc(relations, func(r *catalog.Relation) bool {
		return m.moves(r) || !slices.Contains(through, r) && m.reachesGroup(r.Query.Reads, append(through, r))
	})
}
