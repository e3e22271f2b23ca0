package join

import (
	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
)

// presort gives a select its fetched rows in the order of its LIMIT, as an index would, if its condition has effects. A queue's
// WHERE pg_try_advisory_lock(id) would otherwise run for every row, ahead of the sort.
func (c *compiler) presort(g grouping) {
	if g.stmt.LimitCount == nil || g.stmt.GroupClause != nil || !c.volatile(conjuncts(g.stmt.WhereClause)...) {
		return
	}
	var s *scan
	var keys []*pg.Node
	for _, key := range g.stmt.SortClause {
		col := resultColumn(g.scope, key.GetSortBy().Node, g.columns)
		if _, own := g.scope.reach[col.item]; !own || col.item.scan == nil || s != nil && col.item.scan != s {
			break
		}
		s, key = col.item.scan, proto.CloneOf(key)
		key.GetSortBy().Node = columnRef(s.name, s.alias(col.source.column))
		keys = append(keys, key)
	}
	if s == nil || !s.shipped || s.live || s.whole || s.within != nil {
		return
	}
	sorted := selectOf([]*pg.Node{{Node: s.node.Node}}, nil)
	n := sorted.GetSelectStmt()
	n.TargetList = []*pg.Node{pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode([]*pg.Node{pg.MakeAStarNode()}, 0), 0)}
	n.SortClause, n.LimitOffset, n.LimitOption = keys, pg.MakeAConstIntNode(0, 0), pg.LimitOption_LIMIT_OPTION_COUNT
	s.node.Node = subquery(sorted, &pg.Alias{Aliasname: s.name})
}
