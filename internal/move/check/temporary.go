package check

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

const includingDefaults = 1 << 3 // PostgreSQL's CREATE_TABLE_LIKE_DEFAULTS

// tiesTemporary says whether a statement makes a temporary relation that uses the group whenever it is used itself.
// Later statements name only that relation, which is in no catalog.
func (m *move) tiesTemporary(s analyze.Statement) bool {
	if !s.Temp || s.Kind != analyze.DDL {
		return false
	}
	tree, _ := s.Tree() // it has been parsed before
	var used []*catalog.Relation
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
	return m.reachesGroup(used, nil)
}

func (m *move) reachesGroup(relations, through []*catalog.Relation) bool {
	return slices.ContainsFunc(relations, func(r *catalog.Relation) bool {
		return m.moves(r) || !slices.Contains(through, r) && m.reachesGroup(r.Query.Reads, append(through, r))
	})
}
