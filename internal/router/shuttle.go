package router

import (
	"context"
	"slices"
	"strconv"
	"time"

	"cleave/internal/base/combine"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// A shuttle carries the probes and draws of many sessions to a store in one flight, since waking a backend costs far
// more than such a query does.
type shuttle = combine.Queue[*passenger]

// flightsAtOnce spares a passenger the wait for a whole round trip before its own.
const flightsAtOnce = 4

type shuttleKey struct {
	store          *store.Store
	user, settings string
	draws          int // the group whose sequences its queries draw from, or noDraw
}

const noDraw = -1

type passenger struct {
	query  wire.Query
	result wire.Result
	err    error
	drawn  *durability // if it draws
}

// durability tells whether a failover can no longer take some draws back. Clients go on with their ids meanwhile, as
// they do in PostgreSQL, but nothing may be stored under one before that.
type durability struct {
	known chan struct{}
	err   error
}

// awaitDurability starts to wait for a lease renewal, which is a replicated write, on the primary that drew.
func (r *Router) awaitDurability(at *store.Store, drew *store.Primary) *durability {
	d := &durability{known: make(chan struct{})}
	go func() {
		defer close(d.known)
		ctx, cancel := context.WithTimeout(r.life, store.HoldLimit)
		defer cancel()
		if now, err := at.Refresh(ctx); err != nil || now.Primary != drew {
			d.err = sqlstate.Errorf(sqlstate.Retry, "store %s has lost the primary that gave the transaction an id", at.Name)
		}
	}()
	return d
}

func awaitDraws(items []deferred) error {
	for _, item := range items {
		if d := item.drawn; d != nil {
			if <-d.known; d.err != nil {
				return d.err
			}
		}
	}
	return nil
}

// ride runs a query that changes no table, outside the transaction, in a flight that begins after the call.
//
// Flights do not wait for a schema change. A session that the change cannot be waiting for flies again, because all who
// gave up would then queue for the hot rows themselves.
func (s *session) ride(at *store.Store, draws int, q wire.Query) *passenger {
	for start := time.Now(); ; {
		p := s.rideOnce(at, draws, q)
		if sqlstate.Of(p.err) != sqlstate.LockNotAvailable || !s.holdsNothing() || !s.pauseSince(start) {
			return p
		}
	}
}

func (s *session) holdsNothing() bool { return len(s.pinned) == 0 && len(s.tx.begun()) == 0 }

func (s *session) rideOnce(at *store.Store, draws int, q wire.Query) *passenger {
	key := shuttleKey{at, s.login.User, s.settings.Key(), draws}
	found, ok := s.shuttles.Load(key)
	if !ok {
		found, _ = s.shuttles.LoadOrStore(key, &shuttle{Width: flightsAtOnce})
	}
	sh := found.(*shuttle) //nolint:forcetypeassert // the map holds nothing else
	me := &passenger{query: q}
	sh.Do(me, func(aboard []*passenger) { s.flyShuttle(key, aboard) })
	if sh.Idle() {
		s.shuttles.CompareAndDelete(key, sh)
	}
	return me
}

// flyShuttle gives each passenger a result or an error. One that fails is left behind, and the rest fly again.
func (s *session) flyShuttle(key shuttleKey, aboard []*passenger) {
	// A flight that waited behind DDL could be waiting for its own passengers' transactions.
	setUp := wire.Text(`SELECT pg_catalog.set_config('lock_timeout', '50', true), pg_catalog.set_config('cleave.epochs', $1, true),
		pg_catalog.set_config('synchronous_commit', 'off', true)`, s.view.Epochs)
	for len(aboard) > 0 {
		var results []wire.Result
		var drawn *durability
		err := s.withRetries(func() error {
			conn, err := s.pools.Get(s.life, key.store, s.login, s.settings, pool.Aside)
			if err != nil {
				return err
			}
			defer conn.Release()
			conn.QueueSilent(&setUp)
			if key.draws != noDraw { // no flip may read the sequence meanwhile
				conn.QueueSilent(new(enterQuery(key.draws)))
			}
			for _, p := range aboard {
				conn.Queue(&p.query)
			}
			conn.QueueSync()
			results, err = conn.Receive(nil, make([]wire.Result, 0, len(aboard)))
			if err == nil && key.draws != noDraw {
				drawn = s.awaitDurability(key.store, conn.Primary)
			}
			return err
		})
		if err == nil || len(results) == len(aboard) || !isFaultOfValues(err) {
			for i, p := range aboard {
				if p.err = err; err == nil {
					p.result, p.drawn = results[i], drawn
				}
			}
			return
		}
		aboard[len(results)].err = err
		aboard = slices.Delete(aboard, len(results), len(results)+1)
	}
}

func enterQuery(group int) wire.Query {
	return wire.Text(`SELECT cleave.enter($1)`, strconv.Itoa(group))
}
