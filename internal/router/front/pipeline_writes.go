package front

import (
	"slices"
	"time"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// When a client has pipelined plain writes, each store gets its share in one pipeline, and their keys are checked together.
// The answers are held until then, and end at the first statement that fails. That fails the transaction, so later ones
// that have run leave nothing behind but gaps in sequences.
//
// They are either inserts that read nothing, whose order between stores matters only to their keys, or writes of one
// table, which one barrier covers. This file chooses them, and pipeline_run.go runs them.

const (
	maxPipeline = 1 << 20          // bytes of the client's messages
	pipelineGap = time.Millisecond // how long the rest of a pipeline may take to arrive

	// maxSavepoints counts the same savepoints as strategy.Ahead makes. Each of these saves far more.
	maxSavepoints = 32
)

// writes is a client's write with its followers.
type writes struct {
	clientPipeline
	steps []*write // the first write, and then each follower's
	legs  []*leg   // in the order of their first steps

	mixed bool // some step is not blind
}

// write is one of the statements. It is the wire.Handler and the wire.Sink of its query.
type write struct {
	*state.Request
	number   int
	answer   wire.Buffer
	recorder *recorder // of its leg
}

// leg is the statements of one store.
type leg struct {
	*txn.Participant
	steps   []*write
	plans   []*analyze.Plan // theirs, each once
	whole   state.Request   // does all that they do
	parents bool            // the store has parents for another leg's keys
	nested  bool            // and it runs under a savepoint
	reorder bool            // its steps have moved past an earlier leg's

	untouched bool
}

// writesFor returns nil if no write can go along with r.
func (s *session) writesFor(r *state.Request) *writes {
	w := &writes{clientPipeline: clientPipeline{s: s}}
	for unnamed, end := s.statements[""], 0; end < maxPipeline; {
		unread := wire.Fields{Rest: s.in.Unread()[end:]}
		f, ok := s.readFollower(&unread, unnamed, strategy.PlainWrite)
		if !ok && s.in.Buffered() < maxPipeline && isCutShort(s.in.Unread()[end:]) && s.readMore() {
			continue
		}
		if !ok || len(w.steps) == 0 && !w.lead(r) || !w.follow(&f) {
			break
		}
		if f.parsed {
			unnamed = f.statement
		}
		end = s.in.Buffered() - len(unread.Rest)
		f.end = end
		w.followers = append(w.followers, f)
	}
	if len(w.followers) == 0 {
		return nil
	}
	return w
}

// isCutShort says whether messages end before an execution does.
func isCutShort(messages []byte) bool {
	unread := wire.Fields{Rest: messages}
	for range 4 {
		if kind, _ := unread.Message(); unread.Err() != nil || kind != 'P' && kind != 'B' && kind != 'D' {
			break
		}
	}
	return unread.Err() != nil
}

func (s *session) readMore() bool {
	_ = s.client.SetReadDeadline(time.Now().Add(pipelineGap))
	err := s.in.More()
	_ = s.client.SetReadDeadline(time.Time{})
	return err == nil
}

func (w *writes) lead(r *state.Request) bool {
	at := w.storeFor(r)
	if at == nil {
		return false
	}
	w.add(r, at)
	w.s.Clock.StartClock(w.legs[0].Participant, r)
	return true
}

func (w *writes) follow(f *follower) bool {
	s := w.s
	r := &state.Request{Statement: f.statement.Statement, Query: f.query, Portal: wire.Portal{Describe: f.describe}}
	if (w.mixed || !r.Blind) && slices.ContainsFunc(w.legs, func(l *leg) bool { return len(l.whole.Writes) > 1 || l.whole.Writes[0] != r.Writes[0] }) {
		return false
	}
	at := w.storeFor(r)
	if at == nil || !w.admits(r.Writes[0], at) || s.Deferral.Wants(r) || s.takeSteps(r) != nil { // by itself it will meet the same error
		return false
	}
	w.add(r, at)
	return true
}

// storeFor enters the group of a statement's table and returns its store, or nil if the statement must run by itself.
func (w *writes) storeFor(r *state.Request) *store.Store {
	s, table := w.s, r.Writes[0]
	if at := s.Tx.View.Place(table.Group).Store; at == nil || !at.Last().Valid() || !r.Blind && s.Deferral.MustQueue(table) {
		return nil
	}
	at, err := s.Tx.Locate(table, true)
	if err != nil || s.IsStale(table) || len(w.steps) > 0 && s.IsStale(w.steps[0].Writes[0]) {
		return nil
	}
	for _, key := range table.ForeignKeys { // a refusal would leave no connection that sees its parents
		if key.StandIn && s.Tx.View.Place(key.Parent.Group).Store == at {
			return nil
		}
	}
	return at
}

// admits says whether a table of a store can be written along with the steps so far.
func (w *writes) admits(table *catalog.Relation, at *store.Store) bool {
	if len(w.legs) == 1 && w.legs[0].Store == at {
		return true
	}
	if w.legs[len(w.legs)-1].Store != at && w.legOf(at) != nil && w.s.Sequences.AsksForSequences() || w.s.executor.OwnSavepoints(w.s.Tx.Participant(at)) >= maxSavepoints {
		return false
	}
	inexact := func(child, parent *catalog.Relation) bool {
		return slices.ContainsFunc(child.ForeignKeys, func(key *catalog.ForeignKey) bool {
			return key.StandIn && key.Parent.Root == parent && !foreignkey.Exact(key)
		})
	}
	return !slices.ContainsFunc(w.legs, func(l *leg) bool {
		return w.s.executor.OwnSavepoints(l.Participant) >= maxSavepoints ||
			slices.ContainsFunc(l.whole.Writes, func(other *catalog.Relation) bool { return inexact(table, other) || inexact(other, table) })
	})
}

func (w *writes) legOf(at *store.Store) *leg {
	if i := slices.IndexFunc(w.legs, func(l *leg) bool { return l.Store == at }); i >= 0 {
		return w.legs[i]
	}
	return nil
}

func (w *writes) add(r *state.Request, at *store.Store) {
	l := w.legOf(at)
	if l == nil {
		l = &leg{Participant: w.s.Tx.Participant(at)}
		l.whole.Plan = &analyze.Plan{Kind: r.Kind, Blind: true, Version: r.Version}
		w.legs = append(w.legs, l)
	}
	for _, later := range w.legs[slices.Index(w.legs, l)+1:] {
		later.reorder = true
	}
	if !slices.Contains(l.plans, r.Plan) {
		l.plans = append(l.plans, r.Plan)
		l.whole.Absorb(r.Plan)
	}
	st := &write{Request: r, number: len(w.steps)}
	w.steps, l.steps, w.mixed = append(w.steps, st), append(l.steps, st), w.mixed || !r.Blind
}
