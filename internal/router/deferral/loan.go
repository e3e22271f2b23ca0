package deferral

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/hot"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// In a crowd, a transaction that needs a hot row's value takes the row on loan from the queue, and hands it on as soon as it asks to
// commit. Each of its statements about that row leaves a deferred sight, which is checked as any deferred answer is. Whatever goes
// otherwise than plainly well, such as an update that misses or fails, makes it a holder, and PostgreSQL gives that answer.
//
// A borrower has all the rows that it updates on loan, and takes no further one once it has a ticket. Otherwise two could each be ahead of the other.

var loansTotal = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_hot_loans_total", Help: "Hot rows that transactions took on loan, by whether one that was still to be committed had handed them on.",
}, []string{"table", "handed_on"})

const (
	errNoLoan  shape.Obstacle = "its row cannot be lent, because it is changed or locked outside the queue"
	errUnlent  shape.Obstacle = "its transaction has a row on loan, and then one that no key names or that follows an id"
	errCold    shape.Obstacle = "its transaction has a row on loan, and then locks one of a table that is not hot"
	errAmiss   shape.Obstacle = "it misses a row that is on loan, or fails on it"
	errTouched shape.Obstacle = "it reads a column that a trigger may have set"
	errBare    shape.Obstacle = "it locks a row and leaves it as it was"
)

// borrowing is a transaction's standing as a borrower.
type borrowing struct {
	lent     map[string]shape.Value // by row, after its own statements
	lenders  []*store.Store         // of the rows that others, who may yet fail, have handed on to it
	excused  bool                   // it turns holder for no fault of its kind's
	presumed []string               // rows whose stored values it has from before its statement came

	forerun  forerun
	ahead    *ahead
	lookedAt int // how many statements it had deferred by then
}

// lentIn is announced as a table is. No store shows that a row is on loan, so other updates of that table ask the queue.
func lentIn(table string) string { return "\x00lent " + table }

// wantsLoan says whether an update, or a query that locks, should have its rows on loan.
func (d *Deferral) wantsLoan(r *state.Request) bool {
	u, st := &d.use, &d.study
	if r.Alone || r.Kind == analyze.Delete {
		return false
	}
	needs := u.Kind == shape.Lock || u.awaited
	at := d.Tx.View.Place(u.Table.Group).Store
	unwritten := at != nil && !d.Tx.HasWritten(at)
	st.shown = st.shown || needs && unwritten && !d.holds()
	if st.first.Meet(u.rivals); d.lent != nil {
		return true
	}
	return (u.exact || len(u.rows) == 1) && d.held == nil && !d.ordered() && !d.ticket.taken && unwritten && st.first.Borrows(needs)
}

// isUnfitForLoans comes at a commit. A loan in a table that is not hot would send all of its writers through the queue.
func (d *Deferral) isUnfitForLoans() bool {
	st := &d.study
	return st.length > hot.LongestLoan || st.shown && slices.ContainsFunc(st.tables[1:], func(table string) bool {
		return !d.hot.heat.Hot(table) && !slices.Contains(st.filled, table)
	})
}

// readsBack says whether a query is of rows that the transaction has on loan. If it has only updated them, the next of its kind will borrow.
func (d *Deferral) readsBack() bool {
	u := &d.use
	if u.keyed == nil || !d.ordered() {
		return false
	}
	at := d.Tx.View.Place(u.keyed.Table.Group).Store
	if at == nil {
		return false
	}
	rows, _ := u.keyed.Rows(at.Name, &u.query)
	updated := append(d.updatedRows(), d.counted...)
	own := rows != nil && !slices.ContainsFunc(rows, func(row string) bool { return !slices.Contains(updated, row) })
	d.study.shown = d.study.shown || own
	return own && d.lent != nil
}

// rehearseLoan answers a statement from the values of its rows, which it borrows if it has yet to.
func (d *Deferral) rehearseLoan(r *state.Request, at *store.Store) (answer, error) {
	u := &d.use
	rows, exact := cmp.Or(u.keyed, u.Statement).Rows(at.Name, &u.query)
	if !exact && len(rows) != 1 || d.Tx.HasWritten(at) || r.Opaque && u.Kind != shape.Update {
		return answer{obstacle: errUnlent}, nil
	}
	if d.lent != nil && u.Kind != shape.Read && !d.hot.heat.Hot(u.Table.Qualified) {
		return answer{obstacle: errCold}, nil
	}
	sc, obstacle := d.scriptForBatch(r, at, d.scriptOfLoan)
	if obstacle != "" {
		return answer{obstacle: obstacle}, nil
	}
	if d.lent == nil && len(sc.loan.Table.Relation.Triggers) > 0 { // which may have to fire in its own transaction after all
		if err := d.clock.Retime(at); err != nil {
			return answer{}, err
		}
	}
	d.announce(lentIn(sc.loan.Table.Table))
	u.byKey = true
	a := &attempt{Deferral: d, request: r, at: at, script: sc, rows: rows, exact: exact}
	if err := a.underTrueName(a.borrowAndEvaluate); err != nil || a.obstacle != "" {
		d.excused = a.obstacle == errNoLoan || a.obstacle == errAmiss
		return answer{obstacle: a.obstacle}, err
	}
	return answer{tag: a.keep()}, nil
}

// attempt is one statement of a borrower's.
type attempt struct {
	*Deferral
	request *state.Request
	at      *store.Store
	script  *script
	rows    []string
	exact   bool // as in hotUse

	outcomes []shape.Outcome
	obstacle shape.Obstacle
}

// underTrueName first finds the row that another key, or one of a type such as a date, has last picked. Each evaluation checks that.
func (a *attempt) underTrueName(borrow func() error) error {
	if a.exact {
		return borrow()
	}
	spelt := a.rows[0]
	name, known := a.hot.trueNames.Get(spelt)
	if !known {
		if err := a.evaluate(); err != nil || a.outcomes == nil {
			return err
		}
		name = a.outcomes[0].Row
		a.hot.trueNames.Add(spelt, name)
	}
	a.rows = []string{name}
	err := borrow()
	if a.obstacle != "" {
		a.hot.trueNames.Remove(spelt)
		a.giveBack() // as a holder it roams, and would wait for its own loan
	}
	return err
}

func (a *attempt) borrowAndEvaluate() error {
	wanted := a.unlent(a.rows)
	switch {
	case len(wanted) == 0:
		return a.evaluate()
	case a.ticket.taken || a.use.Kind == shape.Read:
		a.obstacle = errUnlent
		return nil
	}
	reply, evaluated, err := a.askAndEvaluate(wanted)
	if granted, err := a.takeLoans(wanted, reply, err); !granted {
		return err
	}
	if slices.ContainsFunc(reply.Loans, func(l queue.Loan) bool { return l.Idle <= time.Since(evaluated) }) {
		if stored := reply.Loans[0].Stored; stored != nil && a.script.loan.Reckoning != nil && !shape.HasTouched(stored) {
			a.lent[wanted[0]], a.presumed = stored, append(a.presumed, wanted[0])
		}
		if err := a.evaluate(); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(a.outcomes, func(o shape.Outcome) bool { return o.Taken && a.lent[o.Row] == nil }) {
		return nil
	}
	if reply, err = a.askForLoan(wanted, true)(); err != nil || reply.Verdict != queue.Granted {
		a.obstacle = errNoLoan
		return err
	}
	return a.evaluate()
}

// askAndEvaluate asks for rows. If it has evaluated the stored ones meanwhile, it says when that began.
func (a *attempt) askAndEvaluate(wanted []string) (_ batch.Reply, evaluated time.Time, failed error) {
	early := a.use.rivals == 0 || a.lacksModel() // the stored rows will do if nobody is ahead, and else give a model
	var ask func() (batch.Reply, error)
	answered := make(chan struct{})
	if a.use.further = a.lent != nil; a.takeGranted(wanted) {
		ask, early = func() (batch.Reply, error) { return a.ahead.reply, nil }, a.ahead.outcome != nil
	} else {
		question := a.askForLoan(wanted, false)
		ask = meanwhile(func() (batch.Reply, error) {
			defer close(answered)
			return question()
		})
	}
	if early {
		evaluated = time.Now()
		if a.ahead != nil && a.ahead.outcome != nil {
			evaluated, a.presumed = a.ahead.outcome.began, append(a.presumed, wanted...)
		}
		failed = a.evaluate()
	}
	if a.ahead != nil {
		a.ahead.outcome = nil
	}
	if !a.use.further {
		a.forerunUntil(answered)
	}
	reply, err := ask()
	return reply, evaluated, cmp.Or(err, failed)
}

// meanwhile begins a question, and returns what waits for its answer.
func meanwhile(ask func() (batch.Reply, error)) func() (batch.Reply, error) {
	var reply batch.Reply
	var err error
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		reply, err = ask()
	}()
	return func() (batch.Reply, error) {
		<-answered
		return reply, err
	}
}

func (d *Deferral) unlent(rows []string) []string {
	return slices.DeleteFunc(slices.Clone(rows), func(row string) bool { _, has := d.lent[row]; return has })
}

func (d *Deferral) valuesOf(rows []string) []shape.Value {
	values := make([]shape.Value, len(rows))
	for i, row := range rows {
		values[i] = d.lent[row]
	}
	return values
}

func (d *Deferral) loanRequest(rows []string) queue.Request {
	return queue.Request{Want: queue.Hold, Rows: rows, Sole: true, Borrows: true, Further: d.lent != nil}
}

func (a *attempt) askForLoan(rows []string, taken bool) func() (batch.Reply, error) {
	r := a.loanRequest(rows)
	if r.Taken = taken; a.lent == nil {
		r.Likely = a.planForerun(a.script)
	}
	return a.question(&a.queue, []*store.Store{a.at}, &batch.Request{Request: r}, a.script.sight.spec)
}

func (a *attempt) takeLoans(rows []string, reply batch.Reply, err error) (granted bool, _ error) {
	switch {
	case err != nil:
		return false, err
	case reply.Verdict == queue.Impatient:
		return false, a.doom(errBacklog)
	case reply.Verdict != queue.Granted:
		a.obstacle = errNoLoan
		return false, nil
	case a.lent == nil:
		a.lent = map[string]shape.Value{}
	}
	a.held, a.sole = append(a.held, rows...), true
	for i, l := range reply.Loans {
		if a.lent[rows[i]] = l.Value; l.Value != nil {
			a.lenders, a.presumed = append(a.lenders, a.at), slices.DeleteFunc(a.presumed, func(row string) bool { return row == rows[i] })
		}
		loansTotal.WithLabelValues(a.script.loan.Table.Table, strconv.FormatBool(l.Value != nil)).Inc()
	}
	return true, nil
}

// evaluate gives the attempt its outcomes, or an obstacle.
func (a *attempt) evaluate() error {
	loan, values := a.script.loan, a.valuesOf(a.rows)
	if a.outcomes = nil; slices.ContainsFunc(values, func(v shape.Value) bool { return !loan.Knows(v) }) {
		a.obstacle = errTouched
		return nil
	}
	q, obstacle, err := a.bindRehearsal(a.request, &loan.Query, false, func(need shape.Need) []byte { return loan.Supply(values, need) })
	if a.obstacle = obstacle; obstacle != "" || err != nil {
		return err
	}
	withResults(&q, a.request, loan.Width, loan.Returns)
	key, err := a.modelKey()
	if err != nil || a.reckon(key, &q) {
		return err
	}
	p, obstacle, err := a.sendRehearsal(a.at, a.script, q, false)
	if a.obstacle = obstacle; obstacle != "" || err != nil {
		return err
	}
	if a.outcomes = loan.Read(p.results[0]); a.outcomes == nil || slices.ContainsFunc(a.outcomes, func(o shape.Outcome) bool {
		return !slices.Contains(a.rows, o.Row) || len(o.Sight) > maxDeferredSize
	}) {
		a.obstacle = errAmiss
	} else if last := a.script.echoes.model(key); loan.Reckoning != nil && (last == nil || last.began.Before(p.began)) {
		a.script.echoes.models.Store(key, &model{outcome: a.outcomes[0], seen: p.seen, began: p.began})
	}
	return nil
}

// lacksModel says whether the statement could be reckoned, but for that.
func (a *attempt) lacksModel() bool {
	key, _ := a.modelKey() // its evaluation meets any error again
	m := a.script.echoes.model(key)
	return a.exact && a.script.loan.Reckoning != nil && (m == nil || m.began.Before(a.Tx.Started))
}

// reckon spares the statement its store, on the terms of an echo.
func (a *attempt) reckon(key modelKey, q *wire.Query) bool {
	m := a.script.echoes.model(key)
	if m == nil || !a.exact || a.lent[a.rows[0]] == nil || !a.mayUse(m) {
		return false
	}
	outcome, sure := a.script.loan.Reckoning.Outcome(m.outcome, q, a.rows[0], a.lent[a.rows[0]])
	if sure {
		a.outcomes = []shape.Outcome{outcome}
		a.noteSeen(m.seen, false)
		echoesTotal.Inc()
	}
	return sure
}

// keep defers the sights and any update, answers, and returns the tag.
func (a *attempt) keep() string {
	r, loan := a.request, a.script.loan
	update := &deferred{at: a.at, table: loan.Table, script: a.script, tag: "UPDATE " + strconv.Itoa(len(a.outcomes))}
	update.request = state.Request{Statement: r.Statement, Query: r.Query.Clone()}
	for _, o := range a.outcomes {
		sight := &deferred{at: a.at, table: loan.Table, script: a.script.sight, request: update.request, tag: "SELECT 1", sightOf: a.script}
		sight.steps = []shape.Step{{Row: o.Row, Inputs: [][]byte{o.Sight}, Columns: o.Columns}}
		a.addItem(sight)
		update.steps, a.lent[o.Row] = append(update.steps, o.Step), loan.After(a.lent[o.Row], o)
	}
	a.announce(loan.Table.Table)
	if loan.Update != nil {
		a.expectTriggers(update, update.request.Plan)
		a.putOff(r, update)
	} else {
		a.describeRehearsed(r, a.script)
		update.tag = "SELECT " + strconv.Itoa(len(a.outcomes))
	}
	for i := 0; i < len(a.outcomes) && (loan.Update == nil || loan.Returns > 0); i++ {
		a.Out.Row(a.outcomes[i].Returning)
	}
	a.Tx.Revealed(nil)
	r.ShowsNoDraws = true
	return update.tag
}

// scriptOfLoan is scriptOfWrite for a statement whose rows are on loan.
func (d *Deferral) scriptOfLoan(t *template, at *store.Store) (*script, shape.Obstacle) {
	return d.script(t, at, "loan", func(sc *script) error {
		statement := cmp.Or(t.keyed, t.Statement)
		table, err := d.hot.definition(statement.Table, at)
		if err != nil {
			return err
		}
		loan, err := statement.RehearseLoan(table, sc.paramOIDs, d.sourceFor(t, at))
		if err != nil {
			return err
		}
		sc.loan, sc.probe = loan, loan.Update
		sc.sight = &script{probe: loan.Sight, spec: batch.Intern(loan.Sight.Spec)}
		sc.firedSight = &script{probe: loan.FiredSight, spec: batch.Intern(loan.FiredSight.Spec)}
		if sc.probe == nil {
			return nil
		}
		sc.spec = batch.Intern(sc.probe.Spec)
		return d.hot.checkFold(t, at, sc.probe.Spec)
	})
}

// changes says whether a pending update is of a row.
func (d *Deferral) changes(row string) bool {
	return d.has(func(item *deferred) bool { return item.sightOf == nil && slices.Contains(rowsOf(item), row) })
}

// hasBareSight says whether the transaction would commit a row as it found it. Only a holder can report such a lock.
func (d *Deferral) hasBareSight() bool {
	return d.has(func(item *deferred) bool { return item.sightOf != nil && !d.changes(item.steps[0].Row) })
}

// handOn readies the sights for a batch, and returns the values that the transaction leaves.
func (d *Deferral) handOn(rows []string) []queue.Value {
	if d.lent == nil {
		return nil
	}
	for item := range d.pending {
		if item.sightOf != nil && d.has(func(other *deferred) bool { return other.table.Table == item.table.Table && other.firing() != nil }) {
			item.script = item.sightOf.firedSight
		}
	}
	return d.valuesOf(rows)
}

// noteRepaid follows a batch's answer. A kind whose loans its batches refuse soon stops borrowing.
func (d *Deferral) noteRepaid(reply batch.Reply, err error) {
	if d.lent != nil && (err == nil || reply.Refusal != "") {
		d.study.first.Repaid(err != nil)
	}
}

// lockQuery returns the statement that has a sight's effect.
func (item *deferred) lockQuery() wire.Query {
	_, key := shape.SplitRowName(item.steps[0].Row)
	return wire.Query{SQL: item.sightOf.loan.LockSQL, Params: slices.Concat(item.steps[0].Inputs, key), ParamFormats: []int16{pgtype.BinaryFormatCode}}
}

// lockLoans wraps what makes a transaction a holder. A borrower that fails in that can no longer have its answers checked.
func (d *Deferral) lockLoans(turnHolder func() error) error {
	if d.lent == nil {
		return turnHolder()
	}
	if !d.excused {
		d.study.first.Repaid(true)
	}
	var excluding []*deferred // they must also keep children in other stores off their rows
	for item := range d.pending {
		if item.sightOf == nil {
			continue
		}
		if row := item.steps[0].Row; !d.changes(row) {
			d.keepBare(bareLock{table: item.table.Relation, row: row, exact: true})
		}
		if d.lockedIn = append(d.lockedIn, item.table.Table); !item.request.MayWrite && item.request.Exclusions != nil && len(foreignkey.StandInsTo(item.table.Relation)) > 0 {
			excluding = append(excluding, item)
		}
	}
	err := d.awaitLenders(false)
	if err == nil {
		err = turnHolder()
	}
	for i := 0; err == nil && i < len(excluding); i++ {
		start := d.Out.Mark()
		_, err = d.run(&excluding[i].request)
		d.Out.Retract(start)
	}
	if d.borrowing = (borrowing{}); err != nil {
		_ = d.doom(errOtherwise("It could not lock a row that it had on loan: " + err.Error()))
	}
	return err
}

// belie follows a sight that has turned out false under the row's lock.
func (d *Deferral) belie(item *deferred) error {
	_, _ = d.askQueue([]*store.Store{item.at}, &batch.Request{Request: queue.Request{Want: queue.Settle, Rows: rowsOf(item), Belied: true}}) // or the next one will
	return errBelied
}

var errBelied = errOtherwise("A hot row has turned out otherwise than the transaction was shown.")

// Settle comes before a client is told of an error or of its rollback, after which no commit may check what it has been shown.
// It waits for those whose values it has seen. An error may come of such a value, as a duplicate does, so that must be true even now.
// It returns the error, or one that asks for a retry.
func (d *Deferral) Settle(err error) error {
	if d.lent == nil || err != nil && !isStatementsOwn(err) {
		return err
	}
	if err == nil && !d.sightsHold(d.presumed) {
		return d.doom(errBelied)
	}
	if belied := d.awaitLenders(err == nil); belied != nil {
		return belied
	}
	if err != nil && !d.sightsHold(d.held) {
		return d.doom(errBelied)
	}
	return err
}

// awaitLenders waits until those whose values the transaction has seen are committed. Last says that it gives its rows back.
func (d *Deferral) awaitLenders(last bool) error {
	if d.lenders == nil {
		return nil
	}
	reply, lost := d.askQueue(d.lenders, &batch.Request{Request: queue.Request{Want: queue.Settle, Last: last}})
	if lost != nil || reply.Verdict != queue.Granted {
		return d.doom(errBelied)
	}
	d.lenders = nil
	return nil
}

// sightsHold compares those of some rows with the stored ones, in the columns that the transaction had not set.
func (d *Deferral) sightsHold(rows []string) bool {
	set := map[string][]int{}
	return !d.has(func(item *deferred) bool {
		if item.sightOf == nil {
			for _, step := range item.steps {
				set[step.Row] = append(set[step.Row], item.script.probe.Sets...)
			}
			return false
		}
		if !slices.Contains(rows, item.steps[0].Row) {
			return false
		}
		loan, step, binary := item.sightOf.loan, item.steps[0], []int16{pgtype.BinaryFormatCode}
		_, key := shape.SplitRowName(step.Row)
		found := d.readDecided([]*catalog.Relation{item.table.Relation}, wire.Query{SQL: loan.LookSQL, Params: key, ParamFormats: binary, ResultFormats: binary})
		return found == nil || len(found[0].Rows) == 0 || !loan.Agree(step.Inputs[0], found[0].Rows[0][0], set[step.Row])
	})
}
