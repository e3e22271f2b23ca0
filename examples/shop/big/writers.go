package big

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"cleave/internal/base/sleep"
)

const (
	writerCount = 128
	scatter     = 2654435761 // a prime above any count of rows
)

var errWrong = errors.New("a wrong answer")

// patience is for a store's recovery, and so for one write. Each changed page of a large table is in the log, and must be written again.
func (o Options) patience() time.Duration { return time.Duration(5+o.Rows/100_000_000) * time.Minute }

// writers write at a fixed rate, unless a disk is nearly full. Each row belongs to one of them, who therefore knows exactly what it holds.
type writers struct {
	Options
	each [writerCount]writer
	held atomic.Bool

	mu               sync.Mutex
	latencies        *hdrhistogram.Histogram // from when each statement was due, since they were last taken
	written, retried int
}

// writer has the rows whose id leaves its number as the remainder.
type writer struct {
	*writers
	number   int
	versions map[int32]int32 // of the rows that it has written. A deleted row's is negative, and none is used twice.
	dsn      string
	conn     *pgx.Conn
}

func newWriters(o Options) *writers {
	all := &writers{Options: o, latencies: hdrhistogram.New(1, time.Hour.Microseconds(), 2)}
	for i := range all.each {
		all.each[i] = writer{writers: all, number: i, versions: map[int32]int32{}}
	}
	return all
}

// during writes for as long as work runs, and returns once each write's outcome is known.
func (all *writers) during(ctx context.Context, dsns []string, work func(context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	writing, stop := context.WithCancel(ctx)
	for i := range all.each {
		w := &all.each[i]
		w.dsn = dsns[i%len(dsns)]
		tasks.Go(func() error { return w.run(ctx, writing) })
	}
	tasks.Go(func() error { defer stop(); return work(ctx) })
	return tasks.Wait()
}

func (w *writer) run(ctx, writing context.Context) error {
	defer w.hangUp()
	gap := float64(time.Second) * float64(w.Together*writerCount) / float64(w.Rate)
	for due := time.Now(); ; {
		due = due.Add(time.Duration(rand.ExpFloat64() * gap))
		for sleep.For(writing, time.Until(due)) && w.held.Load() && sleep.For(writing, lookEvery) {
		}
		if writing.Err() != nil {
			return nil
		}
		c := w.draw()
		tries, err := w.apply(ctx, c)
		if err != nil {
			return err
		}
		for i, id := range c.ids {
			w.versions[id] = c.to[i]
		}
		w.mu.Lock()
		_ = w.latencies.RecordValue(time.Since(due).Microseconds())
		w.written, w.retried = w.written+len(c.ids), w.retried+min(tries-1, 1)
		w.mu.Unlock()
	}
}

// pick draws one of the writer's rows, with a probability close to 1/rank. The ranks are scattered over the table.
func (w *writer) pick() int32 {
	own := (w.Rows - w.number + writerCount - 1) / writerCount
	rank := int(math.Pow(float64(own), rand.Float64()))
	return int32((rank*scatter+w.number*own/writerCount)%own*writerCount + w.number)
}

// change is one statement. It takes effect only on the versions that it names, so it can be sent again.
type change struct {
	sql      string
	args     []any
	ids      []int32
	from, to []int32
}

// draw updates rows. Of single rows it deletes a fifth, and puts those back when it next meets them.
func (w *writer) draw() (c change) {
	for range 100 * w.Together {
		if id := w.pick(); len(c.ids) < w.Together && !slices.Contains(c.ids, id) {
			was := w.versions[id]
			c.ids, c.from, c.to = append(c.ids, id), append(c.from, was), append(c.to, max(was, -was)+1)
		} else if len(c.ids) == w.Together {
			break
		}
	}
	switch id := c.ids[0]; {
	case w.Together > 1:
		c.sql, c.args = `UPDATE big SET version = version + 1 WHERE id = ANY ($1) AND version = ($2::int[])[array_position($1, id)]`, []any{c.ids, c.from}
	case c.from[0] < 0:
		c.sql, c.args = `INSERT INTO big (id, version) VALUES ($1, $2) ON CONFLICT DO NOTHING`, []any{id, c.to[0]}
	case rand.IntN(5) == 0:
		c.sql, c.args, c.to[0] = `DELETE FROM big WHERE id = $1 AND version = $2`, []any{id, c.from[0]}, -c.to[0]
	default:
		c.sql, c.args = `UPDATE big SET version = version + 1 WHERE id = $1 AND version = $2`, []any{id, c.from[0]}
	}
	return c
}

// apply tries until the change has been made, by this try or by an earlier one whose answer was lost.
func (w *writer) apply(ctx context.Context, c change) (tries int, err error) {
	ctx, cancel := context.WithTimeout(ctx, w.patience())
	defer cancel()
	for tries = 1; ; tries++ {
		if err = w.try(ctx, c, tries > 1); err == nil || errors.Is(err, errWrong) {
			return tries, err
		}
		if w.hangUp(); !sleep.For(ctx, 50*time.Millisecond) {
			return tries, fmt.Errorf("a write was given up: %w", err)
		}
	}
}

func (w *writer) try(ctx context.Context, c change, again bool) (err error) {
	if w.conn == nil {
		if w.conn, err = pgx.Connect(ctx, w.dsn); err != nil {
			return err
		}
	}
	tag, err := w.conn.Exec(ctx, c.sql, c.args...)
	if err != nil || int(tag.RowsAffected()) == len(c.ids) {
		return err
	}
	var found []int32
	if err := w.conn.QueryRow(ctx, `SELECT array_agg(coalesce((SELECT version FROM big WHERE id = wanted), -1) ORDER BY n)
		FROM unnest($1::int[]) WITH ORDINALITY w (wanted, n)`, c.ids).Scan(&found); err != nil {
		return err
	}
	if again && tag.RowsAffected() == 0 && slices.EqualFunc(found, c.to, func(a, b int32) bool { return a == max(b, -1) }) {
		return nil
	}
	return fmt.Errorf("%w: rows %v should have had the versions %v before %q, which changed %d and left %v", errWrong, c.ids, c.from, c.sql, tag.RowsAffected(), found)
}

func (w *writer) hangUp() {
	if w.conn != nil {
		_ = w.conn.Close(context.Background())
		w.conn = nil
	}
}

// take returns the rows written so far, and the latencies since the last call.
func (all *writers) take() (written int, p99, slowest time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	defer all.latencies.Reset()
	return all.written, time.Duration(all.latencies.ValueAtPercentile(99)) * time.Microsecond, time.Duration(all.latencies.Max()) * time.Microsecond
}

func (all *writers) summary() string {
	changed := 0
	for _, w := range all.each {
		changed += len(w.versions)
	}
	return fmt.Sprintf("%d writes changed %d rows, and %d statements had to be sent again", all.written, changed, all.retried)
}
