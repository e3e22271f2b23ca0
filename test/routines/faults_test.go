package routines_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/shortcut"
	"cleave/internal/testkit/clustertest"
)

// attempt is a transaction, as its client has seen it.
type attempt struct {
	token      int
	extended   bool
	statements []string
	answers    [][]string
	outcome    outcome
}

type outcome int

const (
	failed outcome = iota
	unknown
	committed
)

// crowd is clients of both routers, which go on through any fault.
type crowd struct {
	*pair
	tokens, commits atomic.Int64
	mu              sync.Mutex
	attempts        map[int]*attempt
}

// isPassing says whether an answer is an error that a fault, a flip or a rival may cause.
func isPassing(answer []string) bool {
	last := answer[len(answer)-1]
	return slices.ContainsFunc([]string{"40", "08", "57P", lost}, func(code string) bool { return strings.HasPrefix(last, "ERROR "+code) })
}

func isError(answer []string) bool { return strings.HasPrefix(answer[len(answer)-1], "ERROR ") }

// try runs a transaction. It goes on after an error only if the next statement rolls back to a savepoint. Its last statement commits.
func (a *attempt) try(c *client) {
	c.extended = a.extended
	for i, sql := range a.statements {
		answer, last := c.run(sql), i == len(a.statements)-1
		switch a.answers = append(a.answers, answer); {
		case last && !isError(answer):
			a.outcome = committed
		case last && isPassing(answer) && !strings.HasPrefix(answer[len(answer)-1], "ERROR 40"):
			a.outcome = unknown
		case isError(answer) && (last || isPassing(answer) || !strings.HasPrefix(a.statements[i+1], "ROLLBACK TO")):
			assert.NotRegexp(c.t, `^ERROR (0A|25|42|XX|CL)`, answer[len(answer)-1], sql)
			c.run("ROLLBACK")
			return
		}
	}
}

// play has clients run transactions while the steps are taken, with so many commits before and after each. The last client has no shortcuts.
// Another keeps asking a query that must give true.
func (c *crowd) play(clients, commits int, draw func(r *rand.Rand, token int) []string, always string, steps ...func()) {
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	c.attempts = map[int]*attempt{}
	keep := func(dsn string, work func(*client)) {
		running.Go(func() {
			var session *client
			for ctx.Err() == nil {
				if session != nil && !session.conn.IsClosed() {
					work(session)
				} else if session, _ = dial(c.t, dsn); session == nil {
					time.Sleep(50 * time.Millisecond)
				} else {
					session.mayBeLost = true
				}
			}
		})
	}
	for i := range clients {
		dsn, r := c.cluster.DSN(i%2), rand.New(rand.NewPCG(*firstSeed, uint64(i))) //nolint:gosec // it is small
		if i == clients-1 {
			dsn = clustertest.Without(shortcut.All&^shortcut.Deferral, dsn)
		}
		keep(dsn, func(session *client) {
			a := &attempt{token: int(c.tokens.Add(1)), extended: r.IntN(2) == 0}
			a.statements = draw(r, a.token)
			if a.try(session); a.outcome == committed {
				c.commits.Add(1)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			c.attempts[a.token] = a
		})
	}
	keep(c.cluster.DSN(0), func(session *client) {
		if answer := session.run(always); !isPassing(answer) {
			assert.Contains(c.t, answer, `["t"]`, always)
		}
		time.Sleep(100 * time.Millisecond)
	})
	for _, step := range append(steps, c.cluster.Heal) {
		wanted := c.commits.Load() + int64(commits)
		require.Eventually(c.t, func() bool { return c.commits.Load() >= wanted }, 2*clustertest.Timeout, 10*time.Millisecond)
		step()
	}
}

// stored returns the attempts whose tokens a query finds, in its order. It expects every one that was acknowledged, and none that has failed.
func (c *crowd) stored(sql string) (found []*attempt) {
	c.routed = connect(c.t, c.cluster.DSN(0))
	result := c.routed.conn.ExecParams(c.t.Context(), sql, nil, nil, nil, nil).Read()
	require.NoError(c.t, result.Err)
	for _, row := range result.Rows {
		token, _ := strconv.Atoi(string(row[0]))
		a := c.attempts[token]
		require.NotEqual(c.t, failed, a.outcome, "%+v", a)
		found = append(found, a)
	}
	for _, a := range c.attempts {
		require.False(c.t, a.outcome == committed && !slices.Contains(found, a), "%+v", a)
	}
	return found
}

func (c *crowd) faults() []func() {
	cluster := c.cluster
	return []func(){
		func() { cluster.Run("reverse", "west") },
		func() { cluster.Restart("router-2") },
		func() { cluster.Heal(); cluster.Run("flip", "west") },
		func() { cluster.Kill(cluster.Primary("west").Name) },
		func() { cluster.Heal(); cluster.Restart("coordinator-1") },
		func() { cluster.Pause(cluster.Primary("east").Name) },
	}
}

func TestCrowdsMeetFaultsAndFlips(t *testing.T) {
	c := &crowd{pair: newPairOf(t, clustertest.Options{Nodes: 3, Routers: 2})}
	c.split()
	c.playGenerated()
	c.playSale()
}

// playGenerated has transactions take turns at generated code, and then repeats those that are committed on one PostgreSQL.
func (c *crowd) playGenerated() {
	c.must(drawCode(*firstSeed + 1000))
	c.must(`INSERT INTO orders (id) VALUES (1)`)
	c.play(4, 5, func(r *rand.Rand, token int) []string {
		statements := []string{"BEGIN", "UPDATE turn SET taken = taken + 1 WHERE id = 1", fmt.Sprintf("INSERT INTO turns (token) VALUES (%d)", token)}
		for i := range 1 + r.IntN(2) {
			x, y, id := 1+r.IntN(4), r.IntN(4), 10*token+i
			sql := []string{
				fmt.Sprintf("SELECT drawn(%d, %d)", x, y), fmt.Sprintf("INSERT INTO wishes VALUES (%d, %d, %d)", id, x, y),
				fmt.Sprintf("INSERT INTO lines VALUES (%d, 1, %d, %d)", id, x, y), fmt.Sprintf("SELECT listed(%d, %d)", x, y), "UPDATE stock SET free = 10",
			}[r.IntN(5)]
			if statements = append(statements, sql); r.IntN(4) == 0 {
				statements = append(slices.Insert(statements, len(statements)-1, "SAVEPOINT s"), "ROLLBACK TO s")
			}
		}
		return append(statements, "COMMIT")
	}, `SELECT taken = (SELECT count(*) FROM turns) FROM turn`, c.faults()...)
	for _, a := range c.stored(`SELECT token FROM turns ORDER BY n`) {
		c.plain.extended = a.extended
		for i, sql := range a.statements {
			if answer := c.plain.run(sql); a.outcome == committed || i < len(a.statements)-1 {
				require.Equal(c.t, answer, a.answers[i], "%s in %q", sql, a.statements)
			}
		}
	}
	c.plain.extended = false
	c.sameRows()
}

// playSale has a crowd buy from the same shelves, so that the statements of its triggers are deferred.
func (c *crowd) playSale() {
	c.must(`DROP FUNCTION draw`) // whose lastval keeps any insert with an id from being deferred
	deferred := func(table string) int {
		return c.cluster.Metric("router-1", `cleave_hot_deferred_total{table="public.`+table+`"}`)
	}
	c.play(12, 40, func(r *rand.Rand, token int) []string {
		buy := fmt.Sprintf("SELECT buy(%d, %d)", token, 2+r.IntN(5)/4)
		switch r.IntN(16) {
		case 0: // the deferred statements must run after all
			return []string{"BEGIN", buy, "SELECT min(free) >= 0 FROM shelves", "COMMIT"}
		case 1:
			return []string{"BEGIN", buy, "SAVEPOINT s", "SELECT buy(-1, 2)", "ROLLBACK TO s", "COMMIT"}
		case 2, 3, 4, 5, 6, 7:
			return []string{"BEGIN", buy, "COMMIT"}
		}
		return []string{buy}
	}, `SELECT (SELECT sum(free) FROM shelves) + (SELECT count(*) FROM baskets) * 3 = 2000040`, c.faults()...)
	c.stored(`SELECT token FROM baskets`)
	for _, table := range []string{"items", "shelves", "picks", "news"} {
		assert.Positive(c.t, deferred(table), table)
	}
	for _, sql := range []string{
		`SELECT FROM baskets b WHERE (SELECT count(*) FROM items WHERE basket = b.id) <> 2`,
		`SELECT FROM shelves s WHERE free < 0 OR free + (SELECT sum(quantity) FROM picks WHERE shelf = s.id) NOT IN (40, 1000000)`,
		`SELECT basket, shelf, quantity FROM items EXCEPT ALL SELECT basket, shelf, quantity FROM picks`,
		`SELECT to_jsonb(p) FROM picks p UNION ALL SELECT to_jsonb(i) FROM items i EXCEPT ALL SELECT body FROM news`,
		`SELECT body FROM news EXCEPT ALL (SELECT to_jsonb(p) FROM picks p UNION ALL SELECT to_jsonb(i) FROM items i)`,
		`SELECT FROM news n JOIN baskets b ON b.id = (body->>'basket')::bigint WHERE n.at <> b.at`,
		// All have had the first shelf, so the ids of one come before all of the next's.
		`SELECT FROM (SELECT min(id) AS low, lag(max(id)) OVER (ORDER BY min(id)) AS before FROM picks GROUP BY basket) p WHERE low < before`,
		`SELECT FROM (SELECT min(id) AS low, lag(max(id)) OVER (ORDER BY min((body->>'id')::bigint) FILTER (WHERE source = 'picks')) AS before
			FROM news GROUP BY body->>'basket') n WHERE low < before`,
	} {
		answer := c.routed.run(sql)
		assert.Equal(c.t, "SELECT 0", answer[len(answer)-1], sql)
	}
}
