package check

import (
	"slices"

	"cleave/internal/sql/catalog"
)

// graph clusters tables by greedy modularity: it merges the two clusters whose links most exceed what their degrees
// would give by chance, until no pair does. So a table that everything refers to does not pull everything together.
type graph struct {
	tables []*catalog.Relation
	index  map[*catalog.Relation]int
	bound  [][]*catalog.Relation
	leader []int                   // leads to the table that stands for the cluster
	links  map[int]map[int]float64 // between leaders
	degree map[int]float64         // of leaders
	total  float64                 // of all degrees
}

func newGraph() *graph {
	return &graph{index: map[*catalog.Relation]int{}, links: map[int]map[int]float64{}, degree: map[int]float64{}}
}

func (g *graph) add(r *catalog.Relation) {
	i := len(g.tables)
	g.index[r], g.links[i] = i, map[int]float64{}
	g.tables, g.leader = append(g.tables, r), append(g.leader, i)
}

func (g *graph) find(i int) int {
	for g.leader[i] != i {
		i = g.leader[i]
	}
	return i
}

// leaders returns the distinct clusters of those tables that are in the graph.
func (g *graph) leaders(tables []*catalog.Relation) (found []int) {
	for _, r := range tables {
		if i, ok := g.index[r]; ok && !slices.Contains(found, g.find(i)) {
			found = append(found, g.find(i))
		}
	}
	return found
}

// bind has tables end in one cluster, whatever their links.
func (g *graph) bind(tables ...*catalog.Relation) { g.bound = append(g.bound, tables) }

// link gives each of the tables this weight, shared among its links to the others.
func (g *graph) link(weight float64, tables ...*catalog.Relation) {
	leaders := g.leaders(tables)
	for _, a := range leaders {
		for _, b := range leaders {
			if a != b {
				share := weight / float64(len(leaders)-1)
				g.links[a][b] += share
				g.degree[a] += share
				g.total += share
			}
		}
	}
}

func (g *graph) merge(a, b int) {
	for other, weight := range g.links[b] {
		delete(g.links[other], b)
		if other != a {
			g.links[a][other] += weight
			g.links[other][a] += weight
		}
	}
	delete(g.links, b)
	g.leader[b], g.degree[a] = a, g.degree[a]+g.degree[b]
}

func (g *graph) cluster() {
	for _, tables := range g.bound {
		leaders := g.leaders(tables)
		for i := 1; i < len(leaders); i++ {
			g.merge(leaders[0], leaders[i])
		}
	}
	for {
		best, bestGain := [2]int{}, 0.0
		for a, links := range g.links {
			for b, weight := range links {
				gain, pair := weight-g.degree[a]*g.degree[b]/g.total, [2]int{a, b}
				if a < b && (gain > bestGain || gain == bestGain && slices.Compare(pair[:], best[:]) < 0) {
					best, bestGain = pair, gain
				}
			}
		}
		if bestGain == 0 {
			return
		}
		g.merge(best[0], best[1])
	}
}

func (g *graph) clusters() [][]*catalog.Relation {
	all := make([][]*catalog.Relation, len(g.tables))
	for i, r := range g.tables {
		all[g.find(i)] = append(all[g.find(i)], r)
	}
	return slices.DeleteFunc(all, func(tables []*catalog.Relation) bool { return tables == nil })
}
