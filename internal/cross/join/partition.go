package join

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Under DISTINCT ON or a window, a row depends on the others of its partition. So a condition from outside may narrow a table
// only by a column that every such partition has as a key, and only if it keeps or discards each partition whole.

// partitionsOf returns the keys of a select's DISTINCT ON, and of each window in its results, as far as they are plain columns.
func partitionsOf(s *scope, n *pg.SelectStmt, results []*pg.Node, columns []column) (partitions [][]column) {
	if n.DistinctClause != nil && n.DistinctClause[0].GetNode() != nil {
		var keys []column
		for _, key := range n.DistinctClause {
			keys = append(keys, resultColumn(s, key, columns))
		}
		partitions = append(partitions, keys)
	}
	windowed := func(f *pg.FuncCall) bool { return f.Over != nil }
	if contains(func(sub *pg.SelectStmt) bool {
		return contains(windowed, &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: sub}})
	}, results...) {
		return append(partitions, nil) // its names are another level's
	}
	for _, call := range find[*pg.FuncCall](results...) {
		if !windowed(call) {
			continue
		}
		var keys []column
		for _, key := range partitionBy(call.Over, n.WindowClause) {
			if ref := key.GetColumnRef(); ref != nil {
				keys = append(keys, s.resolve(ref))
			}
		}
		partitions = append(partitions, keys)
	}
	return partitions
}

// partitionBy follows a window to the one that it is built on, which is defined earlier.
func partitionBy(over *pg.WindowDef, named []*pg.Node) []*pg.Node {
	name := cmp.Or(over.Name, over.Refname)
	for _, node := range slices.Backward(named) {
		if w := node.GetWindowDef(); w.Name == name {
			over, name = w, w.Refname
		}
	}
	return over.PartitionClause
}

// keepPartitions leaves only the columns that are a key of every partition their targets.
func keepPartitions(columns []column, partitions [][]column) []column {
	for i, col := range columns {
		isKey := func(keys []column) bool {
			return slices.ContainsFunc(keys, func(key column) bool { return slices.Equal(key.targets, col.targets) })
		}
		if col.targets != nil && every(partitions, isKey) {
			columns[i].grouped = true
		} else {
			columns[i].targets = nil
		}
	}
	return columns
}
