package keyorder

import (
	"math"
	"slices"
)

// rounds is the range of PostgreSQL's rounds in which an event can run.
type rounds struct{ first, last int }

const endless = math.MaxInt32

// firing is an event at its place in PostgreSQL's queue.
type firing struct {
	Event
	rounds
	among int // nonzero for an event that a store has reported: those of one report are in PostgreSQL's order
}

func (f firing) precedes(other firing) bool { return f.last < other.first }

// inTurn says whether PostgreSQL certainly runs a before b, given that the router does.
func inTurn(a, b firing) bool { return a.precedes(b) || a.among != 0 && a.among == b.among }

// spread returns these firings and all that follows from them. It goes past an event only if follow says so.
func spread(starts []firing, follow func(Event) bool) (all []firing) {
	place := map[Event]int{}
	var next [][]int
	var causes []int // how many of each one's are not yet settled
	reach := func(e Event) int {
		if _, seen := place[e]; !seen {
			place[e] = len(all)
			all, next, causes = append(all, firing{Event: e, rounds: rounds{first: endless}}), append(next, nil), append(causes, 0)
		}
		return place[e]
	}
	for _, f := range starts {
		i := reach(f.Event)
		all[i].rounds = f.rounds
	}
	for i := 0; i < len(all); i++ { //nolint:intrange // it grows
		if !follow(all[i].Event) {
			continue
		}
		for _, e := range all[i].next() {
			j := reach(e)
			next[i] = append(next[i], j)
			causes[j]++
		}
	}
	setFirstRounds(all, next)
	setLastRounds(all, next, causes)
	return all
}

func setFirstRounds(all []firing, next [][]int) {
	for changed := true; changed; {
		changed = false
		for i := range all {
			for _, j := range next[i] {
				if all[i].first+1 < all[j].first {
					all[j].first, changed = all[i].first+1, true
				}
			}
		}
	}
}

// setLastRounds settles an event after all of its causes. That never happens in a cycle, or behind one.
func setLastRounds(all []firing, next [][]int, causes []int) {
	for i := slices.Index(causes, 0); i >= 0; i = slices.Index(causes, 0) {
		causes[i] = -1
		for _, j := range next[i] {
			all[j].last = min(max(all[j].last, all[i].last+1), endless)
			causes[j]--
		}
	}
	for i := range all {
		if causes[i] > 0 {
			all[i].last = endless
		}
	}
}
