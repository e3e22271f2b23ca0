package router_test

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/clustertest"
	"cleave/internal/testkit/pgtest"
)

// TestStoresGetTheRecordedTraffic shows, for each scenario in testdata/traffic, every round trip that a warm router makes on
// the client's behalf. A change that adds or saves one shows as a diff there. To accept it, run the test with -rewrite.
func TestStoresGetTheRecordedTraffic(t *testing.T) {
	t.Parallel()
	first, other := pgtest.Start(t), pgtest.Start(t)
	schema, err := os.ReadFile("testdata/traffic.sql")
	require.NoError(t, err)
	_, err = pgtest.Connect(t, first.DSN).Exec(t.Context(), string(schema))
	require.NoError(t, err)
	p := player{taps: map[string]*pgtest.Tap{"shared": first.Tap(t, "clerk"), "orders": other.Tap(t, "clerk")}}
	c := clustertest.Start(t, clustertest.Options{Edit: func(c *config.Cluster) {
		c.Database = pgtest.Database
		c.Stores = []config.Store{{Name: "shared", External: p.taps["shared"].DSN}, {Name: "orders", External: p.taps["orders"].DSN}}
	}})
	for _, command := range []string{"group create orders --owner o --tables orders,notes,audited", "move orders --to orders", "flip orders", "finish orders --yes"} {
		c.Run(strings.Fields(command)...)
	}
	split := time.Now()

	datadriven.RunTest(t, "testdata/traffic", func(t *testing.T, d *datadriven.TestData) string {
		conn := pgtest.Connect(t, "postgres://clerk:clerk@"+c.Config.Routers[0].Addr+"/"+pgtest.Database)
		defer conn.Close(t.Context())
		if d.Rewrite {
			time.Sleep(time.Until(split.Add(30 * time.Second))) // until the move's marks have run out
			return commonest(60, func() string { return p.play(t, conn, d) })
		}
		p.playSlowly(t, conn, d)
		// The first plays open connections and set marks, and a play on a busy machine may be slow enough to differ.
		for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
			if got := p.play(t, conn, d); got == d.Expected || time.Since(start) > clustertest.Timeout {
				return got
			}
		}
	})
}

func commonest(plays int, play func() string) string {
	count := map[string]int{}
	for range plays {
		count[play()]++
	}
	return slices.MaxFunc(slices.Collect(maps.Keys(count)), func(a, b string) int { return count[a] - count[b] })
}

type player struct {
	taps  map[string]*pgtest.Tap
	pause time.Duration // after BEGIN
}

// playSlowly is a client that stalls once, which must not change what later ones cost.
func (p player) playSlowly(t *testing.T, conn *pgx.Conn, d *datadriven.TestData) {
	p.pause = 200 * time.Millisecond
	p.play(t, conn, d)
}

// play sends a scenario's lines in the protocol that its command names. Each may end with "-- " and a value for $1.
func (p player) play(t *testing.T, conn *pgx.Conn, d *datadriven.TestData) string {
	var out strings.Builder
	p.report(&strings.Builder{})
	ctx, raw, batch := t.Context(), conn.PgConn(), &pgconn.Batch{}
	for line := range strings.Lines(d.Input) {
		sql, value, given := strings.Cut(strings.TrimSpace(line), " -- ")
		var params [][]byte
		if given {
			params = [][]byte{[]byte(value)}
		}
		var err error
		switch d.Cmd {
		case "simple":
			err = raw.Exec(ctx, sql).Close()
		case "unnamed":
			err = raw.ExecParams(ctx, sql, params, nil, nil, nil).Read().Err
		case "prepared":
			var described *pgconn.StatementDescription
			described, err = conn.Prepare(ctx, sql, sql)
			require.NoError(t, err)
			err = raw.ExecPrepared(ctx, described.Name, params, nil, nil).Read().Err
		case "pipelined":
			batch.ExecParams(sql, params, nil, nil, nil)
			continue
		default:
			d.Fatalf(t, "no protocol is called %s", d.Cmd)
		}
		if fmt.Fprintln(&out, ">", abridged(sql)); err != nil {
			fmt.Fprintln(&out, "  fails with", sqlstate.Of(err))
		}
		if sql == "BEGIN" {
			time.Sleep(p.pause)
		}
		p.report(&out)
	}
	if d.Cmd == "pipelined" {
		require.NoError(t, raw.ExecBatch(ctx, batch).Close())
		p.report(&out)
	}
	return out.String()
}

// report writes a line for each round trip.
func (p player) report(out *strings.Builder) {
	for _, store := range slices.Sorted(maps.Keys(p.taps)) {
		for _, pipeline := range p.taps[store].Take() {
			var shown []string
			for _, sql := range pipeline {
				shown = append(shown, abridged(sql))
			}
			fmt.Fprintf(out, "  %s: %s\n", store, strings.Join(shown, "; "))
		}
	}
}

var changing = regexp.MustCompile(`'[^']*\d{3}[^']*'|\d{4,}`)

// abridged leaves out ids, and the end of a long text.
func abridged(sql string) string {
	sql = changing.ReplaceAllString(strings.Join(strings.Fields(strings.ReplaceAll(sql, "pg_catalog.", "")), " "), "?")
	if len(sql) > 64 {
		return sql[:61] + "..."
	}
	return sql
}
