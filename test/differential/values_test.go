package differential_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// list writes the numbers from 1 to n in a format, with commas between.
func list(n int, format string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(items, ",")
}

func testLongLists(t *testing.T, p *pair) {
	const joined = `SELECT count(*), sum(amount) FROM orders o JOIN invoices i ON i.order_id = o.id JOIN customers c ON c.id = o.customer WHERE `
	const tooMany = 66000 // for parameters
	p.same(joined + "o.id IN (" + list(tooMany, "%d") + ") AND c.id IN (" + list(120, "%d") + ") AND amount > 3")
	var params []string
	var values []any
	for i := range 151 {
		params, values = append(params, fmt.Sprint(302-2*i)), append(values, 302-2*i)
	}
	byParams := joined + "o.id IN (" + list(150, "$%d") + ") AND c.id > $151"
	p.inEachMode(func() {
		for _, condition := range []string{
			"o.id NOT IN (-1, 5000000000, " + list(100, "%d") + ")", "o.total IN (1.5, " + list(100, "%d") + ")",
			"c.score IN (" + list(100, "%d") + ")", `c.name IN ('a"\, ''', 'NULL', ` + list(100, "'name 1%d'") + ")",
			"c.city IN ('Oslo'::text, " + list(100, "'%d'::text") + ")", "o.state IN (" + strings.Repeat("'paid',", 100) + "'new')",
			"o.id NOT IN (NULL, " + list(100, "%d") + ")", "o.id IN ('1', " + list(100, "%d") + ")", "(o.id + i.id IN (" + list(100, "%d") + ")) = true",
		} {
			want, _ := p.compare(t, statement{sql: joined + condition})
			assert.Empty(t, want.Error, condition)
		}
		p.compare(t, statement{sql: byParams, params: params})
		grouped := "o.id IN (" + list(150, "$%d") + ")"
		p.compare(t, statement{sql: "SELECT " + grouped + ", count(*) FROM orders o JOIN invoices USING (id) GROUP BY " + grouped, params: params[:150]})
	})
	p.same(joined+"c.name IN ("+list(100, "%d")+")", joined+"o.id IN ("+list(100, "'x%d'")+")")

	want, err := p.ask(p.plain, statement{sql: byParams, params: params})
	require.NoError(t, err)
	var count, sum int
	require.NoError(t, p.cluster.Connect(0).QueryRow(t.Context(), byParams, values...).Scan(&count, &sum), "in binary")
	assert.Equal(t, want.Rows, []string{fmt.Sprintf(`"%d" "%d" `, count, sum)})
}

func testDomains(t *testing.T, p *pair) {
	p.must(`CREATE DOMAIN word AS varchar(9) COLLATE "C"; CREATE DOMAIN name_word AS word NOT NULL;
		ALTER TABLE notes ADD author name_word DEFAULT 'ann', ADD copied positive DEFAULT 1;
		UPDATE notes SET copied = (SELECT qty FROM lines WHERE false) WHERE order_id = 1;
		CREATE FUNCTION kind(positive) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'domain'$$;
		CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'base'$$`)
	succeed := func(statements ...string) {
		p.inEachMode(func() {
			for _, sql := range statements {
				want, _ := p.compare(t, statement{sql: sql})
				assert.Empty(t, want.Error, sql)
			}
		})
	}
	const outer = ` FROM customers c LEFT JOIN notes n ON n.order_id = c.id`
	succeed(`SELECT c.id, n.author, n.copied, n.author < 'B'`+outer, `SELECT kind(n.copied), pg_typeof(n.author)::text`+outer,
		`SELECT n::text`+outer, `SELECT array_agg(n.copied ORDER BY n.copied)`+outer)
	p.must(`ALTER DOMAIN positive ADD CONSTRAINT small CHECK (VALUE < 3) NOT VALID`)
	succeed(`SELECT l.* FROM customers c JOIN lines l ON l.order_id = c.id`, `SELECT sum(qty) FROM lines l JOIN invoices i ON i.id = l.qty WHERE l.order_id < 5`)
	p.must(`ALTER DOMAIN positive DROP CONSTRAINT small`)
}
