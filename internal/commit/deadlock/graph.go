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
	pid      uint32 // of the backend that waits
	since    int64  // when the wait began, on the store's clock; it tells one wait from the next
	soft     bool   // it only stands behind the other in a queue, which PostgreSQL may reorder
}

func byWaiter(edges []edge) map[node][]edge {
	out := map[node][]edge{}
	for _, e := range edges {
		out[e.from] = append(out[e.from], e)
	}
	return out
}

// victims chooses reported nodes whose removal leaves no cycle that spans stores, youngest first. Each holds a lock
// in one store and waits in another: a node that only queues behind the cycle's members would break nothing. Cycles
// within one store are left to PostgreSQL.
func victims(edges []edge, began map[node]int64) []node {
	out := byWaiter(edges)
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

// A detour is a part of a cycle that lies in one store, and needs a soft edge. If the node at its end waits there for the
// backend at its start, the store sees a cycle of its own.
type detour struct {
	start Backend
	since int64
	end   node
}

// detours finds those between reported nodes.
func detours(edges []edge) (found []detour) {
	out := byWaiter(edges)
	entered := map[node][]string{}
	for _, e := range edges {
		if !slices.Contains(entered[e.to], e.store) {
			entered[e.to] = append(entered[e.to], e.store)
		}
	}
	beyond := map[node]map[node]bool{}
	for start, own := range out {
		first := own[0]
		if start.router == "" || !slices.ContainsFunc(entered[start], func(store string) bool { return store != first.store }) {
			continue
		}
		held := reach(out, start, func(e edge) bool { return e.store == first.store && !e.soft })
		for end := range reach(out, start, func(e edge) bool { return e.store == first.store }) {
			if held[end] || end.router == "" || !slices.ContainsFunc(out[end], func(e edge) bool { return e.store != first.store }) {
				continue
			}
			if beyond[end] == nil {
				beyond[end] = reach(out, end, func(edge) bool { return true })
			}
			if beyond[end][start] {
				found = append(found, detour{Backend{first.store, first.pid}, first.since, end})
			}
		}
	}
	return found
}

// reach returns a node and all that it waits for, by the edges that may be followed.
func reach(out map[node][]edge, from node, follow func(edge) bool) map[node]bool {
	seen := map[node]bool{from: true}
	for todo := []node{from}; len(todo) > 0; todo = todo[1:] {
		for _, e := range out[todo[0]] {
			if follow(e) && !seen[e.to] {
				seen[e.to], todo = true, append(todo, e.to)
			}
		}
	}
	return seen
}
