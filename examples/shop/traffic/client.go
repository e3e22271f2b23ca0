package traffic

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"cleave/examples/shop/history"
	"cleave/internal/pg/sqlstate"
)

var (
	errNoRow      = errors.New("no row matched")
	errRolledBack = errors.New("COMMIT answered ROLLBACK")
	errNotSent    = errors.New("no connection was free in time")
)

// client serves one load's arrivals, one at a time.
type client struct {
	*Generator
	index int
	load  Load
	label string
	queue <-chan history.Time
	link  *link
	rival *link // a second connection, on the next router, for races
	rand  *rand.Rand
	due   history.Time // of the arrival being served
	ops   []history.Op
}

func newClient(g *Generator, load Load, queue <-chan history.Time, l *link) *client {
	index := len(g.clients)
	return &client{
		Generator: g, index: index, load: load, label: load.Label(), queue: queue, link: l,
		rival: &link{targets: l.targets, home: (l.home + 1) % len(l.targets)},
		rand:  rand.New(rand.NewPCG(^g.config.Seed, uint64(g.config.Generator<<32|index))),
	}
}

func (c *client) serve() {
	defer c.rival.close()
	arrive := loads[c.load.Name]
	if arrive == nil {
		arrive = dayLoads[c.load.Name]
	}
	for c.due = range c.queue {
		arrive(c)
	}
}

// do runs and records one operation on the client's own connection, and reports whether it was done.
func (c *client) do(op *history.Op, run func(*session) error) bool {
	c.link.goHome(c.epoch.Add(time.Duration(c.recalled.Load())))
	c.attempt(c.link, op, run)
	c.ops = append(c.ops, *op)
	if c.config.Watch != nil {
		c.config.Watch(op)
	}
	return op.Outcome == history.Done
}

// attempt runs one operation and fills in its times and outcome. It never retries.
func (c *client) attempt(l *link, op *history.Op, run func(*session) error) {
	op.Load, op.Due = c.label, cmp.Or(op.Due, c.due)
	err := errNotSent
	if left := c.config.Patience - c.Now().Sub(op.Due); left > 0 {
		err = l.ensure(time.Now().Add(left))
	}
	op.Via, op.Start = l.via, c.Now()
	s := session{conn: l.conn, link: l, op: op}
	if c.size.Day {
		s.now = c.Now
	}
	if err == nil {
		// A deadline on the socket costs far less than a context for each statement.
		_ = l.conn.PgConn().Conn().SetDeadline(time.Now().Add(c.config.Timeout))
		err = run(&s)
		l.committing.Store(nil)
		s.tidy(err)
	}
	op.End, op.Outcome = c.Now(), outcome(err, s.committing)
	if err != nil {
		op.Code, op.Error = sqlstate.Of(err), err.Error()
	}
}

func outcome(err error, committing bool) history.Outcome {
	switch code := sqlstate.Of(err); {
	case err == nil:
		return history.Done
	case errors.Is(err, errNoRow), code == history.ForeignKeyViolation, code == history.CheckViolation:
		return history.Declined
	case code == sqlstate.OutcomeUnknown, committing && connectionLost(err):
		return history.Unknown
	}
	return history.Failed
}

func connectionLost(err error) bool {
	if pgErr, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pgErr.Severity != "ERROR"
	}
	return !errors.Is(err, errRolledBack) && !errors.Is(err, errNoRow)
}

// session sends one operation's statements. Its socket's deadline stands in for a context.
type session struct {
	conn       *pgx.Conn
	link       *link
	op         *history.Op
	now        func() history.Time // set on a sale day
	committing bool                // something that can commit has been sent
}

// beginCommit also tells the clients that chase commits.
func (s *session) beginCommit() {
	s.committing = true
	if s.now != nil {
		s.op.Commit = s.now()
	}
	if s.op.Kind == history.Checkout || s.op.Kind == history.Cancel {
		s.link.committing.Store(&commit{s.op.Order, s.link.via})
	}
}

// tidy leaves the connection idle or closed.
func (s *session) tidy(err error) {
	if err == nil {
		return
	}
	if connectionLost(err) || s.conn.PgConn().TxStatus() != 'I' && s.exec("ROLLBACK") != nil {
		_ = s.conn.Close(context.Background())
	}
}

func (s *session) exec(sql string) error {
	_, err := s.conn.Exec(context.Background(), sql)
	return err
}

// change runs a statement that must affect the given number of rows.
func (s *session) change(rows int, sql string, args ...any) error {
	tag, err := s.conn.Exec(context.Background(), sql, args...)
	if err == nil && tag.RowsAffected() != int64(rows) {
		return errNoRow
	}
	return err
}

func (s *session) row(sql string, args ...any) pgx.Row {
	return s.conn.QueryRow(context.Background(), sql, args...)
}

// transaction runs body between BEGIN and COMMIT.
func (s *session) transaction(body func() error) error {
	if err := s.exec("BEGIN"); err != nil {
		return err
	}
	if err := body(); err != nil {
		return err
	}
	s.beginCommit()
	tag, err := s.conn.Exec(context.Background(), "COMMIT")
	if err != nil {
		return err
	}
	return committed(tag)
}

// pipeline sends a whole transaction before it reads any answer.
func (s *session) pipeline(queue func(*pgx.Batch)) error {
	var batch pgx.Batch
	batch.Queue("BEGIN")
	queue(&batch)
	batch.Queue("COMMIT").Exec(committed)
	s.beginCommit()
	return s.conn.SendBatch(context.Background(), &batch).Close()
}

func committed(tag pgconn.CommandTag) error {
	if tag.String() != "COMMIT" {
		return errRolledBack
	}
	return nil
}

// oneRow is an operation of one statement that changes one row and commits by itself.
func oneRow(sql string, args ...any) func(*session) error {
	return func(s *session) error {
		s.beginCommit()
		return s.change(1, sql, args...)
	}
}
