package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
)

// SkippedMaintenance returns the tag of a VACUUM or ANALYZE of cleave's own tables, which vacuumdb finds in the catalog, or else "".
// Those are left to cleave, as VACUUM FULL of one would hold up every commit.
func SkippedMaintenance(r *state.Request) string {
	if !r.Private || r.Kind != analyze.Maintenance {
		return ""
	}
	tree, _ := r.Tree() // it has been parsed before
	vacuum := tree.GetVacuumStmt()
	switch {
	case vacuum == nil || slices.ContainsFunc(vacuum.Rels, func(n *pg.Node) bool { return n.GetVacuumRelation().GetRelation().GetSchemaname() != "cleave" }):
		return ""
	case vacuum.IsVacuumcmd:
		return "VACUUM"
	}
	return "ANALYZE"
}
