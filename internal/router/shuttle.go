package router

import (
	"slices"
	"strconv"

	"cleave/internal/combine"
	"cleave/internal/pool"
	"cleave/internal/store"
	"cleave/internal/wire"
)

// A shuttle carries the probes and draws of many sessions to a store in one flight, since waking a backend costs far
// more than such a query does.
type shuttle = combine.Queue[*passenger]

// flightsAtOnce spares a passenger the wait for a whole round trip before its own.
const flightsAtOnce = 3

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
}

// ride runs a query that changes no table, outside the transaction, in a flight that begins after the call.
func (s *session) ride(at *store.Store, draws int, q wire.Query) (wire.Result, error) {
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
	return me.result, me.err
}

// flyShuttle gives each passenger a result or an error. One that fails is left behind, and the rest fly again.
func (s *session) flyShuttle(key shuttleKey, aboard []*passenger) {
	// A flight that waited behind DDL could be waiting for its own passengers' transactions.
	setUp := wire.Text(`SELECT pg_catalog.set_config('lock_timeout', '50', true), pg_catalog.set_config('cleave.epochs', $1, true)`, s.view.Epochs)
	for len(aboard) > 0 {
		var results []wire.Result
		err := s.withRetries(func() error {
			conn, err := s.pools.Get(s.life, key.store, s.login, s.settings, pool.Aside)
			if err != nil {
				return err
			}
			defer conn.Release()
			conn.QueueSilent(&setUp)
			if key.draws != noDraw { // no flip may read the sequence meanwhile, and no failover may take a value back
				enter, durable := enterQuery(key.draws), s.committer.BeforeCommit(false)
				conn.QueueSilent(&enter)
				conn.QueueSilent(&durable)
			}
			for _, p := range aboard {
				conn.Queue(&p.query)
			}
			if key.draws != noDraw {
				conn.QueueSilent(&wire.Query{SQL: store.SyncSQL})
			}
			conn.QueueSync()
			results, err = conn.Receive(nil, make([]wire.Result, 0, len(aboard)))
			return err
		})
		if err == nil || len(results) == len(aboard) || !isFaultOfValues(err) {
			for i, p := range aboard {
				if p.err = err; err == nil {
					p.result = results[i]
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
