package replicate

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/literal"
	"cleave/internal/testkit/pgtest"
)

var (
	benchRows    = flag.Int("rows", 1_000_000, "rows in the benchmarks' table")
	benchTime    = flag.Duration("load-time", 10*time.Second, "how long each of the benchmarks' loads runs")
	benchRate    = flag.Int("rate", 55_000, "row writes a second in the lag benchmark")
	benchClients = flag.Int("clients", 16, "connections of the benchmarks' loads")
	benchNote    = flag.Int("note", 96, "bytes of text in each row, which has 60 more")
	benchConfine = flag.Bool("confined", false, "give the benchmarks' table a check of the application's own, which confines it")
	benchUUID    = flag.Bool("uuid", false, "give the benchmarks' table a uuid key, in no order")
	benchOrders  = flag.Bool("orders", false, "give the benchmarks' rows an order's columns too, 335 bytes in all, and a second unique key")
	benchBuffers = flag.String("buffers", "2GB", "shared_buffers of the benchmarks' servers")
	benchLog     = flag.String("log", "8GB", "their max_wal_size")
	benchApart   = flag.String("follower-dir", os.TempDir(), "where the benchmarks' target keeps its data, as on a disk of its own")
	benchServers = [2]*string{
		flag.String("owner", "", "a superuser's URL, with a query, for the benchmarks' source; by default they start a server"),
		flag.String("follower", "", "likewise, for their target"),
	}
)

const itemsKey = `ALTER TABLE items ADD PRIMARY KEY (id);`

func itemsOthers() string {
	if *benchOrders {
		return `CREATE UNIQUE INDEX ON items (number); CREATE INDEX ON items (owner, at); CREATE INDEX ON items (status, at);`
	}
	return `CREATE INDEX ON items (owner); CREATE INDEX ON items (at);`
}

func itemsIndexes() string { return itemsKey + itemsOthers() }

func ifOrders(sql string) string {
	if *benchOrders {
		return sql
	}
	return ""
}

func itemsTable() string {
	return fmt.Sprintf(`CREATE TABLE items (id %s NOT NULL, owner int, qty int, at timestamptz, note text %s);`,
		map[bool]string{false: "bigint", true: "uuid"}[*benchUUID], ifOrders(`, status text, total numeric(12,2), number text, address text, details jsonb, remarks text`))
}

// itemKey is the key of the row with a number.
func itemKey(number any) string {
	if *benchUUID {
		return fmt.Sprintf(`md5((%v)::bigint::text)::uuid`, number)
	}
	return fmt.Sprint(number)
}

func insertItems(from, to int) string {
	return fmt.Sprintf(`INSERT INTO items SELECT %s, random() * 100000, 0, clock_timestamp(), nullif(rpad('', %d, md5(i::text)), '') %s
		FROM generate_series(%d, %d) i;`, itemKey("i"), *benchNote, ifOrders(`, (ARRAY['new', 'paid', 'sent'])[1 + i % 3], i % 50000 / 100.0, 'LM-' || i,
		i % 900 || ' High Street, Springfield, 12345', '{"channel": "web", "coupon": null, "gift": false}',
		CASE WHEN i % 200 = 0 THEN (SELECT string_agg(md5((i + x)::text), '') FROM generate_series(1, 125) x) END`), from, to)
}

// benchDatabase is an empty database on a server that flushes its commits, and logs hints as a store does.
func benchDatabase(b *testing.B, server string, settings ...string) string {
	if server == "" {
		return pgtest.Start(b, append(settings, "shared_buffers="+*benchBuffers, "max_wal_size="+*benchLog, "maintenance_work_mem=256MB", "wal_log_hints=on")...).DSN
	}
	dsn, admin := newDatabase(b, server), pgtest.Connect(b, server)
	b.Cleanup(func() {
		_, name, _ := strings.Cut(dsn, "&dbname=")
		_, err := admin.Exec(context.Background(), `DROP DATABASE `+name+` WITH (FORCE)`)
		require.NoError(b, err)
	})
	return dsn
}

// benchMove is a move with the product's own options.
func benchMove(b *testing.B, rows int, sourceSettings ...string) *move {
	owner := benchDatabase(b, *benchServers[0], sourceSettings...)
	b.Setenv("TMPDIR", *benchApart)
	m := newMoveOn(b, owner, benchDatabase(b, *benchServers[1]), itemsTable(), `SELECT`)
	if testing.Verbose() {
		slog.SetLogLoggerLevel(slog.LevelDebug)
	}
	var fill errgroup.Group
	fill.SetLimit(4)
	for from := 1; from <= rows; from += 1_000_000 {
		fill.Go(func() error {
			_, err := m.owner.app.Exec(b.Context(), insertItems(from, min(from+999_999, rows)))
			return err
		})
	}
	require.NoError(b, fill.Wait())
	m.options = Options{at: m.hit}
	if *benchConfine {
		const check = `CREATE FUNCTION sound(int) RETURNS boolean IMMUTABLE RETURN $1 >= 0; ALTER TABLE items ADD CHECK (sound(qty))`
		m.exec(m.inside(m.follower), check)
		m.exec(m.inside(m.owner), check)
	}
	m.exec(m.inside(m.follower), itemsIndexes())
	m.write(itemsIndexes(), `VACUUM ANALYZE items`, `CHECKPOINT`)
	if *benchUncached {
		m.keepUncached(m.owner)
		m.keepUncached(m.follower)
	}
	poll(func() bool {
		return len(New(1, m.owner.Store, m.follower.Store, m.options).storesWithClients(b.Context())) == 0
	})
	return m
}

// leaveStore takes a place to a plain database on the same server, with an empty table.
func (m *move) leaveStore(p *place) {
	p.dsn = newDatabase(m.t, p.dsn)
	var err error
	p.app, err = pgxpool.New(m.t.Context(), p.dsn)
	require.NoError(m.t, err)
	m.t.Cleanup(p.app.Close)
	m.exec(p.app, itemsTable())
}

// writeLoad sends transactions of five single-row updates, each in one pipeline. With a rate of row writes it is open loop,
// and latency counts from the intended time; with 0 it goes as fast as it can.
type writeLoad struct {
	rate  int
	pick  func(n int) int
	forms []string // of the writes, if they are not all updates

	together int // if set, a transaction is instead one update of so many rows
}

func (l writeLoad) writes() int { return cmp.Or(l.together, 5) }

const updateItem = `UPDATE items SET qty = qty + 1 WHERE id = $1`

// In churning, every other write deletes its row, or puts it back.
var churning = []string{updateItem, updateItem, `DELETE FROM items WHERE id = $1`, `INSERT INTO items VALUES ($1, 1, 0, now()) ON CONFLICT DO NOTHING`}

func (l writeLoad) transaction() *pgx.Batch {
	ids := make([]int, l.writes())
	for i := range ids {
		ids[i] = l.pick(*benchRows)
	}
	slices.Sort(ids)
	var batch pgx.Batch
	if l.together > 1 {
		batch.Queue(`UPDATE items SET qty = qty + 1 WHERE id = ANY ($1)`, ids)
		return &batch
	}
	for _, id := range ids {
		sql := updateItem
		if l.forms != nil {
			sql = l.forms[rand.IntN(len(l.forms))]
		}
		batch.Queue(strings.ReplaceAll(sql, "$1", itemKey("$1")), id)
	}
	return &batch
}

func (l writeLoad) run(ctx context.Context, m *move) (latencies *hdrhistogram.Histogram, writesPerSecond float64) {
	latencies = newHistogram()
	var mu sync.Mutex
	var clients sync.WaitGroup
	conns := make([]*pgx.Conn, *benchClients)
	for i := range conns {
		conns[i] = pgtest.Connect(m.t, m.owner.dsn)
		defer hangUp(conns[i])
		m.exec(conns[i], `SET cleave.epochs = '1'`) // as a router does, which takes the fence's short path
	}
	began := time.Now()
	for _, conn := range conns {
		clients.Go(func() {
			for due := time.Now(); ctx.Err() == nil; {
				if l.rate == 0 {
					due = time.Now()
				} else {
					due = due.Add(time.Duration(rand.ExpFloat64() * float64(l.writes()*len(conns)) / float64(l.rate) * float64(time.Second)))
					time.Sleep(time.Until(due))
				}
				if err := conn.SendBatch(m.t.Context(), l.transaction()).Close(); err != nil {
					m.t.Error(err)
					return
				}
				mu.Lock()
				_ = latencies.RecordValue(time.Since(due).Microseconds())
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	return latencies, float64(l.writes()) * float64(latencies.TotalCount()) / time.Since(began).Seconds()
}

// start runs the load until the function that it returns is called, which reports its figures.
func (l writeLoad) start(b *testing.B, m *move) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	running.Go(func() {
		latencies, rate := l.run(ctx, m)
		b.ReportMetric(rate, "writes/s")
		b.ReportMetric(percentileMS(latencies, 99), "p99-write-ms")
	})
	return func() { cancel(); running.Wait() }
}

func (l writeLoad) runFor(m *move, d time.Duration) (*hdrhistogram.Histogram, float64) {
	ctx, cancel := context.WithTimeout(m.t.Context(), d)
	defer cancel()
	return l.run(ctx, m)
}

// broadlySkewed draws from 1 to n with a probability close to 1/rank, and scatters the ranks over the table. It leaves out
// the first hundred, whose row locks would otherwise cap the rate of commits.
func broadlySkewed(n int) int { return int(100*math.Pow(float64(n)/100, rand.Float64()))*7919%n + 1 }

func uniform(n int) int { return rand.IntN(n) + 1 }

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

func percentileMS(h *hdrhistogram.Histogram, p float64) float64 {
	return float64(h.ValueAtPercentile(p)) / 1000
}

// watchMost reports the largest value that a query of the owner gives, until the function that it returns is called.
func (m *move) watchMost(b *testing.B, unit, sql string) (stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		most := 0.0
		for sleep.For(ctx, 100*time.Millisecond) {
			most = max(most, m.number(m.owner.app, sql))
		}
		b.ReportMetric(most, unit)
	})
	return func() { cancel(); watching.Wait() }
}

func seconds(f func()) float64 {
	began := time.Now()
	f()
	return time.Since(began).Seconds()
}

func (m *move) number(db querier, sql string) float64 {
	n, err := strconv.ParseFloat(m.strings(db, `SELECT (`+sql+`)::text`)[0], 64)
	require.NoError(m.t, err)
	return n
}

// poll has no deadline, unlike await.
func poll(done func() bool) {
	for !done() {
		time.Sleep(2 * time.Millisecond)
	}
}

func processMB() float64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.Sys) / (1 << 20)
}

// requireVerified has no deadline, unlike verify.
func (m *move) requireVerified() {
	report, err := m.stream.Verify(m.t.Context(), Verification{TrustBuilds: true})
	require.NoError(m.t, err)
	require.Zero(m.t, report.Differing)
}

// requireSameSum checks a benchmark's result, without Verify.
func (m *move) requireSameSum() {
	const sum = `SELECT count(*) || '/' || sum(hashtextextended(concat(id, owner, qty, extract(epoch FROM at), note), 0)) FROM items`
	require.Equal(m.t, m.strings(m.inside(m.owner), sum), m.strings(m.inside(m.follower), sum))
}

// engine is one way to keep the follower's items table in step.
type engine struct {
	settings []string                        // of the source
	copy     func(m *move, underWrites bool) // returns once the follower has all rows and indexes, and follows
	pause    func(m *move, paused bool)
}

var engines = map[string]engine{
	"cleave": {
		copy: func(m *move, _ bool) {
			m.install()
			m.run()
			poll(func() bool { return m.stream.Progress().Copied })
		},
		pause: func(m *move, paused bool) { m.stream.SetPaused(paused) },
	},
	// PostgreSQL's logical replication at its best: binary, with the indexes built after the rows are in.
	"native": {
		settings: []string{"wal_level=logical"},
		copy: func(m *move, underWrites bool) {
			target := m.inside(m.follower)
			before, after := "", itemsIndexes()
			if underWrites { // it cannot apply an update without the key
				before, after = itemsKey, itemsOthers()
			}
			m.write(`DROP TRIGGER cleave_guard ON items; CREATE PUBLICATION items FOR TABLE items`)
			m.exec(target, before)
			m.exec(target, `ALTER SYSTEM SET wal_retrieve_retry_interval = '10ms'`)
			m.exec(target, `SELECT pg_reload_conf()`)
			m.exec(target, `CREATE SUBSCRIPTION items CONNECTION `+literal.Text(m.owner.dsn)+` PUBLICATION items WITH (binary)`)
			m.t.Cleanup(func() {
				_, err := target.Exec(context.Background(), `DROP SUBSCRIPTION items`)
				require.NoError(m.t, err)
			})
			poll(func() bool {
				return m.number(target, `SELECT count(*) FROM pg_subscription_rel WHERE srsubstate NOT IN ('s', 'r')`) == 0
			})
			m.exec(target, after+`ANALYZE items`)
		},
		pause: func(m *move, paused bool) {
			m.exec(m.inside(m.follower), `ALTER SUBSCRIPTION items `+map[bool]string{true: "DISABLE", false: "ENABLE"}[paused])
		},
	},
}

// stopwatch measures lag from outside: it commits a mark in the owner, and waits to see it in the follower.
type stopwatch struct {
	m               *move
	owner, follower *pgx.Conn
	marks           int
}

func (m *move) stopwatch() *stopwatch {
	return &stopwatch{m: m, owner: pgtest.Connect(m.t, m.owner.dsn), follower: m.inside(m.follower)}
}

// mark returns a function that waits for the mark, and for the end of cleave's batch, whose workers could have the mark
// ready before the rest. One goroutine may mark while another waits.
func (s *stopwatch) mark() (await func() time.Duration) {
	s.marks++
	id := -s.marks
	s.m.exec(s.owner, fmt.Sprintf(`INSERT INTO items (id) VALUES (%s)`, itemKey(id)))
	written := time.Now()
	return func() time.Duration {
		if s.m.running != nil {
			poll(func() bool { return s.m.stream.Progress().Lag < time.Since(written) })
		}
		poll(func() bool {
			return s.m.number(s.follower, fmt.Sprintf(`SELECT count(*) FROM items WHERE id = %s`, itemKey(id))) == 1
		})
		return time.Since(written)
	}
}
