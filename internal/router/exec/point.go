package exec

import (
	"sync/atomic"
	"time"

	"cleave/internal/base/shortcut"
	"cleave/internal/pg/wire"
	"cleave/internal/router/carpool"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Beside a sale, a read waits for company if its session's last one ended leisure ago. So a run of reads is hardly slowed.
const leisure = 10 * time.Millisecond

// pointMemo is kept with the plan of a read that has been a whole transaction.
type pointMemo struct {
	byKey bool
	quick atomic.Bool // at its last trial, its answer was small and soon there
}

func (x *Executor) pointMemoOf(st analyze.Statement) *pointMemo {
	memo, ok := st.PointMemo.Load().(*pointMemo)
	if !ok {
		memo = &pointMemo{byKey: strategy.PointRead(st, x.Tx.View.Catalog)}
		st.PointMemo.Store(memo)
	}
	return memo
}

// runPoint is runAlone, in one pipeline with other sessions' reads if it can be and the store is busy with those.
func (x *Executor) runPoint(p *txn.Participant, r *state.Request) (string, error) {
	memo := x.pointMemoOf(r.Statement)
	if !memo.byKey || r.Rewritten || r.Portal.MaxRows > 0 || len(x.Pinned) > 0 || x.Tx.KeepsSnapshot() || x.Off.Has(shortcut.SharedReads) {
		return x.runAlone(p, r)
	}
	if !memo.quick.Load() {
		return x.runOnTrial(p, r, memo)
	}
	lane, read := x.lanes.Of(p.Store), carpool.Read{Guards: x.Tx.ReadGuards(p, r.Reads), Query: &r.Query, Describe: r.Portal.Describe}
	read.Shareable = strategy.SameForAll(r.Plan)
	if x.Deferral.Crowded() {
		read.Patient = time.Since(x.lastPoint) > leisure
		defer func() { x.lastPoint = time.Now() }()
	}
	if r.Probe != nil {
		read.Probe = &r.Probe.Query
	}
	if r.Listing != nil {
		read.Listing = &listingQuery
	}
	answer, seated := x.ride(lane.Waiting(), p, r, read)
	if !seated {
		if err := x.Tx.OpenAlone(p); err != nil {
			return "", err
		}
		answer, seated = x.ride(lane.Waiting(), p, r, read)
	}
	if !seated {
		place, car := lane.Enter(x.classOf(r, p.Conn().Primary), read, p.Conn())
		if car == nil {
			defer lane.Leave(place)
			return x.runAlone(p, r)
		}
		answer = car.Drive(p.Conn(), func(to wire.Sink) error {
			defer lane.Leave(place)
			p.CloseRead(r.Version)
			return x.Tx.Receive(p, to)
		})
	}
	if answer == nil {
		return x.runOnTrial(p, r, memo)
	}
	r.RanAt, x.Tx.Last, r.ProbeHolds = p, p, r.Probe != nil && r.Probe.Holds(answer.Probe)
	if r.Listing != nil {
		r.Listing.Before = answer.Listing
	}
	x.Out.Append(answer.Messages...)
	return answer.Tag, nil
}

// runOnTrial runs a read by itself, and notes whether its kind would hold others up.
func (x *Executor) runOnTrial(p *txn.Participant, r *state.Request, memo *pointMemo) (string, error) {
	if err := x.Tx.Interruption(); err != nil {
		return "", err
	}
	if err := x.Tx.Connect(p); err != nil { // untimed, or the queue that unshared reads cause would keep them unshared
		return "", err
	}
	began, start, size := time.Now(), x.Out.Mark(), len(x.Out.Buffer)
	tag, err := x.runAlone(p, r)
	small := x.Out.Unsent(start) && len(x.Out.Buffer)-size <= carpool.MaxAnswer
	memo.quick.Store(err == nil && !x.Attempt.Told && small && time.Since(began) < carpool.Limit/2)
	return tag, err
}

func (x *Executor) ride(car *carpool.Car, p *txn.Participant, r *state.Request, read carpool.Read) (_ *carpool.Answer, seated bool) {
	g := p.Store.Last()
	if car == nil || !g.Valid() || !p.BarrierCovers(g.Primary) {
		return nil, false
	}
	x.Keeper.NoteDefaults(car.Defaults)
	return car.Ride(x.classOf(r, g.Primary), read)
}

func (x *Executor) classOf(r *state.Request, at *store.Primary) carpool.Class {
	return carpool.Class{
		Primary: at, User: x.Login.User, Role: x.Login.ID, Settings: x.Settings.Key(),
		View: x.Tx.View.Stamp, Schema: x.Tx.SchemaStamp(), Catalog: r.Version,
	}
}
