package check

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Suggestion is a proposed group.
type Suggestion struct {
	Name    string   `json:"name"`
	Owner   string   `json:"owner"` // the application that uses it most, or else its tables' owner
	Tables  []string `json:"tables"`
	Inside  int      `json:"keys_inside"`
	Crossed int      `json:"keys_crossing"`
}

// Suggest proposes groups for the tables that are in none. It never parts tables that must share a store or are always
// written together, and otherwise keeps together those that foreign keys and traffic join more closely than chance.
func Suggest(ctx context.Context, stores *store.Set) ([]Suggestion, error) {
	c, err := loadCatalog(ctx, stores)
	if err != nil {
		return nil, err
	}
	s, err := newSchema(ctx, stores, c, func(*catalog.ForeignKey) bool { return true })
	if err != nil {
		return nil, err
	}
	seen, err := traffic.Load(ctx, stores)
	if err != nil {
		return nil, err
	}
	g := s.graph(seen)
	weights := maps.Clone(g.degree)
	g.cluster()
	suggestions := []Suggestion{}
	taken := slices.Collect(maps.Values(c.Groups))
	for _, tables := range g.clusters() {
		if slices.Contains(tables, firstStore) {
			continue
		}
		if tables = slices.DeleteFunc(tables, func(r *catalog.Relation) bool { return r.Kind == catalog.Sequence }); len(tables) > 1 {
			hub := slices.MaxFunc(tables, func(a, b *catalog.Relation) int { return cmp.Compare(weights[g.index[a]], weights[g.index[b]]) })
			suggestion := s.describe(tables, seen)
			suggestion.Name, suggestion.Owner = freeName(hub.Name, taken), cmp.Or(suggestion.Owner, hub.Owner)
			suggestions, taken = append(suggestions, suggestion), append(taken, suggestion.Name)
		}
	}
	return suggestions, nil
}

func (s *schema) graph(seen []traffic.Seen) *graph {
	g := newGraph()
	g.add(firstStore)
	for _, r := range s.Relations {
		if r.Group == 0 && r.Root == r && (r.HasRows() || r.Kind == catalog.Sequence) {
			g.add(r)
		}
		if r.Kind == catalog.MaterializedView || r.Kind == catalog.ForeignTable || r.Unlogged {
			g.bind(firstStore, r.Root)
		}
	}
	for _, b := range s.bonds() {
		g.bind(b.tables...)
	}
	for _, pair := range s.writers(seen).together(g.tables) {
		g.bind(pair...)
	}
	for _, k := range s.ForeignKeys {
		weight := 1.0
		if k.OnDelete == catalog.Cascade || namedAfter(k.Child.Root, k.Parent.Root) { // the child is a part of its parent
			weight = 3
		}
		g.link(weight, k.Child.Root, k.Parent.Root)
	}
	for _, p := range seen {
		tables := s.named(p.Writes, p.Reads)
		if p.Serializable || isDoBlock(p.Pattern) {
			g.bind(tables...)
		}
		g.link(math.Log10(1+p.PerSecond()), tables...)
	}
	return g
}

func (s *schema) describe(tables []*catalog.Relation, seen []traffic.Seen) (suggestion Suggestion) {
	has := func(r *catalog.Relation) bool { return slices.Contains(tables, r.Root) }
	for _, r := range tables {
		suggestion.Tables = append(suggestion.Tables, r.Qualified)
	}
	for _, k := range s.ForeignKeys {
		if has(k.Child) && has(k.Parent) {
			suggestion.Inside++
		} else if has(k.Child) || has(k.Parent) {
			suggestion.Crossed++
		}
	}
	if i := slices.IndexFunc(seen, func(p traffic.Seen) bool { return slices.ContainsFunc(s.named(p.Writes), has) }); i >= 0 {
		suggestion.Owner = seen[i].Application
	}
	return suggestion
}

var notInName = regexp.MustCompile(`[^A-Za-z0-9_-]|^[_-]`)

func freeName(table string, taken []string) string {
	base := notInName.ReplaceAllString(table, "x")
	base = base[:min(len(base), 58)]
	name := base
	for n := 2; slices.Contains(taken, name); n++ {
		name = fmt.Sprintf("%s-%d", base, n)
	}
	return name
}
