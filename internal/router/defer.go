package router

import (
	"log/slog"
	"slices"
	"strings"

	"cleave/internal/hot"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const (
	maxDeferred     = 256 // statements
	maxDeferredSize = 64 << 10
)

// hotUse is what the hot-row path has found out about a request.
type hotUse struct {
	*template
	query    wire.Query // with parameters in place of its literals
	rows     []string   // that its key picks, if its parameters tell
	exact    bool       // those are the names that the queue knows
	rivals   int        // the router's other transactions on them
	obstacle shape.Obstacle
}

// answer is the outcome of an attempt to answer a statement without running it. With no tag it runs after all.
type answer struct {
	tag      string
	obstacle shape.Obstacle
	doomed   bool // it is sure to fail, so nothing need run ahead of it
}

// tryDefer answers a statement without running it, if it can and that is worthwhile. It returns "" otherwise.
func (s *session) tryDefer(r *request) (tag string, err error) {
	if r.Kind == analyze.Set || r.State.SetsLocally {
		return s.trySetLocally(r)
	}
	if !s.studyHotUse(r) {
		return "", nil
	}
	a, err := s.rehearse(r)
	switch {
	case err != nil:
		return "", err
	case a.doomed:
		return "", s.runDoomed(r)
	case a.tag != "":
		s.tx.Queried = true
		s.recordStatement(r)
	}
	if r.hot.obstacle = a.obstacle; a.obstacle != "" {
		slog.Debug("a statement runs at once", "statement", r.Shape, "why", a.obstacle)
	}
	return a.tag, nil
}

// studyHotUse fills in r.hot, and says whether the statement is worth a rehearsal.
func (s *session) studyHotUse(r *request) bool {
	d := &s.tx.deferral
	if r.Kind < analyze.Select || r.Kind > analyze.Delete || r.Kind == analyze.Select && len(r.Locks) == 0 && len(d.items) == 0 || s.tx.ChangedSchema {
		return false
	}
	u := &r.hot
	if u.template, u.query = s.recognize(r); u.template == nil {
		return false
	}
	if u.Kind == shape.Read {
		return u.reading != nil && slices.ContainsFunc(u.reading.Tables, s.tx.deferral.concerns)
	}
	table := u.Table.Qualified
	if slices.Contains(s.cluster.HotRows.Off, u.Table.Name) || slices.Contains(s.cluster.HotRows.Off, table) {
		u.template = nil
		return false
	}
	if u.Kind == shape.Insert {
		d.study.inserted(u, r.Plan)
	} else {
		s.studyUpdate(u, r.alone)
	}
	if u.Kind == shape.Lock {
		return false
	}
	worth := d.any() || u.Kind == shape.Update && s.hot.heat.Hot(table) || !r.alone && !d.study.isHot(s.hot.heat) && u.habit.Leads(s.hot.heat)
	d.study.straggles = d.study.straggles || !worth && u.Kind == shape.Insert && d.study.first == nil
	return worth
}

// studyUpdate notes an update or a lock. In a flip or a failover the router may know of no owner yet. The update then
// waits for one, and may still be deferred.
func (s *session) studyUpdate(u *hotUse, alone bool) {
	if at := s.tx.View.Place(u.Table.Group).Store; at != nil {
		s.countOnRows(u, at)
	}
	s.tx.deferral.study.updated(u, alone)
}

func (s *session) countOnRows(u *hotUse, at *store.Store) {
	d := &s.tx.deferral
	u.rows, u.exact = u.Rows(at.Name, &u.query)
	names := u.rows
	if names == nil {
		names = []string{u.Table.Qualified}
	}
	for _, name := range names {
		if !slices.Contains(d.counted, name) && len(d.counted) < maxDeferred {
			u.rivals, d.counted = max(u.rivals, s.hot.heat.Claim(u.Table.Qualified, name)), append(d.counted, name)
		}
	}
}

func (st *study) inserted(u *hotUse, plan *analyze.Plan) {
	if st.lead(u.habit); st.first == nil {
		return
	}
	for _, sequence := range plan.Sequences {
		if st.sequel.Draws == nil {
			st.sequel.Draws = map[hot.Sequence]int{}
		}
		st.sequel.Draws[hot.Sequence{Name: sequence.Qualified, Group: sequence.Group}] += u.RowCount()
	}
}

func (st *study) updated(u *hotUse, alone bool) {
	if !slices.Contains(st.tables, u.Table.Qualified) {
		st.tables = append(st.tables, u.Table.Qualified)
	}
	for _, habit := range st.leading {
		if habit != u.habit && u.Kind == shape.Update {
			habit.Precedes(u.Table.Qualified)
		}
	}
	if st.sequel.More = st.sequel.Draws != nil; st.first == nil {
		st.first = u.habit
	}
	if !alone && u.Kind == shape.Update {
		st.lead(u.habit)
	}
}

func (st *study) lead(habit *hot.Habit) {
	if len(st.leading) < maxDeferred && !slices.Contains(st.leading, habit) {
		st.leading = append(st.leading, habit)
		habit.Enter()
	}
}

// isHot says whether the transaction has already updated or locked a row of a hot table.
func (st *study) isHot(heat *hot.Heat) bool { return slices.ContainsFunc(st.tables, heat.Hot) }

// teachHabits comes before a commit.
func (s *session) teachHabits() {
	st := &s.tx.deferral.study
	if st.first == nil {
		return
	}
	written := s.writtenTables()
	for _, table := range st.tables {
		s.hot.heat.Wrote(table, written)
	}
	for _, query := range st.queries {
		rewrites := slices.ContainsFunc(query.Reads, func(rel *catalog.Relation) bool { return slices.Contains(written, rel.Qualified) })
		if habit, known := s.hot.habits.Peek(query.Shape); known {
			habit.Rewrites.Store(rewrites)
		} else if rewrites {
			habit = &hot.Habit{}
			habit.Rewrites.Store(true)
			s.hot.habits.Add(query.Shape, habit)
		}
	}
	st.first.Learn(st.sequel)
}

func (s *session) writtenTables() (tables []string) {
	for _, p := range s.tx.Participants() {
		tables = append(tables, p.Wrote...)
	}
	for _, item := range s.tx.deferral.items {
		if !slices.Contains(tables, item.table.Table) {
			tables = append(tables, item.table.Table)
		}
	}
	return tables
}

// obstacle says why a transaction cannot defer a statement, whatever that does.
func (s *session) obstacle(r *request) shape.Obstacle {
	tx := &s.tx
	switch {
	case !s.stores.First().Last().State.Watched:
		return "cleave's user is not a superuser"
	case tx.KeepsSnapshot():
		return "its transaction is not READ COMMITTED"
	case len(s.pinned) > 0 || r.Unknown:
		return "its session has temporary tables, held cursors or advisory locks"
	case !s.hasPlainSettings() || strings.Contains(strings.ToLower(tx.Begin), "only") || s.env.reported["client_encoding"] != "UTF8":
		return "its transaction has modes or settings that cannot be carried"
	case r.portal.MaxRows > 0 && r.hot.Returns:
		return "its client fetches a few rows at a time"
	case len(tx.deferral.items) >= maxDeferred || size(r.hot.query.Params) > maxDeferredSize:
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

func (s *session) rehearse(r *request) (answer, error) {
	u, d := &r.hot, &s.tx.deferral
	if obstacle := s.obstacle(r); obstacle != "" {
		return answer{obstacle: obstacle}, nil
	}
	if err := s.refuseMissedSettings(r); err != nil {
		return answer{}, err
	}
	if u.Kind == shape.Read {
		return s.rehearseRead(r)
	}
	if d.inside = d.inside || s.hot.door.Enter(); !d.inside {
		return answer{}, sqlstate.Errorf(sqlstate.Retry, "hot rows are overloaded: more transactions want them than can be committed")
	}
	at, err := s.tx.Locate(u.Table, true)
	if err != nil {
		return answer{}, err
	}
	if u.Kind == shape.Insert {
		return s.rehearseInsert(r, at)
	}
	if rows, def := d.ownRows(u.Table.Qualified); rows != nil {
		if i := slices.IndexFunc(rows, func(row *ownRow) bool { return u.Picks(&u.query, def, row.values) }); i >= 0 {
			return s.rehearseAmendment(r, at, def, rows[i])
		}
	}
	return s.rehearseUpdate(r, at)
}

const errSortedIDs shape.Obstacle = "it is given an id that sorts by the clock"

// bindRehearsal returns one execution of a rehearsal. More supplies the needs that are not the session's.
// Loosely says that the statement can later be given another time.
func (s *session) bindRehearsal(r *request, rehearsal *shape.Query, loosely bool, more func(shape.Need) []byte) (q wire.Query, obstacle shape.Obstacle, err error) {
	if rehearsal.SpellsTime(&r.hot.query) {
		return q, "it may spell a time as a word", nil
	}
	if rehearsal.SortedIDs && r.hot.Returns && s.tx.deferral.ordered() {
		return q, errSortedIDs, nil
	}
	if err := s.startDeferredClock(r, rehearsal.ReadsTime(), loosely); err != nil {
		return q, "", err
	}
	locals, err := s.localSettings()
	return rehearsal.Bind(&r.hot.query, func(need shape.Need) []byte {
		switch need.Kind { //nolint:exhaustive // the rest are the statement's
		case shape.Time:
			return s.tx.clock.now
		case shape.Token:
			return []byte(s.token)
		case shape.Setting:
			if value, ok := locals[need.Name]; ok {
				return append([]byte{}, value...)
			}
			return nil
		}
		return more(need)
	}), "", err
}

// startDeferredClock is shareTime for a statement that is rehearsed.
func (s *session) startDeferredClock(r *request, reads, loosely bool) error {
	c := &s.tx.clock
	if c.habit == nil && r.alone {
		c.habit = s.timeMemoOf(r.Plan).habit
	} else if c.habit == nil {
		if err := s.chooseDeferredClock(r); err != nil {
			return err
		}
	}
	if !reads {
		return nil
	}
	c.read, c.loose = c.read || !r.alone, loosely && (c.loose || !c.read)
	return s.readClock()
}

// rehearseIn runs a rehearsal where it sees the transaction's own writes. An error that it meets is left for the statement itself.
func (s *session) rehearseIn(at *store.Store, sc *script, q wire.Query, drew bool) (result wire.Result, obstacle shape.Obstacle, err error) {
	p, obstacle, err := s.sendRehearsal(at, sc, q, drew)
	if p != nil {
		result = p.results[0]
	}
	return result, obstacle, err
}

func (s *session) sendRehearsal(at *store.Store, sc *script, q wire.Query, drew bool) (p *passenger, obstacle shape.Obstacle, err error) {
	if s.tx.HasWritten(at) {
		p, err = s.rehearseInside(s.tx.Participant(at), q)
	} else {
		p = s.ride(at, q)
		if table := sc.written(); table != nil {
			s.warmFollower(table.Relation, sc, q)
		}
	}
	switch {
	case err != nil:
		return nil, "", err
	case p.err == nil:
		s.tx.deferral.noteSeen(p.seen, drew)
		return p, "", nil
	case sqlstate.Of(p.err) == "42501":
		sc.denied.Store(s.env.role, true)
	}
	logRehearsal(q, p.err)
	return nil, errUnrehearsed, s.tx.Interruption()
}

func (s *session) rehearseInside(p *txn.Participant, q wire.Query) (*passenger, error) {
	release := wire.Query{SQL: "RELEASE cleave_rehearsal"}
	results, err := s.tx.Exec(p, wire.Query{SQL: "SAVEPOINT cleave_rehearsal"}, q, release, wire.Query{SQL: `SELECT cleave.last_disturbance()`})
	if err == nil {
		p.Drew = true
		return &passenger{results: results[1:2], seen: seenBy(p.Store, p.Conn(), results[3])}, nil
	}
	if len(results) != 1 || !isFaultOfValues(err) && !strings.HasPrefix(sqlstate.Of(err), "23") {
		return nil, err
	}
	_, undone := s.tx.Exec(p, wire.Query{SQL: "ROLLBACK TO cleave_rehearsal"}, release)
	return &passenger{err: err}, undone
}

// putOff adds a statement whose description, and nothing else of its answer, is to go to the client.
func (s *session) putOff(r *request, item *deferred) {
	d := &s.tx.deferral
	s.describeRehearsed(r, item.script)
	item.level, item.mark = s.tx.lastSavepoint, s.out.Mark()
	d.items = append(d.items, item)
	deferredTotal.WithLabelValues(item.table.Table).Inc()
}

func (s *session) describeRehearsed(r *request, sc *script) {
	if r.portal.Describe && (!r.simple || sc.rows != nil) {
		sc.sendRows(&s.out.Buffer, r.query.ResultFormats)
	}
}

// withResults has a rehearsal return its last n columns as the client asks.
func withResults(q *wire.Query, r *request, width, n int) {
	if n == 0 {
		return
	}
	q.ResultFormats = slices.Repeat([]int16{1}, width)
	for i := range n {
		q.ResultFormats[width-n+i] = resultFormat(r, i)
	}
}

func resultFormat(r *request, column int) int16 {
	if formats := r.query.ResultFormats; len(formats) > 0 {
		return formats[min(column, len(formats)-1)]
	}
	return 0
}

// runDoomed runs a statement whose rehearsal has found a duplicate or a failed check, for the sake of PostgreSQL's own error.
func (s *session) runDoomed(r *request) error {
	if err := s.fillHoles(); err != nil {
		return err
	}
	start, alone := s.out.Mark(), r.alone
	r.alone = false
	_, err := s.run(r)
	if r.alone = alone; err != nil {
		return err
	}
	s.out.Retract(start)
	return errOtherwise("A statement that was found to fail has succeeded.")
}

func errOtherwise(detail string) error {
	e := sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to concurrent update")
	e.Detail, e.Hint = detail, "Nothing was applied. Run the transaction again."
	return e
}
