package checkouts_test

import (
	"context"
	_ "embed"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	_ "cleave/internal/router" // declares its metrics
	"cleave/internal/testkit/clustertest"
)

var (
	//go:embed testdata/contract.sql
	contractSchema string
	//go:embed testdata/contract.txt
	contractSchedules string
)

const contractReset = `DELETE FROM @line; DELETE FROM @purchase; DELETE FROM @reservation; DELETE FROM @part; DELETE FROM @stamped;
	DELETE FROM @signed; DELETE FROM @bin; DELETE FROM @stock WHERE id > 0; DELETE FROM @customer WHERE id > 0;
	INSERT INTO @customer VALUES (1), (2), (3); INSERT INTO @bin SELECT generate_series(1, 3), 100;
	INSERT INTO @stock (id, n, code) SELECT n, 100, 'c' || n FROM generate_series(1, 3) n;
	DELETE FROM @tally; DELETE FROM @brand; INSERT INTO @brand VALUES (1); INSERT INTO @tally VALUES (1, 100, 1)`

// schedule is a fixed interleaving of clients. The head of testdata/contract.txt has its notation.
type schedule struct {
	name  string
	steps []step
}

type step struct {
	client, sql     string
	waits, mayRetry bool
}

var (
	stepLine  = regexp.MustCompile(`^([A-D])([&?]*): (.*)$`)
	stepValue = regexp.MustCompile(`\{[^}]*\}`)
)

func readSchedules(t *testing.T) (all []schedule) {
	t.Helper()
	const take = "UPDATE @stock SET n = n - {1} WHERE id = {1}"
	text := regexp.MustCompile(`A: HOLD (\w+)`).ReplaceAllString(contractSchedules, `A: BEGIN
A: INSERT INTO @purchase (key, customer) VALUES ({$1}, {1}) RETURNING id
A: SELECT n FROM @stock WHERE id = {1} FOR UPDATE
A: TAKE
A: INSERT INTO @pick VALUES ({id}, {1}, {1})`)
	for line := range strings.SplitSeq(strings.ReplaceAll(text, "TAKE", take), "\n") {
		if name, ok := strings.CutPrefix(line, "= "); ok {
			all = append(all, schedule{name: name})
		} else if m := stepLine.FindStringSubmatch(line); m != nil {
			all[len(all)-1].steps = append(all[len(all)-1].steps, step{m[1], m[3], strings.Contains(m[2], "&"), strings.Contains(m[2], "?")})
		} else {
			require.Regexp(t, `^(#|$)`, line)
		}
	}
	return all
}

// stage is one copy of the contract's tables on a target.
type stage struct {
	*checkout
	dsns []string
}

// actor is a client of a schedule.
type actor struct {
	*session
	id   string
	idle chan struct{} // closed once its last step is answered
}

func (s stage) actor(name, protocol string) *actor {
	dsn, role := s.dsns[0], map[string]string{"D": "clerk0"}[name]
	if name == "C" {
		dsn = s.dsns[len(s.dsns)-1]
	}
	a := &actor{session: connect(dsn, role, protocol), idle: make(chan struct{})}
	close(a.idle)
	return a
}

func (a *actor) perform(sql string) []*statement {
	var flight []*statement
	for text := range strings.SplitSeq(sql, " ;; ") {
		st := &statement{}
		st.sql = stepValue.ReplaceAllStringFunc(text, func(value string) string {
			if value = strings.Trim(value, "{}"); value == "id" {
				value = a.id
			}
			if n, err := strconv.Atoi(value); err == nil {
				st.args = append(st.args, n)
			} else {
				st.args = append(st.args, value)
			}
			return fmt.Sprint("$", len(st.args))
		})
		flight = append(flight, st)
	}
	flight = a.send(flight...)
	if last := flight[len(flight)-1]; strings.HasSuffix(last.sql, "RETURNING id") {
		a.id = last.value()
	}
	return flight
}

// play returns the answers to each step, and lastly the rows of the tables.
func (s stage) play(steps []step, protocol string) [][]*statement {
	actors, answers := map[string]*actor{}, make([][]*statement, len(steps)+1)
	admin := connect(s.dsns[0], "", "literals")
	defer admin.close()
	if st := admin.run(s.own(contractReset)); st.code != "" {
		answers[len(steps)] = []*statement{st}
		return answers
	}
	for i, next := range steps {
		if actors[next.client] == nil {
			actors[next.client] = s.actor(next.client, protocol)
		}
		a, done := actors[next.client], make(chan struct{})
		for next.sql == "cancel" && !isClosed(a.idle, 0) {
			_ = a.conn.CancelRequest(context.Background())
			isClosed(a.idle, time.Second)
		}
		if <-a.idle; next.sql == "cancel" {
			continue
		}
		a.idle = done
		go func() { answers[i] = a.perform(s.own(next.sql)); close(done) }()
		if next.waits {
			isClosed(done, shortWait)
		} else {
			<-done
		}
	}
	for _, a := range actors {
		<-a.idle
		a.close()
	}
	var rows []*statement
	for table := range strings.FieldsSeq("stock bin tally reservation purchase line dose pick part stamped signed") {
		rows = append(rows, admin.run(s.own("SELECT * FROM @"+table+" ORDER BY 1, 2")))
	}
	answers[len(steps)] = rows
	return answers
}

func isClosed(c chan struct{}, within time.Duration) bool {
	select {
	case <-c:
		return true
	case <-time.After(within + time.Millisecond):
		return false
	}
}

// withoutRetried returns the steps for one PostgreSQL, in which a transaction that got a permitted 40001 is rolled back there.
func withoutRetried(t *testing.T, steps []step, answers [][]*statement) []step {
	t.Helper()
	steps = slices.Clone(steps)
	lost := map[string]bool{}
	for i, s := range steps {
		if lost[s.client] = lost[s.client] || s.mayRetry && answers[i][0].code == "40001"; !lost[s.client] {
			continue
		}
		assert.NotEqual(t, "COMMIT", answers[i][0].tag, "after a 40001")
		lost[s.client] = s.sql != "COMMIT"
		steps[i].sql, answers[i] = "ROLLBACK", []*statement{{sql: "ROLLBACK", tag: "ROLLBACK"}}
	}
	return steps
}

// heater returns a function that heats some tables, unless it has just done so.
func (s stage) heater(t *testing.T, cluster *clustertest.Cluster, tables ...string) func() {
	t.Helper()
	var heatedAt time.Time
	return func() {
		if time.Since(heatedAt) > 3*time.Second {
			s.heat(t, cluster, tables)
			heatedAt = time.Now()
		}
	}
}

// heat has crowds update row 0 of each table, until each router defers that of stock.
func (s stage) heat(t *testing.T, cluster *clustertest.Cluster, tables []string) {
	t.Helper()
	for i, dsn := range s.dsns {
		deferred := func() int {
			return cluster.Metric(fmt.Sprint("router-", i+1), s.own(`cleave_hot_deferred_total\{table="public.@stock"\}`))
		}
		before := deferred()
		require.Eventually(t, func() bool {
			var crowd sync.WaitGroup
			for _, table := range slices.Repeat(tables, crowdSize) {
				crowd.Go(func() {
					on := connect(dsn, "", "unnamed")
					defer on.close()
					for _, sql := range []string{"BEGIN", "UPDATE " + table + " SET n = 1 WHERE id = 0", "SELECT pg_sleep(0.01)", "ROLLBACK"} {
						on.run(s.own(sql))
					}
				})
			}
			crowd.Wait()
			return deferred() > before
		}, patience, time.Millisecond)
	}
}

// The schedules are numbered by the points of the contract in docs/hot-rows.md.
func TestAnsweringEarlyKeepsItsContract(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "east", "west"}, Routers: 2})
	plain := newPlain(t, 1, nil)[0]
	execute(t, cluster.DSN(0), rolesSQL)
	copies := []*checkout{{name: "split"}, {name: "whole"}}
	for _, c := range copies {
		execute(t, cluster.DSN(0), c.own(contractSchema))
		execute(t, plain.dsns[0], c.own(contractSchema))
	}
	for to, tables := range map[string]string{"west": "@stock,@reservation,@bin,@tally", "east": "@purchase,@line,@dose,@pick,@part,@stamped,@signed"} {
		cluster.Run("group", "create", to, "--owner", "team", "--tables", copies[0].own(tables))
		cluster.Run("move", to, "--to", to)
		cluster.Run("flip", to)
		cluster.Run("finish", to)
	}
	for i, c := range copies {
		subject, reference := stage{c, cluster.Dev.RouterDSNs()}, stage{c, plain.dsns}
		heat := subject.heater(t, cluster, "@stock")
		for _, protocol := range [][]string{{"literals", "unnamed", "binary"}, {"unnamed"}}[i] {
			for _, sch := range readSchedules(t) {
				heat()
				t.Run(c.name+"/"+protocol+"/"+sch.name, func(t *testing.T) {
					answers := subject.play(sch.steps, protocol)
					shown := transcript(&attempt{statements: slices.Concat(answers...)})
					expected := reference.play(withoutRetried(t, sch.steps, answers), protocol)
					got, want := &attempt{statements: slices.Concat(answers...)}, &attempt{statements: slices.Concat(expected...)}
					if difference := differ(got.answers(), want.answers()); difference != "" {
						t.Errorf("%s\n%s", difference, shown)
					}
				})
			}
		}
	}
}
