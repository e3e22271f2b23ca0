package catalog

import (
	"path"
	"slices"
)

// Matches says whether one of the cluster file's patterns names a table, with or without its schema. A partition goes by its root.
func (r *Relation) Matches(patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		bare, _ := path.Match(pattern, r.Root.Name)
		qualified, _ := path.Match(pattern, r.Root.Schema+"."+r.Root.Name)
		return bare || qualified
	})
}
