package checkouts_test

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/config"
	"cleave/internal/base/shortcut"
	"cleave/internal/testkit/clustertest"
)

// This file generates schemas. One client uses each, so no answer has an excuse to differ from one PostgreSQL's, not even by a 40001.

//go:embed testdata/quirks.txt
var quirksText string

// quirk is something that a schema may have. The head of testdata/quirks.txt has its notation.
type quirk struct {
	name                 string
	schema, reset, deeds []string
}

const (
	plainTables = `CREATE SCHEMA @code; GRANT USAGE ON SCHEMA @code TO PUBLIC;
		CREATE TABLE @stock (id int PRIMARY KEY, n int); CREATE TABLE @bin (id int PRIMARY KEY, n int NOT NULL DEFAULT 100);
		CREATE TABLE @doc (id int PRIMARY KEY, n int DEFAULT 0); CREATE TABLE @item (doc int, no int, PRIMARY KEY (doc, no));
		INSERT INTO @stock VALUES (0, 0), (1, 100); INSERT INTO @bin VALUES (0)`
	plainRows = `DELETE FROM @item; DELETE FROM @doc; DELETE FROM @bin; UPDATE @stock SET n = 100;
		INSERT INTO @bin (id) SELECT generate_series(0, 2); INSERT INTO @doc (id) SELECT 1`
)

func readQuirks(t *testing.T) (all []quirk) {
	t.Helper()
	for line := range strings.SplitSeq(quirksText, "\n") {
		switch sign, text, _ := strings.Cut(line, " "); sign {
		case "=":
			all = append(all, quirk{name: text})
		case "+", "0", "?":
			q := &all[len(all)-1]
			list := map[string]*[]string{"+": &q.schema, "0": &q.reset, "?": &q.deeds}[sign]
			*list = append(*list, text)
		default:
			require.Regexp(t, `^(#|$)`, line)
		}
	}
	return all
}

// design is a schema with some quirks, and the transactions to play on it.
type design struct {
	*checkout
	quirk
	split        bool
	transactions []transaction
}

type transaction struct {
	protocol   string
	statements []string
}

var (
	protocols      = []string{"literals", "unnamed", "prepared", "binary"}
	clerksSettings = []string{"SET search_path = public, @code", "SET timezone = 'America/New_York'"}
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// mix returns the first quirk, which is none, and three others.
func mix(random *rand.Rand, quirks []quirk) []quirk {
	chosen := []quirk{quirks[0]}
	for _, i := range random.Perm(len(quirks) - 1)[:3] {
		chosen = append(chosen, quirks[1+i])
	}
	return chosen
}

func newDesign(name string, random *rand.Rand, mixes int, quirks ...quirk) design {
	d := design{checkout: &checkout{name: name}, quirk: quirk{name: name, schema: []string{plainTables}, reset: []string{plainRows}}}
	for _, q := range quirks {
		d.quirk = quirk{d.quirk.name + ", " + q.name, append(d.quirk.schema, q.schema...), append(d.reset, q.reset...), append(d.deeds, q.deeds...)}
	}
	add := func(deeds ...string) {
		text := strings.ReplaceAll(strings.Join(deeds, " ;; "), "TAKE", "UPDATE @stock SET n = n - 1 WHERE id = {1}")
		d.transactions = append(d.transactions, transaction{oneOf(random, protocols...), strings.Split(text, " ;; ")})
	}
	for _, deed := range d.deeds {
		if !strings.Contains(deed, "TAKE") {
			add(deed)
			deed = "TAKE ;; " + deed
		}
		add("BEGIN", deed, "COMMIT")
	}
	for range mixes {
		deeds := []string{"TAKE", oneOf(random, d.deeds...), oneOf(random, d.deeds...)}
		random.Shuffle(len(deeds), func(i, j int) { deeds[i], deeds[j] = deeds[j], deeds[i] })
		add("BEGIN", strings.Join(deeds, " ;; "), oneOf(random, "COMMIT", "COMMIT", "ROLLBACK"))
	}
	return d
}

func (d design) hasFeed() bool { return strings.Contains(d.quirk.name, "publication") }

var (
	tableName    = regexp.MustCompile(`CREATE TABLE (@\w+) \(`)
	relationName = regexp.MustCompile(`(?:TABLE|VIEW) (@\w+) \(`)
)

func (d design) tables() []string    { return d.named(tableName) }
func (d design) relations() []string { return d.named(relationName) }

func grants(relations []string) string {
	return "GRANT ALL ON " + strings.Join(relations, ", ") + " TO clerks; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO clerks"
}

func rowsOf(table string) string {
	return "SELECT replace(t::text, '1999-', '1999 ') FROM " + table + ` t ORDER BY t::text COLLATE "C"`
}

func (d design) named(by *regexp.Regexp) (names []string) {
	for _, m := range by.FindAllStringSubmatch(strings.Join(d.quirk.schema, ";"), -1) {
		names = append(names, d.own(m[1]))
	}
	return names
}

func (d design) execute(t *testing.T, dsn string, scripts ...string) {
	t.Helper()
	for _, script := range scripts {
		execute(t, dsn, d.own(script))
	}
}

// play returns each transaction's answers, and then the rows and the events that it has left. Store is the server that has the feed.
func (d design) play(t *testing.T, dsn, store string, beforeEach func()) (played []*attempt) {
	t.Helper()
	admin, reader, clients := connect(dsn, "", "literals"), connect(store, "", "literals"), map[string]*session{}
	defer admin.close()
	defer reader.close()
	must := func(on *session, sql string) *statement {
		st := on.run(d.own(sql))
		require.Empty(t, st.code, "%s: %s", st.sql, st.detail)
		return st
	}
	events := func() []*statement {
		if !d.hasFeed() {
			return nil
		}
		return []*statement{must(reader, `SELECT string_agg(chr(get_byte(data, 0)) || get_byte(data, 7), ' ') FILTER (WHERE chr(get_byte(data, 0)) IN ('I', 'U', 'D'))
			FROM pg_logical_slot_get_binary_changes('reader' || pg_backend_pid(), NULL, NULL, 'proto_version', '1', 'publication_names', '@feed')`)}
	}
	if d.hasFeed() {
		must(reader, `SELECT pg_create_logical_replication_slot('reader' || pg_backend_pid(), 'pgoutput', true)`)
	}
	for _, next := range d.transactions {
		for _, sql := range d.reset {
			must(admin, sql)
		}
		events()
		beforeEach()
		if clients[next.protocol] == nil {
			clients[next.protocol] = connect(dsn, "clerk0", next.protocol)
			defer clients[next.protocol].close()
			must(clients[next.protocol], "SET search_path = public, @code")
			must(clients[next.protocol], "SET timezone = 'America/New_York'")
		}
		a, client := &attempt{}, &actor{session: clients[next.protocol]}
		for _, sql := range next.statements {
			a.statements = append(a.statements, client.perform(d.own(sql))...)
		}
		for _, table := range d.relations() {
			a.statements = append(a.statements, must(admin, rowsOf(table)))
		}
		a.statements, played = append(a.statements, events()...), append(played, a)
	}
	return played
}

func (d design) try(t *testing.T, cluster *clustertest.Cluster, plain string) {
	t.Helper()
	router, deferred := stage{d.checkout, []string{cluster.DSN(0)}}, func() int {
		return cluster.Metric("router-1", d.own(`cleave_hot_deferred_total\{table="public.@stock"\}`))
	}
	for _, dsn := range []string{plain, cluster.DSN(0)} {
		d.execute(t, dsn, append(d.quirk.schema, grants(d.relations()))...)
		defer d.execute(t, dsn, "DROP SCHEMA @code CASCADE", "DROP PUBLICATION IF EXISTS @feed") // an operator would keep all later triggers out of batches
	}
	if d.split {
		cluster.Run("group", "create", d.checkout.name, "--owner", "team", "--tables", strings.Join(d.tables()[1:], ","))
		cluster.Run("move", d.checkout.name, "--to", "east")
		cluster.Run("flip", d.checkout.name)
		cluster.Run("finish", d.checkout.name)
	}
	want := d.play(t, plain, plain, func() {})
	compare := func(how string, off shortcut.Set, beforeEach func()) {
		for i, got := range d.play(t, clustertest.Without(off, cluster.DSN(0)), cluster.StoreDSN("shared"), beforeEach) {
			if difference := differ(got.answers(), want[i].answers()); difference != "" {
				t.Errorf("%s, %s, shortcuts off: [%s]: %s\n%s", how, d.transactions[i].protocol, off, difference, transcript(got))
			}
		}
	}
	compare("unbatched", d.off, func() {})
	assert.Zero(t, deferred(), "with no crowd")
	heat, byCrowds := router.heater(t, cluster, "@stock", "@bin"), 0
	compare("batched", d.off&^shortcut.Deferral, func() {
		before := deferred()
		heat()
		byCrowds += deferred() - before
	})
	assert.Greater(t, deferred(), byCrowds, "no transaction was deferred")
}

func TestSchemasGetOnePostgreSQLsAnswers(t *testing.T) {
	t.Parallel()
	quirks := readQuirks(t)
	var designs []design
	for i, q := range quirks {
		designs = append(designs, newDesign(fmt.Sprint("only", i), rand.New(rand.NewPCG(*firstSeed, uint64(i))), 1, q))
	}
	tryDesigns(t, designs)
}

func TestMixedSchemasGetOnePostgreSQLsAnswers(t *testing.T) {
	t.Parallel()
	quirks := readQuirks(t)
	var designs []design
	for _, s := range seedings() {
		random := rand.New(rand.NewPCG(s.seed, 0))
		d := newDesign(s.name, random, 15, mix(random, quirks)...)
		d.split, d.off = s.seed%2 == 0 && !d.hasFeed(), s.off
		designs = append(designs, d)
	}
	random := rand.New(rand.NewPCG(*firstSeed, 0))
	published := quirks[slices.IndexFunc(quirks, func(q quirk) bool { return q.name == "publication" })]
	tryDesigns(t, append(designs, newDesign("merged", random, 15, quirks[0], published)))
}

func tryDesigns(t *testing.T, designs []design) {
	cluster := clustertest.Start(t, clustertest.Options{
		Stores: []string{"shared", "east"}, Routers: 1, Settings: map[string]string{"wal_level": "logical"},
		Edit: func(c *config.Cluster) { c.HotRows.MergeInFeeds = []string{"merged*"} },
	})
	execute(t, cluster.DSN(0), rolesSQL)
	plain := newPlain(t, 1, nil)[0].dsns[0]
	for _, d := range designs {
		t.Run(d.quirk.name, func(t *testing.T) { d.try(t, cluster, plain) })
	}
}
