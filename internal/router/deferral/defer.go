package deferral

import (
	"log/slog"
	"slices"
	"strings"

	"cleave/internal/base/shortcut"
	"cleave/internal/hot"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/clock"
	"cleave/internal/router/contention"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

const maxDeferred = 256 // statements

// hotUse is what the hot-row path has found out about a request.
type hotUse struct {
	*template
	caching
	containedWrite containedWrite
	query          wire.Query // with parameters in place of its literals
	rows           []string   // that its key picks, if its parameters tell
	exact          bool       // those are the names that the queue knows
	rivals         int        // the router's other transactions on them
	obstacle       shape.Obstacle
	awaited        bool // its client waits for its rows before it sends the rest of its transaction
	recalls        bool // it only asks for ids that its session has drawn
	peeks          []peek
	policiesRead   []string         // the settings that its rehearsal's connection must have, for the sake of row security
	shows          []string         // the sequences whose values its rehearsal draws for the client
	kept           bool             // those would survive a failover
	queued         bool             // it has asked the queue for them
	planned        *catalog.Catalog // the transaction's, when it first asked the queue for anything
	probed, misses bool             // see findsNoRow
	doomedBy       *script          // whose rehearsal has failed for a bad value
}

// answer is the outcome of an attempt to answer a statement without running it. With no tag it runs after all.
type answer struct {
	tag      string
	obstacle shape.Obstacle
	doomed   bool // it is sure to fail, so nothing need run ahead of it
}

// TryDefer answers a statement without running it, if it can and that is worthwhile. It returns "" otherwise.
func (d *Deferral) TryDefer(r *state.Request) (tag string, err error) {
	if err := d.sequences.CatchUp(r.Plan); err != nil {
		return "", err
	}
	if err := d.beforeDraws(r.Plan); err != nil {
		return "", err
	}
	if d.ticket.taken {
		if err := d.requireStores(r); err != nil {
			return "", err
		}
	}
	worth := d.studyHotUse(r)
	if err := d.awaitEntrance(r); err != nil {
		return "", err
	}
	if !worth {
		return "", d.outwaitAsHolder(r) // an open order may have outlasted its table's heat
	}
	if ok, err := d.awaitPause(r); !ok {
		return "", err
	}
	if d.use.Kind == shape.Draw {
		return d.tryDraw(r)
	}
	a, err := d.rehearse(r)
	if a.obstacle == shape.ErrRedefined && err == nil {
		a, err = d.rehearse(r)
	}
	switch a.doomed = a.doomed || a.obstacle == shape.ErrBadValue; {
	case err != nil:
		return "", err
	case a.doomed && len(d.Tx.Savepoints()) > 0: // the client could catch the error, and go on with what it has learnt
		a.obstacle = shape.ErrFailsUnderSavepoint
	case a.doomed && r.OnlyDeferred:
		a.obstacle = shape.ErrFailsBehindInsert
	case a.doomed:
		return "", d.unlessOutread(d.runDoomed(r))
	case a.tag != "":
		d.Tx.Queried = true
		d.RecordStatement(r, "")
	}
	if d.use.obstacle = a.obstacle; a.obstacle != "" {
		d.metFeed = d.metFeed || a.obstacle == shape.ErrPublished
		slog.Debug("a statement runs at once", "statement", r.Shape, "why", a.obstacle)
	}
	return a.tag, nil
}

// studyHotUse fills in d.use, and says whether the statement is worth a rehearsal.
func (d *Deferral) studyHotUse(r *state.Request) bool {
	if r.Kind < analyze.Select || r.Kind > analyze.Delete || r.Kind == analyze.Select && len(r.Locks) == 0 && len(d.items) == 0 && !r.State.Nextval || d.Tx.ChangedSchema {
		return false
	}
	u := &d.use
	if u.template, u.query = d.recognize(r); u.template == nil {
		return false
	}
	if u.recalls = u.Kind == shape.Recall; u.recalls || u.Kind == shape.Draw {
		if u.recalls || d.Off.Has(shortcut.Deferral) || !d.sharesDraw(r) {
			u.template = nil
		}
		return u.template != nil
	}
	if u.Kind == shape.Read {
		return u.reading != nil && (d.ordered() || slices.ContainsFunc(u.reading.Tables, d.concerns))
	}
	table := u.Table.Qualified
	if slices.Contains(d.Cluster.HotRows.Off, u.Table.Name) || slices.Contains(d.Cluster.HotRows.Off, table) {
		u.template = nil
		return false
	}
	if u.Kind == shape.Insert {
		d.study.inserted(u, r.Plan)
	} else {
		u.awaited = u.Returns && !d.canWait(r)
		d.studyUpdate(u, r.Alone)
	}
	if u.Kind == shape.Lock || d.Off.Has(shortcut.Deferral) || d.Tx.Nesting > 0 && !d.mayDeferCall(r) {
		return false
	}
	// The first few of a rush began before there was one. They would hold their rows while all is still cold and slow.
	rushed := func(habit *hot.Habit) bool { return habit.Rushed(d.hot.crowd) }
	contended := u.Kind == shape.Update && (d.hot.heat.Hot(table) || d.study.straggles && slices.ContainsFunc(d.study.leading, rushed))
	rider := u.Kind == shape.Insert && r.EndsPipeline() && d.holds()
	worth := d.Any() || contended || rider || !r.Alone && !d.study.isHot(d.hot.heat) && d.leadsToHotRow()
	d.study.straggles = d.study.straggles || !worth && u.Kind == shape.Insert && d.study.first == nil
	return worth
}

// leadsToHotRow says whether an update of a hot table is likely to follow. A rush is no sign of that for an update that is known to lead to none.
func (d *Deferral) leadsToHotRow() bool {
	if u := &d.use; u.Kind == shape.Update {
		if led, known := u.habit.HasLed(d.hot.heat, func() bool { return false }); known {
			return led
		}
	}
	return d.hot.leads(d.use.habit)
}

// studyUpdate notes an update or a lock. In a flip or a failover the router may know of no owner yet. The update then
// waits for one, and may still be deferred.
func (d *Deferral) studyUpdate(u *hotUse, alone bool) {
	if at := d.Tx.View.Place(u.Table.Group).Store; at != nil {
		d.countOnRows(u, at)
	}
	if table := u.Table.Qualified; u.Kind == shape.Update && (d.hot.heat.Hot(table) || slices.Index(d.study.tables, table) == 0) { // it may turn hot
		d.study.endTrail(true)
	}
	d.study.updated(u, alone)
}

func (d *Deferral) countOnRows(u *hotUse, at *store.Store) {
	u.rows, u.exact = u.Rows(at.Name, &u.query)
	names := u.rows
	if names == nil {
		names = []string{u.Table.Qualified}
	}
	key, picks := u.Key()
	for i, name := range names {
		if slices.Contains(d.counted, name) || len(d.counted) >= maxDeferred {
			continue
		}
		var params []int
		if u.rows != nil {
			params = picks[i]
		}
		row := contention.RowOf(u.Table, key, &u.query, params)
		d.counted, d.contended = append(d.counted, name), append(d.contended, row)
		u.rivals = max(u.rivals, d.meetOn(u.Table.Qualified, name, row))
	}
	d.rivals = max(d.rivals, u.rivals)
}

// meetOn counts the transaction in on a row, and returns how many others are there.
func (d *Deferral) meetOn(table, name string, row contention.Row) int {
	others, arrivals := d.Contention.Enter(table, row)
	if d.hot.heat.Taken != nil && name != table {
		d.Contention.Name(row, table, name)
	}
	d.hot.heat.Meet(table, name, others, arrivals)
	return others
}

func (st *study) inserted(u *hotUse, plan *analyze.Plan) {
	if st.leadUnlessAfloat(u.habit); st.first == nil {
		return
	}
	st.sequel.Write(u.Table.Qualified)
	for _, sequence := range plan.Sequences {
		fills := func(c *catalog.Column) bool {
			return c.Default != nil && slices.Contains(c.Default.Sequences, sequence)
		}
		if sequence.Cached || plan.State.Calls && !slices.ContainsFunc(u.Table.Columns, fills) && !strings.Contains(strings.ToLower(u.SQL), "nextval") {
			continue // no ticket brings its ids
		}
		if st.sequel.Draws == nil {
			st.sequel.Draws = map[string]int{}
		}
		st.sequel.Draws[sequence.Qualified]++
	}
}

// drewLive notes a statement that takes a turn at its sequences.
func (st *study) drewLive(sequences []string) {
	if st.sequel.Live == nil {
		st.sequel.Live = map[string]int{}
	}
	for _, sequence := range sequences {
		st.sequel.Live[sequence]++
	}
}

// guesses says whether nothing is known of the transaction's kind, even after a wait for the first of that.
func (d *Deferral) guesses() bool {
	st := &d.study
	if !st.awaited {
		st.awaited, st.unknown = true, st.first.Await(d.Tx.Context(), func() bool { return d.hot.door.Inside() > d.hot.crowd })
	}
	return st.unknown
}

func (st *study) updated(u *hotUse, alone bool) {
	if !slices.Contains(st.tables, u.Table.Qualified) {
		st.tables = append(st.tables, u.Table.Qualified)
	}
	for _, habit := range st.leading {
		if habit != u.habit && u.Kind == shape.Update && (!u.awaited || !slices.Contains(st.updates, habit)) { // which would have to run first
			habit.Precedes(u.Table.Qualified)
		}
	}
	if st.first == nil {
		st.first = u.habit
	} else {
		st.sequel.Write(u.Table.Qualified)
	}
	if !alone && u.Kind == shape.Update && !slices.Contains(st.updates, u.habit) && len(st.updates) < maxDeferred {
		st.updates = append(st.updates, u.habit)
		st.lead(u.habit)
	}
}

func (st *study) endTrail(followed bool) {
	for _, habit := range st.trailing {
		habit.Followed(followed)
	}
	st.trailing = nil
}

func (st *study) lead(habit *hot.Habit) {
	if st.first != nil && habit != st.first && len(st.trailing) < maxDeferred && !slices.Contains(st.trailing, habit) {
		st.trailing = append(st.trailing, habit)
	}
	if len(st.leading) < maxDeferred && !slices.Contains(st.leading, habit) {
		st.leading = append(st.leading, habit)
		habit.Enter()
	}
}

// isHot says whether the transaction has already updated or locked a row of a hot table.
func (st *study) isHot(heat *hot.Heat) bool { return slices.ContainsFunc(st.tables, heat.Hot) }

// TeachHabits comes before a commit.
func (d *Deferral) TeachHabits() {
	d.Tx.MarkAhead(d.UpdatedTables())
	for _, p := range d.Tx.Participants() {
		if p.Wrote != nil {
			d.hot.writings.note(p.Wrote)
		}
	}
	if st := &d.study; st.first != nil {
		for _, habit := range st.leading { // ahead of those who wait for the first of its kind
			habit.Precedes("")
		}
		st.endTrail(false)
		if st.sequel.Ticketed = d.ticket.taken; d.ticket.taken && d.hot.heat.Taken != nil {
			d.announce(keepsTicket(st.first))
		}
		st.first.Learn(st.sequel)
	}
}

// obstacle says why a transaction cannot defer a statement, whatever that does.
func (d *Deferral) obstacle(r *state.Request) shape.Obstacle {
	tx := &d.Tx
	switch {
	case !d.Stores.First().Last().State.Watched:
		return shape.ErrSuperuser
	case tx.KeepsSnapshot():
		return shape.ErrIsolation
	case d.orphans:
		return shape.ErrRemovedParent
	case len(d.Pinned) > 0 || r.Unknown:
		return shape.ErrSession
	case !d.keeper.HasPlainSettings() || d.mayBeReadOnly() || d.Env.Reported["client_encoding"] != "UTF8":
		return shape.ErrModes
	case r.Time.Clock && d.use.Kind != shape.Update && d.ordered(): // an update's triggers read it in the row's order, and its own text may not
		return shape.ErrClock
	case d.clock.NeedsStatementTime(r):
		return shape.ErrStatementTime
	case clock.NestsWord(r.Plan, &r.Query):
		return shape.ErrTimeWord
	case r.Portal.MaxRows > 0 && d.use.Returns:
		return shape.ErrRowLimit
	case len(d.items) >= maxDeferred || !d.makeRoom(d.use.query.Params):
		return shape.ErrTooLarge
	}
	return ""
}

// mayBeReadOnly says whether the transaction could have another mode than that of a rehearsal, which begins under its settings.
func (d *Deferral) mayBeReadOnly() bool {
	return strings.Contains(strings.ToLower(d.Tx.Begin), "only") ||
		slices.ContainsFunc(d.Tx.Log, func(l state.Logged) bool { return slices.Contains(l.Locals, "default_transaction_read_only") })
}

func (d *Deferral) rehearse(r *state.Request) (answer, error) {
	u := &d.use
	if obstacle := d.obstacle(r); obstacle != "" {
		return answer{obstacle: obstacle}, nil
	}
	if err := d.keeper.RefuseMissedSettings(r); err != nil {
		return answer{}, err
	}
	switch riding := d.isRiding(); {
	case riding && u.Kind == shape.Insert:
		return d.tryRiding(r)
	case riding && d.Any(), u.Kind == shape.Update && d.mayHaveLocked(u.Table):
		return answer{obstacle: shape.ErrHolds}, nil
	case u.Kind == shape.Read:
		return d.rehearseRead(r)
	}
	if err := d.enterDoor(); err != nil {
		return answer{}, err
	}
	d.hot.door.Waiting(1)
	defer d.hot.door.Waiting(-1)
	d.hot.foreseeFlip(u.Table.Group)
	d.joinBacklog()
	at, err := d.Tx.Locate(u.Table, true)
	if err != nil {
		return answer{}, err
	}
	if u.Kind == shape.Insert {
		return d.rehearseInsert(r, at)
	}
	if rows, def := d.ownRows(u.Table.Qualified); rows != nil && u.Kind == shape.Update {
		if i := slices.IndexFunc(rows, func(row *ownRow) bool { return u.Picks(&u.query, def, row.values) }); i >= 0 {
			return d.rehearseAmendment(r, at, def, rows[i])
		}
	}
	return d.rehearseUpdate(r, at)
}

// bindRehearsal returns one execution of a rehearsal. More supplies the needs that are not the session's.
// Loosely says that the statement can later be given another time.
func (d *Deferral) bindRehearsal(r *state.Request, rehearsal *shape.Query, loosely bool, more func(shape.Need) []byte) (q wire.Query, obstacle shape.Obstacle, err error) {
	if rehearsal.SpellsTime(&d.use.query) {
		return q, shape.ErrTimeWord, nil
	}
	if rehearsal.SortedIDs && d.ordered() && d.ticket.drawing == nil {
		return q, shape.ErrSortedIDs, nil
	}
	if err := d.clock.StartDeferredClock(r, rehearsal.ReadsTime(), loosely); err != nil {
		return q, "", err
	}
	q, err = d.bind(rehearsal, more)
	return q, "", err
}

func (d *Deferral) bind(rehearsal *shape.Query, more func(shape.Need) []byte) (wire.Query, error) {
	locals, err := d.keeper.LocalSettings()
	return rehearsal.Bind(&d.use.query, func(need shape.Need) []byte {
		switch need.Kind { //nolint:exhaustive // the rest are the statement's
		case shape.Time:
			return d.clock.Time()
		case shape.Token:
			return []byte(d.Token())
		case shape.Setting:
			if value, ok := locals[need.Name]; ok {
				return append([]byte{}, value...)
			}
			return nil
		}
		return more(need)
	}), err
}

// rehearseIn runs a rehearsal where it sees the transaction's own writes. An error that it meets is left for the statement itself.
func (d *Deferral) rehearseIn(at *store.Store, sc *script, q wire.Query, drew bool) (result wire.Result, obstacle shape.Obstacle, err error) {
	p, obstacle, err := d.sendRehearsal(at, sc, q, drew)
	if p != nil {
		result = p.results[0]
	}
	return result, obstacle, err
}

func (d *Deferral) sendRehearsal(at *store.Store, sc *script, q wire.Query, drew bool) (p *rehearsalRun, obstacle shape.Obstacle, err error) {
	switch {
	case d.Tx.HasWritten(at):
		p, err = d.rehearseInside(d.Tx.Participant(at), q)
	case d.ticket.drawing != nil:
		p, err = d.rehearseInTurn(at, q)
	default:
		p = d.runSharedJointly(at, sc.joint, q)
		d.foreseeScript(sc)
	}
	switch {
	case err != nil:
		return nil, "", err
	case p.err == nil:
		d.noteSeen(p.seen, drew)
		return p, "", nil
	case shape.IsOutdated(p.err):
		sc.outdate()
		return nil, shape.ErrRedefined, nil
	case sqlstate.Of(p.err) == sqlstate.InsufficientPrivilege:
		sc.denied.Store(d.Env.Role, true)
	case d.ticket.taken && sc.insertion != nil && isBadValue(p.err) && !sc.misjudges.Load(): // to take its hot rows first would fail all later tickets
		d.use.doomedBy = sc
		return nil, shape.ErrBadValue, d.Tx.Interruption()
	}
	logRehearsal(q, p.err)
	return nil, shape.ErrUnrehearsed, d.Tx.Interruption()
}

func isBadValue(err error) bool {
	code := sqlstate.Of(err)
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "23")
}

func (d *Deferral) rehearseInside(p *txn.Participant, q wire.Query) (*rehearsalRun, error) {
	undo, release := wire.Query{SQL: "ROLLBACK TO cleave_rehearsal"}, wire.Query{SQL: "RELEASE cleave_rehearsal"} // it keeps no lock, like any other
	var saved, rehearsed, disturbance wire.Result
	_, err := d.Tx.Exec(p, wire.Query{SQL: "SAVEPOINT cleave_rehearsal"}.To(&saved), q.To(&rehearsed), undo, release,
		wire.Query{SQL: `SELECT cleave.last_disturbance()`}.To(&disturbance))
	if err == nil {
		p.Drew = true
		return &rehearsalRun{results: []wire.Result{rehearsed}, seen: seenBy(p.Store, p.Conn(), disturbance)}, nil
	}
	if !saved.Completed() || rehearsed.Completed() || !state.IsFaultOfValues(err) && !strings.HasPrefix(sqlstate.Of(err), "23") && !shape.IsOutdated(err) {
		return nil, err
	}
	_, undone := d.Tx.Exec(p, undo, release)
	return &rehearsalRun{err: err}, undone
}

// putOff adds a statement whose description, and nothing else of its answer, is to go to the client.
func (d *Deferral) putOff(r *state.Request, item *deferred) {
	d.describeRehearsed(r, item.script)
	deferredTotal.WithLabelValues(item.table.Table).Inc()
	d.addItem(item)
}

func (d *Deferral) addItem(item *deferred) {
	item.mark, item.level = d.Out.Mark(), d.Tx.LastSavepoint
	d.items = append(d.items, item)
}

func (d *Deferral) describeRehearsed(r *state.Request, sc *script) {
	if r.Portal.Describe && (!r.Simple || sc.Rows != nil) {
		sc.SendRows(&d.Out.Buffer, r.Query.ResultFormats)
	}
}

// withResults has a rehearsal return its last n columns as the client asks.
func withResults(q *wire.Query, r *state.Request, width, n int) {
	if n == 0 {
		return
	}
	q.ResultFormats = slices.Repeat([]int16{1}, width)
	for i := range n {
		q.ResultFormats[width-n+i] = state.ResultFormat(r, i)
	}
}

// runDoomed runs a statement whose rehearsal has found a duplicate or a failed check, for the sake of PostgreSQL's own error.
// It lacks the deferred statements before it, so only an error that the row itself causes counts.
func (d *Deferral) runDoomed(r *state.Request) error {
	if err := d.FillHoles(); err != nil {
		return err
	}
	start, alone := d.Out.Mark(), r.Alone
	r.Alone = false
	_, err := d.run(r)
	if r.Alone = alone; err != nil && !mayComeOfOtherRows(sqlstate.Of(err)) {
		return err
	}
	if d.Out.Retract(start); d.use.doomedBy != nil {
		d.use.doomedBy.misjudges.Store(true)
	}
	return errOtherwise("A statement that was found to fail has turned out otherwise.")
}

func mayComeOfOtherRows(code string) bool {
	own := []string{sqlstate.NotNullViolation, sqlstate.CheckViolation, sqlstate.UniqueViolation}
	return txn.MayComeOfRows(code) && !strings.HasPrefix(code, "22") && code != sqlstate.LockNotAvailable && !slices.Contains(own, code)
}

func errOtherwise(detail string) error {
	e := sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to concurrent update")
	e.Detail, e.Hint = detail, "Nothing was applied. Run the transaction again."
	return e
}
