package check

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

const includingDefaults = 1 << 3 // PostgreSQL's CREATE_TABLE_LIKE_DEFAULTS

// judgeDefinition finds a temporary relation that uses the group whenever it is used itself.
// Later statements name only that relation, which is in no catalog.
func (m *move) judgeDefinition(seen traffic.Seen) Finding {
	s, revived := m.revive(seen.Pattern)
	if !revived || m.target.Index == 0 || seen.Count < habitual || !m.reachesGroup(m.definedBy(s), nil) {
		return Finding{}
	}
	return Finding{
		Verdict: BlocksFlip, Kind: "statement", Subject: seen.Shape, headline: analyze.Abridge(seen.Shape, longestHeadline), refused: true,
		Detail: "A temporary view cannot read a table that has moved, and a temporary table's default cannot draw from its sequence.",
		Action: "Use WITH in place of the view, or leave out INCLUDING DEFAULTS, unless every insert gives its own ids.",
	}
}

func (m *move) definedBy(s analyze.Statement) (used []*catalog.Relation) {
	tree, _ := s.Tree() // it has been parsed before
	if tree.GetViewStmt() != nil {
		used = s.Writes
	}
	for _, like := range analyze.Find[*pg.TableLikeClause](tree) {
		model := m.Lookup(s.Path, like.Relation.Schemaname, like.Relation.Relname)
		if model == nil || like.Options&includingDefaults == 0 {
			continue
		}
		for _, c := range model.Columns {
			if c.Default != nil && !c.Identity { // an identity gets a sequence of its own
				used = append(used, c.Default.Sequences...)
			}
		}
	}
	return used
}

func (m *move) reachesGroup(relations, through []*catalog.Relation) bool {
	return slices.ContainsFunc(relations, func(r *catalog.Relation) bool {
		return m.moves(r) || !slices.Contains(through, r) && m.reachesGroup(r.Query.Reads, append(through, r))
	})
}
