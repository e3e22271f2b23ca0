package router

import (
	"log/slog"
	"slices"
	"strings"

	"cleave/internal/hot"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Deferring a statement moves it to the end of its transaction. That is sound while nothing in between could tell, so
// only these may follow it: more deferred statements, whose answers are checked at the commit, and inserts that read
// nothing. Anything else runs the deferred statements first, since the update may be serving as a mutex.

const maxDeferred = 64

// deferral is what a transaction has put off.
type deferral struct {
	at       *part // where its deferred updates are; that store decides
	items    []deferred
	rows     []string // those that it is counted on
	leave    func()   // ends its turn at the turnstile, if it has had one
	admitted bool     // by the batcher's door
	counters string   // the table of its last counter update, deferred or not
}

type deferred struct {
	hot.Statement
	at       *part
	template *template     // of the client's statement
	runs     *hot.Template // of Query
	drawn    *durability   // of the id that it was answered with
	hole     int           // if it is not answered: where its results belong in the session's output
}

// defersEverything says whether the transaction has yet to write or lock anything. Such a one can defer its inserts in
// every store. Any other can only in its decider.
func (s *session) defersEverything() bool {
	return !slices.ContainsFunc(s.tx.parts, func(p *part) bool { return p.begun && (p.writer || p.locker) })
}

// fitsDecider says whether an item can run at the decider after the transaction's other parts are prepared.
func (d *deferral) fitsDecider(item *deferred) bool {
	return item.at == d.at && len(item.Unchecked) == 0
}

// tryDefer defers a statement if it can and that is worthwhile, and returns the answer. It returns "" otherwise.
func (s *session) tryDefer(r *request) (tag string, err error) {
	d := &s.tx.deferral
	if r.Kind != analyze.Update && (r.Kind != analyze.Insert || !r.Blind) || s.hotOff(r) {
		return "", nil
	}
	t, q := s.recognize(r)
	if t == nil || !t.IsUpdate() && !s.wantsDeferred(t) {
		return "", nil
	}
	if t.IsUpdate() {
		d.counters = t.Table.Root.Qualified
	}
	if s.tx.changedSchema {
		return "", nil
	}
	if err := s.awaitTemplate(t); err != nil { // running the statement finds any fault that matters
		slog.Debug("cannot prepare a hot-row statement", "shape", r.Shape, "error", err)
		return "", nil
	}
	q.ParamOIDs, q.Once = t.ParamOIDs, false
	item := deferred{Statement: hot.Statement{Query: q, Table: t.Table.Root.Qualified, Group: t.Table.Group}, template: t, runs: t.Template}
	rivals := 0
	if t.IsUpdate() {
		if item.Row = t.Row(&q); slices.Contains(d.rows, item.Row) {
			return "", nil
		}
		var isHot bool
		rivals, isHot = s.heat.Claim(t.Table.Root.Qualified, item.Row)
		d.rows = append(d.rows, item.Row)
		if t.Obstacle == "" && (!t.Returns || s.canWait(r, t)) {
			s.noteCompanions(t)
		}
		if !isHot {
			return "", nil
		}
	}
	if obstacle := s.obstacle(r, t); obstacle != "" {
		slowTotal.WithLabelValues(t.Table.Qualified, obstacle).Inc()
		if at := s.view.Place(t.Table.Group).Store; t.IsUpdate() && len(d.items) == 0 && !s.tx.begunAt(at) { // it cannot hold the row yet
			s.awaitTurn(item.Row)
		}
		return "", nil
	}
	homes, err := s.route(r.Plan, nil)
	if err != nil || len(homes) > 1 {
		return "", err
	}
	if d.admitted = d.admitted || s.batcher.Enter(); !d.admitted {
		return "", sqlstate.Errorf(sqlstate.Retry, "hot rows are overloaded: more transactions want them than can be committed")
	}
	item.at, item.Store = s.tx.part(homes[0]), homes[0].Name
	if tag, err = s.putOff(r, item, rivals); tag == "" && err == nil {
		s.awaitTurn(item.Row)
	}
	return tag, err
}

// awaitTurn comes before a transaction locks its first hot row by itself, though the update was fit for a batch.
func (s *session) awaitTurn(row string) {
	if d := &s.tx.deferral; row != "" && d.leave == nil {
		d.leave = s.turnstile.Pass(s.ctx, row)
	}
}

func (s *session) hotOff(r *request) bool {
	return len(r.Writes) == 0 || slices.Contains(s.cluster.HotRows.Off, r.Writes[0].Name) || slices.Contains(s.cluster.HotRows.Off, r.Writes[0].Qualified)
}

// wantsDeferred says whether an insert belongs with a hot update, which may be yet to come.
func (s *session) wantsDeferred(t *template) bool {
	d, at := &s.tx.deferral, s.view.Place(t.Table.Group).Store
	if at == nil || s.tx.part(at).begun {
		return false
	}
	if d.at != nil && len(d.items) > 0 {
		return d.at.store == at || s.defersEverything()
	}
	if table := t.Companion.Load(); table != nil {
		isHot, together := s.heat.Hot(table.Qualified), s.view.Place(table.Group).Store == at
		if !together && len(d.rows) == 0 {
			s.heat.Approach(table.Qualified)
			d.rows = append(d.rows, table.Qualified)
		}
		if isHot {
			return together || s.defersEverything()
		}
	}
	if len(s.tx.inserts) < maxDeferred {
		s.tx.inserts = append(s.tx.inserts, t)
	}
	return false
}

// obstacle says why a statement on a hot table must run at once, if it must.
func (s *session) obstacle(r *request, t *template) string {
	tx := &s.tx
	switch {
	case t.Obstacle != "":
		return t.Obstacle
	case !s.stores.First().Last().State.Watched:
		return "cleave's user is not a superuser"
	case tx.isolation == repeatableRead || tx.isolation == serializable:
		return "its transaction is not READ COMMITTED"
	case len(tx.log) > 0 || tx.changedSettings || len(s.pinned) > 0 || strings.Contains(strings.ToLower(tx.begin), "only"):
		return "its transaction has savepoints, settings, temporary tables or session locks"
	case t.Returns && (r.portal.MaxRows > 0 || t.Draw == nil && !s.canWait(r, t)):
		return "the client waits for what it returns"
	case r.simple && r.alone:
		return "it is a whole transaction in the simple protocol"
	case draws(r.Plan) && s.asksForSequences():
		return "its user calls currval or lastval"
	case !t.IsUpdate() && t.Doubted() && !s.canWait(r, t):
		return "it has lately failed"
	case r.ownTime && !tx.begunAt(s.view.Place(t.Table.Group).Store), r.Time.Stored && hasDeferrableTrigger(t.Table.Root):
		return "it reads its store's own time"
	case t.Resting():
		return "its transactions go on to read"
	case len(tx.deferral.items) >= maxDeferred || len(r.query.SQL)+size(r.query.Params) > flushAt:
		return "its transaction is too large"
	}
	return ""
}

func size(values [][]byte) (n int) {
	for _, v := range values {
		n += len(v)
	}
	return n
}

// canWait says whether the client has sent enough of its transaction to be given the statement's real results.
func (s *session) canWait(r *request, t *template) bool {
	if r.simple || r.portal.MaxRows > 0 || r.next == 'H' {
		return false
	}
	return s.tx.state == implicit || r.next != 'S' && (t.Returns || s.hasHoles())
}

func (s *session) putOff(r *request, item deferred, rivals int) (tag string, err error) {
	d, t, p := &s.tx.deferral, item.template, item.at
	if t.IsUpdate() && d.at != p && slices.ContainsFunc(d.items, func(other deferred) bool { return other.Row != "" }) {
		if err := s.runDeferredEarly(); err != nil {
			return "", err
		}
	}
	if s.touches(&item) {
		return "", nil
	}
	var row [][]byte
	var ok bool
	wait := s.canWait(r, t)
	if t.IsUpdate() {
		ok, err = s.foreseeUpdate(r, &item, rivals, wait)
	} else {
		row, ok, err = s.foreseeInsert(&item, wait)
	}
	if !ok {
		return "", err
	}
	if r.portal.Describe && (!r.simple || t.Returns) {
		t.description.sendRows(&s.out, r.query.ResultFormats)
	}
	if row != nil {
		s.out.Row(row)
	}
	if tag = item.Answered; wait {
		item.Answered, item.hole, tag = "", len(s.out), holeTag
	} else if t.IsUpdate() {
		s.revealed(p)
	}
	item.Query, item.Recipe = item.Clone(), item.runs.Recipe
	if r.Time.Stored {
		item.SetTime = s.setTime()
	}
	d.items = append(d.items, item)
	s.noteUse(p, r)
	s.noteDraw(nil, r.Plan)
	s.noteDeferred(p, t)
	return tag, nil
}

// touches says whether the transaction has written the statement's table in a way that a batch, which runs updates
// before inserts, or a probe, which runs outside the transaction, would miss.
func (s *session) touches(item *deferred) bool {
	t, wrote, deferredAlike := item.template, item.at.wrote, false
	for _, other := range s.tx.deferral.items {
		if other.Table != item.Table {
			continue
		}
		if deferredAlike = true; other.template.IsUpdate() != t.IsUpdate() ||
			t.IsUpdate() && !hot.Distinct(t.Template, &item.Query, other.runs, &other.Query) {
			return true
		}
	}
	return t.IsUpdate() && (!deferredAlike && slices.Contains(wrote, item.Table) || slices.Contains(wrote, store.AllTables))
}

// mayDefer says whether a statement could be among the first that its transaction defers.
func (s *session) mayDefer(r *request) bool {
	if len(r.Writes) == 0 || len(s.tx.deferral.items) > 0 || s.heat.Hot(r.Writes[0].Qualified) {
		return len(r.Writes) > 0
	}
	if r.Kind != analyze.Insert || !r.Blind {
		return false
	}
	t, _ := s.recognize(r)
	return t != nil && t.Companion.Load() != nil && s.heat.Hot(t.Companion.Load().Qualified)
}

// noteCompanions learns which inserts come ahead of a counter update, so that later transactions can defer them too.
func (s *session) noteCompanions(update *template) {
	for _, insert := range s.tx.inserts {
		insert.Precedes(update.Table.Root)
	}
}

func (s *session) noteDeferred(p *part, t *template) {
	s.tx.queried = true
	deferredTotal.WithLabelValues(t.Table.Qualified).Inc()
	if t.IsUpdate() {
		s.tx.deferral.at, s.tx.inserts = p, nil
	}
}

// makeWay runs as many of the deferred statements as must come before r.
func (s *session) makeWay(r *request) error {
	d := &s.tx.deferral
	switch {
	case len(d.items) == 0, r.Kind == analyze.Commit, r.Kind == analyze.Rollback && !s.hasHoles():
		return nil
	case r.Kind != analyze.Insert || !r.Blind || r.Opaque || r.LastValue || r.Advisory || r.SessionState:
		return s.runDeferredEarly()
	}
	needsInserts := false
	for _, rel := range r.Writes {
		at, err := s.owner(rel, true)
		if err != nil {
			return err
		}
		for _, item := range d.items {
			table := item.template.Table.Root
			if item.template.IsUpdate() && table == rel {
				return s.runDeferredEarly()
			}
			isParent := slices.ContainsFunc(rel.ForeignKeys, func(key *catalog.ForeignKey) bool { return key.Parent.Root == table })
			needsInserts = needsInserts || !item.template.IsUpdate() && (at == item.at.store || isParent || !d.fitsDecider(&item))
		}
	}
	if needsInserts {
		return s.runDeferredInserts()
	}
	return nil
}
