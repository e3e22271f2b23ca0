package postgres

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/base/config"
	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/node/wal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

const (
	stallLimit = 5 * time.Second // for one heartbeat to commit
	openLimit  = 5 * time.Second // for a standby to accept connections, before its position is read from its files
	streamGap  = time.Second     // without new log, after which such a standby does not count as streaming
)

// State is what a running PostgreSQL last said.
type State struct {
	Primary, Standby bool         // neither, until it accepts connections
	Position         wal.Position // flushed by a primary, or received by a standby's current stream
	Whole            wal.LSN      // the end of a record that is on disk: the last to be replayed, or a heartbeat
	Readings         uint64       // how often Position has been read
	Answers          uint64       // counts readings, and refusals that show the server to be alive
	Paused           bool         // replay has stopped, usually because the primary raised a limit
	Committed        bool         // a heartbeat has been replicated
	Stalled          bool         // a heartbeat is overdue

	received, replayed wal.LSN       // a primary has the most that any standby has received
	moved              time.Time     // received has not changed since
	brisk              time.Time     // when a heartbeat last committed within slowCommit
	commit             time.Duration // what the last heartbeat took
	flush              flush
	lameness           lameness
	unsent             spell     // in which flushed log has reached no standby, and no sender has wanted a CPU
	paced, slowed      time.Time // the last turn of watchPace, and the last slow one
}

// Quiet is how long a standby has received no log, or a primary has heard of none that did.
func (s State) Quiet() time.Duration { return time.Since(s.moved) }

// monitor watches a PostgreSQL from outside, until it ends.
type monitor struct {
	ctx     context.Context
	cluster *config.Cluster
	addr    string
	conn    chan *pgx.Conn // holds the connection, or nil, while nobody uses it

	mu    sync.Mutex
	state State
}

func startMonitor(ctx context.Context, c *config.Cluster, addr string) *monitor {
	m := &monitor{ctx: ctx, cluster: c, addr: addr, conn: make(chan *pgx.Conn, 1), state: State{moved: time.Now()}}
	m.conn <- nil
	go func() {
		for ok := true; ok; ok = sleep.ToBeat(ctx, timing.ReadEvery) {
			_, _ = m.read(ctx) // a failure shows as a lack of answers
		}
		_ = m.use(context.Background(), func(conn *pgx.Conn) error { return conn.Close(ctx) })
	}()
	return m
}

// State returns the latest state.
func (m *monitor) State() State { return m.update(func(*State) {}) }

func (m *monitor) update(change func(*State)) State {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.state)
	return m.state
}

// use lends out the one connection, which stays open so that a server with no free connections can still be watched.
func (m *monitor) use(ctx context.Context, do func(*pgx.Conn) error) (err error) {
	var conn *pgx.Conn
	select {
	case conn = <-m.conn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { m.conn <- conn }()
	if conn == nil || conn.IsClosed() {
		if err := context.Cause(m.ctx); err != nil {
			return err
		}
		if conn, err = connect(ctx, m.cluster, m.addr); err != nil {
			return err
		}
	}
	return do(conn)
}

const stateSQL = `
	SELECT standby,
		coalesce(CASE WHEN standby THEN pg_last_wal_receive_lsn() ELSE (SELECT max(flush_lsn) FROM pg_stat_get_wal_senders() WHERE sync_priority > 0) END - '0/0', 0),
		coalesce(pg_last_wal_replay_lsn() - '0/0', 0),
		CASE WHEN standby THEN coalesce(received_tli, 0) ELSE ` + timelineSQL + ` END,
		coalesce(CASE WHEN standby THEN flushed_lsn ELSE pg_current_wal_flush_lsn() END - '0/0', 0),
		CASE WHEN standby THEN pg_is_wal_replay_paused() ELSE false END,
		CASE WHEN written_lsn > flushed_lsn THEN ARRAY[pid] WHEN $1 THEN ARRAY(SELECT pid FROM pg_stat_get_activity(NULL)
			WHERE wait_event_type = 'IO' AND wait_event ~* '^wal(init)?(sync|write)$') END,
		CASE WHEN $1 THEN EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE state = 'active' AND query = $2 AND wait_event_type IN ('IO', 'LWLock')) ELSE false END,
		CASE WHEN NOT $1 THEN '{}' WHEN standby THEN array_remove(ARRAY[pid], NULL) ELSE ARRAY(SELECT pid FROM pg_stat_get_wal_senders() WHERE sync_priority > 0) END
	FROM pg_is_in_recovery() standby LEFT JOIN pg_stat_wal_receiver ON status = 'streaming'`

func (m *monitor) read(ctx context.Context) (state State, err error) {
	err = m.use(ctx, func(conn *pgx.Conn) error {
		var now State
		var heldUp bool // the heartbeat
		var flushers, streamers []int
		last := m.State()
		err := conn.QueryRow(ctx, stateSQL, last.drags() || last.Standby && last.Quiet() > probeAfter, heartbeatSQL).
			Scan(&now.Standby, &now.received, &now.replayed, &now.Position.Timeline, &now.Position.LSN, &now.Paused, &flushers, &heldUp, &streamers)
		if err != nil {
			return err
		}
		starved := slices.ContainsFunc(streamers, wantsCPU)
		asleep := slices.ContainsFunc(flushers, func(pid int) bool { return !wantsCPU(pid) })
		state = m.update(func(s *State) {
			if now.received != s.received {
				s.moved = time.Now()
			}
			s.unsent.observe(!now.Standby && len(streamers) > 0 && !starved && now.received == s.received && now.Position.LSN > now.received)
			if now.Standby && starved {
				s.slowed = time.Now()
			}
			s.flush.observe(len(flushers) > 0 || heldUp, now.Position.LSN, time.Now())
			s.lameness.observe(asleep, now.Position.LSN, time.Now())
			s.Primary, s.Standby, s.Paused = !now.Standby, now.Standby, now.Paused
			s.Position, s.received, s.replayed = now.Position, now.received, now.replayed
			s.Whole = max(s.Whole, now.replayed)
			s.Readings++
			s.Answers++
		})
		return nil
	})
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		m.update(func(s *State) {
			if !s.Primary || refusal.Code == sqlstate.TooManyConnections { // and not a primary that is shutting down
				s.Answers++
			}
		})
	}
	return state, err
}

// followLog reads a standby's position from its files until it accepts connections. That does not happen while the primary has
// a transaction with over 64 subtransactions, although the standby streams and counts for commits.
func (m *monitor) followLog(log wal.Dir, end wal.Position) {
	closed := func(s *State) bool { return !s.Standby && !s.Primary }
	for ok := sleep.For(m.ctx, openLimit); ok && closed(new(m.State())); ok = sleep.For(m.ctx, timing.ReadEvery) {
		now, err := log.End(end.LSN)
		m.update(func(s *State) {
			switch {
			case !closed(s):
			case err == nil && now.Compare(end) > 0:
				end, s.Position, s.moved = now, now, time.Now()
				s.Readings++
			case s.Quiet() > streamGap:
				s.Position = wal.Position{}
			}
		})
	}
}

// await reads the state until it is good.
func (m *monitor) await(ctx context.Context, good func(State) bool) error {
	for !good(m.State()) {
		pause := 5 * time.Millisecond
		if _, err := m.read(ctx); err != nil {
			pause = timing.ReadEvery
		}
		if !sleep.For(m.ctx, pause) || ctx.Err() != nil {
			return errors.Join(context.Cause(m.ctx), ctx.Err())
		}
	}
	return nil
}

// endReceiver returns once there is no WAL receiver. One shows here before it reads its password.
func (m *monitor) endReceiver(ctx context.Context) error {
	return m.use(ctx, func(conn *pgx.Conn) error {
		for {
			var pid int
			err := conn.QueryRow(ctx, `SELECT coalesce(max(pid), 0) FROM pg_stat_activity WHERE backend_type = 'walreceiver'`).Scan(&pid)
			if err != nil || pid == 0 {
				return err
			}
			_ = syscall.Kill(pid, syscall.SIGTERM) // it may have ended by itself
			time.Sleep(2 * time.Millisecond)
		}
	})
}

const heartbeatSQL = store.SyncSQL + ` - '0/0'`

// startHeartbeat makes replicated writes. They show the standbys that the primary works, and the primary that they do.
func (m *monitor) startHeartbeat() {
	overdue := time.AfterFunc(stallLimit, func() { m.update(func(s *State) { s.Stalled = true }) })
	beat := func() error {
		conn, err := connect(m.ctx, m.cluster, m.addr)
		if err != nil {
			return err
		}
		defer conn.Close(m.ctx)
		var written wal.LSN
		for sent := time.Now(); conn.QueryRow(m.ctx, heartbeatSQL).Scan(&written) == nil; sent = time.Now() {
			overdue.Reset(stallLimit)
			m.update(func(s *State) {
				if s.commit = time.Since(sent); s.commit < slowCommit || !s.Committed {
					s.brisk = time.Now()
				}
				s.Committed, s.Stalled, s.moved, s.Whole = true, false, time.Now(), written
			})
			sleep.ToBeat(m.ctx, timing.Heartbeat)
		}
		return nil
	}
	go func() {
		defer overdue.Stop()
		for ok := true; ok; ok = sleep.For(m.ctx, timing.Heartbeat) {
			if err := beat(); err != nil {
				slog.Debug("no connection for the heartbeat", "error", err)
			}
		}
	}()
}
