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
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/router/view"
)

// Lone reads of one shape that wait for the same cut share a join. The first is its leader: it runs its own statement as any other, and then
// those of its companions in the same transactions. They take no connection. Whoever gets no answer in time goes on by itself, on the same cut.

const (
	maxCompanions = 64
	// joinPatience is how long after the cut a leader is waited for, and how long one statement may hold up the others.
	joinPatience = 200 * time.Millisecond
	// If a leader fails, its companions wait for the next cut, since each would otherwise take a connection to every store. After more
	// failures in a row a shape shares no joins for a time, which doubles. Those beside a flip or a new catalog do not count.
	passingFailures = 1
	sharingRest     = 500 * time.Millisecond
	mostDoublings   = 6
)

var (
	companionsTotal = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "cleave_join_shared_total", Help: "Reads across stores that were left to another session's transactions, by whether that answered them.",
	}, []string{"answered"})

	errLeaderFailed = errors.New("the session that was to run the statement has failed")

	limitCompanions = timeoutQuery(joinPatience)
)

// sharedJoins are those of one shape that are still open.
type sharedJoins struct {
	mu       sync.Mutex
	open     map[joinKey]*sharedJoin
	failures int // in a row
	rested   time.Time

	tallying  chan struct{} // has an element for each that is under way
	lastTally time.Duration
	nextTally time.Time
}

type joinKey struct {
	moment *txn.Moment // nil for a tally
	class  readClass
	plan   string
}

type joinMember struct {
	join.Companion
	describe bool
}

type sharedJoin struct {
	*wire.Shared[joinKey, joinMember]
	all      *sharedJoins
	tracker  *view.Tracker
	planned  *view.View
	regroups bool // it has failed, and its companions are to share another
}

// membership is a statement's place in a shared join. The zero one is in none.
type membership struct {
	*sharedJoin
	index int
}

func (m membership) leads() bool { return m.sharedJoin != nil && m.index == 0 }

func (a *across) mayShare(r *state.Request) bool {
	return a.mayOverlap && !a.hears && !r.Join.MissedCut && r.Join.FailedLeaders <= passingFailures && len(a.x.Pinned) == 0 &&
		strategy.PlainJoin(r.Plan) && len(r.Query.Params) >= r.Params && !a.x.Off.Has(shortcut.SharedJoins)
}

// enrolment returns what puts a statement in the shared join of a cut that has yet to begin.
func (a *across) enrolment(r *state.Request, me join.Companion) func(*txn.Moment) {
	if r.ShareMemo.Load() == nil {
		r.ShareMemo.CompareAndSwap(nil, &sharedJoins{open: map[joinKey]*sharedJoin{}, tallying: make(chan struct{}, talliesAtOnce)})
	}
	all, class := r.ShareMemo.Load().(*sharedJoins), a.x.classOf(r, nil) //nolint:forcetypeassert // it holds nothing else
	return func(moment *txn.Moment) {
		all.mu.Lock()
		defer all.mu.Unlock()
		if time.Now().Before(all.rested) {
			return
		}
		key, member := joinKey{moment, class, me.Key}, joinMember{me, r.Portal.Describe}
		if j := all.open[key]; j != nil && len(j.Members) <= maxCompanions {
			a.member = membership{j, j.Add(member)}
			return
		}
		j := &sharedJoin{Shared: wire.NewShared(key, member), all: all, tracker: a.x.Tracker, planned: a.x.Tx.View}
		j.OnFinish, all.open[key], a.member = j.noteOutcome, j, membership{j, 0}
	}
}

// leaveSharedJoin lets a leader's companions go, if it has not answered them.
func (a *across) leaveSharedJoin() {
	if m := a.member; m.leads() {
		m.all.mu.Lock()
		m.close()
		m.all.mu.Unlock()
		m.Finish(nil)
	}
	a.member = membership{}
}

// close lets nobody else join. The caller holds the lock.
func (j *sharedJoin) close() {
	if j.all.open[j.Key] == j {
		delete(j.all.open, j.Key)
	}
}

func (j *sharedJoin) noteOutcome(answered bool) {
	all := j.all
	all.mu.Lock()
	defer all.mu.Unlock()
	switch {
	case answered:
		all.failures = 0
	case len(j.Members) == 1:
	case j.tracker.ChangedSince(j.planned):
		j.regroups = true
	default:
		if j.regroups = all.failures < passingFailures; !j.regroups {
			all.rested = time.Now().Add(sharingRest << min(all.failures-passingFailures, mostDoublings))
		}
		all.failures++
	}
}

// statements returns those of the members, the leader's first.
func (j *sharedJoin) statements() []join.Companion {
	all := make([]join.Companion, len(j.Members))
	for i := range all {
		all[i] = j.Members[i].Companion
	}
	return all
}

// awaitLeader follows the cut. It returns nil unless the statement is a companion, and has been answered.
func (a *across) awaitLeader() (answer *wire.Answer, err error) {
	m := a.member
	if m.sharedJoin == nil || m.leads() {
		return nil, nil
	}
	defer m.GiveUpAfter(joinPatience).Stop()
	select {
	case <-m.Done():
		if answer = m.Await(m.index); answer == nil && m.regroups {
			err = errLeaderFailed
		}
	case <-a.x.Tx.Context().Done():
	}
	companionsTotal.WithLabelValues(strconv.FormatBool(answer != nil)).Inc()
	return answer, err
}

// serveCompanions follows a statement that has succeeded in its home. If it is a leader with companions, that ends its transactions.
func (a *across) serveCompanions(r *state.Request, home int) {
	m := a.member
	if !m.leads() || len(m.Members) == 1 || a.x.Attempt.Outplanned {
		return
	}
	if tooSlow, _ := m.Finished(); !tooSlow {
		m.Finish(a.answerCompanions(r, home))
		a.endSnapshots()
	}
}

func (a *across) answerCompanions(r *state.Request, home int) []wire.Answer {
	for _, p := range a.participants {
		p.Owe(limitCompanions)
	}
	request := a.request(a.cache, r)
	request.Home = home
	finals, err := join.RewriteCompanions(a.x.Tx.Context(), request, a.member.statements()[1:])
	if finals == nil || err != nil {
		return nil
	}
	return a.evaluateAll(r, home, append([]wire.Query{{}}, finals...)) // the leader has had its answer
}

// evaluateAll runs those of the members' final queries that have a text. It returns nil if one fails.
func (a *across) evaluateAll(r *state.Request, home int, finals []wire.Query) []wire.Answer {
	x, at := a.x, a.participants[home]
	if x.Tx.Open(at) != nil {
		return nil
	}
	reads := make([]wire.Read, len(finals))
	for i := range finals {
		if finals[i].SQL != "" {
			reads[i] = wire.Read{Query: &finals[i], Describe: a.member.Members[i].describe, Shareable: strategy.SameForAll(r.Plan)}
		}
	}
	replies := at.Conn().QueueReads(reads)
	x.QueueSchemaCheck(at, r)
	return replies.Answers(x.Tx.Send(at, replies))
}

// endSnapshots rolls the transactions back, since a companion may have failed them.
func (a *across) endSnapshots() {
	a.x.Tx.RollBack()
	a.dropSnapshots()
}
