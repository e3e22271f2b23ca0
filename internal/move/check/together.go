package check

import (
	"slices"
	"strings"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/catalog"
)

const (
	nearlyAlways = 0.95 // of a table's writers, so that a repair by hand changes nothing
	fewestWrites = 3    // from which a habit can be told
)

// writers counts the committed transactions that wrote both of two tables. A table paired with itself has all its own.
type writers map[[2]*catalog.Relation]int64

func (s *schema) writers(seen []traffic.Seen) writers {
	w := writers{}
	for _, p := range seen {
		if p.Shape != "" {
			continue
		}
		tables := s.named(p.Writes)
		for _, a := range tables {
			for _, b := range tables {
				w[[2]*catalog.Relation{a, b}] += p.Count
			}
		}
	}
	return w
}

// share is how many of a's writers also write b.
func (w writers) share(a, b *catalog.Relation) float64 {
	both := w[[2]*catalog.Relation{a, b}]
	if both < fewestWrites {
		return 0
	}
	return float64(both) / float64(w[[2]*catalog.Relation{a, a}])
}

// together returns the pairs of tables that are always written together: each with the other, or a child with its parent,
// as an order's lines are although the order also changes alone.
func (w writers) together(tables []*catalog.Relation) (pairs [][]*catalog.Relation) {
	for pair := range w {
		if a, b := pair[0], pair[1]; a.Qualified < b.Qualified && min(w.share(a, b), w.share(b, a)) >= nearlyAlways {
			pairs = append(pairs, []*catalog.Relation{a, b})
		}
	}
	slices.SortFunc(pairs, func(a, b []*catalog.Relation) int {
		return slices.Compare([]string{a[0].Qualified, a[1].Qualified}, []string{b[0].Qualified, b[1].Qualified})
	})
	for _, child := range tables {
		var closest *catalog.Relation // one parent only, or every child would tie its parents together
		for _, k := range child.ForeignKeys {
			parent := k.Parent.Root
			if parent != child && w.share(child, parent) >= nearlyAlways && (closest == nil || w.closer(child, parent, closest)) {
				closest = parent
			}
		}
		if closest != nil {
			pairs = append(pairs, []*catalog.Relation{child, closest})
		}
	}
	return pairs
}

func (w writers) closer(child, a, b *catalog.Relation) bool {
	if namedAfter(child, a) != namedAfter(child, b) {
		return namedAfter(child, a)
	}
	return w.share(a, child) > w.share(b, child)
}

// namedAfter says whether a child's name, such as order_lines or shop_orderline, begins with its parent's.
func namedAfter(child, parent *catalog.Relation) bool {
	return child != parent && strings.HasPrefix(child.Name, strings.TrimSuffix(parent.Name, "s"))
}
