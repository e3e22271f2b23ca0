package overlay

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/analyze"
)

// regroup adds pg_class's columns to a GROUP BY its oid, since the subquery in its place has no primary key.
func (w *rewriter) regroup(query *pg.SelectStmt) {
	for _, from := range query.FromClause {
		for _, name := range w.classesIn(from) {
			if !slices.ContainsFunc(query.GroupClause, func(key *pg.Node) bool {
				if place := int(key.GetAConst().GetIval().GetIval()); place > 0 && place <= len(query.TargetList) {
					key = query.TargetList[place-1].GetResTarget().GetVal()
				}
				table, column := analyze.SplitName(key.GetColumnRef().GetFields())
				return column == "oid" && (table == name || table == "")
			}) {
				continue
			}
			for _, c := range w.columns("pg_class") {
				if w.mentions[c.Name] {
					query.GroupClause = append(query.GroupClause, pg.MakeColumnRefNode([]*pg.Node{pg.MakeStrNode(name), pg.MakeStrNode(c.Name)}, 0))
				}
			}
		}
	}
}

// classesIn returns the names under which an element of FROM shows such a subquery.
func (w *rewriter) classesIn(from *pg.Node) []string {
	if join := from.GetJoinExpr(); join != nil && join.Alias == nil {
		return append(w.classesIn(join.Larg), w.classesIn(join.Rarg)...)
	}
	if alias := from.GetRangeSubselect().GetAlias(); slices.Contains(w.classNodes, from) && alias.GetColnames() == nil {
		return []string{alias.GetAliasname()}
	}
	return nil
}
