package router

import (
	"errors"
	"slices"
	"time"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/hot"
	"cleave/internal/pg/wire"
)

// This file finds the answer that a deferred statement gives ahead of running. When it cannot, ok is false, and the
// statement runs at once.

// scarceWait is how long an update waits to learn whether the updates ahead of it leave it anything.
const scarceWait = time.Second

// foreseeUpdate probes for an update's answer. When the rivals under way might take what is left, it lets them finish
// first, so that selling out costs a wait rather than an abort.
func (s *session) foreseeUpdate(r *request, item *deferred, rivals int, realResult bool) (ok bool, err error) {
	t, p := item.template, item.at
	if realResult && !t.Doubted() {
		return true, nil
	}
	for start, barred := time.Now(), false; ; {
		probe := s.ride(p.store, noDraw, t.ProbeQuery(&item.Query, rivals*len(s.cluster.Routers)))
		if probe.err != nil {
			return false, s.interruption()
		}
		switch outlook := hot.ReadProbe(probe.result); {
		case outlook <= hot.Violation && !barred && len(crossedReads(p.store.Last().State, r)) > 0:
			// A client that is told no may give up, and then no commit checks the answer.
			if barred = true; s.awaitWindows(p, r) != nil {
				return false, s.interruption()
			}
			continue
		case outlook == hot.Violation:
			t.Doubt()
			return false, nil
		case outlook == hot.NoMatch:
			item.Answered = "UPDATE 0"
			return true, nil
		case outlook == hot.Plenty || time.Since(start) > scarceWait:
			item.Answered = "UPDATE 1"
			return true, nil
		}
		s.heat.Release(item.Row)
		time.Sleep(2*time.Millisecond + time.Since(start)/4)
		rivals, _ = s.heat.Claim(t.Table.Root.Qualified, item.Row)
	}
}

// foreseeInsert checks an insert's foreign keys between stores, and draws the id that it returns.
func (s *session) foreseeInsert(item *deferred, realResult bool) (row [][]byte, ok bool, err error) {
	t := item.template
	peeks, ok, err := s.secureParents(item)
	if item.Answered = t.Tag; ok && t.Returns && !realResult {
		row, ok, err = s.drawID(item)
	}
	return row, ok && !slices.ContainsFunc(peeks, func(present func() bool) bool { return !present() }), err
}

func (s *session) drawID(item *deferred) (row [][]byte, ok bool, err error) {
	t := item.template
	draw, format := t.Draw.Query, int16(0)
	if len(item.ResultFormats) > 0 {
		format = item.ResultFormats[0]
	}
	draw.ResultFormats = []int16{format}
	flown := s.ride(item.at.store, t.Table.Group, draw)
	result := flown.result
	if flown.err != nil || len(result.Rows) == 0 {
		t.Paid(false)
		return nil, false, s.interruption()
	}
	item.runs, item.drawn = t.Draw.Insert, flown.drawn
	q := item.Extensible(1)
	q.Append(result.Rows[0][0], 0, format)
	item.Query = wire.Query{SQL: item.runs.SQL, ParamOIDs: item.runs.ParamOIDs, Params: q.Params, ParamFormats: q.ParamFormats}
	return result.Rows[0], true, nil
}

// secureParents finds an insert's parents in other stores now, where PostgreSQL would miss them. Each is deferred by
// the same transaction, or locked until it ends, or else seen here and checked again by the batch.
func (s *session) secureParents(item *deferred) (peeks []func() bool, ok bool, err error) {
	for _, parent := range item.template.Parents {
		key, ok := item.template.Values(&item.Query, parent.Params)
		switch {
		case !ok:
			return nil, false, nil
		case slices.ContainsFunc(s.tx.deferral.items, func(other deferred) bool { return other.runs.Inserts(&other.Query, parent.Key, key) }):
			continue
		case s.defersEverything() && s.tx.deferral.at != item.at:
			item.Unchecked = append(item.Unchecked, foreignkey.KeyName(parent.Key, key))
			peeks = append(peeks, s.enforcer().Peek(s.ctx, parent.Key, key))
		default:
			err = s.enforcer().Pin(s.ctx, parent.Key, key)
		}
		if errors.Is(err, foreignkey.ErrCannotPin) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
	}
	return peeks, true, nil
}
