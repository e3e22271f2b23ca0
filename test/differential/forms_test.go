package differential_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/pg/sqlstate"
)

// form draws some statements of one kind. They run in turn, in a transaction that is rolled back.
type form struct {
	name      string
	draw      func(*generator) []string
	ordered   bool // they fix the order of their rows
	refusable bool
	temporary bool // they need the temporary views
}

var forms = []form{
	{name: "sorted subqueries", draw: (*generator).sortedPage, ordered: true},
	{name: "pages of UNION ALL", draw: (*generator).unionPage, ordered: true},
	{name: "NOT IN", draw: (*generator).notIn},
	{name: "grouping sets", draw: (*generator).groupingSets},
	{name: "names in two schemas", draw: (*generator).namesakes},
	{name: "temporary views", draw: (*generator).throughTemporaryView, refusable: true, temporary: true},
	{name: "rows that change partition", draw: (*generator).partitionMove},
	{name: "policies for each command", draw: (*generator).underPolicies, refusable: true},
	{name: "keys of two types", draw: (*generator).unlikeKeys},
}

// keyTypes are pairs of a parent's type and a child's, with values that print alike in both.
var keyTypes = [][]string{
	{"text", "char(3)", "'a'", "'a  '", "'b '"},
	{"real", "float8", "0.1", "0.5", "3"},
	{"numeric", "int", "1", "1.0", "2"},
	{"date", "timestamp", "'2026-01-01'", "'2026-01-01 10:00'"},
}

// Tables named e* are in the east and w* in the west, as is all of schema twin.
func formsSchema(g *generator) string {
	var script strings.Builder
	script.WriteString("CREATE SCHEMA twin;")
	for _, table := range []string{"here", "east", "west", "twin.here", "twin.east"} {
		fmt.Fprintf(&script, "CREATE TABLE %s (id int PRIMARY KEY, a int, s text, b int); %s; ANALYZE %[1]s;", table, g.fill(table))
	}
	for i, types := range keyTypes {
		fmt.Fprintf(&script, "CREATE TABLE e_parent%d (k %s PRIMARY KEY); CREATE TABLE w_child%[1]d (k %[3]s REFERENCES e_parent%[1]d);", i, types[0], types[1])
	}
	return script.String() + `
		CREATE TABLE loose (k int REFERENCES west);
		CREATE TABLE e_parted (id int, a int) PARTITION BY RANGE (id);
		CREATE TABLE e_free PARTITION OF e_parted FOR VALUES FROM (0) TO (10);
		CREATE TABLE e_bound PARTITION OF e_parted DEFAULT;
		ALTER TABLE e_bound ADD FOREIGN KEY (a) REFERENCES west;
		INSERT INTO e_parted SELECT i, 2 * i FROM generate_series(0, 9) i;
		CREATE ROLE clerk; GRANT ALL ON here, east, west TO clerk;
		ALTER TABLE east ENABLE ROW LEVEL SECURITY;
		CREATE POLICY reads ON east FOR SELECT USING (id % 2 = 0);
		CREATE POLICY updates ON east FOR UPDATE USING (id % 3 <> 0);
		CREATE POLICY deletes ON east FOR DELETE USING (true)`
}

// spanning returns a join of x, in one store, and y, in another, that has at most one row for each of x.
func (g *generator) spanning() string {
	tables := []string{"here", "east", "west"}
	i := g.IntN(3)
	return fmt.Sprintf("%s x %s JOIN %s y ON y.id = x.%s", tables[i], g.pick("", "LEFT"), tables[(i+1+g.IntN(2))%3], g.pick(numberColumns...))
}

func (g *generator) sortedPage() []string {
	sorted := fmt.Sprintf("SELECT x.id, x.a, y.s FROM %s ORDER BY %s, x.id DESC", g.spanning(), g.pick("x.a", "x.b DESC", "y.s", "x.id DESC"))
	page := fmt.Sprint(" LIMIT ", 1+g.IntN(3), g.pick("", " OFFSET 1"))
	return []string{g.pick(
		"SELECT * FROM ("+sorted+") q"+page,
		"WITH q AS ("+sorted+") SELECT s, id FROM q"+page,
		"SELECT id FROM (SELECT * FROM ("+sorted+") q WHERE id <> "+g.constant()+") r"+page)}
}

func (g *generator) unionPage() []string {
	arm := func() string {
		return g.pick("SELECT x.id, y.a FROM "+g.spanning(), "SELECT DISTINCT x.b, y.a FROM "+g.spanning(), "SELECT id, a FROM "+g.pick("here", "east", "west")+" x") +
			g.pick("", " WHERE x.a > 2", " WHERE x.s IS NOT NULL")
	}
	return []string{fmt.Sprint(arm(), " UNION ALL ", arm(), g.pick("", " UNION ALL "+arm(), " UNION "+arm()),
		" ORDER BY ", g.pick("1, 2", "2 DESC, 1", "a NULLS FIRST, 1 DESC"), " LIMIT ", g.IntN(4), g.pick("", " OFFSET 2"))}
}

func (g *generator) notIn() []string {
	inner := g.pick("west z", "twin.east z", "(SELECT y.* FROM "+g.spanning()+") z")
	return []string{fmt.Sprintf("SELECT x.id FROM %s WHERE x.id %s AND %s NOT IN (SELECT %s FROM %s%s)", g.spanning(), g.pick("= ", "< ")+g.constant(),
		g.column([]string{"x", "x", "y"}), g.column([]string{"z"}), inner, g.pick("", " WHERE z.a > 2", " WHERE z.b = x.b", " WHERE z.id > 11"))}
}

func (g *generator) groupingSets() []string {
	sets := g.pick("x.id, ROLLUP (x.a, y.s)", "x.id, CUBE (x.a), y.s", "(x.id, y.s), x.a", "GROUPING SETS ((x.id, x.a), (x.id, y.s))",
		"x.id, GROUPING SETS (x.a, y.s, ())")
	return []string{"SELECT x.id, x.a, x.b, y.s, grouping(x.a), count(*) FROM " + g.spanning() + " GROUP BY " + sets}
}

func (g *generator) namesakes() []string {
	name := g.pick("here", "east")
	outer, inner := "public."+name, "twin."+name
	if g.IntN(2) == 0 {
		outer, inner = inner, outer
	}
	match := g.match([]string{outer}, []string{inner})
	exists := g.pick("", "NOT ") + "EXISTS (SELECT FROM " + inner + " WHERE " + match + ")"
	return []string{g.pick(
		"SELECT "+outer+".*, "+inner+".s FROM "+outer+" LEFT JOIN "+inner+" ON "+match,
		"SELECT id FROM "+outer+" WHERE "+exists,
		"DELETE FROM "+outer+" WHERE "+exists,
		"UPDATE "+outer+" SET s = 'hit' FROM "+inner+" WHERE "+match), "TABLE " + outer}
}

func (g *generator) throughTemporaryView() []string {
	return []string{g.pick(
		"SELECT * FROM mine JOIN west USING ("+g.pick(numberColumns...)+")",
		"INSERT INTO mine_too VALUES ("+g.constant()+" * 2)"), "TABLE loose"}
}

func (g *generator) partitionMove() []string {
	return []string{"UPDATE e_parted SET id = id + 10 WHERE id = " + g.constant(), "TABLE e_parted"}
}

func (g *generator) underPolicies() []string {
	test := g.pick("EXISTS (SELECT FROM west)", "EXISTS (SELECT FROM west WHERE west.id = east.a)", "(SELECT count(*) FROM here) > "+g.constant())
	return []string{"SET ROLE clerk", g.pick("UPDATE east SET s = 'hit'", "DELETE FROM east") + " WHERE " + test, "RESET ROLE", "TABLE east"}
}

func (g *generator) unlikeKeys() []string {
	i := g.IntN(len(keyTypes))
	value := g.pick(keyTypes[i][2:]...)
	return []string{
		fmt.Sprintf("INSERT INTO e_parent%d VALUES (%s) ON CONFLICT DO NOTHING", i, value),
		fmt.Sprintf("INSERT INTO w_child%d VALUES (%s)", i, g.pick(value, value, g.pick(keyTypes[i][2:]...))),
	}
}

const drawsOfEachForm = 25

func TestRandomForms(t *testing.T) {
	g := &generator{Rand: rand.New(rand.NewPCG(*firstSeed, 2)), literal: true}
	p := newSeededPair(t, *firstSeed, formsSchema(g))
	p.move("e", "east,e_*", "east")
	p.move("w", "west,w_*,twin.*", "west")
	viewer := p.session()
	viewer.must("CREATE TEMP VIEW mine AS TABLE here; CREATE TEMP VIEW mine_too AS TABLE loose")
	for _, f := range forms {
		t.Run(f.name, func(t *testing.T) {
			for range drawsOfEachForm {
				map[bool]*pair{false: p, true: viewer}[f.temporary].play(t, g, f)
			}
		})
	}
	t.Run("locking subqueries", func(t *testing.T) { p.lockRandomly(t, g) })
	t.Run("locked pages", func(t *testing.T) { p.lockPages(t, g) })
	t.Run("DDL between Parse and Execute", func(t *testing.T) { p.alterWhilePrepared(t, g) })
}

// play compares a draw of a form. Only those that take no transaction block leave anything behind.
func (p *pair) play(t *testing.T, g *generator, f form) {
	statements, begin := f.draw(g), g.pick(modes...)
	if last := statements[len(statements)-1]; begin == "" && (strings.HasSuffix(last, "here") || strings.HasSuffix(last, "east")) {
		begin = "BEGIN" // later draws need those rows
	}
	p.same(begin)
	defer p.same("ROLLBACK")
	for _, sql := range statements {
		s := statement{sql: sql, ordered: f.ordered}
		got, err := p.ask(p.routed, s)
		if f.refusable && got.Error == sqlstate.Unsupported {
			return
		}
		want, _ := p.ask(p.plain, s)
		if !assert.Equal(t, want, got, "%s; %s: %v", begin, sql, err) {
			return
		}
	}
}

// lockRandomly compares the rows that a rival can still lock.
func (p *pair) lockRandomly(t *testing.T, g *generator) {
	rival := p.session()
	for range drawsOfEachForm {
		table, other := g.pick("here", "east"), g.pick("west", "twin.here")
		p.same(g.pick(modes[1:]...))
		p.compare(t, statement{sql: fmt.Sprintf("WITH l AS %s (SELECT * FROM %s x WHERE %s FOR UPDATE) SELECT (SELECT count(*) FROM l WHERE %s), count(*) FROM %s",
			g.pick("", "MATERIALIZED"), table, g.pick("true", "id < 9", "a IS NOT NULL"), g.pick("a < 4", "s = 'p'", "b IN (1, 2, 3)"), other)})
		rival.compare(t, statement{sql: "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"})
		p.same("ROLLBACK")
	}
}

// lockPages has a query with LIMIT skip the rows that a rival holds.
func (p *pair) lockPages(t *testing.T, g *generator) {
	rival, onlooker := p.session(), p.session()
	for range drawsOfEachForm {
		from := g.spanning()
		table := strings.Fields(from)[0]
		page := fmt.Sprintf("SELECT x.id FROM %s WHERE %s ORDER BY %s LIMIT %d FOR UPDATE OF x SKIP LOCKED", from,
			g.pick("true", "y.s IS NULL", "x.a > 1"), g.pick("x.id", "x.a DESC, x.id", "y.id, x.id"), 1+g.IntN(2))
		rival.same("BEGIN", "SELECT FROM "+table+" WHERE id < "+g.constant()+" FOR UPDATE")
		p.same(g.pick(modes[1:]...))
		p.compare(t, statement{sql: g.pick(page, page, "UPDATE "+table+" SET s = 'taken' WHERE id IN ("+page+") RETURNING id")})
		onlooker.compare(t, statement{sql: "SELECT id FROM " + table + " FOR UPDATE SKIP LOCKED"})
		p.same("ROLLBACK")
		rival.same("ROLLBACK")
	}
}

// alterWhilePrepared changes a table under a prepared statement that spans stores, with the table's group in each of its standings.
func (p *pair) alterWhilePrepared(t *testing.T, g *generator) {
	other, three, binary := p.session(), [][]byte{{0, 0, 0, 3}}, []int16{1}
	for i, command := range [][]string{{"status"}, {"reverse", "e"}, {"flip", "e"}, {"finish", "e", "--yes"}} {
		p.cluster.Run(command...)
		for j := range 3 {
			name, column := fmt.Sprint("q", 3*i+j), fmt.Sprint("c", 3*i+j)
			other.must("ALTER TABLE here ADD " + column + " int; UPDATE here SET " + column + " = id")
			sql := fmt.Sprintf("SELECT x.%s, y.s FROM here x JOIN east y USING (id) WHERE x.%s > $1", g.pick("id", "id", column), column)
			_, plainErr := p.plain.Prepare(t.Context(), name, sql, nil)
			_, routedErr := p.routed.Prepare(t.Context(), name, sql, nil)
			assert.Equal(t, plainErr, routedErr)
			other.must(g.pick("ALTER TABLE here ALTER "+column+" TYPE real", "ALTER TABLE here ALTER "+column+" TYPE bigint", "ALTER TABLE here DROP "+column,
				"ALTER TABLE east ADD "+column+" text"))
			want := p.plain.ExecPrepared(t.Context(), name, three, binary, nil).Read()
			got := p.routed.ExecPrepared(t.Context(), name, three, binary, nil).Read()
			assert.Equal(t, sqlstate.Of(want.Err), sqlstate.Of(got.Err), "%s: %v", sql, got.Err)
			assert.ElementsMatch(t, want.Rows, got.Rows, sql)
		}
	}
}
