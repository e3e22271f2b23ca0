package deferral

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/wire"
)

// A rehearsal that finds its rows Ample has found enough for four times its rivals. Half of that is allotted among the routers: in a
// rush, each answers its part of the next such updates with no trip to the store, until the queue recalls their rows.

var allottedTotal = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cleave_hot_allotted_total", Help: "Those echoes that were blind updates, answered from an allotment.",
})

type allotmentKey struct {
	script *script
	modelKey
	params string
}

type allotment struct {
	steps []shape.Step
	seen  batch.Seen
	began time.Time
	left  atomic.Int32
}

// stepsOf returns an update's steps, from an allotment or else from its rehearsal.
func (d *Deferral) stepsOf(item *deferred, q wire.Query, rivals int) ([]shape.Step, shape.Obstacle, error) {
	sc := item.script
	session, err := d.modelKey()
	if err != nil {
		return nil, "", err
	}
	key, shares := allotmentKey{script: sc, modelKey: session}, false
	if item.usual = d.use.habit.Rushed(d.hot.crowd); item.usual && d.use.exact && !d.Tx.HasWritten(item.at) {
		key.params, shares = sc.probe.Likeness(&q)
	}
	if shares {
		if steps := d.allotted(key); steps != nil {
			return steps, "", nil
		}
	}
	p, obstacle, err := d.sendRehearsal(item.at, sc, q, false)
	if p == nil {
		return nil, obstacle, err
	}
	steps := sc.probe.Read(p.results[0])
	if shares && steps != nil && !slices.ContainsFunc(steps, func(s shape.Step) bool {
		return !s.Allowed || !s.Passes || !s.Repeats || !s.Plenty || !s.Ample || s.Taken
	}) {
		a := &allotment{steps: steps, seen: p.seen, began: p.began}
		a.left.Store(int32(2 * rivals / len(d.Cluster.Routers)))
		d.hot.allotments.Add(key, a)
		sc.echoes.models.Store(session, &model{columns: steps[0].Columns, seen: p.seen, began: p.began})
	} else if shares {
		d.hot.allotments.Remove(key)
	}
	return steps, "", nil
}

// allotted takes one update's worth. As for an echo, some rehearsal of the statement must have begun after the transaction did.
func (d *Deferral) allotted(key allotmentKey) []shape.Step {
	a, known := d.hot.allotments.Peek(key)
	m := key.script.echoes.model(key.modelKey)
	if !known || m == nil || !d.mayUse(m) || m.seen != a.seen || m.columns != a.steps[0].Columns ||
		slices.ContainsFunc(a.steps, func(s shape.Step) bool { return !d.hot.queue.Stands(s.Row, a.began) }) || a.left.Add(-1) < 0 {
		return nil
	}
	d.noteSeen(a.seen, false)
	echoesTotal.Inc()
	allottedTotal.Inc()
	return key.script.probe.Retimed(a.steps, d.clock.Time())
}
