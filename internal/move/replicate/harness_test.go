package replicate

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/literal"
	"cleave/internal/store"
	"cleave/internal/store/fence"
	"cleave/internal/testkit/pgtest"
)

const patience = time.Minute

// place is a store, and an application's connections to it.
type place struct {
	*store.Store
	dsn string
	app *pgxpool.Pool
}

// move is group 1, which is every table of a schema script, between two stores.
type move struct {
	t               testing.TB
	owner, follower *place
	tables          []string
	options         Options
	limit           int
	*running

	mu    sync.Mutex
	hooks map[string]func()
}

type running struct {
	stream *Stream
	stop   func() error
}

func newMove(t *testing.T, schema, rows string) *move {
	t.Parallel()
	return newMoveOn(t, startServer(t), startServer(t), schema, rows)
}

var serverSettings = []string{"fsync=off", "max_connections=1000"}

func startServer(t *testing.T) string { return pgtest.Start(t, serverSettings...).DSN }

// newDatabase spares a test a server of its own.
func newDatabase(t testing.TB, server string) string {
	name := "d" + strings.ToLower(rand.Text())
	_, err := pgtest.Connect(t, server).Exec(t.Context(), `CREATE DATABASE `+name)
	require.NoError(t, err)
	return server + "&dbname=" + name
}

func newMoveOn(t testing.TB, owner, follower, schema, rows string) *move {
	c := pgtest.Cluster(t)
	c.Stores = []config.Store{{Name: "old", External: owner}, {Name: "new", External: follower}}
	set, err := store.Open(c, nil)
	require.NoError(t, err)
	t.Cleanup(set.Close)
	m := &move{t: t, hooks: map[string]func(){}}
	m.options = Options{Workers: 4, chunkBytes: 64 << 10, windowKeys: 5000, rotateBytes: 64 << 10, at: m.hit}
	var places []*place
	for i, s := range set.All() {
		p := &place{Store: s, dsn: c.Stores[i].External}
		p.app, err = pgxpool.New(t.Context(), p.dsn)
		require.NoError(t, err)
		t.Cleanup(p.app.Close)
		db := pgtest.InPublic(t, m.system(p))
		m.exec(db, schema)
		if i == 0 {
			m.exec(db, rows)
		}
		m.exec(db, `INSERT INTO cleave.groups (name, owner) VALUES ('g', 'team');
			INSERT INTO cleave.members SELECT relation, 1 FROM cleave.placements`)
		require.NoError(t, fence.Enrol(t.Context(), db, 1, i == 0))
		m.pair(p, c.Stores[1-i].Name)
		places = append(places, p)
	}
	m.owner, m.follower = places[0], places[1]
	m.tables = m.strings(m.system(m.owner), `SELECT format('%s.%I', relnamespace::regnamespace, relname)
		FROM cleave.members JOIN pg_class c ON c.oid = relation WHERE relkind <> 'S'`)
	return m
}

func (m *move) system(p *place) *pgxpool.Pool {
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	pool, err := p.Pool(ctx)
	require.NoError(m.t, err)
	return pool
}

func (m *move) pair(p *place, peer string) {
	record, err := fence.Read(m.t.Context(), m.system(p), 1)
	require.NoError(m.t, err)
	require.NoError(m.t, fence.Pair(m.t.Context(), m.system(p), record, peer))
	require.NoError(m.t, fence.Reconcile(m.t.Context(), m.system(p)))
}

func (m *move) exec(db store.Execer, sql string) {
	m.t.Helper()
	_, err := db.Exec(m.t.Context(), sql)
	require.NoError(m.t, err, sql)
}

func (m *move) strings(db querier, sql string) []string {
	m.t.Helper()
	rows, _ := db.Query(m.t.Context(), sql, pgx.QueryExecModeSimpleProtocol)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(m.t, err, sql)
	return values
}

// write runs each script as the application, in its own transaction.
func (m *move) write(scripts ...string) {
	m.t.Helper()
	for _, sql := range scripts {
		m.exec(m.owner.app, sql)
	}
}

// inside connects to a store past its fence and its capture.
func (m *move) inside(p *place) *pgx.Conn {
	conn := pgtest.Connect(m.t, p.dsn)
	m.exec(conn, `SET cleave.relay = on; SET session_replication_role = replica; SET TimeZone = 'Asia/Tokyo'`)
	return conn
}

// at runs f when a stream first reaches the point.
func (m *move) at(point string, f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hooks[point] = f
}

func (m *move) hit(point string) {
	m.mu.Lock()
	f := m.hooks[point]
	delete(m.hooks, point)
	m.mu.Unlock()
	if f != nil {
		f()
	}
}

// stallAt stops a stream at the point, as if its process were paused.
func (m *move) stallAt(point string) (reach, resume func()) {
	here, resumed := make(chan struct{}), make(chan struct{})
	m.at(point, func() {
		close(here)
		select {
		case <-resumed:
		case <-m.t.Context().Done():
		}
	})
	return func() {
		m.await(point, func() bool {
			select {
			case <-here:
				return true
			default:
				return false
			}
		})
	}, func() { close(resumed) }
}

func (m *move) install() {
	require.NoError(m.t, Install(m.t.Context(), 1, m.owner.Store, m.follower.Store))
}

// run starts another mover.
func (m *move) run() *running {
	ctx, cancel := context.WithCancel(m.t.Context())
	r := &running{stream: New(1, m.owner.Store, m.follower.Store, m.options)}
	r.stream.SetLimit(m.limit)
	ended := make(chan error, 1)
	go func() { ended <- r.stream.Run(ctx) }()
	r.stop = sync.OnceValue(func() error { cancel(); return <-ended })
	m.t.Cleanup(func() { _ = r.stop() })
	m.running = r
	return r
}

func (m *move) await(what string, condition func() bool) {
	m.t.Helper()
	for start := time.Now(); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			require.FailNow(m.t, "waited too long for "+what, "%+v", m.stream.Progress())
		}
	}
}

func (m *move) follow() {
	m.install()
	m.run()
	m.drain()
}

// drain waits for the copy too.
func (m *move) drain() {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	m.await("the copy", func() bool {
		err := m.stream.Drain(ctx)
		if err != nil {
			require.ErrorIs(m.t, err, ErrCopying)
		}
		return err == nil
	})
}

// raiseFence takes a flip as far as its last drain.
func (m *move) raiseFence() (epoch, attempt int64) {
	ctx, source := m.t.Context(), m.system(m.owner)
	record, err := fence.Read(ctx, source, 1)
	require.NoError(m.t, err)
	attempt, err = fence.Hold(ctx, source, 1, record.Epoch, record.Peer)
	require.NoError(m.t, err)
	require.NoError(m.t, fence.Raise(ctx, source, 1, attempt, patience))
	m.drain()
	return record.Epoch, attempt
}

// handOver is a flip that leaves the old mover running and starts no new one.
func (m *move) handOver() {
	ctx, source := m.t.Context(), m.system(m.owner)
	epoch, attempt := m.raiseFence()
	require.Zero(m.t, m.prove().Differing)
	sequences, err := fence.HandOver(ctx, source, 1, attempt)
	require.NoError(m.t, err)
	require.NoError(m.t, fence.TakeOver(ctx, m.system(m.follower), 1, epoch, sequences))
	require.NoError(m.t, fence.RetireCopy(ctx, source, 1, epoch))
	m.owner, m.follower = m.follower, m.owner
}

func (m *move) flip() {
	m.handOver()
	_ = m.stop()
	m.run()
}

// dump prints every row, in a way that shares nothing with Verify.
func (m *move) dump(p *place) []string {
	conn := m.inside(p)
	defer hangUp(conn)
	var all []string
	for _, table := range m.strings(conn, `SELECT relation::text FROM cleave.placements WHERE kind = 'r' ORDER BY 1`) {
		columns := m.strings(conn, fmt.Sprintf(`SELECT quote_ident(attname) FROM pg_attribute
			WHERE attrelid = %s::regclass AND attnum > 0 AND NOT attisdropped ORDER BY 1`, literal.Text(table)))
		all = append(all, m.strings(conn, fmt.Sprintf(`SELECT %s || ROW(%s)::text COLLATE "C" FROM ONLY %s ORDER BY 1`,
			literal.Text(table), strings.Join(columns, ", "), table))...)
	}
	return all
}

// requireSame drains, and checks the rows, the indexes and that Verify agrees.
func (m *move) requireSame() {
	m.t.Helper()
	m.drain()
	want, got := m.dump(m.owner), m.dump(m.follower)
	for i := range min(len(want), len(got)) {
		require.Equal(m.t, want[i], got[i], "row %d of %d and %d", i, len(want), len(got))
	}
	require.Len(m.t, got, len(want))

	conn := m.inside(m.follower)
	defer hangUp(conn)
	require.Empty(m.t, m.strings(conn, `SELECT indexrelid::regclass::text FROM pg_index WHERE NOT (indisready AND indisvalid)`))
	m.exec(conn, `BEGIN; CREATE EXTENSION amcheck;
		SELECT bt_index_check(indexrelid, true) FROM pg_index JOIN cleave.captured ON indrelid = relation
		JOIN pg_class c ON c.oid = indexrelid JOIN pg_am a ON a.oid = c.relam AND amname = 'btree'; ROLLBACK`)
	require.Equal(m.t, &Report{Rows: int64(len(want))}, m.verify(false))
}

func (m *move) verify(repair bool) *Report {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), patience)
	defer cancel()
	report, err := m.stream.Verify(ctx, Verification{Repair: repair})
	require.NoError(m.t, err)
	return report
}
