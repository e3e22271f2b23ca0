package deadlock

import (
	"cmp"
	"slices"
)

// A node is a transaction that a router has reported or else, with no router, a backend on its own.
type node struct {
	router string
	wait   uint64
	lone   Backend
}

// An edge says that one node waits for another's lock in a store.
type edge struct {
	from, to node
	store    string
	since    int64 // when the wait began, on the store's clock; it tells one wait from the next
}

// victims chooses reported nodes whose removal leaves no cycle that spans stores, youngest first. Each holds a lock
// in one store and waits in another: a node that only queues behind the cycle's members would break nothing. Cycles
// within one store are left to PostgreSQL.
func victims(edges []edge, began map[node]int64) []node {
	out := map[node][]edge{}
	for _, e := range edges {
		out[e.from] = append(out[e.from], e)
	}
	var candidates, chosen []node
	for n := range out {
		if n.router != "" {
			candidates = append(candidates, n)
		}
	}
	slices.SortFunc(candidates, func(a, b node) int {
		return cmp.Or(cmp.Compare(began[b], began[a]), cmp.Compare(a.router, b.router), cmp.Compare(a.wait, b.wait))
	})
	for _, n := range candidates {
		if bridges(out, n) {
			chosen = append(chosen, n)
			delete(out, n)
		}
	}
	return chosen
}

// bridges says whether a cycle leaves n in one store and comes back to it in another.
func bridges(out map[node][]edge, n node) bool {
	type visit struct {
		node
		left string
	}
	var todo []visit
	for _, e := range out[n] {
		todo = append(todo, visit{e.to, e.store})
	}
	seen := map[visit]bool{}
	for len(todo) > 0 {
		v := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if seen[v] || v.node == n {
			continue
		}
		seen[v] = true
		for _, e := range out[v.node] {
			if e.to == n && e.store != v.left {
				return true
			}
			todo = append(todo, visit{e.to, v.left})
		}
	}
	return false
}
