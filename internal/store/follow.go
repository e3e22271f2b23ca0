package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
)

const (
	connectTimeout = time.Second
	loginTimeout   = 10 * time.Second // a server that is slow to log a crowd in only gets slower if they start again
	renewTimeout   = 2 * time.Second
	maxAbandoned   = 8

	// crowd is how many routers a node can have searching at full pace. More of them search that much less often.
	crowd = 32
)

// probeSoon ends the wait for a node that has lost its power and come back. It has forgotten the connection, and says so only when asked.
var probeSoon = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 15}

var errStandby = errors.New("the node is a standby")

// follow tries one node whenever the store's lease is getting old, and renews there for as long as that works.
// Only the true primary can complete a replicated write, so no other source of truth is needed.
func (s *Store) follow(ctx context.Context, node *pgxpool.Config) {
	search := &search{Store: s, node: node}
	defer search.drop()
	for pause := timing.SearchEvery; ctx.Err() == nil; {
		if !s.awaitTurn(ctx, node) {
			search.dropIfOld()
			continue
		}
		err := s.renewOn(ctx, search)
		s.widenSearch()
		if errors.Is(err, errResting) {
			s.rest(ctx)
			continue
		}
		if g := s.Last(); g != nil && g.node == node {
			s.endRest() // so that the other nodes are tried
		}
		s.noteFailure(ctx, err)
		// A store that stays down is tried less often.
		if s.silence() < 10*time.Second {
			pause = timing.SearchEvery
		} else {
			pause = min(pause+timing.SearchEvery/5, 10*timing.SearchEvery)
		}
		sleep.For(ctx, s.amongOthers(pause))
	}
}

// amongOthers stretches a pause that all routers make at once, so that together they do not swamp a node.
func (s *Store) amongOthers(pause time.Duration) time.Duration {
	if s.router == nil {
		return pause
	}
	return max(pause, pause*time.Duration(s.routers)/crowd)
}

// searchAfter is later among many routers, whose logins to the standbys would bury a store that is only slow. It still precedes any election.
func (s *Store) searchAfter() time.Duration {
	if s.peers > FewRouters {
		return 2 * timing.SearchAfter
	}
	return timing.SearchAfter
}

// awaitTurn says whether the node is worth a try now. If not, it first waits until that may have changed.
func (s *Store) awaitTurn(ctx context.Context, node *pgxpool.Config) bool {
	s.mu.Lock()
	g, changed, asleep := s.Last(), s.changed, s.woke.Load() == nil
	s.mu.Unlock()
	switch silence := s.silence(); {
	case g != nil && g.givenUp && asleep:
		select {
		case <-time.After(heirLife):
		case <-ctx.Done():
		case <-changed:
		}
	case g == nil || g.node == node || silence >= s.searchAfter():
		return true
	default:
		sleep.For(ctx, s.searchAfter()-silence)
	}
	return false
}

// silence is how long the store has kept this process waiting for a newer grant.
func (s *Store) silence() time.Duration {
	g, woke := s.Last(), s.woke.Load()
	switch {
	case g == nil:
		return math.MaxInt64
	case !g.givenUp:
		return time.Since(g.sent)
	case woke == nil:
		return 0
	}
	return time.Since(*woke)
}

func (s *Store) noteFailure(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, errStandby) {
		return
	}
	s.mu.Lock()
	last := s.failure
	s.failure = err
	s.mu.Unlock()
	if _, refused := errors.AsType[*MismatchError](err); refused && (last == nil || last.Error() != err.Error()) {
		slog.Warn("cannot use a store", "error", err)
	} else if last == nil && s.router != nil {
		slog.Warn("cannot renew the lease", "store", s.Name, "error", err)
	}
}

// renewer lasts as long as one connection to the primary.
type renewer struct {
	*Store
	conn       *pgx.Conn
	routine    bool      // nobody has asked for the next renewal
	renewed    bool      // on this connection
	holdsAt    int64     // the version that its last own write has acknowledged, if that held anything; otherwise -1
	reached    time.Time // when it last made sure of its way to the primary
	unextended time.Time // when a coordinator last failed to extend it
}

// renewOn renews the lease on one node until that fails.
func (s *Store) renewOn(ctx context.Context, search *search) error {
	conn, seen, err := search.connectIfPrimary(ctx)
	if err != nil {
		return err
	}
	node, started := search.node, seen.started
	defer hangUp(conn)
	if s.router != nil {
		if err := listen(ctx, conn); err != nil {
			return err
		}
	}
	if err := s.awaitAbandoned(ctx, conn); err != nil {
		return err
	}
	system, err := s.systemOf(ctx, conn)
	if err != nil {
		return err
	}
	own := &renewer{Store: s, conn: conn}
	for {
		idle, pause := s.idle(), timing.RenewEvery
		if last := s.Last(); idle && last != nil && !last.givenUp {
			if last.node == node {
				s.giveUpLease(conn, true)
				continue // work that came meanwhile may have seen the lease still run
			}
			idle = false // until the new primary is followed, since only a failure of the last grant's node ends a rest
		}
		next, err := own.nextGrant(ctx, node, started, idle)
		if err != nil {
			return err
		}
		next.System, next.Connections = system, seen.connections
		if err := s.publish(ctx, node, started, next); err != nil {
			return err
		}
		if idle {
			if pause = idleEvery; !s.idle() {
				s.endRest()
				continue
			}
		}
		resting := s.mayRest(next)
		if !resting {
			due := next.sent.Add(pause)
			if s.peers > FewRouters { // all its stores' extensions share a packet
				due = sleep.LastBeatBy(due, timing.RenewEvery)
			}
			own.routine = !s.awaitCause(ctx, conn, due)
		}
		if resting || ctx.Err() != nil {
			s.giveUpLease(conn, false)
			return cmp.Or(ctx.Err(), errResting)
		}
	}
}

func (s *renewer) nextGrant(ctx context.Context, node *pgxpool.Config, started time.Time, idle bool) (*Grant, error) {
	first, err := s.awaitFirst(ctx)
	if err != nil {
		return nil, err
	}
	if last := s.Last(); last != nil && last.node == node && last.started.Equal(started) {
		if next := s.extend(ctx, last, idle); next != nil {
			return next, s.requireOnRoll(ctx, first, next.State)
		}
	}
	next := &Grant{sent: time.Now(), givenUp: idle, idle: idle}
	if next.State, err = s.renew(ctx, node, started, !idle); err != nil {
		return nil, err
	}
	return next, s.requireOnRoll(ctx, first, next.State)
}

// awaitAbandoned waits while many renewals that were given up are still in a managed store. It keeps those until its standbys are
// back, so each further one would take another connection.
func (s *Store) awaitAbandoned(ctx context.Context, conn *pgx.Conn) error {
	if s.External {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	for {
		var few bool
		err := conn.QueryRow(ctx, `SELECT count(*) < $1 FROM pg_stat_get_activity(NULL)
			WHERE query ^@ 'CALL cleave.renew(' AND state = 'active' AND wait_event IS NULL AND query_start < CURRENT_TIMESTAMP - $2::interval`,
			maxAbandoned, renewTimeout).Scan(&few)
		if err != nil || few {
			return err
		}
		if !sleep.For(ctx, s.amongOthers(timing.RenewEvery)) {
			return errors.New("commits are waiting for standbys")
		}
	}
}

func (s *Store) systemOf(ctx context.Context, conn *pgx.Conn) (system int64, err error) {
	if !s.External {
		ctx, cancel := context.WithTimeout(ctx, renewTimeout)
		defer cancel()
		err = conn.QueryRow(ctx, `SELECT system_identifier FROM pg_control_system()`).Scan(&system)
	}
	return system, err
}

// listen turns the store's notifications into renewals. Without them a change is still seen, at the next renewal.
func listen(ctx context.Context, conn *pgx.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	_, err := conn.Exec(ctx, `LISTEN cleave`)
	return err
}

// awaitCause returns when the next renewal is due or has been asked for. Meanwhile it reads the connection, whose
// notifications are kicks.
func (s *Store) awaitCause(ctx context.Context, conn *pgx.Conn, due time.Time) (kicked bool) {
	ctx, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		for conn.PgConn().WaitForNotification(ctx) == nil {
		}
	}()
	select {
	case <-s.kick:
		kicked = true
		cancel()
	case <-done:
	}
	<-done
	return kicked
}

func hangUp(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_ = conn.Close(ctx)
}

// renew writes the lease and then reads the state, in one round trip. An idle router asks for none.
func (s *renewer) renew(ctx context.Context, node *pgxpool.Config, started time.Time, lease bool) (*State, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.amongOthers(renewTimeout))
	defer cancel()
	var router *string
	var seen int64
	var held []int32
	if s.router != nil && lease {
		router = new(s.router.ID())
		seen, held = s.router.Ack(s.Store)
	}
	if s.renewed, s.holdsAt = true, -1; len(held) > 0 {
		s.holdsAt = seen
	}
	known := &State{}
	if g := s.Last(); g != nil && g.node == node && g.started.Equal(started) {
		known = g.State
	}
	state := &State{}
	if err := s.conn.QueryRow(ctx, `CALL cleave.renew($1, $2, $3, $4, $5, NULL)`, Format, router, seen, held, known.Version).Scan(state); err != nil {
		return nil, err
	}
	if s.conn.PgConn().CustomData()[unreplicatedKey] != nil {
		return nil, ErrUnreplicated
	}
	if state.Version == known.Version {
		state.takeDetails(known)
	}
	return state, nil
}

func (s *Store) publish(ctx context.Context, node *pgxpool.Config, started time.Time, next *Grant) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.Last()
	if last != nil && last.sent.After(next.sent) {
		return ErrDeposed // a late answer from before the failover
	}
	if last.Valid() && last.node != node && last.started.Equal(started) {
		return errStandby // the primary, under a second address
	}
	next.Since, next.lasts = time.Now(), next.State.length()
	if last != nil && last.node == node && last.started.Equal(started) && last.ctx.Err() == nil {
		if next.Primary = last.Primary; last.Valid() {
			next.Since = last.Since
		} else if !last.givenUp {
			last.resetStuck(time.Since(last.sent))
		}
	} else {
		var err error
		if next.Primary, err = s.succeed(ctx, last, node, started); err != nil {
			return err
		}
		if last != nil && ctx.Err() == nil { // closing the set has ended the last one too
			last.end(ErrDeposed)
			s.changedAt = time.Now()
			slog.Info("following a new primary", "store", s.Name, "addr", next.Addr)
		}
	}
	if s.Index == 0 && s.set.cluster.Edited() != nil && (last == nil || last.State.Version != next.State.Version) {
		s.set.noteRoll(next.State)
	}
	if s.router != nil {
		s.router.Observe(s, next.State, !last.Valid())
		if !next.givenUp && (last == nil || last.State.Version != next.State.Version) {
			s.Kick() // acknowledge at once
		}
	}
	s.failure = nil
	s.endOutage()
	s.set.reach.note(false)
	if next.givenUp {
		s.woke.Store(nil)
	}
	next.renewed.Store(&next.sent)
	s.setGrant(next)
	return nil
}

// setGrant wakes all who wait for a grant. The caller holds the lock.
func (s *Store) setGrant(g *Grant) {
	s.countAsleep(g, 1)
	s.countAsleep(s.grant.Swap(g), -1)
	close(s.changed)
	s.changed = make(chan struct{})
}
