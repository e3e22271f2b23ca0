package differential_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cleave/internal/base/shortcut"
)

var actions = []string{"NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"}

// keyedSchema has foreign keys of every kind between any two tables, so they form chains, diamonds and cycles.
func (g *generator) keyedSchema() string {
	var script strings.Builder
	for i := range tableCount {
		name := fmt.Sprint("t", i)
		fmt.Fprintf(&script, "CREATE TABLE %s (id %s PRIMARY KEY, a %s DEFAULT 1, s text, b int%s, UNIQUE (id, a))", name,
			g.pick("int", "bigint"), g.pick("int", "bigint"), g.pick("", " DEFAULT 1"))
		g.endTable(&script, name)
		fmt.Fprintf(&script, "; %s;\n", topUp(name))
	}
	for i, child := range g.relations {
		for n := range 1 + g.IntN(2) {
			fmt.Fprintf(&script, "ALTER TABLE %s ADD CONSTRAINT k%d_%d %s;\n", child, i, n, g.foreignKey())
		}
	}
	return script.String()
}

func (g *generator) foreignKey() string {
	parent, onDelete := g.pick(g.relations...), g.pick(actions...)
	key := fmt.Sprintf("(%s) REFERENCES %s", g.pick("a", "a", "b", "b", "id"), parent)
	if g.IntN(3) == 0 {
		key = "(b, a) REFERENCES " + parent + " (id, a)" + g.pick("", "", " MATCH FULL")
		if strings.HasPrefix(onDelete, "SET") {
			onDelete += g.pick("", " (b)")
		}
	}
	return fmt.Sprintf("FOREIGN KEY %s ON DELETE %s ON UPDATE %s%s", key, onDelete, g.pick(actions...),
		g.pick("", "", " DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED"))
}

func topUp(table string) string {
	return "INSERT INTO " + table + " SELECT i, NULL, 'p', NULL FROM generate_series(0, 7) i ON CONFLICT DO NOTHING"
}

// keyedWrite returns a statement that may add, move or orphan children.
func (g *generator) keyedWrite() statement {
	table := g.pick(g.relations...)
	value := func() string { return g.pick("NULL", "1", g.constant(), g.constant(), g.constant()) }
	row := func() string { return fmt.Sprintf("(%s, %s, 'q', %s)", g.constant(), value(), value()) }
	one := func() string { return " WHERE id = " + g.constant() }
	some := func() string { return g.pick(one(), one(), " WHERE id > -99 AND id % 4 = "+g.pick("0", "1", "2", "3")) }
	switch g.IntN(12) {
	case 0:
		return inIDOrder(g.write(table))
	case 1:
		return bound("INSERT INTO " + table + " VALUES " + row() + ", " + row() + " ON CONFLICT DO NOTHING")
	case 2:
		return bound("INSERT INTO " + table + " VALUES " + row() + " ON CONFLICT (id) DO UPDATE SET a = excluded.a, b = excluded.b")
	case 3, 4:
		return bound("DELETE FROM " + table + some() + g.pick("", " RETURNING *"))
	case 5:
		return bound("UPDATE " + table + " SET id = " + g.pick("8", "9", g.constant()) + one())
	case 6:
		return bound("UPDATE " + table + " SET (a, b) = (SELECT a, id FROM " + g.pick(g.relations...) + one() + ")" + one())
	case 7:
		return bound("UPDATE " + table + " SET a = " + value() + ", b = " + value() + some())
	}
	return bound("UPDATE " + table + " SET " + g.pick("a", "b") + " = " + value() + some())
}

// byIndex makes a write that has a condition on id take its rows in that order. Where keys meet, PostgreSQL's own answer
// depends on the order of the rows, and two servers do not keep them alike on disk.
const byIndex = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off"

func inIDOrder(s statement) statement {
	if strings.HasPrefix(s.sql, "UPDATE") || strings.HasPrefix(s.sql, "DELETE") {
		sql, returns := strings.CutSuffix(s.sql, " RETURNING w.*")
		if s.sql = sql + " AND w.id > -99"; returns {
			s.sql += " RETURNING w.*"
		}
	}
	return s
}

// keySeeds adds, unless seeds are chosen, those whose keys meet on the same rows in ways that few others show.
func keySeeds() (list []uint64) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		list = append(list, seed)
	}
	chosen := false
	flag.Visit(func(f *flag.Flag) { chosen = chosen || f.Name == "seed" || f.Name == "seeds" })
	if !chosen {
		list = append(list, 10, 11, 12, 16, 29)
	}
	return list
}

func TestRandomForeignKeys(t *testing.T) {
	t.Parallel()
	for _, seed := range keySeeds() {
		runSeed(t, seed, func(t *testing.T, off shortcut.Set) {
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 1))}
			schema := g.keyedSchema()
			t.Log(schema)
			p := newPairWithout(t, off, schema)
			p.must(byIndex)
			var tally tally
			p.betweenFlips(g, seed, func() { p.keyedTransaction(g, &tally) })
			t.Logf("%+v", tally)
			require.Less(t, tally.refused, tally.statements/10, "too many statements are refused")
			require.Positive(t, tally.failed, "no key was ever violated")
			require.Less(t, tally.failed, tally.statements*2/3, "too many statements fail on both sides")
		})
	}
}

func (p *pair) keyedTransaction(g *generator, tally *tally) {
	var story []string
	run := func(s statement) bool {
		story = append(story, fmt.Sprint(s.sql, "; ", s.params))
		got, gotErr := p.ask(p.routed, s)
		want, wantErr := p.expect(s, gotErr, tally)
		require.Equal(p.t, want, got, "plain: %v\nrouted: %v\n%s", wantErr, gotErr, strings.Join(story, "\n"))
		return want.Error == ""
	}
	say := func(sql string) bool { return run(statement{sql: sql}) }
	var tables []string
	for _, table := range g.relations {
		tables = append(tables, fmt.Sprintf("SELECT '%s', * FROM %[1]s", table))
	}
	everything := strings.Join(tables, " UNION ALL ")

	say(topUp(g.pick(g.relations...)))
	begin := g.pick(modes...)
	say(begin)
	for range 1 + g.IntN(5) {
		saved := begin != "" && g.IntN(3) > 0 && say("SAVEPOINT s")
		s := g.keyedWrite()
		if begin != "" && g.IntN(8) == 0 {
			s = statement{sql: "SET CONSTRAINTS ALL " + g.pick("DEFERRED", "DEFERRED", "IMMEDIATE")}
		}
		ok := run(s)
		if tally.statements++; !ok {
			tally.failed++
		}
		if saved && (!ok || g.IntN(6) == 0) {
			say("ROLLBACK TO s")
		} else if !ok && begin != "" {
			break
		}
		say(everything)
	}
	say(g.pick("COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
	say(everything)
}
