package replicate

import (
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// yielding runs long statements on a table, known by its OID in the target. DDL that waits for one holds its lock in the source meanwhile, or waits for it
// there, and the application queues behind it. So they are cancelled as soon as anything but a mover waits for them.
func (s *session) yielding(in *side, conn *pgx.Conn, table uint32, statements func() error) error {
	return s.yieldingOr(never, in, conn, table, statements)
}

func never() bool { return false }

// yieldingOr also cancels them once they are paused.
func (s *session) yieldingOr(paused func() bool, in *side, conn *pgx.Conn, table uint32, statements func() error) error {
	done := make(chan struct{})
	var watching sync.WaitGroup
	yielded, held, backend := false, false, conn.PgConn().PID()
	watching.Go(func() {
		for !yielded {
			select {
			case <-done:
				return
			case <-time.After(25 * time.Millisecond):
			}
			held = paused()
			_ = s.check(in.pool.QueryRow(s.ctx, `SELECT CASE WHEN $2 THEN pg_cancel_backend($1) ELSE cleave.yield_to_ddl($1) END`, backend, held).Scan(&yielded))
		}
	})
	err := statements()
	close(done)
	watching.Wait()
	if !yielded {
		return err
	}
	if conn != in.lead { // which is never replaced, and whose next statement is a ROLLBACK
		hangUp(conn) // the cancel may still be on its way
	}
	if held {
		return errPaused
	}
	s.yields.add(table, 1)
	return errYielded
}

// A table's copy or verification gives way to DDL this often. From then on DDL waits for its long statements, before it takes any lock.
const yieldsBeforeInsisting = 2

// AwaitCopySQL is that wait, in the follower. Its parameter names a table that is no partition.
const AwaitCopySQL = `SELECT pg_catalog.pg_advisory_xact_lock(1668050484, pg_catalog.to_regclass($1)::pg_catalog.oid::pg_catalog.int4)`

// insisting begins the target's transaction for such statements.
func (s *session) insisting(table uint32, may bool) string {
	if !may || s.yields.add(table, 0) < yieldsBeforeInsisting {
		return ""
	}
	return fmt.Sprintf(`SELECT pg_try_advisory_xact_lock_shared(1668050484, coalesce(pg_partition_root(%d::oid), %[1]d::oid)::int); `, table)
}

// patiently lets a statement that yields wait its turn behind another table's, which may be using the same function.
const patiently = `SET LOCAL lock_timeout = 0; `

// yieldCounts has how often each of the target's tables has given way.
type yieldCounts struct {
	mu sync.Mutex
	of map[uint32]int
}

func (y *yieldCounts) add(table uint32, n int) (total int) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.of == nil {
		y.of = map[uint32]int{}
	}
	y.of[table] += n
	return y.of[table]
}

// writeYielding is write for long statements on one of the target's tables.
func (s *session) writeYielding(table uint32, sql string) error {
	return s.to.pool.AcquireFunc(s.ctx, func(c *pgxpool.Conn) error { return s.writeLong(s.to, c.Conn(), table, never, sql, s.commit()) })
}

// writeStep is writeYielding for a step of a load, which a pause cancels too.
func (s *session) writeStep(l *load, sql string) error {
	return s.to.pool.AcquireFunc(s.ctx, func(c *pgxpool.Conn) error {
		return s.writeLong(s.to, c.Conn(), l.Relation, func() bool { return s.holds(l) }, sql, s.commit())
	})
}

// writeLong does not watch the commit: cancelling its wait for the standbys would pass for success.
func (s *session) writeLong(watcher *side, conn *pgx.Conn, table uint32, paused func() bool, sql, commit string) error {
	if err := s.yieldingOr(paused, watcher, conn, table, func() error { return exec(s.ctx, conn, `BEGIN; `+s.insisting(table, true)+sql) }); err != nil {
		return err
	}
	return exec(s.ctx, conn, commit)
}
