package replicate

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/semaphore"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/store"
)

// session is one term of a stream, on one primary of each store.
type session struct {
	*Stream
	ctx      context.Context
	life     context.Context // the stream's
	fail     context.CancelCauseFunc
	from, to *side
	term     int64
	schema   atomic.Pointer[schema]
	lenient  atomic.Bool   // a row has failed a check, which may be one that is NOT VALID
	wake     chan struct{} // tells the backfill that there is a new load
	analyzed sync.Map      // the generations of the loads that have their statistics
	stale    sync.Map      // the *staleKeys of each table whose changed rows are being deleted, for when DDL interrupts that
	room     room
	parked   atomic.Int64        // bytes that batches have written for copies, and not yet found room for
	builds   *semaphore.Weighted // of indexes

	replaceUntil sync.Map // the time until which each of the target's tables is not updated in place

	// Whoever holds the turn runs a batch, or changes what batches do. It guards the lead connections and the rest.
	turn     chan struct{}
	applied  snapshot
	batched  time.Time        // when the last batch began
	loads    map[uint32]*load // by the target's OID; nil when they must be read again
	weight   int              // of the last batch's rows, in keys
	replayed replayed
	setbacks setbacks
	outdated bool // the last batch failed, so the schema must be read again
}

// side is a session's connections to one store. Lead is never replaced, so its commit proves that the server has not
// restarted since the session began, and makes the workers' asynchronous commits durable.
type side struct {
	lead *pgx.Conn
	pool *pgxpool.Pool

	encoding, host string
}

func (s *session) sides() [2]*side { return [2]*side{s.from, s.to} }

func (st *Stream) newSession(ctx context.Context) *session {
	s := &session{Stream: st, life: ctx, turn: make(chan struct{}, 1), wake: make(chan struct{}, 1), outdated: true}
	s.builds = semaphore.NewWeighted(int64(st.options.Workers))
	s.ctx, s.fail = context.WithCancelCause(ctx)
	return s
}

// connect starts a new term.
func (st *Stream) connect(ctx context.Context) (_ *session, err error) {
	s := st.newSession(ctx)
	defer func() {
		if err != nil {
			s.close(err)
		}
	}()
	if s.to, err = s.connectTo(st.target); err != nil {
		return nil, err
	}
	var applied string
	var epoch int64
	if err = s.to.lead.QueryRow(s.ctx, `SELECT term, epoch, applied::text FROM cleave.claim_stream($1, $2, $3, $4)`,
		st.group, st.source.Name, st.id, st.epoch).Scan(&s.term, &epoch, &applied); err != nil {
		return nil, err
	}
	st.epoch, s.applied = &epoch, snapshot(applied)
	if s.from, err = s.connectTo(st.source); err != nil {
		return nil, err
	}
	// Earlier terms can commit nothing now, but a paused mover would keep its snapshots and row locks.
	for _, d := range []*side{s.from, s.to} {
		if _, err = d.lead.Exec(s.ctx, endOthersSQL+` AND pid <> ALL ($2)`, s.applicationName(), st.builders.backends(d == s.to)); err != nil {
			return nil, err
		}
	}
	return s, nil
}

const endOthersSQL = `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE datname = current_database() AND application_name = $1 AND pid <> pg_backend_pid()`

func streamName(group int) string { return fmt.Sprint("cleave stream ", group) }

func (s *session) applicationName() string { return streamName(s.group) + s.options.label }

func (s *session) connectTo(at *store.Store) (*side, error) {
	g, err := at.Await(s.ctx)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(g.Context(), func() { s.fail(store.ErrDeposed) })
	context.AfterFunc(s.ctx, func() { stop() })

	config := g.Pool.Config()
	config.ConnConfig.RuntimeParams["application_name"] = s.applicationName()
	config.ConnConfig.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) {
		if store.Unreplicated(n) {
			s.fail(store.ErrUnreplicated)
		}
	}
	store.ForBulk(config.ConnConfig)
	config.ConnConfig.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend { return pgproto3.NewFrontend(newSplitter(r), w) }
	config.MaxConns = int32(4*max(s.options.Workers, mostWorkers) + 4) // so that the backfill and a verification never starve the relay
	config.MaxConnIdleTime, config.HealthCheckPeriod = idleLimit, idleLimit/3
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		return exec(ctx, conn, `SELECT cleave.act_as_relay()`)
	}
	lead, err := pgx.ConnectConfig(s.ctx, config.ConnConfig)
	if err != nil {
		return nil, err
	}
	d := &side{lead: lead, encoding: lead.PgConn().ParameterStatus("server_encoding"), host: config.ConnConfig.Host}
	if err = config.AfterConnect(s.ctx, lead); err == nil {
		d.pool, err = pgxpool.NewWithConfig(s.ctx, config)
	}
	if err != nil {
		hangUp(lead)
		return nil, err
	}
	return d, nil
}

func (s *session) run() error {
	var tasks sync.WaitGroup
	for _, task := range []func(){s.relayLoop, s.backfillLoop} {
		tasks.Go(task)
	}
	tasks.Wait()
	s.close(nil)
	return context.Cause(s.ctx)
}

func (s *session) close(why error) {
	s.fail(why)
	s.turn <- struct{}{} // for good
	for _, d := range []*side{s.from, s.to} {
		if d != nil {
			hangUp(d.lead)
			go d.pool.Close() // it waits for cancel requests, which a dead server never answers
		}
	}
}

func hangUp(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
	defer cancel()
	_ = conn.Close(ctx)
}

// check ends the session, or makes it lenient, if the error calls for that.
func (s *session) check(err error) error {
	if endsSession(err) {
		s.fail(err)
	}
	if code := sqlstate.Of(err); (code == sqlstate.CheckViolation || code == sqlstate.NotNullViolation) && !s.lenient.Swap(true) {
		return errRowFailedCheck
	}
	return err
}

// inserting wraps a statement that adds rows to the target. Lifting checks makes a table's writers take turns, so it is
// done only while there is a need. So does carrying generated values.
func (s *session) inserting(t *table, sql string) string {
	if t.View {
		sql = fmt.Sprintf(`SELECT cleave.keep_grants_out(), cleave.open_view(%d); %s SELECT cleave.close_view(%[1]d, %[3]t); `, t.target.OID, sql, !t.Unfilled)
	}
	if t.Carried {
		sql = fmt.Sprintf(`SELECT cleave.generate_columns(%d, false); %s SELECT cleave.generate_columns(%[1]d, true); `, t.target.OID, sql)
	}
	if !s.lenient.Load() {
		return sql
	}
	return fmt.Sprintf(`SELECT cleave.apply_checks(%d, false); %s SELECT cleave.apply_checks(%[1]d, true); `, t.target.OID, sql)
}

// emptying comes before a table is read again.
func (s *session) emptying(t *table) string {
	sql := fmt.Sprintf(`SELECT cleave.empty_table(%d); `, t.target.OID)
	if t.View {
		return s.inserting(t, sql)
	}
	return sql
}

func (s *session) inTurn(f func() error) error {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		return s.check(f())
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

// commit ends each of the session's transactions in the target.
func (s *session) commit() string {
	return fmt.Sprintf(`SELECT cleave.require_term(%d, %d); COMMIT`, s.group, s.term)
}

// write runs statements in the target as one transaction.
func (s *session) write(sql string) error {
	return s.to.pool.AcquireFunc(s.ctx, func(c *pgxpool.Conn) error { return exec(s.ctx, c.Conn(), `BEGIN; `+sql+s.commit()) })
}

// withPair lends f a connection to each store.
func (s *session) withPair(f func(source, target *pgx.Conn) error) error {
	return s.check(s.from.pool.AcquireFunc(s.ctx, func(source *pgxpool.Conn) error {
		return s.to.pool.AcquireFunc(s.ctx, func(target *pgxpool.Conn) error {
			defer s.rollback(source.Conn(), target.Conn())
			return f(source.Conn(), target.Conn())
		})
	}))
}

func (s *session) rollback(conns ...*pgx.Conn) {
	for _, conn := range conns {
		if !conn.IsClosed() && conn.PgConn().TxStatus() != 'I' {
			_ = s.check(exec(s.ctx, conn, `ROLLBACK`))
		}
	}
}

// exec sends any number of statements in one message. It fails if a notice about them has ended ctx.
func exec(ctx context.Context, conn *pgx.Conn, sql string) error {
	return cmp.Or(conn.PgConn().Exec(ctx, sql).Close(), ctx.Err())
}

// lastRow is exec for statements of which the last returns one row.
func lastRow(ctx context.Context, conn *pgx.Conn, sql string) ([]string, error) {
	results, err := conn.PgConn().Exec(ctx, sql).ReadAll()
	if err != nil {
		return nil, err
	}
	var values []string
	for _, v := range results[len(results)-1].Rows[0] {
		values = append(values, string(v))
	}
	return values, nil
}
