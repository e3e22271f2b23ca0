package front

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/settings"
	"cleave/internal/store"
)

// A store counts connections against a CONNECTION LIMIT, and those are pooled. So routers count the sessions: each has a
// seat, which is an advisory lock that its router holds in the first store, and which goes if the router does. While that
// store is down, a router counts its own sessions. It keeps no more of such a role's connections than it has sessions.

// firstSeat keeps seats apart from the applications' own locks. The other key is the role's OID.
const firstSeat = 1 << 30

type seats struct {
	mu    sync.Mutex
	roles map[uint32]*sitters

	turn sync.Mutex // to use the fields below
	conn *pgx.Conn
	held map[uint32]int
}

// sitters are a router's sessions of one role.
type sitters struct {
	open int
	last account
}

func (a account) isCounted() bool { return !a.superuser && (a.limit >= 0 || a.databaseLimit >= 0) }

// takeSeat counts a session until leave is called, which is due even after an error. Here is the role's count on this router.
func (s *session) takeSeat(role account) (here int, leave func(), err error) {
	leave = func() {
		if now := s.countSitters(role.id, -1, nil); now.last.isCounted() {
			_ = s.showSeats(func(*pgx.Batch) {}) // a connection that fails this is closed, with its seats
		}
	}
	here = s.countSitters(role.id, 1, &role).open
	if !role.isCounted() {
		return here, leave, nil
	}
	var ofRole, ofAll int
	if s.showSeats(func(then *pgx.Batch) {
		then.Queue(seatsSQL, role.id, firstSeat).QueryRow(func(row pgx.Row) error { return row.Scan(&ofRole, &ofAll) })
	}) != nil {
		ofRole, ofAll = here, here
	}
	switch {
	case role.limit >= 0 && ofRole > role.limit:
		return here, leave, sqlstate.Errorf(sqlstate.TooManyConnections, "too many connections for role %q", s.Login.User)
	case role.databaseLimit >= 0 && ofAll > role.databaseLimit:
		return here, leave, sqlstate.Errorf(sqlstate.TooManyConnections, "too many connections for database %q", s.Cluster.Database)
	}
	return here, leave, nil
}

func (r *server) countSitters(id uint32, more int, seen *account) sitters {
	r.seats.mu.Lock()
	defer r.seats.mu.Unlock()
	if r.seats.roles[id] == nil {
		r.seats.roles[id] = &sitters{}
	}
	now := r.seats.roles[id]
	if now.open += more; seen != nil {
		now.last = *seen
	}
	most := -1
	if now.last.isCounted() && now.last.limit >= 0 {
		most = now.open
	}
	r.router.Pools.KeepAtMost(id, most)
	r.batchPools.KeepAtMost(id, most)
	return *now
}

const seatsSQL = `SELECT count(*) FILTER (WHERE classid = $1), count(*) FROM pg_locks
	WHERE locktype = 'advisory' AND objsubid = 2 AND objid::int8 >= $2 AND classid IN (SELECT oid FROM pg_roles)
		AND pid IN (SELECT pid FROM pg_stat_activity WHERE usename = session_user AND datname = current_database())`

// showSeats has the first store hold a seat for each session that counts, and then run what ask adds.
func (r *server) showSeats(ask func(*pgx.Batch)) (err error) {
	b, first := &r.seats, r.router.Stores.First()
	if !first.Last().Valid() && !first.Resting() {
		return sqlstate.Errorf(sqlstate.Retry, "store %s is down", first.Name)
	}
	b.turn.Lock()
	defer b.turn.Unlock()
	ctx, cancel := context.WithTimeout(r.router.Life, settings.RolesTimeout)
	defer cancel()
	if b.conn == nil || b.conn.IsClosed() {
		g, err := first.Await(ctx)
		if err != nil {
			return err
		}
		if b.conn, err = pgx.ConnectConfig(ctx, g.ConnConfig()); err != nil {
			return err
		}
		b.held = map[uint32]int{}
	}
	batch := b.changes()
	ask(batch)
	if err = b.conn.SendBatch(ctx, batch).Close(); err != nil {
		_ = b.conn.Close(ctx)
	}
	return err
}

// changes returns what makes the seats that are held match the sessions.
func (b *seats) changes() *pgx.Batch {
	b.mu.Lock()
	defer b.mu.Unlock()
	batch := &pgx.Batch{}
	for id, role := range b.roles {
		held, wanted := b.held[id], 0
		if role.last.isCounted() {
			wanted = role.open
		}
		if held != wanted {
			batch.Queue(`SELECT FROM generate_series($2::int, $3) n WHERE CASE WHEN $4 THEN pg_try_advisory_lock_shared($1::oid::int, n)
				ELSE pg_advisory_unlock_shared($1::oid::int, n) END`, id, firstSeat+min(held, wanted), firstSeat+max(held, wanted)-1, held < wanted)
			b.held[id] = wanted
		}
	}
	return batch
}

// keepSeats takes the seats again after a failover, and gives up those whose sessions ended during an outage.
func (r *server) keepSeats() {
	for ; r.router.Life.Err() == nil; sleep.For(r.router.Life, store.HoldLimit/5) {
		r.seats.turn.Lock()
		seated := false
		for _, n := range r.seats.held {
			seated = seated || n > 0
		}
		if r.seats.turn.Unlock(); seated || r.seats.anyCounted() {
			_ = r.showSeats(func(then *pgx.Batch) { then.Queue(`SELECT`) }) // which finds a broken connection, for the next round
		}
	}
}

func (b *seats) anyCounted() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, role := range b.roles {
		if role.open > 0 && role.last.isCounted() {
			return true
		}
	}
	return false
}
