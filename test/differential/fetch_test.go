package differential_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// What one PostgreSQL answers from indexes fetches about as many rows as it reads.
func TestFetchesWhatPostgreSQLReads(t *testing.T) {
	p := newPair(t, read(t, "large.sql"))
	p.move("sales", "sale,sale_channel,line", "east")
	p.move("bills", "bill,refund", "west")
	const slack = 200
	t.Run("chosen", func(t *testing.T) {
		for _, sql := range lines(t, "indexed.sql") {
			p.fetchesLittle(t, statement{sql: sql}, slack)
		}
	})
	t.Run("generated", func(t *testing.T) {
		g := &generator{Rand: rand.New(rand.NewPCG(*firstSeed, 0))}
		for range *transactions {
			p.fetchesLittle(t, g.lookup(), slack)
		}
	})
	t.Run("values that the plan was not made for", func(t *testing.T) {
		const sql = `SELECT * FROM bill b JOIN sale s ON s.id = b.sale WHERE b.state = $1 AND s.at BETWEEN 1 AND $2`
		const givesUpAt = 5000
		for _, params := range [][]string{{"open", "600000"}, {"paid", "100"}, {"open", "600000"}} {
			p.fetchesLittle(t, statement{sql: sql, params: params}, 3*givesUpAt)
		}
	})
}

// fetchesLittle runs a statement in each kind of transaction, after writes to its tables.
func (p *pair) fetchesLittle(t *testing.T, s statement, slack float64) {
	fetched := func() float64 { return float64(p.cluster.Metric("router-1", "cleave_join_fetched_rows_total")) }
	for _, begin := range modes {
		if begin == "" && !strings.HasPrefix(s.sql, "SELECT") {
			continue
		}
		p.same(begin)
		if begin != "" {
			p.same(`UPDATE sale SET note = 'new' WHERE id = 7`, `INSERT INTO bill VALUES (9, 9, 10, 'open', 1)`)
		}
		before := fetched()
		want, _ := p.compare(t, s)
		require.Empty(t, want.Error, s.sql)
		got := fetched() - before
		p.same("ROLLBACK")
		assert.LessOrEqual(t, got, 5*p.rowsRead(t, s)+slack, "rows fetched after %q by %s %q", begin, s.sql, s.params)
	}
}

type planNode struct {
	Relation string  `json:"Relation Name"`
	Rows     float64 `json:"Actual Rows"`
	Removed  float64 `json:"Rows Removed by Filter"`
	Loops    float64 `json:"Actual Loops"`
	Plans    []planNode
}

func (n planNode) read() (rows float64) {
	for _, child := range n.Plans {
		rows += child.read()
	}
	if n.Relation != "" {
		rows += (n.Rows + n.Removed) * n.Loops
	}
	return rows
}

// rowsRead returns how many rows of tables the plain server reads for a statement.
func (p *pair) rowsRead(t *testing.T, s statement) float64 {
	var params [][]byte
	for _, param := range s.params {
		params = append(params, []byte(param))
	}
	require.NoError(t, p.plain.Exec(t.Context(), "BEGIN").Close())
	result := p.plain.ExecParams(t.Context(), "EXPLAIN (ANALYZE, FORMAT JSON) "+s.sql, params, nil, nil, nil).Read()
	require.NoError(t, result.Err)
	require.NoError(t, p.plain.Exec(t.Context(), "ROLLBACK").Close())
	var explained []struct{ Plan planNode }
	require.NoError(t, json.Unmarshal(result.Rows[0][0], &explained))
	return explained[0].Plan.read()
}

// relations are the pairs of columns of large.sql that an ORM would join by.
var relations = [][2]string{
	{"sale.buyer", "buyer.id"}, {"line.sale", "sale.id"}, {"bill.sale", "sale.id"}, {"bill.buyer", "buyer.id"},
	{"refund.bill", "bill.id"}, {"line.sale", "bill.sale"},
}

// lookup returns a statement such as ORMs write: joins from any table, with a filter by key on any other.
func (g *generator) lookup() statement {
	tables := []string{g.pick("sale", "bill", "line", "refund", "buyer")}
	from := tables[0]
	for size := 2 + g.IntN(3); len(tables) < size; {
		pair, side := relations[g.IntN(len(relations))], g.IntN(2)
		has, _, _ := strings.Cut(pair[side], ".")
		if next, _, _ := strings.Cut(pair[1-side], "."); slices.Contains(tables, has) && !slices.Contains(tables, next) {
			tables = append(tables, next)
			from += fmt.Sprintf(" %s JOIN %s ON %s = %s", g.pick("LEFT", "LEFT", "INNER", "RIGHT", "FULL"), next, pair[0], pair[1])
		}
	}
	key, shown := g.pick(tables...)+".id", tables[0]+".id AS a, "+tables[len(tables)-1]+".id AS b"
	test := g.pick(" = {7}", " IN ({4}, 5, 6)", " BETWEEN {2} AND 8", " = ANY (ARRAY[{3}, 4])", " = {8} AND 1 = 1", " > {0} AND 0 = 1")
	plain := "SELECT " + shown + " FROM " + from + " WHERE " + key + test
	return bound(g.pick(plain, plain,
		"SELECT DISTINCT a FROM ("+plain+") d ORDER BY a LIMIT 10",
		"SELECT count(*) FROM ("+plain+") d",
		"SELECT * FROM (SELECT "+shown+", "+key+" AS k FROM "+from+") d WHERE k"+test))
}
