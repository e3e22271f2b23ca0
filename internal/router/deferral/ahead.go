package deferral

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// All who want a borrower's row wait for each trip that its router makes. So while an answer is on its way to the client, the router
// makes the trips of the statement that is likely to come next: it rehearses that, and asks for its rows or its keys.
//
// Only the very same rehearsal takes that outcome. An insert must also come sooner after it than the trips took. A duplicate that was
// committed in between could hardly have been heard of by then, so it is one that came at the same time, and the batch finds it.

const longestLead = 5 * time.Millisecond // for which rows and claims are kept for a statement

var aheadTotal = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "cleave_hot_ahead_total", Help: "Borrowers' statements that were rehearsed before they came, by whether that was used.",
}, []string{"used"})

// successor is the statement that has followed some deferred ones, and needed a trip.
type successor struct {
	*template
	shape.Guess
	script  *script
	formats []int16 // of its rehearsal's results
}

// ahead is what a transaction has got for its next statement.
type ahead struct {
	of      *successor
	outcome *passenger // of its rehearsal, until that is taken
	names   []string   // of the rows or the claims that the queue has granted, until they are taken
	reply   batch.Reply
	fresh   time.Time   // until when that holds for an insert
	expiry  *time.Timer // gives those back
	used    bool
}

var pathSeed = maphash.MakeSeed()

// path is the same for transactions that have deferred the same statements.
func (d *Deferral) path() uint64 {
	var h maphash.Hash
	h.SetSeed(pathSeed)
	for _, item := range d.items {
		maphash.WriteComparable(&h, item.script)
	}
	return h.Sum64()
}

// known returns values that have the same places in all transactions of one path.
func (d *Deferral) known() (all []shape.Known) {
	for _, item := range d.items {
		for _, row := range item.rows {
			for i, c := range item.table.Columns {
				all = append(all, shape.Known{OID: c.BaseOID, Value: row.values[i]})
			}
		}
		if item.sightOf == nil {
			continue
		}
		_, key := shape.SplitRowName(item.steps[0].Row)
		for i, f := range item.script.probe.Spec.Update.Key {
			all = append(all, shape.Known{OID: f.Carrier, Value: key[i]})
		}
		for _, c := range item.table.Columns {
			all = append(all, shape.Known{OID: c.BaseOID, Value: d.lent[item.steps[0].Row][c.Number]})
		}
	}
	return all
}

// noteTrip teaches the present statement to the borrowers that come later, once.
func (d *Deferral) noteTrip(sc *script, formats []int16) {
	u := &d.use
	if !u.followsLoan || sc.loan == nil && sc.insertion == nil {
		return
	}
	u.followsLoan = false
	if d.teach(d.path(), d.known(), sc, formats); u.further {
		d.noteFurther(sc, formats)
	}
}

func (d *Deferral) teach(path uint64, values []shape.Known, sc *script, formats []int16) {
	next, known := d.hot.successors.Get(path)
	if !known || next.script != sc || !slices.Equal(next.formats, formats) {
		next = &successor{template: d.use.template, script: sc, formats: formats}
		d.hot.successors.Add(path, next)
	}
	next.Learn(&d.use.query, sc.paramOIDs, values)
}

// guess returns no store unless the statement is likely, and can be rehearsed at once.
func (d *Deferral) guess(next *successor, values []shape.Known) (wire.Query, *store.Store) {
	q, sure := next.Make(next.script.paramOIDs, values)
	place := d.Tx.View.Place(next.script.written().Group)
	if !sure || !place.Open || place.Store == nil || place.Store.Name != next.script.written().Store || !place.Store.Last().Valid() || d.Tx.HasWritten(place.Store) {
		return q, nil
	}
	return q, place.Store
}

// LookAhead comes when the client has been sent all its answers, and has yet to send more.
func (d *Deferral) LookAhead() {
	if d.lent == nil || d.ahead != nil || d.lookedAt == len(d.items) || d.Tx.Failed || d.broken != nil || d.ticket.taken {
		return
	}
	d.lookedAt = len(d.items)
	next, known := d.hot.successors.Get(d.path())
	if !known {
		return
	}
	q, at := d.guess(next, d.known())
	if at == nil {
		return
	}
	d.use = hotUse{template: next.template, query: q, guessed: true}
	defer func() { d.use = hotUse{} }()
	if next.script.loan != nil {
		d.borrowAhead(next, at)
	} else if next.script.echoes.Echo != nil { // so its rehearsal has no effect
		d.insertAhead(next, at)
	}
}

func (d *Deferral) insertAhead(next *successor, at *store.Store) {
	rows, q := d.echoButForKeys(at, next.script, nil)
	if rows == nil {
		var err error
		if q, err = d.bind(&next.script.insertion.Query, func(need shape.Need) []byte { return d.supplyInsert(need, nil) }); err != nil {
			return
		}
		q.ResultFormats = next.formats
	}
	d.goAhead(next, at, queue.Request{Want: queue.Claim, Rows: d.foreseeClaims(at, next.script, nil)}, q)
}

func (d *Deferral) borrowAhead(next *successor, at *store.Store) {
	rows, exact := cmp.Or(next.keyed, next.Statement).Rows(at.Name, &d.use.query)
	if !exact {
		return
	}
	loan, values := next.script.loan, d.valuesOf(rows)
	q, err := d.bind(&loan.Query, func(need shape.Need) []byte { return loan.Supply(values, need) })
	if q.ResultFormats = next.formats; err == nil {
		d.goAhead(next, at, d.loanRequest(d.unlent(rows)), q, next.script.sight.spec)
	}
}

func (d *Deferral) goAhead(next *successor, at *store.Store, r queue.Request, rehearsal wire.Query, specs ...*batch.Interned) {
	a, began := &ahead{of: next, outcome: d.foreran(&rehearsal)}, time.Now()
	var answer func() (batch.Reply, error)
	if len(r.Rows) > 0 {
		r.Try = d.lookedAt
		answer = d.question(&d.queue, []*store.Store{at}, &batch.Request{Request: r}, specs...)
	}
	if a.outcome == nil {
		if answer != nil {
			answer = meanwhile(answer)
		}
		a.outcome = d.ride(at, rehearsal)
	}
	undo := func() {}
	if answer != nil {
		var err error
		if a.reply, err = answer(); err == nil && a.reply.Verdict == queue.Granted {
			a.names, undo = r.Rows, d.queue.Undoer(r.Try)
		}
	}
	d.ahead, a.fresh, a.expiry = a, time.Now().Add(time.Since(began)), time.AfterFunc(longestLead, undo)
}

// meetAhead comes with each of the client's statements, and with none before it is told to send more.
func (d *Deferral) meetAhead(statement bool) {
	a := d.ahead
	if a == nil {
		return
	}
	if a.expiry.Stop() && statement {
		if a.outcome.err != nil || a.of.Kind == shape.Insert && time.Now().After(a.fresh) {
			a.outcome = nil
		}
		return
	}
	if d.ahead = nil; a.names != nil {
		d.queue.Undo(d.lookedAt)
	}
	if aheadTotal.WithLabelValues(strconv.FormatBool(a.used)).Inc(); !a.used {
		a.of.Wasted()
	}
}

// takeGranted says whether the queue has granted just these rows or claims already.
func (d *Deferral) takeGranted(names []string) bool {
	a := d.ahead
	if a == nil || a.names == nil || !slices.Equal(a.names, names) {
		return false
	}
	a.names, a.used = nil, true
	return true
}

// giveBackAhead comes before any other request, so that a transaction never waits while it has what its client has not asked for.
func (d *Deferral) giveBackAhead() {
	if a := d.ahead; a != nil && a.names != nil {
		a.names, a.outcome = nil, nil
		d.queue.Undo(d.lookedAt)
	}
}

// takeOutcome returns nil unless this rehearsal has been made already.
func (d *Deferral) takeOutcome(q *wire.Query) (p *passenger) {
	a := d.ahead
	if a != nil && a.outcome != nil && isSame(&a.outcome.queries[0], q) {
		p, a.outcome, a.used = a.outcome, nil, true
	}
	return p
}

func isSame(a, b *wire.Query) bool {
	return a.SQL == b.SQL && slices.Equal(a.ParamFormats, b.ParamFormats) && slices.Equal(a.ResultFormats, b.ResultFormats) &&
		slices.EqualFunc(a.Params, b.Params, func(x, y []byte) bool { return bytes.Equal(x, y) && (x == nil) == (y == nil) })
}
