package router

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"cleave/internal/commit/xact"
	"cleave/internal/hot"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// This file runs the statements that defer.go has put off.
//
// A statement whose client can wait for the real result leaves a hole in the session's output, and nothing is sent
// while there is one. If the statement then fails, the output is cut at its hole, so the client sees what PostgreSQL
// would have sent: the error there, and nothing of the later statements.

// holeTag stands for the tag of a statement that has left a hole.
const holeTag = "\x00hole"

func (s *session) hasHoles() bool {
	return slices.ContainsFunc(s.tx.deferral.items, func(item deferred) bool { return item.Answered == "" })
}

// fillHoles makes the session's output whole, for a client that is about to wait for it.
func (s *session) fillHoles() error {
	if !s.hasHoles() {
		return nil
	}
	return s.runDeferredEarly()
}

// fill puts results into the holes, in order, and cuts the output at the first hole that is left.
func (s *session) fill(items []deferred, results []wire.Result) {
	shift := 0
	for _, item := range items {
		if item.Answered != "" {
			continue
		}
		if len(results) == 0 {
			s.out, s.outputCut = s.out[:item.hole+shift], true
			return
		}
		var messages wire.Buffer
		for _, row := range results[0].Rows {
			messages.Row(row)
		}
		messages.Strings('C', results[0].Tag)
		s.out = slices.Insert(s.out, item.hole+shift, messages...)
		shift, results = shift+len(messages), results[1:]
	}
}

func (s *session) runDeferredEarly() error {
	s.notePaid(false)
	return s.runDeferredNow(func(*deferred) bool { return true })
}

// runDeferredInserts leaves the updates for last.
func (s *session) runDeferredInserts() error {
	if s.hasHoles() {
		return s.runDeferredEarly()
	}
	return s.runDeferredNow(func(item *deferred) bool {
		if item.Row == "" {
			item.template.Paid(false)
		}
		return item.Row == ""
	})
}

func (s *session) runDeferredNow(pick func(*deferred) bool) error {
	if err := s.runDeferred(pick); err != nil {
		return err
	}
	s.revealed(nil)
	return s.checkKeys()
}

// runDeferred runs the statements that pick chooses on the transaction's own connections, in their order.
func (s *session) runDeferred(pick func(*deferred) bool) (err error) {
	d := &s.tx.deferral
	var chosen, kept []deferred
	for _, item := range d.items {
		if pick(&item) {
			chosen = append(chosen, item)
		} else {
			kept = append(kept, item)
		}
	}
	d.items = kept
	for _, item := range chosen {
		s.awaitTurn(item.Row)
	}
	var awaited []wire.Result
	err = awaitDraws(chosen)
	for rest := chosen; len(rest) > 0 && err == nil; {
		n := 1
		for n < len(rest) && rest[n].at == rest[0].at {
			n++
		}
		awaited, err = s.runDeferredAt(rest[0].at, rest[:n], awaited)
		rest = rest[n:]
	}
	s.fill(chosen, awaited)
	return err
}

// runDeferredAt runs items in one flight, and appends the results that the client waits for.
func (s *session) runDeferredAt(p *part, items []deferred, awaited []wire.Result) ([]wire.Result, error) {
	if err := s.passBarrier(p); err != nil {
		return awaited, err
	}
	queries := make([]wire.Query, len(items))
	for i := range items {
		queries[i] = items[i].Query
	}
	results, err := s.exec(p, queries...)
	for i, result := range results {
		if wrong := items[i].Check(result); wrong != nil {
			return awaited, wrong
		}
		if items[i].Answered == "" {
			awaited = append(awaited, result)
		}
	}
	if len(results) < len(items) && strings.HasPrefix(sqlstate.Of(err), "23") {
		items[len(results)].template.Failed()
	}
	return awaited, err
}

func (s *session) notePaid(lasted bool) {
	for _, item := range s.tx.deferral.items {
		item.template.Paid(lasted)
	}
}

// readyDeferred runs, ahead of a commit, whatever cannot wait for the decision.
func (s *session) readyDeferred() error {
	tx, d := &s.tx, &s.tx.deferral
	if len(d.items) == 0 {
		return nil
	}
	if d.at == nil {
		d.at = d.items[0].at
	}
	anotherDecides := slices.ContainsFunc(d.items, func(item deferred) bool { return item.at != d.at && !item.at.store.Last().State.CanPrepare })
	if tx.keys.late || anotherDecides || slices.ContainsFunc(tx.parts, (*part).cannotPrepare) {
		return s.runDeferredEarly()
	}
	whole := s.defersEverything()
	if slices.ContainsFunc(d.items, func(item deferred) bool {
		return !d.fitsDecider(&item) && (!whole || item.at == d.at || item.at.begun || d.at.begun)
	}) {
		return s.runDeferredInserts()
	}
	return nil
}

// commitDeferred commits a transaction that has deferred statements. They run last, once the other voters are
// prepared, and in a batch if they are their stores' whole parts. It returns hot.ErrAlone, with nothing done, if they
// must all run by themselves after all.
func (s *session) commitDeferred(voters []*part) error {
	d := &s.tx.deferral
	if err := awaitDraws(d.items); err != nil {
		return err
	}
	s.notePaid(true)
	var results []wire.Result
	batched, confirmed := false, false
	others := slices.DeleteFunc(slices.Clone(voters), func(p *part) bool { return p == d.at })
	err := s.commitWith(others, d.at, func(ctx context.Context, id xact.ID) (err error) {
		if !d.at.begun {
			results, err = s.batcher.Send(ctx, s.coordinators, d.at.store.Index, s.batchPart(id))
			if batched, confirmed = !errors.Is(err, hot.ErrAlone), err == nil; batched || len(others) == 0 {
				return err
			}
		}
		if err := s.runDeferred(func(*deferred) bool { return true }); err != nil {
			return s.clientError(err)
		}
		return s.sendCommit(d.at, s.committer.Decide(id))
	})
	if err == nil && batched && !confirmed {
		err = s.awaitBatch()
	}
	if err != nil || !batched {
		return err
	}
	if s.hasHoles() && results == nil {
		return sqlstate.Errorf(sqlstate.OutcomeUnknown, "the transaction was committed, but its results were lost; do not run it again")
	}
	s.fill(d.items, results)
	d.items = nil
	return nil
}

// leaveBatch runs what a batch has handed back. The updates still wait for the decision, if there is anything else.
func (s *session) leaveBatch() error {
	insertsOnly := !s.hasHoles() && slices.ContainsFunc(s.tx.deferral.items, func(item deferred) bool { return item.Row == "" })
	return s.runDeferredNow(func(item *deferred) bool { return !insertsOnly || item.Row == "" })
}

// awaitBatch waits for the prepared parts of a batch whose decision the router has had to look up.
func (s *session) awaitBatch() error {
	ctx, cancel := context.WithTimeout(s.life, store.HoldLimit)
	defer cancel()
	for _, item := range s.tx.deferral.items {
		at := item.at.store // a barrier gives up sooner than a commit should
		if err := at.Retry(ctx, func(*store.Grant) error { return s.barrier.Wait(ctx, at, wholeStore) }); err != nil {
			return outcomeUnknown(at, err)
		}
	}
	return nil
}

// originCache keeps the encoded hot.Origin of a session's last batch.
type originCache struct {
	store    string
	stamp    uint64
	settings *pool.Settings
	encoded  string
}

func (s *session) batchPart(id xact.ID) *hot.Part {
	d := &s.tx.deferral
	if c := &s.origin; c.store != d.at.store.Name || c.stamp != s.view.Stamp || c.settings != s.settings {
		settings := s.settings.Values()
		maps.DeleteFunc(settings, func(name, _ string) bool { return name == "application_name" })
		origin := hot.Origin{Store: d.at.store.Name, Login: s.login, Settings: settings, Epochs: s.view.Epochs, Catalog: s.view.Catalog.Version}
		*c = originCache{origin.Store, s.view.Stamp, s.settings, origin.Encode()}
	}
	p := &hot.Part{Origin: s.origin.encoded, ID: id, Statements: make([]hot.Statement, len(d.items))}
	for i, item := range d.items {
		p.Statements[i] = item.Statement
	}
	return p
}

// dropDeferred ends a transaction's deferral, whatever became of it.
func (s *session) dropDeferred() {
	d := &s.tx.deferral
	s.fill(d.items, nil)
	if d.leave != nil {
		d.leave()
	}
	if d.admitted {
		s.batcher.Leave()
	}
	for _, row := range d.rows {
		s.heat.Release(row)
	}
}
