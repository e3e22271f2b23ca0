package deferral

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/cross/foreignkey"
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
	errAmiss   shape.Obstacle = "it misses a row that is on loan, or fails on it"
	errTouched shape.Obstacle = "it reads a column that a trigger may have set"
	errBare    shape.Obstacle = "it locks a row and leaves it as it was"
)

// borrowing is a transaction's standing as a borrower.
type borrowing struct {
	lent    map[string]shape.Value // by row, after its own statements
	lenders []*store.Store         // of the rows that others, who may yet fail, have handed on to it
	excused bool                   // it turns holder for no fault of its kind's
}

// lentIn is announced as a table is. No store shows that a row is on loan, so other updates of that table ask the queue.
func lentIn(table string) string { return "\x00lent " + table }

// lends is off by default. Loans about double the rate of a checkout that needs its row's value. But a borrower sees orders that other
// connections still miss, against P6, and cold rows get lent too. Turn it on once barriers wait for those orders: see journal/loans.md.
var lends = os.Getenv("CLEAVE_EXPERIMENT_LOANS") == "1"

// wantsLoan says whether an update, or a query that locks, should have its rows on loan.
func (d *Deferral) wantsLoan(r *state.Request) bool {
	u, st := &d.use, &d.study
	if !lends || r.Alone || r.Kind == analyze.Delete {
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
	wanted := slices.DeleteFunc(slices.Clone(a.rows), func(row string) bool { _, has := a.lent[row]; return has })
	switch {
	case len(wanted) == 0:
		return a.evaluate()
	case a.ticket.taken || a.use.Kind == shape.Read:
		a.obstacle = errUnlent
		return nil
	}
	ask, began, early := a.askForLoan(wanted, false), time.Now(), a.use.rivals == 0 || a.lacksModel()
	var failed error
	if early { // the stored rows will do if nobody is ahead, and else give a model
		ask = meanwhile(ask)
		failed = a.evaluate()
	}
	reply, err := ask()
	if granted, err := a.takeLoans(wanted, reply, cmp.Or(err, failed)); !granted {
		return err
	}
	if !early || slices.ContainsFunc(reply.Loans, func(l queue.Loan) bool { return l.Idle <= time.Since(began) }) {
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

func (a *attempt) askForLoan(rows []string, taken bool) func() (batch.Reply, error) {
	r := queue.Request{Want: queue.Hold, Rows: rows, Sole: true, Borrows: true, Further: a.lent != nil, Taken: taken}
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
			a.lenders = append(a.lenders, a.at)
		}
		loansTotal.WithLabelValues(a.script.loan.Table.Table, strconv.FormatBool(l.Value != nil)).Inc()
	}
	return true, nil
}

// evaluate gives the attempt its outcomes, or an obstacle.
func (a *attempt) evaluate() error {
	loan, values := a.script.loan, make([]shape.Value, len(a.rows))
	a.outcomes = nil
	for i, row := range a.rows {
		if values[i] = a.lent[row]; !loan.Knows(values[i]) {
			a.obstacle = errTouched
			return nil
		}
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
	began := time.Now()
	p, obstacle, err := a.sendRehearsal(a.at, a.script, q, false)
	if a.obstacle = obstacle; obstacle != "" || err != nil {
		return err
	}
	if a.outcomes = loan.Read(p.results[0]); a.outcomes == nil || slices.ContainsFunc(a.outcomes, func(o shape.Outcome) bool {
		return !slices.Contains(a.rows, o.Row) || len(o.Sight) > maxDeferredSize
	}) {
		a.obstacle = errAmiss
	} else if loan.Reckoning != nil {
		a.script.echoes.models.Store(key, &model{outcome: a.outcomes[0], seen: p.seen, began: began})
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
		a.expectTriggers(update)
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
		return d.checkFold(t, at, sc.probe.Spec)
	})
}

// claimMeanwhile has a borrower claim, during an insert's rehearsal, the keys that refer to its rows. It returns what waits for that.
// Any other answer than a plain grant is left for the usual claim to get again.
func (d *Deferral) claimMeanwhile(at *store.Store, sc *script, ids []int64) func() error {
	var names []string
	if key, ok := d.canEcho(at, sc); ok && d.lent != nil && sc.echoes.model(key) != nil {
		m, t := sc.echoes.model(key), sc.insertion.Table
		for _, row := range sc.echoes.Rows(m.rows, &m.query, &d.use.query, d.clock.Time(), ids) {
			for _, claim := range sc.insertion.Foresee(row.Values) {
				if slices.ContainsFunc(row.Parents, func(parent shape.Parent) bool {
					key := t.Relation.ForeignKeys[parent.Reference]
					return t.Covers(claim, key) && d.updates(at, key, parent.Values)
				}) {
					names = append(names, claim.Name)
				}
			}
		}
	}
	if names == nil {
		return func() error { return nil }
	}
	answer := meanwhile(d.question(&d.queue, []*store.Store{at}, &batch.Request{Request: queue.Request{Want: queue.Claim, Rows: names}}))
	return func() error {
		reply, err := answer()
		if err == nil && reply.Verdict == queue.Granted {
			d.use.claimed = names
		}
		return err
	}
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
func (d *Deferral) handOn(rows []string) (values []queue.Value) {
	if d.lent == nil {
		return nil
	}
	for item := range d.pending {
		if item.sightOf != nil && d.has(func(other *deferred) bool { return other.table.Table == item.table.Table && other.firing() != nil }) {
			item.script = item.sightOf.firedSight
		}
	}
	for _, row := range rows {
		values = append(values, d.lent[row])
	}
	d.study.first.Repaid(false)
	return values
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
	err := turnHolder()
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
	if d.lenders != nil {
		reply, lost := d.askQueue(d.lenders, &batch.Request{Request: queue.Request{Want: queue.Settle, Last: err == nil}})
		if d.lenders = nil; lost != nil || reply.Verdict != queue.Granted {
			return d.doom(errBelied)
		}
	}
	if err != nil && !d.sightsHold() {
		return d.doom(errBelied)
	}
	return err
}

// sightsHold compares them with the stored rows, in the columns that the transaction had not set.
func (d *Deferral) sightsHold() bool {
	set := map[string][]int{}
	return !d.has(func(item *deferred) bool {
		if item.sightOf == nil {
			for _, step := range item.steps {
				set[step.Row] = append(set[step.Row], item.script.probe.Sets...)
			}
			return false
		}
		loan, step, binary := item.sightOf.loan, item.steps[0], []int16{pgtype.BinaryFormatCode}
		_, key := shape.SplitRowName(step.Row)
		found := d.readOutside([]*catalog.Relation{item.table.Relation}, wire.Query{SQL: loan.LookSQL, Params: key, ParamFormats: binary, ResultFormats: binary})
		return found == nil || len(found[0].Rows) == 0 || !loan.Agree(step.Inputs[0], found[0].Rows[0][0], set[step.Row])
	})
}
