package replicate

import (
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
)

// yielding runs long statements on a connection. DDL that waits for one holds its lock in the source meanwhile, or waits for it
// there, and the application queues behind it. So they are cancelled as soon as anything but a mover waits for them.
func (s *session) yielding(in *side, conn *pgx.Conn, statements func() error) error {
	done := make(chan struct{})
	var watching sync.WaitGroup
	yielded, backend := false, conn.PgConn().PID()
	watching.Go(func() {
		for !yielded {
			select {
			case <-done:
				return
			case <-time.After(25 * time.Millisecond):
			}
			_ = s.check(in.pool.QueryRow(s.ctx, `SELECT cleave.yield_to_ddl($1)`, backend).Scan(&yielded))
		}
	})
	err := statements()
	close(done)
	watching.Wait()
	if yielded {
		hangUp(conn) // the cancel may still be on its way
		return errYielded
	}
	return err
}

// writeYielding is write for long statements.
func (s *session) writeYielding(sql string) error {
	conn, err := s.to.pool.Acquire(s.ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	// The commit is not watched: cancelling its wait for the standbys would pass for success.
	if err := s.yielding(s.to, conn.Conn(), func() error { return exec(s.ctx, conn.Conn(), `BEGIN; `+sql) }); err != nil {
		return err
	}
	return exec(s.ctx, conn.Conn(), s.commit())
}
