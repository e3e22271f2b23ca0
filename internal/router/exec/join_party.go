package exec

import (
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/base/shortcut"
	"cleave/internal/cross/join"
	"cleave/internal/pg/wire"
	"cleave/internal/router/carpool"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
)

// Lone reads of one shape that wait for the same cut form a party. The first is its host: it runs its own statement as any other, and then
// those of the rest in the same transactions. They take no connection. Whoever gets no answer in time goes on by itself, on the same cut.

const (
	partySize = 64
	// partyPatience is how long after the cut a host is waited for, and how long one statement may hold up the others.
	partyPatience = 200 * time.Millisecond
	// A host can fail its party just after a flip. Its companions then wait for the next cut, since each would otherwise take a
	// connection to every store. After more failures in a row a shape has no parties for a time, which doubles.
	passingFailures = 1
	partyRest       = 500 * time.Millisecond
	mostDoublings   = 6
)

var (
	companionsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_join_shared_total", Help: "Reads across stores that were left to another session's transactions, by whether that answered them.",
	}, []string{"answered"})

	errHostFailed = errors.New("the session that was to run the statement has failed")

	limitCompanions = wire.Query{SQL: "SELECT pg_catalog.set_config('statement_timeout', '" + strconv.FormatInt(partyPatience.Milliseconds(), 10) + "', true)"}
)

// parties are those of one shape that can still be joined.
type parties struct {
	mu       sync.Mutex
	open     map[partyKey]*party
	failures int // in a row
	rested   time.Time

	lastTally time.Duration
	nextTally time.Time
}

type partyKey struct {
	moment *txn.Moment // nil for a tally
	class  carpool.Class
	plan   string
}

type party struct {
	companions []join.Companion
	described  []bool

	settle   sync.Once
	done     chan struct{}
	answers  []carpool.Answer // none if it has failed; one with no tag is none
	regroups bool             // it has failed, and its companions are to form another
}

// membership is a statement's place in a party. The zero one is in none.
type membership struct {
	all   *parties
	key   partyKey
	party *party
	seat  int // among the companions, or host
}

const host = -1

func (a *across) mayJoinParty(r *state.Request) bool {
	return a.mayOverlap && !a.hears && !r.Join.MissedCut && r.Join.Parties <= passingFailures && len(a.x.Pinned) == 0 &&
		strategy.PlainJoin(r.Plan) && len(r.Query.Params) >= r.Params && !a.x.Off.Has(shortcut.SharedJoins)
}

// enrolment returns what puts a statement in the party of a cut that has yet to begin.
func (a *across) enrolment(r *state.Request, me join.Companion) func(*txn.Moment) {
	if r.PartyMemo.Load() == nil {
		r.PartyMemo.CompareAndSwap(nil, &parties{open: map[partyKey]*party{}})
	}
	all, class := r.PartyMemo.Load().(*parties), a.x.classOf(r, nil) //nolint:forcetypeassert // it holds nothing else
	return func(moment *txn.Moment) {
		all.mu.Lock()
		defer all.mu.Unlock()
		if time.Now().Before(all.rested) {
			return
		}
		key := partyKey{moment, class, me.Key}
		if p := all.open[key]; p != nil && len(p.companions) < partySize {
			a.member = membership{all, key, p, len(p.companions)}
			p.companions, p.described = append(p.companions, me), append(p.described, r.Portal.Describe)
			return
		}
		a.member = membership{all, key, &party{done: make(chan struct{})}, host}
		all.open[key] = a.member.party
	}
}

// leaveParty lets a host's companions go, if it has not answered them.
func (a *across) leaveParty() {
	if m := a.member; m.seat == host {
		m.all.mu.Lock()
		m.close()
		m.all.mu.Unlock()
		m.end(nil)
	}
	a.member = membership{}
}

// close lets nobody else join. The caller holds the lock.
func (m membership) close() {
	if m.all.open[m.key] == m.party {
		delete(m.all.open, m.key)
	}
}

// wasServed says whether its host has run all its statements.
func (p *party) wasServed() bool {
	select {
	case <-p.done:
		return p.answers != nil
	default:
		return false
	}
}

// end lets the companions go. Only the first call counts.
func (m membership) end(answers []carpool.Answer) {
	all, p := m.all, m.party
	p.settle.Do(func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		if p.answers = answers; answers != nil {
			all.failures = 0
		} else if len(p.companions) > 0 {
			if p.regroups = all.failures < passingFailures; !p.regroups {
				all.rested = time.Now().Add(partyRest << min(all.failures-passingFailures, mostDoublings))
			}
			all.failures++
		}
		close(p.done)
	})
}

// awaitHost follows the cut. It returns nil unless the statement is a companion, and has been answered.
func (a *across) awaitHost() (answer *carpool.Answer, err error) {
	m := a.member
	if m.party == nil || m.seat == host {
		return nil, nil
	}
	defer time.AfterFunc(partyPatience, func() { m.end(nil) }).Stop()
	select {
	case <-m.party.done:
		if all := m.party.answers; all != nil && all[m.seat].Tag != "" {
			answer = &all[m.seat]
		} else if m.party.regroups {
			err = errHostFailed
		}
	case <-a.x.Tx.Context().Done():
	}
	companionsTotal.WithLabelValues(strconv.FormatBool(answer != nil)).Inc()
	return answer, err
}

// serveParty follows a statement that has succeeded in its home. If it is a host with companions, that ends its transactions.
func (a *across) serveParty(r *state.Request, home int) {
	m := a.member
	if m.seat != host || len(m.party.companions) == 0 || a.x.Attempt.Outplanned {
		return
	}
	select {
	case <-m.party.done: // it has been too slow for them
	default:
		m.end(a.answerCompanions(r, home))
		a.endSnapshots()
	}
}

func (a *across) answerCompanions(r *state.Request, home int) []carpool.Answer {
	x, party := a.x, a.member.party
	for _, p := range a.participants {
		p.Owe(limitCompanions)
	}
	request := a.request(a.cache, r)
	request.Home = home
	finals, err := join.RewriteCompanions(x.Tx.Context(), request, party.companions)
	if finals == nil || err != nil {
		return nil
	}
	return a.evaluateAll(r, home, finals, party.described)
}

// evaluateAll runs those of a party's final queries that have a text. It returns nil if one fails.
func (a *across) evaluateAll(r *state.Request, home int, finals []wire.Query, described []bool) []carpool.Answer {
	x, at := a.x, a.participants[home]
	if x.Tx.Open(at) != nil {
		return nil
	}
	var reads []carpool.Read
	for i := range finals {
		if finals[i].SQL != "" {
			reads = append(reads, carpool.Read{Query: &finals[i], Describe: described[i], Shareable: strategy.SameForAll(r.Plan)})
		}
	}
	got := carpool.Ask(at.Conn(), reads, func(to wire.Sink) error {
		x.QueueSchemaCheck(at, r)
		return x.Tx.Send(at, to)
	})
	if got == nil {
		return nil
	}
	answers := make([]carpool.Answer, len(finals))
	for i := range finals {
		if finals[i].SQL != "" {
			answers[i], got = got[0], got[1:]
		}
	}
	return answers
}

// endSnapshots rolls the transactions back, since a companion may have failed them.
func (a *across) endSnapshots() {
	a.x.Tx.RollBack()
	a.dropSnapshots()
}
