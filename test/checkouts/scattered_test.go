package checkouts_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

// This file scatters a generated schema over three stores, and reads it through joins and standbys, also beside writers and DDL.
// There a statement may be refused, but must then have applied nothing.

// The writers keep the sum of these two at zero. They are never in one store.
const accounts = `CREATE TABLE @debit (id int PRIMARY KEY, n int); CREATE TABLE @credit (id int PRIMARY KEY, n int);
	INSERT INTO @debit VALUES (0, 0), (1, 0); INSERT INTO @credit TABLE @debit`

// In a probe, $t is a table or view, $c one of its columns, and $v one of that column's values. $twin has a copy of $t's first rows, in another store.
var probes = []string{
	`SELECT $c FROM $t WHERE $c = $v`,
	`SELECT count(DISTINCT $c), count($c) FROM $t`,
	`SELECT t.* FROM $t t, (SELECT FROM $twin LIMIT 1) u`,
	`SELECT t, u FROM $t t JOIN $twin u USING ($c)`,
	`SELECT t.$c, u.$c FROM $t t JOIN $twin u ON t.$c = u.$c WHERE u.$c = $v`,
	`SELECT t.$c, u.$c FROM $t t JOIN $twin u ON t.$c::text = u.$c::text WHERE t.$c = $v`,
	`SELECT t.$c, u.$c FROM $twin u LEFT JOIN $t t ON t.$c > u.$c AND t.$c <> $v`,
	`SELECT t.$c, u.$c FROM $t t FULL JOIN $twin u ON t.$c = u.$c`,
	`SELECT $c FROM $t WHERE $c NOT IN (SELECT $c FROM $twin WHERE $c <= $v)`,
	`SELECT $c FROM $twin u WHERE EXISTS (SELECT FROM $t WHERE $c IS NOT DISTINCT FROM u.$c)`,
	`SELECT count(*) FROM $t t, $twin u GROUP BY t.$c`,
	`SELECT g.n, u.$c FROM (SELECT $c AS c, count(*) AS n FROM $t GROUP BY 1) g JOIN $twin u ON u.$c = g.c`,
	`SELECT u.$c FROM $twin u WHERE u.$c >= (SELECT $c FROM $t ORDER BY 1 DESC NULLS LAST LIMIT 1)`,
	`SELECT count(*) FROM (SELECT $c FROM $t UNION SELECT $c FROM $twin) s`,
	`SELECT upper(t.$c::text), pg_typeof(t.$c)::text, to_jsonb(t.$c) FROM $t t, $twin u WHERE u.$c::text = t.$c::text`,
	`SELECT count(*), (SELECT sum(n) FROM @debit) + (SELECT sum(n) FROM @credit) FROM $t`,
	`SELECT t.$c, d.n + c.n FROM $t t, @debit d, @credit c WHERE t.$c = $v AND d.id = {1} AND c.id = d.id`,
	`SELECT t.$c FROM $t t JOIN $twin u USING ($c) FOR UPDATE OF t`,
	`INSERT INTO $twin SELECT * FROM $t`,
	`UPDATE $twin u SET $c = t.$c FROM $t t WHERE t.$c::text = u.$c::text RETURNING u.$c`,
	`UPDATE $t t SET $c = u.$c FROM $twin u WHERE t.$c::text = u.$c::text RETURNING t.$c`,
	`DELETE FROM $t WHERE $c IN (SELECT $c FROM $twin WHERE $c = $v)`,
	`INSERT INTO $t SELECT * FROM $twin WHERE $c = $v ON CONFLICT DO NOTHING`,
}

// Each migration changes no answer, and then is taken back.
var migrations = [][]string{
	{"CREATE INDEX @passing ON $t ((1))", "DROP INDEX @passing"},
	{"ALTER TABLE $t ADD CONSTRAINT passing CHECK (true)", "ALTER TABLE $t DROP CONSTRAINT passing"},
	{"CREATE TRIGGER passing BEFORE UPDATE ON $t FOR EACH ROW WHEN (false) EXECUTE FUNCTION suppress_redundant_updates_trigger()", "DROP TRIGGER passing ON $t"},
	{"ALTER TABLE @credit ADD passing int DEFAULT 1", "ALTER TABLE @credit DROP passing"},
}

// scattered is a design in a cluster, and in one PostgreSQL.
type scattered struct {
	design
	t       *testing.T
	random  *rand.Rand
	cluster *clustertest.Cluster
	plain   string
	twins   []string
	counts  map[string]int // of transactions: those that were answered, and the others by why not
}

func (s *scattered) must(on *session, sql string) *statement {
	st := on.run(s.own(sql))
	for st.retryable() {
		st = on.run(st.sql)
	}
	require.Empty(s.t, st.code, "%s: %s", st.sql, st.detail)
	return st
}

// build makes the schema, and gives each table and view a twin, and each column some probes.
func (s *scattered) build(probesEach int) (asked []string) {
	both := func(scripts ...string) {
		s.execute(s.t, s.plain, scripts...)
		s.execute(s.t, s.cluster.DSN(0), scripts...)
	}
	both(slices.Concat(s.quirk.schema, []string{accounts}, s.reset)...)
	admin := connect(s.plain, "", "literals")
	defer admin.close()
	for _, table := range s.relations() {
		twin := table + "_twin"
		both("CREATE TABLE " + twin + " AS TABLE " + table + " WITH NO DATA")
		s.twins, s.reset = append(s.twins, twin), append(s.reset, "DELETE FROM "+twin+"; INSERT INTO "+twin+" TABLE "+table)
		for _, column := range s.must(admin, "SELECT quote_ident(attname) FROM pg_attribute WHERE attnum > 0 AND attrelid = '"+twin+"'::regclass ORDER BY attnum").rows {
			values := []string{"NULL"}
			for _, row := range s.must(admin, fmt.Sprintf(`SELECT %s FROM %s WHERE %[1]s::text COLLATE "C" !~ '[{}'']' ORDER BY %[1]s::text COLLATE "C"`, column[0], table)).rows {
				if !generated.MatchString(row[0]) {
					values = append(values, "{"+row[0]+"}", "'"+row[0]+"'")
				}
			}
			for range probesEach {
				asked = append(asked, strings.NewReplacer("$twin", twin, "$t", table, "$c", column[0], "$v", oneOf(s.random, values...)).Replace(oneOf(s.random, probes...)))
			}
		}
	}
	both(grants(append(s.relations(), append(s.twins, "@debit", "@credit")...)))
	return asked
}

// scatter moves the twins west, and some of the others east. Those whose move is blocked stay.
func (s *scattered) scatter() {
	move := func(group, to string, tables ...string) {
		group = s.own(group)
		if out, err := s.cluster.Try("group", "create", group, "--owner", "team", "--tables", s.own(strings.Join(tables, ","))); err != nil {
			require.NotEqual(s.t, "west", to, "%s%v", out, err)
			s.t.Logf("%v make no group: %s%v", tables, out, err)
			return
		}
		if out, err := s.cluster.Try("move", group, "--to", to); err != nil {
			require.Contains(s.t, out+err.Error(), "block")
			require.NotEqual(s.t, "west", to, "%s%v", out, err)
			s.t.Logf("%v stay: %s%v", tables, out, err)
			return
		}
		if s.cluster.Run("flip", group, "--carry-feeds"); s.random.IntN(2) == 0 {
			s.cluster.Run("finish", group)
		} else {
			s.t.Cleanup(func() { s.cluster.Run("finish", group) })
		}
		s.t.Logf("%v are in store %s", tables, to)
	}
	move("@twins", "west", append(s.twins, "@credit")...)
	tables := s.tables()[1:]
	if s.random.IntN(3) > 0 {
		tables = slices.DeleteFunc(tables, func(string) bool { return s.random.IntN(2) == 0 })
	}
	move("@some", "east", append(tables, "@debit")...)
}

// compare plays each transaction in the cluster, and then in one PostgreSQL, where any statement that the cluster has refused fails too.
func (s *scattered) compare(how, setting string, refusals ...string) {
	var admins []*session
	clients := map[string][]*actor{}
	for _, dsn := range []string{s.cluster.DSN(0), s.plain} {
		admins = append(admins, connect(dsn, "", "literals"))
		defer admins[len(admins)-1].close()
		for _, protocol := range protocols {
			client := &actor{session: connect(clustertest.Without(s.off, dsn), "clerk0", protocol)}
			defer client.close()
			for _, sql := range append(clerksSettings, setting) {
				s.must(client.session, sql)
			}
			clients[protocol] = append(clients[protocol], client)
		}
	}
	dirty := true
	for _, next := range s.transactions {
		var got, want attempt
		for i := 0; dirty && i < len(s.reset); i++ {
			s.must(admins[0], s.reset[i])
			s.must(admins[1], s.reset[i])
		}
		dirty = slices.ContainsFunc(next.statements, func(sql string) bool { return !strings.HasPrefix(sql, "SELECT") })
		outcome := "answered"
		for _, sql := range next.statements {
			ours, theirs := clients[next.protocol][0].perform(s.own(sql))[0], clients[next.protocol][1]
			if !slices.Contains(refusals, ours.code) {
				got.statements, want.statements = append(got.statements, ours), append(want.statements, theirs.perform(s.own(sql))...)
				continue
			}
			s.t.Logf("%s, %s is refused: %s %s", how, ours.sql, ours.code, ours.detail)
			if outcome = ours.code; sql == "COMMIT" {
				theirs.run("ROLLBACK")
			} else {
				theirs.run("SELECT 1 / 0")
			}
		}
		for _, table := range append(s.relations(), s.twins...) {
			if dirty {
				got.statements, want.statements = append(got.statements, s.must(admins[0], rowsOf(table))), append(want.statements, s.must(admins[1], rowsOf(table)))
			}
		}
		for _, st := range slices.Concat(got.statements, want.statements) {
			slices.SortStableFunc(st.rows, func(a, b []string) int {
				return strings.Compare(generated.ReplaceAllString(fmt.Sprint(a), "")+fmt.Sprint(a), generated.ReplaceAllString(fmt.Sprint(b), "")+fmt.Sprint(b))
			})
		}
		if difference := differ(got.answers(), want.answers()); difference != "" {
			s.t.Errorf("%s, %s: %s\n%s", how, next.protocol, difference, transcript(&got))
		}
		s.counts[outcome]++
	}
}

// disturb commits across stores, and migrates, until stop is called.
func (s *scattered) disturb() (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var others sync.WaitGroup
	repeat := func(pause time.Duration, script func() []string) {
		others.Go(func() {
			on := connect(s.cluster.DSN(1), "", "literals")
			defer on.close()
			for ok := true; ok; ok = ctx.Err() == nil {
				for _, sql := range script() {
					st := on.run(s.own(sql))
					for st.retryable() {
						s.t.Logf("%s runs again: %s %s", st.sql, st.code, st.detail)
						st = on.run(st.sql)
					}
					if !assert.Empty(s.t, st.code, "%s: %s", st.sql, st.detail) {
						return
					}
					time.Sleep(pause)
				}
			}
		})
	}
	for id := range 2 {
		repeat(10*time.Millisecond, func() []string {
			return []string{fmt.Sprintf("UPDATE @debit SET n = n - 1 WHERE id = %d; UPDATE @credit SET n = n + 1 WHERE id = %[1]d", id)}
		})
	}
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	repeat(200*time.Millisecond, func() []string {
		table, steps := oneOf(random, s.tables()...), oneOf(random, migrations...)
		return []string{strings.ReplaceAll(steps[0], "$t", table), strings.ReplaceAll(steps[1], "$t", table)}
	})
	return func() {
		cancel()
		others.Wait()
	}
}

func (s *scattered) try() {
	s.t.Cleanup(func() { // after the moves are finished
		for _, dsn := range []string{s.plain, s.cluster.DSN(0)} {
			admin := connect(dsn, "", "literals")
			s.must(admin, "DROP PUBLICATION IF EXISTS @feed; DROP SCHEMA @code CASCADE")
			admin.close()
		}
	})
	asked := s.build(2)
	s.scatter()
	for i := range s.transactions { // a block reads what it has written
		if next := &s.transactions[i]; next.statements[0] == "BEGIN" {
			next.statements[0] = oneOf(s.random, "BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ")
			next.statements = slices.Insert(next.statements, len(next.statements)-1, oneOf(s.random, asked...), oneOf(s.random, asked...))
		}
	}
	for _, probe := range asked {
		s.transactions = append(s.transactions, transaction{oneOf(s.random, protocols...), []string{probe}})
	}
	s.random.Shuffle(len(s.transactions), func(i, j int) { s.transactions[i], s.transactions[j] = s.transactions[j], s.transactions[i] })
	quiet, disturbed := s.transactions[:len(s.transactions)/2], s.transactions[len(s.transactions)/2:]
	s.transactions = quiet
	s.compare("alone", "SET cleave.standby = on", "0A000")
	defer s.disturb()()
	s.transactions = disturbed
	stage{s.checkout, []string{s.cluster.DSN(0)}}.heat(s.t, s.cluster, []string{"@stock", "@bin"})
	s.compare("beside others", "SET cleave.standby = "+oneOf(s.random, "on", "off"), "0A000", "40001")
}

func TestScatteredSchemasGetOnePostgreSQLsAnswers(t *testing.T) {
	all := seedings()
	tryScattered(t, all[:(len(all)+1)/2])
}

// TestMoreScatteredSchemas has the other half of the seeds, so that neither test is long.
func TestMoreScatteredSchemas(t *testing.T) {
	all := seedings()
	if len(all) < 2 {
		t.Skip("there is only one seed")
	}
	tryScattered(t, all[(len(all)+1)/2:])
}

func tryScattered(t *testing.T, part []seeding) {
	t.Parallel()
	quirks := readQuirks(t)
	cluster := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "east", "west"}, Nodes: 3, Routers: 2, Settings: map[string]string{"wal_level": "logical"}})
	execute(t, cluster.DSN(0), rolesSQL)
	plain, counts := newPlain(t, 1, nil)[0].dsns[0], map[string]int{}
	for _, s := range part {
		random := rand.New(rand.NewPCG(s.seed, 1))
		d := newDesign(s.name, random, 4, mix(random, quirks)...)
		d.off = s.off
		t.Run(d.quirk.name, func(t *testing.T) {
			t.Logf("shortcuts off: [%s]", d.off)
			(&scattered{design: d, t: t, random: random, cluster: cluster, plain: plain, counts: counts}).try()
		})
	}
	t.Log("transactions:", counts)
	assert.Greater(t, counts["answered"], 4*(counts["0A000"]+counts["40001"]), "too much was refused")
	assert.Positive(t, cluster.Metric("router-1", "cleave_standby_reads_total"))
}
