package deferral

import (
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/hot/batch"
	"cleave/internal/hot/shape"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A shuttle carries the rehearsals of many sessions to a store in one pipeline, since waking a backend costs far more than
// such a query does.
type shuttle = combine.Queue[*passenger]

const beginRehearsals = `SELECT cleave.begin_rehearsals($1)`

// beginKeyed is for rehearsals that find all their rows by unique keys. PostgreSQL would plan each six times on every connection,
// and might keep a plan that scans a table which was small then.
const beginKeyed = beginRehearsals + `, pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true),
	pg_catalog.set_config('enable_seqscan', 'off', true), pg_catalog.set_config('jit', 'off', true)`

type shuttleKey struct {
	store          *store.Store
	user, settings string
}

type passenger struct {
	caching
	queries  []wire.Query
	joint    *shape.Joint // of its one query, or nil
	shows    []string     // as in hotUse
	kept     bool
	results  []wire.Result
	seen     batch.Seen
	began    time.Time
	defaults *pool.Defaults // of the connection
	err      error
}

// ride runs queries that change no table, outside the transaction, in a pipeline that begins after the call.
//
// Pipelines do not wait for a schema change. A session sends again, because all who gave up would then queue for the hot
// rows themselves.
func (d *Deferral) ride(at *store.Store, queries ...wire.Query) *passenger {
	return d.rideJointly(at, nil, queries...)
}

func (d *Deferral) rideJointly(at *store.Store, joint *shape.Joint, queries ...wire.Query) *passenger {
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
		sh, me := found.(*shuttle), &passenger{caching: d.use.caching, queries: queries, joint: joint, shows: d.use.shows} //nolint:forcetypeassert // the map holds nothing else
		if sh.DoPaced(me, combine.GapIf(d.canShareTrips()), func(aboard []*passenger) { d.sendShuttle(at, settings, parties(aboard)) }); sh.Idle() {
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

// A party is the passengers that share one execution, or one alone.
type party []*passenger

func parties(aboard []*passenger) (all []party) {
	for _, p := range aboard {
		i := slices.IndexFunc(all, func(others party) bool {
			return p.joint != nil && others[0].joint == p.joint && len(others) < shape.Seats &&
				slices.Equal(others[0].queries[0].ResultFormats, p.queries[0].ResultFormats)
		})
		if i < 0 {
			all = append(all, party{p})
		} else {
			all[i] = append(all[i], p)
		}
	}
	return all
}

func (all party) mayScan() bool { return all[0].joint == nil }

func (all party) queue(conn *pool.Conn, results *wire.Results) {
	for _, p := range all {
		p.queueDiscard(conn)
	}
	if len(all) == 1 {
		for i := range all[0].queries {
			conn.Queue(&all[0].queries[i], results)
		}
		return
	}
	each := make([]*wire.Query, len(all))
	for i, p := range all {
		each[i] = &p.queries[0]
	}
	conn.Queue(new(all[0].joint.Bind(each)), results)
}

func (all party) take(results []wire.Result) {
	if len(all) == 1 {
		all[0].results = results
		return
	}
	jointTotal.Add(float64(len(all)))
	each := make([]wire.Result, len(all))
	for _, row := range results[0].Rows {
		seat, row := shape.SeatOf(row)
		each[seat].Rows = append(each[seat].Rows, row)
	}
	for i, p := range all {
		p.results = each[i : i+1]
	}
}

// sendShuttle gives each passenger its results or an error. One that fails is left behind, and those after it are sent again.
func (d *Deferral) sendShuttle(at *store.Store, settings *pool.Settings, aboard []party) {
	setUp := wire.Text(beginRehearsals, d.Tx.View.Epochs)
	if !slices.ContainsFunc(aboard, party.mayScan) {
		setUp.SQL = beginKeyed
	}
	for len(aboard) > 0 {
		var results wire.Results
		var seen batch.Seen
		kept, began := false, time.Now()
		err := d.Tx.Outside(at, d.Login, settings, func(conn *pool.Conn) (err error) {
			results = nil
			conn.Queue(&setUp, wire.HandlerFunc(func(r wire.Result) { seen = seenBy(at, conn, r) }))
			var shown []string
			for _, all := range aboard {
				all.queue(conn, &results)
				for _, p := range all {
					p.defaults, shown = conn.Defaults, with(shown, p.shows...)
				}
			}
			areKept := d.Tx.QueueKeeping(at, conn, shown)
			conn.QueueSync()
			err = conn.Receive(nil)
			kept = err == nil && areKept()
			return err
		})
		code := sqlstate.Of(err)
		if err != nil && (seen.Store == "" || code == "") {
			for _, p := range slices.Concat(aboard...) {
				p.err = err
			}
			return
		}
		for ; len(aboard) > 0 && len(results) >= len(aboard[0][0].queries); aboard = aboard[1:] { // a rollback takes no draw back
			n := len(aboard[0][0].queries)
			aboard[0].take(results[:n])
			for _, p := range aboard[0] {
				p.kept, p.seen, p.began = kept && p.shows != nil, seen, began
			}
			results = results[n:]
		}
		if len(aboard) > 0 {
			aboard = leaveBehind(aboard, err)
		}
	}
}

// leaveBehind takes the first party's error. If that may be any of several passengers', they each go again alone.
func leaveBehind(aboard []party, err error) (rest []party) {
	locked, failed := sqlstate.Of(err) == sqlstate.LockNotAvailable, aboard[0][0].queries[0].SQL
	for i, all := range aboard {
		switch {
		case i == 0 && len(all) == 1 || locked && all[0].queries[0].SQL == failed:
			for _, p := range all {
				p.err = err
			}
		case i == 0:
			rest = slices.Collect(slices.Chunk(all, 1))
		default:
			rest = append(rest, all)
		}
	}
	return rest
}

// seenBy takes the number of a store's last disturbance.
func seenBy(at *store.Store, conn *pool.Conn, last wire.Result) batch.Seen {
	number, _ := strconv.ParseInt(string(last.Rows[0][0]), 10, 64)
	return batch.Seen{Store: at.Name, Disturbance: number, Run: conn.Primary.Run()}
}
