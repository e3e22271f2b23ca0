package differential_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/testkit/pgtest"
)

// The tables here, near and far have the same rows, and a column of each type in testdata/types.txt and of its arrays.

const ownTypes = `CREATE EXTENSION citext; CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
	CREATE DOMAIN loose_word AS text COLLATE any_case; CREATE DOMAIN email AS citext; CREATE DOMAIN document AS xml;
	CREATE TYPE entry AS (n numeric, tags text[], day date); CREATE TYPE mood AS ENUM ('sad', 'NULL');`

const ownCasts = `CREATE FUNCTION shown(mood) RETURNS text IMMUTABLE STRICT RETURN 'a mood'; CREATE CAST (mood AS text) WITH FUNCTION shown;
	CREATE FUNCTION felt(text) RETURNS mood IMMUTABLE STRICT RETURN mood 'sad'; CREATE CAST (text AS mood) WITH FUNCTION felt;`

type typedColumn struct {
	name, kin, typ string
	values         []string // as SQL
}

func typedColumns(t *testing.T) (columns []typedColumn) {
	for line := range strings.Lines(read(t, "types.txt")) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		if len(fields) == 1 {
			continue
		}
		typ, _, _ := strings.Cut(fields[1], " ")
		one := typedColumn{name: fmt.Sprint("c", len(columns)), kin: fields[0], typ: fields[1]}
		array := typedColumn{name: one.name + "s", kin: typ + "[]", typ: typ + "[]"}
		for _, value := range fields[2:] {
			one.values = append(one.values, literal.Text(value))
			array.values = append(array.values, fmt.Sprintf("ARRAY[%s::%s, NULL]", literal.Text(value), typ))
		}
		if columns = append(columns, one); !slices.Contains([]string{"int4[][]", "int2vector", "tsquery", "document"}, typ) { // no move takes arrays of the last two
			columns = append(columns, array)
		}
	}
	return columns
}

func typedSchema(columns []typedColumn) string {
	var definitions []string
	rows := []string{"0", "1", "2", "3", "4", "5"}
	for _, c := range columns {
		definitions = append(definitions, c.name+" "+c.typ)
		for i := range rows {
			rows[i] += ", " + append(c.values[min(i, len(c.values)):], "NULL")[0]
		}
	}
	return ownTypes + `CREATE TABLE here (id int PRIMARY KEY, ` + strings.Join(definitions, ", ") + `); INSERT INTO here VALUES (` + strings.Join(rows, "), (") + `);
		CREATE TABLE near (LIKE here INCLUDING ALL); CREATE TABLE far (LIKE here INCLUDING ALL); INSERT INTO near TABLE here; INSERT INTO far TABLE here;
		INSERT INTO far SELECT generate_series(10, 300); ANALYZE;
		CREATE ROLE keeper; CREATE ROLE caller; CREATE TABLE permits (id int); INSERT INTO permits VALUES (0), (1), (2);
		ALTER TABLE permits ENABLE ROW LEVEL SECURITY; CREATE POLICY keeper ON permits TO keeper USING (id < 2);
		CREATE VIEW sealed AS SELECT far.* FROM far JOIN permits ON far.id = permits.id; ALTER VIEW sealed OWNER TO keeper;
		GRANT ALL ON ALL TABLES IN SCHEMA public TO keeper, caller`
}

// In these, X and Y are columns of one kin, V is a value of Y, and FEW is a condition on n that may leave no row.
var (
	carryingForms = []string{
		`SELECT id, record_image_eq(ROW(n.X), ROW(f.X)), record_image_eq(ROW(h.X), ROW(f.X)), f.X FROM here h JOIN near n USING (id) JOIN far f USING (id)`,
		`SELECT id, record_image_eq(ROW(n.X), ROW(s.X)), s.X FROM near n JOIN sealed s USING (id)`,
		`INSERT INTO here (id, X) SELECT id + 1000, X FROM far WHERE id = 0 RETURNING record_image_eq(ROW(X), ROW(V)), X`,
	}
	comparingForms = []string{
		`SELECT n.id, f.id FROM near n JOIN far f ON f.X = n.Y WHERE FEW`,
		`SELECT n.id, g.total FROM near n JOIN (SELECT X, count(*) AS total FROM far WHERE id < 6 GROUP BY X) g ON g.X = n.Y WHERE FEW`,
		`SELECT n.id, g.total FROM near n, (SELECT X, count(*) AS total FROM far WHERE id < 6 GROUP BY X) g WHERE g.X = V AND FEW`,
		`SELECT n.id, g.total FROM near n, (SELECT X, count(*) AS total FROM far WHERE id < 6 GROUP BY X) g WHERE g.X IN (VALUES (V), (NULL)) AND FEW`,
		`SELECT n.id FROM near n WHERE FEW AND n.Y NOT IN (SELECT X FROM far WHERE id < 2)`,
		`SELECT n.id, (SELECT count(DISTINCT X) FROM far n WHERE FEW) FROM near n WHERE Y IS NOT NULL`,
		`SELECT n.id, (SELECT max(id) FROM far f WHERE f.X <= n.Y) FROM near n WHERE FEW`,
		`SELECT f.id FROM far f LEFT JOIN near n ON f.X = n.Y AND FEW ORDER BY f.X, f.id LIMIT 2`,
		`SELECT f.id FROM far f WHERE f.X > (SELECT Y FROM near n WHERE FEW ORDER BY id LIMIT 1)`,
	}
)

const oddSettings = `SET array_nulls = off; SET xmloption = document; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard;
	SET extra_float_digits = -3; SET bytea_output = escape; SET timezone = 'Asia/Kolkata'`

func TestValuesOfEveryType(t *testing.T) {
	columns := typedColumns(t)
	p := newSeededPair(t, *firstSeed, typedSchema(columns))
	p.move("near", "near", "east")
	p.move("far", "far", "west")
	p.keepStoresBusy()
	left, err := p.ask(p.plain, statement{sql: `SELECT typname FROM pg_type WHERE oid < 10000 AND typtype IN ('b', 'r', 'm') AND typarray <> 0
		AND typname !~ '^(reg|oid|gtsvector)' AND oid NOT IN (SELECT atttypid FROM pg_attribute WHERE attrelid = 'here'::regclass)`})
	require.NoError(t, err)
	require.Empty(t, left.Rows, "built-in types that can move, and have no column")
	p.must(ownCasts + `SET ROLE caller`)

	t.Run("compared", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
			for range 3 * *transactions {
				p.same(g.pick(modes...))
				p.compare(t, statement{sql: g.comparison(columns)})
				p.same("ROLLBACK")
			}
		}
	})
	p.must(oddSettings)
	t.Run("carried", func(t *testing.T) {
		for i, c := range columns {
			p.same(modes[1+i%2])
			for _, form := range carryingForms {
				sql := strings.NewReplacer("X", c.name, "(V)", "("+c.value(0)+")").Replace(form)
				want, _ := p.compare(t, statement{sql: sql + " -- " + c.typ})
				assert.True(t, want.Error == "" || c.kin == "matrix", "%s: %s", sql, want.Error)
			}
			if c.kin == "text" {
				p.same(`SELECT pg_collation_for(f.` + c.name + `) FROM near JOIN far f USING (id)`)
			}
			p.same("ROLLBACK")
		}
	})
	t.Run("copied out", func(t *testing.T) {
		const sql = `COPY (SELECT f.*, n.* FROM near n JOIN far f USING (id) ORDER BY n.id) TO STDOUT`
		p.inEachMode(func() {
			var want, got bytes.Buffer
			_, err := p.plain.CopyTo(t.Context(), &want, sql)
			require.NoError(t, err)
			_, err = p.routed.CopyTo(t.Context(), &got, sql)
			require.NoError(t, err)
			assert.Equal(t, want.String(), got.String())
		})
	})
	t.Run("with no exact text", func(t *testing.T) {
		p.must(`RESET ROLE; RESET ALL; CREATE TYPE alert AS (query tsquery); ALTER TABLE here ADD alert alert, ADD queries tsquery[];
			UPDATE here SET alert = ROW(q), queries = ARRAY[q] FROM (VALUES (0, 'a & b & c'::tsquery), (1, 'a & (b & c)')) v (n, q) WHERE id = n`)
		for _, column := range []string{"alert", "queries"} {
			sql := `INSERT INTO far (id) SELECT 2000 + num_nulls(` + column + `) FROM here WHERE id = `
			p.same("BEGIN", sql+"0", "ROLLBACK")
			got, _ := p.ask(p.routed, statement{sql: sql + "1"})
			assert.Equal(t, sqlstate.Unsupported, got.Error)
		}
		p.same(`PREPARE q (xml, tsquery) AS SELECT $1::text, $2 = 'a & (b & c)'`, `EXECUTE q ('<?xml version="1.0"?><a/>', 'a & (b & c)')`)
	})
}

func (c typedColumn) value(i int) string { return c.values[i] + "::" + c.typ }

var collated = regexp.MustCompile(`COLLATE|loose_word|name`)

// comparison is mostly of texts, which have the most kinds of equality.
func (g *generator) comparison(columns []typedColumn) string {
	ofKin := func(kin string) typedColumn {
		for {
			if c := columns[g.IntN(len(columns))]; kin == "" || c.kin == kin {
				return c
			}
		}
	}
	x := ofKin(g.pick("text", "text", "number", ""))
	y := ofKin(x.kin)
	if collated.MatchString(x.typ) && collated.MatchString(y.typ) { // two collations clash only if the plan compares a row
		y = x
	}
	v := y.value(g.IntN(len(y.values)))
	return strings.NewReplacer("X", x.name, ".Y", "."+y.name, " Y ", " "+y.name+" ", " V ", " "+v+" ", "(V)", "("+v+")",
		"FEW", g.pick("n.id = 0", "n.id = 0", "n.id = 1", "n.id < 3", "n.id = 7", "1 = 0")).Replace(g.pick(comparingForms...)) + " -- " + x.typ + ", " + y.typ
}

// keepStoresBusy has each store end transactions until the test does, which makes small joins take other paths.
func (p *pair) keepStoresBusy() {
	ctx, stop := context.WithCancel(p.t.Context())
	var writers sync.WaitGroup
	for _, store := range stores {
		conn := pgtest.Connect(p.t, p.cluster.StoreDSN(store))
		writers.Go(func() {
			for sleep.For(ctx, poll/20) {
				_, err := conn.Exec(context.Background(), `BEGIN; SELECT pg_current_xact_id(); ROLLBACK; BEGIN; SELECT pg_current_xact_id(); ROLLBACK`)
				assert.NoError(p.t, err)
			}
		})
	}
	p.t.Cleanup(func() { stop(); writers.Wait() })
}
