package judge_test

import (
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
	"cleave/internal/testkit/pgtest"
)

var small = schema.Size{Customers: 100, Products: 400, Stock: 1_000_000, Orders: 50, Tables: 20}

func newShop(t *testing.T, size schema.Size) string {
	t.Helper()
	dsn := pgtest.Start(t, "fsync=off").DSN
	require.NoError(t, schema.Load(t.Context(), dsn, size))
	return dsn
}

// play runs traffic until it has placed so many orders, and passes the record through a file.
func play(t *testing.T, config traffic.Config, orders int64) *history.Record {
	t.Helper()
	g, err := traffic.Start(t.Context(), config)
	require.NoError(t, err)
	end := g.Mark(history.Cutover, "any", "")
	assert.Eventually(t, func() bool { return g.Orders() >= orders }, time.Minute, 10*time.Millisecond)
	end()
	path := filepath.Join(t.TempDir(), "record")
	file, err := history.Create(path)
	require.NoError(t, err)
	require.NoError(t, g.Stop().Write(file))
	record, err := history.Read(path)
	require.NoError(t, err)
	return record
}

func everything(dsn string) traffic.Config {
	loads := append(traffic.Probes(40), traffic.Load{Name: "point-read", Rate: 200}, traffic.Load{Name: "revise", Rate: 200},
		traffic.Load{Name: "uniform", Rate: 100})
	for _, style := range traffic.StyleNames() {
		loads = append(loads, traffic.Load{Name: "uniform", Rate: 30, Style: style})
	}
	return traffic.Config{Routers: []string{dsn, dsn}, Stores: []string{dsn}, Loads: loads}
}

func text(v *judge.Verdict) string {
	var b strings.Builder
	v.Print(&b)
	return b.String()
}

func TestOnePostgreSQLKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	dsn := newShop(t, small)
	records := make([]*history.Record, 2)
	var generators sync.WaitGroup
	for i := range records {
		config := everything(dsn)
		config.Generator, config.Literals = i, i == 1
		generators.Go(func() { records[i] = play(t, config, 600) })
	}
	generators.Wait()

	verdict, err := judge.Check(t.Context(), dsn, records...)
	require.NoError(t, err)
	require.NoError(t, verdict.Err(), text(verdict))
	for _, f := range verdict {
		assert.Positive(t, f.Checks, f.Promise)
	}
	assert.Empty(t, history.Summarize(0, records...).Errors)

	verdict, err = judge.Check(t.Context(), dsn, records[0])
	require.NoError(t, err)
	assert.Contains(t, text(verdict), "record missing")
}

func TestSellingOut(t *testing.T) {
	t.Parallel()
	for _, style := range traffic.StyleNames() {
		t.Run(style, func(t *testing.T) {
			t.Parallel()
			size := small
			size.Stock = 20
			dsn := newShop(t, size)
			record := play(t, traffic.Config{Routers: []string{dsn}, Loads: []traffic.Load{{Name: "flash", Rate: 1000, Style: style}}}, 200)
			verdict, err := judge.Check(t.Context(), dsn, record)
			require.NoError(t, err)
			require.NoError(t, verdict.Err(), text(verdict))
			assert.Positive(t, history.Summarize(0, record).Figures[0].Outcomes[history.Declined])
		})
	}
}
