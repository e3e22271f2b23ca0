package deferral

import (
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/hot/batch"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A shuttle carries the rehearsals of many sessions to a store in one pipeline, since waking a backend costs far more than
// such a query does.
type shuttle = combine.Queue[*passenger]

const beginRehearsals = `SELECT cleave.begin_rehearsals($1)`

type shuttleKey struct {
	store          *store.Store
	user, settings string
}

type passenger struct {
	queries  []wire.Query
	shows    []string // as in hotUse
	kept     bool
	results  []wire.Result
	seen     batch.Seen
	defaults *pool.Defaults // of the connection
	err      error
}

// ride runs queries that change no table, outside the transaction, in a pipeline that begins after the call.
//
// Pipelines do not wait for a schema change. A session sends again, because all who gave up would then queue for the hot
// rows themselves.
func (d *Deferral) ride(at *store.Store, queries ...wire.Query) *passenger {
	for start := time.Now(); ; {
		settings, err := d.keeper.RehearsalSettings()
		if err != nil {
			return &passenger{err: err}
		}
		key := shuttleKey{at, d.Login.User, settings.Key()}
		found, ok := d.hot.shuttles.Load(key)
		if !ok {
			found, _ = d.hot.shuttles.LoadOrStore(key, &shuttle{Width: d.hot.pipelines})
		}
		sh, me := found.(*shuttle), &passenger{queries: queries, shows: d.use.shows} //nolint:forcetypeassert // the map holds nothing else
		var gap time.Duration
		if d.canShareTrips() {
			gap = shuttleGap
		}
		if sh.DoPaced(me, gap, func(aboard []*passenger) { d.sendShuttle(at, settings, aboard) }); sh.Idle() {
			d.hot.shuttles.CompareAndDelete(key, sh)
		}
		if d.use.kept = me.kept; me.err == nil && d.keeper.NoteDefaults(me.defaults) {
			continue
		}
		if sqlstate.Of(me.err) != sqlstate.LockNotAvailable && !wire.IsStalePlan(me.err) || !d.mayOutwait(start) {
			return me
		}
	}
}

// shuttleGap is the least time between a crowd's pipelines. Where a round trip is shorter, most would leave with one passenger.
const shuttleGap = time.Millisecond

// canShareTrips says whether the transaction is in a crowd, and none of that waits for it.
func (d *Deferral) canShareTrips() bool {
	return d.held == nil && !d.ticket.taken && !d.holdsLocks() && d.Crowded()
}

// outwaitLimit is how long a transaction that a schema change may be waiting for waits for that change, unseen by any store.
const outwaitLimit = 200 * time.Millisecond

func (d *Deferral) mayOutwait(start time.Time) bool {
	waited, limit := time.Since(start), d.Env.Timeouts.Lock
	return (limit == 0 || waited < limit) && (waited < outwaitLimit || !d.holdsLocks()) && d.Tx.PauseSince(start)
}

// holdsLocks says whether the transaction may hold any in a store.
func (d *Deferral) holdsLocks() bool {
	return len(d.Pinned) > 0 || d.Tx.Last != nil || d.Tx.IsLate()
}

// sendShuttle gives each passenger its results or an error. One that fails is left behind, and those after it are sent again.
func (d *Deferral) sendShuttle(at *store.Store, settings *pool.Settings, aboard []*passenger) {
	setUp := wire.Text(beginRehearsals, d.Tx.View.Epochs)
	for len(aboard) > 0 {
		var results []wire.Result
		var seen batch.Seen
		var kept bool
		err := d.Tx.Outside(at, d.Login, settings, func(conn *pool.Conn) (err error) {
			conn.Queue(&setUp)
			var shown []string
			for _, p := range aboard {
				p.defaults, shown = conn.Defaults, append(shown, p.shows...)
				for i := range p.queries {
					conn.Queue(&p.queries[i])
				}
			}
			areKept := d.Tx.QueueKeeping(at, conn, shown)
			conn.QueueSync()
			if results, err = conn.Receive(nil, make([]wire.Result, 0, 1+len(aboard))); len(results) > 0 {
				seen, results = seenBy(at, conn, results[0]), results[1:]
			}
			kept = err == nil && areKept(results)
			return err
		})
		code := sqlstate.Of(err)
		if err != nil && (seen.Store == "" || code == "") {
			for _, p := range aboard {
				p.err = err
			}
			return
		}
		for ; len(aboard) > 0 && len(results) >= len(aboard[0].queries); aboard = aboard[1:] { // a rollback takes no draw back
			p := aboard[0]
			p.kept = kept && p.shows != nil
			p.seen, p.results, results = seen, results[:len(p.queries)], results[len(p.queries):]
		}
		if len(aboard) == 0 {
			return
		}
		failed := aboard[0]
		aboard = slices.DeleteFunc(slices.Clone(aboard), func(p *passenger) bool {
			if p == failed || code == sqlstate.LockNotAvailable && p.queries[0].SQL == failed.queries[0].SQL {
				p.err = err
			}
			return p.err != nil
		})
	}
}

// seenBy takes the number of a store's last disturbance.
func seenBy(at *store.Store, conn *pool.Conn, last wire.Result) batch.Seen {
	number, _ := strconv.ParseInt(string(last.Rows[0][0]), 10, 64)
	return batch.Seen{Store: at.Name, Disturbance: number, Run: conn.Primary.Run()}
}
