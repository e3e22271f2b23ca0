package deferral

import (
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/base/shortcut"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// The rehearsals of many sessions go to a store in one pipeline.
type rehearsalLane = wire.Lane[struct{}, *rehearsalRun]

const beginRehearsals = `SELECT cleave.begin_rehearsals($1)`

// beginKeyed is for rehearsals that find all their rows by unique keys. PostgreSQL would plan each six times on every connection,
// and might keep a plan that scans a table which was small then, or that searches the index of a policy's column for an id.
const beginKeyed = beginRehearsals + `, pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true),
	pg_catalog.set_config('enable_seqscan', 'off', true), pg_catalog.set_config('enable_sort', 'off', true), pg_catalog.set_config('jit', 'off', true)`

type laneKey struct {
	store          *store.Store
	user, settings string
}

// laneOf keeps a lane while it is idle too, since that is when a crowd gathers for its next pipeline.
func (h *HotRows) laneOf(key laneKey) *rehearsalLane {
	lane, known := h.lanes.Get(key)
	if !known {
		lane = &rehearsalLane{Limits: wire.Limits{Width: h.pipelines, Gap: combine.CrowdGap}}
		if earlier, found, _ := h.lanes.PeekOrAdd(key, lane); found {
			return earlier
		}
	}
	return lane
}

// rehearsalRun is one session's queries, and their outcome.
type rehearsalRun struct {
	caching
	queries  []wire.Query
	joint    *shape.Joint // of its one query, or nil
	shows    []string     // as in hotUse
	under    bool         // those are under their ceilings
	results  []wire.Result
	seen     batch.Seen
	began    time.Time
	defaults *pool.Defaults // of the connection
	err      error
}

// runShared runs queries that change no table, outside the transaction, in a pipeline that begins after the call.
//
// Pipelines do not wait for a schema change. A session sends again, because all who gave up would then queue for the hot
// rows themselves.
func (d *Deferral) runShared(at *store.Store, queries ...wire.Query) *rehearsalRun {
	return d.runSharedJointly(at, nil, queries...)
}

func (d *Deferral) runSharedJointly(at *store.Store, joint *shape.Joint, queries ...wire.Query) *rehearsalRun {
	d.Tx.AwaitsCleave(at)
	defer d.Tx.AwaitsCleave(nil)
	for start := time.Now(); ; {
		settings, err := d.keeper.RehearsalSettings(d.use.policiesRead...)
		if err != nil {
			return &rehearsalRun{err: err}
		}
		key := laneKey{at, d.Login.User, settings.Key()}
		lane, me := d.hot.laneOf(key), &rehearsalRun{caching: d.use.caching, queries: queries, joint: joint, shows: d.use.shows}
		lane.Do(me, d.canShareTrips(), func(runs []*rehearsalRun) { d.sendRehearsals(at, settings, executionsOf(runs)) })
		if me.err == nil && d.keeper.NoteDefaults(me.defaults) {
			continue
		}
		if txn.IsLost(me.err) && d.Tx.PauseSince(start) && at.AwaitUnlessDown(d.Tx.Context()) == nil { // as a holder it would wait for the next primary too
			continue
		}
		d.use.kept = me.err == nil && me.shows != nil && d.hot.Transactions.KeepDraws(at, me.seen.Run, me.shows, me.under && !d.Off.Has(shortcut.Ceilings))
		if sqlstate.Of(me.err) != sqlstate.LockNotAvailable && !wire.IsStalePlan(me.err) || !d.mayOutwait(start) {
			return me
		}
	}
}

// canShareTrips says whether the transaction is in a crowd, and none of that waits for it.
func (d *Deferral) canShareTrips() bool {
	return !d.ticket.taken && d.isPatient()
}

// isPatient says whether it is in a crowd, has no row to itself, and keeps no flip waiting.
func (d *Deferral) isPatient() bool {
	return d.held == nil && !d.holdsLocks() && d.Crowded() && !d.Tracker.Latest().AnyHeld()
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

// An execution serves the runs that share one joint query, or one run alone.
type execution struct {
	runs    []*rehearsalRun
	results wire.Results
}

func executionsOf(runs []*rehearsalRun) (all []*execution) {
	for _, p := range runs {
		i := slices.IndexFunc(all, func(e *execution) bool {
			return p.joint != nil && e.runs[0].joint == p.joint && len(e.runs) < shape.Seats &&
				slices.Equal(e.runs[0].queries[0].ResultFormats, p.queries[0].ResultFormats)
		})
		if i < 0 {
			all = append(all, &execution{runs: []*rehearsalRun{p}})
		} else {
			all[i].runs = append(all[i].runs, p)
		}
	}
	return all
}

func (e *execution) mayScan() bool { return e.runs[0].joint == nil }

func (e *execution) completed() bool { return len(e.results) == len(e.runs[0].queries) }

func (e *execution) fail(err error) {
	for _, p := range e.runs {
		p.err = err
	}
}

func (e *execution) queue(conn *pool.Conn) {
	for _, p := range e.runs {
		p.queueDiscard(conn)
	}
	if len(e.runs) == 1 {
		conn.QueueAll(e.runs[0].queries, &e.results)
		return
	}
	each := make([]*wire.Query, len(e.runs))
	for i, p := range e.runs {
		each[i] = &p.queries[0]
	}
	e.results = nil
	conn.Queue(new(e.runs[0].joint.Bind(each)), &e.results)
}

// distribute gives each run its results.
func (e *execution) distribute() {
	if len(e.runs) == 1 {
		e.runs[0].results = e.results.Distribute(e.runs[0].queries)
		return
	}
	jointTotal.Add(float64(len(e.runs)))
	each := make([]wire.Result, len(e.runs))
	for _, row := range e.results[0].Rows {
		seat, row := shape.SeatOf(row)
		each[seat].Rows = append(each[seat].Rows, row)
	}
	for i, p := range e.runs {
		p.results = each[i : i+1]
	}
}

// sendRehearsals gives each run its results or an error. One that fails is left out, and those after it are sent again.
func (d *Deferral) sendRehearsals(at *store.Store, settings *pool.Settings, todo []*execution) {
	setUp := wire.Text(beginRehearsals, d.Tx.View.Epochs)
	if !slices.ContainsFunc(todo, (*execution).mayScan) {
		setUp.SQL = beginKeyed
	}
	for len(todo) > 0 {
		var seen batch.Seen
		var ceilings txn.Ceilings
		began := time.Now()
		err := d.Tx.Outside(at, d.Login, settings, func(conn *pool.Conn) error {
			conn.Queue(&setUp, wire.HandlerFunc(func(r wire.Result) { seen = seenBy(at, conn, r) }))
			var shown []string
			for _, e := range todo {
				e.queue(conn)
				for _, p := range e.runs {
					p.defaults, shown = conn.Defaults, with(shown, p.shows...)
				}
			}
			if shown != nil {
				d.Tx.QueueCeilings(conn, shown, &ceilings)
			}
			conn.QueueSync()
			return conn.Receive(nil)
		})
		if err != nil && (seen.Store == "" || sqlstate.Of(err) == "") {
			for _, e := range todo {
				e.fail(err)
			}
			return
		}
		for ; len(todo) > 0 && todo[0].completed(); todo = todo[1:] { // a rollback takes no draw back
			todo[0].distribute()
			for _, p := range todo[0].runs {
				p.under, _ = ceilings.Cover(seen.Run, p.shows)
				p.seen, p.began = seen, began
			}
		}
		if len(todo) > 0 {
			todo = withoutFailed(todo, err)
		}
	}
}

// withoutFailed takes the first execution's error. If that may be any of several runs', they each go again alone.
func withoutFailed(todo []*execution, err error) (rest []*execution) {
	locked, failed := sqlstate.Of(err) == sqlstate.LockNotAvailable, todo[0].runs[0].queries[0].SQL
	for i, e := range todo {
		switch {
		case i == 0 && len(e.runs) == 1 || locked && e.runs[0].queries[0].SQL == failed:
			e.fail(err)
		case i == 0:
			for alone := range slices.Chunk(e.runs, 1) {
				rest = append(rest, &execution{runs: alone})
			}
		default:
			rest = append(rest, e)
		}
	}
	return rest
}

// seenBy takes the number of a store's last disturbance.
func seenBy(at *store.Store, conn *pool.Conn, last wire.Result) batch.Seen {
	number, _ := strconv.ParseInt(string(last.Rows[0][0]), 10, 64)
	return batch.Seen{Store: at.Name, Disturbance: number, Run: conn.Primary.Run()}
}
