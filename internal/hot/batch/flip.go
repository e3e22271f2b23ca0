package batch

import (
	"slices"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

const (
	warmEvery = time.Second
	warmConns = 5 // for a lane's batches
)

// readyForFlips gets what a member's batch would need if one of its groups were flipped: connections whose backends know
// its tables, and marks that every router knows. It does not wait.
func (s *Service) readyForFlips(c *call) {
	if time.Since(s.warmed) < warmEvery {
		return
	}
	s.warmed = time.Now()
	picture := s.Picture()
	tables, followers := map[*store.Store][]string{}, map[*store.Store][]string{}
	var deciders []*store.Store
	for _, spec := range c.specs {
		for i, name := range []string{spec.Store, picture.Follower(spec.Group)} {
			at, err := s.Stores.Get(name)
			if err != nil || !at.Want().Valid() {
				continue
			}
			if tables[at] = append(tables[at], spec.Tables()...); spec.Update != nil && !slices.Contains(deciders, at) {
				deciders = append(deciders, at)
			}
			if i > 0 {
				followers[at] = append(followers[at], spec.Table)
			}
		}
	}
	if len(followers) == 0 {
		return
	}
	go s.markFollowers(c, picture)
	for at, names := range followers {
		go s.Pools.Warm(s.Stores.Context(), at, c.origin.login, c.origin.settings, warmConns, func(conn *pool.Conn) {
			conn.Queue(new(wire.Text(`SELECT cleave.begin_batch($1, '', '', '{}')`, s.Token)))
			for _, table := range names {
				conn.Queue(new(wire.Text(`SELECT cleave.table_digest($1::regclass, 32767)`, table)))
			}
			_, _ = conn.Exec(s.Stores.Context())
		})
	}
	go func() {
		for at, names := range tables {
			for _, decider := range deciders {
				if at != decider {
					s.Committer.Mark(s.Stores.Context(), at, sorted(names), decider)
				}
			}
		}
	}()
}

// markFollowers spares a member's watches the wait for their marks after a flip.
func (s *Service) markFollowers(c *call, picture Picture) {
	for _, spec := range c.specs {
		if at, err := s.Stores.Get(picture.Follower(spec.Group)); err == nil && spec.Update != nil && (c.IDs || c.Ticketed) && at.Last().Valid() {
			_ = s.Committer.MarkQueued(s.Stores.Context(), at, at.Last(), spec.Table) // a watch would try again
		}
	}
}
