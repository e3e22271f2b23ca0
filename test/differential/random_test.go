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

var (
	firstSeed    = flag.Uint64("seed", 1, "the first seed")
	seeds        = flag.Uint64("seeds", 3, "how many seeds to run")
	transactions = flag.Int("transactions", 60, "how many transactions to run under each placement")
)

// Each seed has a schema of its own, with its tables in three groups. Between rounds of statements a group flips.
func TestRandomStatements(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		runSeed(t, seed, func(t *testing.T, off shortcut.Set) {
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
			p := newPairWithout(t, off, g.schema())
			if seed%2 == 0 {
				p.must(g.roles())
			}
			var tally tally
			p.betweenFlips(g, seed, func() { p.transaction(g, &tally) })
			t.Logf("%+v", tally)
			require.Greater(t, tally.withRows, tally.statements/4, "too few statements have rows to compare")
			require.Less(t, tally.failed, tally.statements/10, "too many statements fail on both sides")
		})
	}
}

func TestRandomStatementsOverEmptyTablesInBusyStores(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*firstSeed, 1))}
	p := newSeededPair(t, *firstSeed, g.schema())
	p.keepStoresBusy()
	p.betweenFlips(g, *firstSeed, func() {
		table, s := g.pick(g.relations[:tableCount]...), g.read()
		if g.IntN(2) == 0 {
			s.sql = fmt.Sprintf("SELECT *, (SELECT count(*) FROM %s WHERE %s) FROM (%s) q", g.pick(g.relations...), g.pick("1 = 0", "id < 0", "true"), s.sql)
		}
		p.same("DELETE FROM " + table)
		for range 3 { // the first run learns that the stores are busy
			p.compare(t, s)
		}
		p.same(g.fill(table))
	})
}

func TestRandomStatementsThatNameOneQueryTwice(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*firstSeed, 2))}
	p := newSeededPair(t, *firstSeed, g.schema())
	p.betweenFlips(g, *firstSeed, func() {
		w, x, y := []string{"w"}, []string{"x"}, []string{"y"}
		p.compare(t, bound(fmt.Sprintf("WITH twice AS (%s) SELECT w.*, x.id, y.id FROM %s w JOIN twice x ON %s JOIN twice y ON %s",
			g.simple(0, nil), g.pick(g.relations...), g.match(w, x), g.match(w, y))))
	})
}

// betweenFlips spreads the tables over the stores, and then alternates rounds of transactions with flips.
func (p *pair) betweenFlips(g *generator, seed uint64, transaction func()) {
	tables := g.relations[:tableCount]
	var groups []string
	for i, first := range []int{1, 3, 5} {
		groups = append(groups, fmt.Sprint("g", i))
		p.move(groups[i], strings.Join(tables[first:min(first+2, tableCount)], ","), stores[1+(i+int(seed))%2])
	}
	reversed := map[string]bool{}
	for range 4 {
		for range *transactions {
			transaction()
		}
		group := g.pick(groups...)
		p.cluster.Run(map[bool]string{false: "reverse", true: "flip"}[reversed[group]], group)
		reversed[group] = !reversed[group]
	}
}

type tally struct{ statements, withRows, failed, refused, otherViolation int }

func (p *pair) transaction(g *generator, tally *tally) {
	begin := g.pick(modes...)
	p.same(begin)
	for range 1 + g.IntN(4) {
		table := g.pick(g.relations[:tableCount]...)
		s, writes := g.read(), g.IntN(4) == 0
		if writes {
			s = g.write(table)
		}
		want, same := p.compare(p.t, s)
		require.True(p.t, same, "after %q", begin)
		tally.statements++
		tally.withRows += min(1, len(want.Rows))
		if want.Error != "" {
			tally.failed++
			break
		}
		if writes {
			p.same("TABLE " + table)
			if g.IntN(2) == 0 {
				p.same("DELETE FROM "+table, g.fill(table))
			}
		}
	}
	p.same(g.pick("COMMIT", "ROLLBACK"))
}
