package replicate

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
	"cleave/internal/testkit/pgtest"
)

// Each benchmark makes one run on fresh servers and checks its result. Use -benchtime=1x, and repeat the command.

func eachEngine(b *testing.B, rows int, run func(b *testing.B, m *move, e engine)) {
	for _, name := range []string{"cleave", "native"} {
		b.Run(name, func(b *testing.B) {
			m := benchMove(b, rows, engines[name].settings...)
			if name == "native" { // a store refuses a subscription to a table that it does not own
				m.leaveStore(m.follower)
			}
			run(b, m, engines[name])
			m.requireSameSum()
			b.ReportMetric(0, "ns/op")
		})
	}
}

func BenchmarkBackfill(b *testing.B) {
	eachEngine(b, *benchRows, func(b *testing.B, m *move, e engine) {
		b.ReportMetric(float64(*benchRows)/seconds(func() { e.copy(m, false) }), "rows/s")
		if m.running != nil {
			b.ReportMetric(float64(*benchRows)/seconds(m.requireVerified), "verified/s")
			b.ReportMetric(processMB(), "MB")
		}
	})
}

// BenchmarkBackfillUnderWrites copies and verifies while hot rows are updated, deleted and put back.
func BenchmarkBackfillUnderWrites(b *testing.B) {
	eachEngine(b, *benchRows, func(b *testing.B, m *move, e engine) {
		load := writeLoad{rate: *benchRate, pick: broadlySkewed, forms: churning}
		quiet, _ := load.runFor(m, *benchTime/5)
		b.ReportMetric(percentileMS(quiet, 99), "p99-quiet-ms")
		const position = `pg_current_wal_insert_lsn() - '0/0'`
		size, logged := m.number(m.owner.app, `pg_table_size('items')`), m.number(m.follower.app, position)
		stopLoad, began := load.start(b, m), time.Now()
		reached := func(point string) {
			b.ReportMetric(time.Since(began).Seconds(), "s-until-"+point)
			b.ReportMetric((m.number(m.follower.app, position)-logged)/size, "WAL/table-until-"+point)
		}
		for _, point := range []string{"rows-copied", "indexed"} {
			m.at("backfill/"+point, func() { reached(point) })
		}
		defer m.watchMost(b, "longest-snapshot-s", `SELECT coalesce(max(extract(epoch FROM now() - coalesce(xact_start, query_start))), 0)
			FROM pg_stat_activity WHERE backend_xmin IS NOT NULL AND backend_type IN ('client backend', 'walsender')`)()
		watch := m.stopwatch()
		judgeForecast := func() {}
		m.at("backfill/chunk-read", func() { judgeForecast = m.watchForecast(b) })
		e.copy(m, true)
		watch.mark()()
		reached("caught-up")
		if m.running != nil {
			b.ReportMetric(seconds(m.requireVerified), "s-to-verify")
			b.ReportMetric(processMB(), "MB")
		}
		judgeForecast()
		stopLoad()
		if watch.mark()(); m.running == nil { // native replication can be checked only at rest, and may use every core for it
			b.ReportMetric(seconds(m.requireSameSum), "s-to-verify")
		}
		m.exec(m.inside(m.follower), `VACUUM items`) // which autovacuum would do sooner or later
		b.ReportMetric((m.number(m.follower.app, position)-logged)/size, "WAL/table")
	})
}

// watchForecast reports the time left that the stream has given, over the true one, when the function that it returns is called.
func (m *move) watchForecast(b *testing.B) (end func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var times []time.Time
	var left []time.Duration
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep.For(ctx, 100*time.Millisecond) {
			times, left = append(times, time.Now()), append(left, m.stream.Progress().Left)
		}
	})
	return func() {
		cancel()
		watching.Wait()
		for _, percent := range []int{25, 50, 75} {
			if i := len(times) * percent / 100; i > 0 {
				b.ReportMetric(float64(left[i])/float64(time.Since(times[i])), fmt.Sprint("forecast-at-", percent))
			}
		}
	}
}

// BenchmarkDrainOfWideRows times the drains that a flip would measure, under updates, deletes and changes of key on rows with a second unique key.
func BenchmarkDrainOfWideRows(b *testing.B) {
	m := benchMove(b, *benchRows)
	for _, p := range []*place{m.owner, m.follower} {
		m.exec(m.inside(p), `CREATE UNIQUE INDEX ON items (at, id)`)
	}
	m.write(`UPDATE items SET note = (SELECT string_agg(left(md5(i::text), 2), ' ') FROM generate_series(id, id + length(note) / 3) i)`)
	engines["cleave"].copy(m, false)
	stopLoad := writeLoad{rate: *benchRate, pick: uniform, forms: []string{
		`UPDATE items SET qty = qty + 1 WHERE id IN ($1, -$1::bigint)`, `UPDATE items SET id = -id WHERE id IN ($1, -$1::bigint)`,
		`WITH gone AS (DELETE FROM items WHERE id IN ($1, -$1::bigint) RETURNING *) INSERT INTO items TABLE gone`,
	}}.start(b, m)
	drains := newHistogram()
	for end := time.Now().Add(*benchTime); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		_ = drains.RecordValue(int64(1e6 * seconds(m.drain)))
	}
	stopLoad()
	m.drain()
	m.requireSameSum()
	b.ReportMetric(percentileMS(drains, 50), "p50-drain-ms")
	b.ReportMetric(percentileMS(drains, 100), "most-drain-ms")
	b.ReportMetric(0, "ns/op")
}

func BenchmarkCatchUp(b *testing.B) {
	const each = 1000 // writes in a transaction
	for name, write := range map[string]func(i int) string{
		"inserts": func(i int) string { return insertItems(*benchRows+i+1, *benchRows+i+each) },
		"skewed": func(int) string {
			return fmt.Sprintf(`DO $$ DECLARE k bigint; BEGIN FOR i IN 1..%d LOOP
				k := floor(power(%d, random()))::bigint * 7919 %% %[2]d + 1; UPDATE items SET qty = qty + 1 WHERE id = k; END LOOP; END $$`, each, *benchRows)
		},
	} {
		b.Run(name, func(b *testing.B) {
			eachEngine(b, *benchRows, func(b *testing.B, m *move, e engine) {
				e.copy(m, false)
				e.pause(m, true)
				for i := 0; i < *benchRows; i += each {
					m.write(write(i))
				}
				await := m.stopwatch().mark()
				b.ReportMetric(float64(*benchRows)/seconds(func() { e.pause(m, false); await() }), "writes/s")
			})
		})
	}
}

const outboxMB = `SELECT coalesce(sum(pg_relation_size(oid)), 0) / 2^20 FROM pg_class WHERE relname LIKE 'outbox%'`

// BenchmarkLag runs skewed updates at a fixed rate, with and without an open transaction that has written to the table.
func BenchmarkLag(b *testing.B) {
	for _, beside := range []string{"alone", "long-transaction"} {
		b.Run(beside, func(b *testing.B) {
			eachEngine(b, *benchRows, func(b *testing.B, m *move, e engine) {
				e.copy(m, false)
				if beside != "alone" {
					m.exec(pgtest.Connect(b, m.owner.dsn), `BEGIN; INSERT INTO items (id) VALUES (0)`)
				}
				defer m.watchMost(b, "most-outbox-MB", outboxMB)()
				stopLoad := writeLoad{rate: *benchRate, pick: broadlySkewed}.start(b, m)
				watch, marks := m.stopwatch(), make(chan func() time.Duration, 1<<16)
				go func() {
					defer close(marks)
					for end := time.Now().Add(*benchTime); time.Now().Before(end); time.Sleep(17 * time.Millisecond) {
						marks <- watch.mark()
					}
					stopLoad()
					marks <- watch.mark()
				}()
				lags := newHistogram()
				for await := range marks {
					_ = lags.RecordValue(await().Microseconds())
				}
				for name, p := range map[string]float64{"p50": 50, "p99": 99, "most": 100} {
					b.ReportMetric(percentileMS(lags, p), name+"-lag-ms")
				}
				b.ReportMetric(processMB(), "MB")
			})
		})
	}
}

// BenchmarkBacklog stops the follower for the load's time, and then times its return to a lag of 250 ms under that load.
func BenchmarkBacklog(b *testing.B) {
	eachEngine(b, *benchRows, func(b *testing.B, m *move, e engine) {
		e.copy(m, false)
		e.pause(m, true)
		defer m.watchMost(b, "most-outbox-MB", outboxMB)()
		stopLoad := writeLoad{rate: *benchRate, pick: broadlySkewed}.start(b, m)
		time.Sleep(*benchTime)
		watch := m.stopwatch()
		e.pause(m, false)
		giveUp := time.AfterFunc(2**benchTime, stopLoad)
		b.ReportMetric(seconds(func() { poll(func() bool { return watch.mark()() < 250*time.Millisecond }) }), "s-to-catch-up")
		if !giveUp.Stop() {
			b.Log("it caught up only after the load was stopped")
		}
		stopLoad()
		watch.mark()()
		b.ReportMetric(processMB(), "MB")
	})
}

// BenchmarkBesideACopy compares a load's p99 during the copy and its verification with the p99 just before.
func BenchmarkBesideACopy(b *testing.B) {
	m := benchMove(b, *benchRows)
	m.install()
	load := writeLoad{rate: 5000, pick: broadlySkewed}
	quiet, _ := load.runFor(m, *benchTime)
	b.ReportMetric(percentileMS(quiet, 99), "p99-quiet-ms")
	stopLoad := load.start(b, m)
	b.ReportMetric(float64(*benchRows)/seconds(func() { engines["cleave"].copy(m, false) }), "rows/s")
	m.requireVerified()
	stopLoad()
	m.drain()
	m.requireSameSum()
	b.ReportMetric(0, "ns/op")
}

// BenchmarkDrain times an idle Drain, which is most of a flip's stall.
func BenchmarkDrain(b *testing.B) {
	for _, tables := range []int{1, 140} {
		b.Run(fmt.Sprint(tables, " tables"), func(b *testing.B) {
			m := newMoveOn(b, pgtest.Start(b).DSN, pgtest.Start(b).DSN, fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..%d LOOP
				EXECUTE format('CREATE TABLE t%%s (id int PRIMARY KEY, v text)', i); END LOOP; END $$`, tables), `SELECT`)
			m.options = Options{}
			b.ReportMetric(seconds(m.follow), "s-to-follow")
			b.ReportMetric(1000*seconds(func() { m.write(`COMMENT ON TABLE t1 IS ''`) }), "ms/ddl")
			b.ReportMetric(seconds(func() {
				for range 1000 {
					require.NoError(b, m.stream.Drain(b.Context()))
				}
			}), "ms/drain")
			b.ReportMetric(0, "ns/op")
		})
	}
}
