package deferral

import (
	"hash/maphash"
	"time"

	"cleave/internal/hot/queue"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
)

// While a borrower waits in line for its first row, it rehearses the statements that are likely to take its further ones. The queue later
// says whether anyone has had those since. Like an allotment, that can miss a direct client's write, which its batch then finds.

const (
	mostForerun  = 8
	forerunAfter = 2 * time.Millisecond // one that has no line ahead of it would only be held up
)

// forerun is what a transaction has of that.
type forerun struct {
	basket   uint64 // its path before the first row
	contents []shape.Known
	further  int // statements that have borrowed since
	runs     []furtherRun
}

type furtherRun struct {
	at        *store.Store
	rehearsal wire.Query
	outcome   *passenger
}

// planForerun comes before the transaction asks for its first row, by this script. It returns the further ones that are likely.
func (d *Deferral) planForerun(sc *script) (likely []string) {
	d.forerun = forerun{basket: d.path() ^ maphash.Comparable(pathSeed, sc), contents: d.known()}
	f, present := &d.forerun, d.use
	defer func() { d.use = present }()
	for n := uint64(1); n <= mostForerun && present.rivals > 0; n++ {
		next, known := d.hot.successors.Get(f.basket + n)
		if !known {
			break
		}
		q, at := d.guess(next, f.contents)
		if at == nil {
			break
		}
		rows, _ := next.Rows(at.Name, &q)
		likely, d.use = append(likely, rows...), hotUse{template: next.template, query: q}
		if loan := next.script.loan; loan.Reckoning != nil { // any other would need a second trip once somebody has had its row
			if q, err := d.bind(&loan.Query, func(need shape.Need) []byte { return loan.Supply([]shape.Value{nil}, need) }); err == nil {
				q.ResultFormats = next.formats
				f.runs = append(f.runs, furtherRun{at: at, rehearsal: q})
			}
		}
	}
	return likely
}

// forerunUntil keeps the outcomes fresh until the transaction has its first row.
func (d *Deferral) forerunUntil(granted <-chan struct{}) {
	d.use.guessed = true
	defer func() { d.use.guessed = false }()
	for wait := forerunAfter; d.forerun.runs != nil; wait = queue.ValueLife * 3 / 4 {
		select {
		case <-granted:
			return
		case <-time.After(wait):
		}
		for i, run := range d.forerun.runs {
			d.forerun.runs[i].outcome = d.ride(run.at, run.rehearsal)
		}
	}
}

// noteFurther teaches a statement that borrows a further row.
func (d *Deferral) noteFurther(sc *script, formats []int16) {
	f := &d.forerun
	if f.further++; f.further <= mostForerun {
		d.teach(f.basket+uint64(f.further), f.contents, sc, formats)
	}
}

// foreran returns nil unless this rehearsal has been made, lately enough.
func (d *Deferral) foreran(q *wire.Query) *passenger {
	for _, run := range d.forerun.runs {
		if p := run.outcome; p != nil && p.err == nil && d.lenders != nil && time.Since(p.began) < queue.ValueLife && isSame(&p.queries[0], q) {
			return p
		}
	}
	return nil
}
