package routines_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the generated functions")
	seeds     = flag.Uint64("seeds", 12, "how many")
)

// generator writes PL/pgSQL over the test's tables. Its variables are x and y, of type int.
type generator struct {
	*rand.Rand
	loops int // around the present statement
}

func (g *generator) oneOf(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *generator) number() string {
	return g.oneOf("x", "y", "x", "y", "1", "2", "3", "x + 1", "y % 4 + 1", "6 / (x - 2)", "(SELECT free FROM stock WHERE good = x)", "(SELECT count(*)::int FROM log) % 5")
}

func (g *generator) test() string {
	return g.oneOf("FOUND", "NOT FOUND", "x < y", g.number()+" > 2", "EXISTS (SELECT FROM orders WHERE id = x)", "y IS NULL")
}

func (g *generator) statements(depth int) string {
	var out strings.Builder
	for range 1 + g.IntN(4) {
		if depth > 0 && g.IntN(3) == 0 {
			out.WriteString(g.compound(depth - 1))
		} else {
			out.WriteString(g.simple())
		}
		out.WriteString("\n")
	}
	return out.String()
}

func (g *generator) simple() string {
	if g.loops > 0 && g.IntN(6) == 0 {
		return g.oneOf("EXIT", "CONTINUE") + " WHEN " + g.test() + ";"
	}
	return g.oneOf(
		"x := "+g.number()+";",
		"y = "+g.number()+";",
		"INSERT INTO log (entry) VALUES (concat(x, ' ', y, ' ', FOUND));",
		"RAISE NOTICE '% % %', x, "+g.number()+", FOUND;",
		"UPDATE stock SET free = free - x WHERE good "+g.oneOf("=", "=", ">")+" y;",
		"UPDATE stock SET free = free + 1 WHERE good > x; GET DIAGNOSTICS y = ROW_COUNT;",
		// PostgreSQL stops at a second row. If one of several could fail, its error would depend on the order in which they are stored.
		"UPDATE stock SET free = free "+g.oneOf("- 1 WHERE good =", "- 1 WHERE good =", "+ 1 WHERE good >")+" x RETURNING free INTO y;",
		"INSERT INTO orders (id) VALUES (x)"+g.oneOf("", " ON CONFLICT DO NOTHING", " ON CONFLICT DO NOTHING")+";",
		"INSERT INTO holds (order_id, good, quantity) VALUES (1, x, y);",
		"DELETE FROM orders WHERE id = x AND id > 1;",
		"SELECT good, free INTO "+g.oneOf("", "", "STRICT ")+"x, y FROM stock WHERE good >= x ORDER BY good;",
		"PERFORM FROM goods JOIN stock ON good = id WHERE id > x;",
		"IF "+g.test()+" THEN "+g.oneOf("RAISE 'at %', x;", "RETURN {result};")+" END IF;",
	)
}

func (g *generator) compound(depth int) string {
	loop := func(head string) string {
		g.loops++
		defer func() { g.loops-- }()
		return head + " " + g.statements(depth) + " END LOOP;"
	}
	switch g.IntN(6) {
	case 0:
		return "IF " + g.test() + " THEN " + g.statements(depth) + " ELSIF " + g.test() + " THEN " + g.statements(depth) + " ELSE " + g.statements(depth) + " END IF;"
	case 1:
		return loop("FOR i IN 1 .. least(" + g.number() + ", 3) LOOP x := i;")
	case 2:
		return loop("FOR x, y IN SELECT good, free FROM stock WHERE good > x ORDER BY good LOOP")
	case 3:
		return "DECLARE x bigint := coalesce(y, 1); y int DEFAULT (SELECT count(*) FROM holds); BEGIN " + g.statements(depth) + " END;"
	}
	return g.protected(depth, g.oneOf("OTHERS", "OTHERS", "integrity_constraint_violation", "raise_exception OR division_by_zero"))
}

func (g *generator) protected(depth int, condition string) string {
	return "BEGIN " + g.statements(depth) + " EXCEPTION WHEN " + condition + " THEN RAISE NOTICE 'caught % %', SQLSTATE, SQLERRM; " +
		g.statements(0) + g.oneOf("", "", "", "RAISE;") + " END;"
}

func (g *generator) body(x, y, result string) string {
	text := fmt.Sprintf("DECLARE x int := %s; y int := %s; BEGIN INSERT INTO log (entry) VALUES ('begun'); %s %s %s RETURN {result}; END",
		x, y, g.protected(2, "OTHERS"), g.statements(2), g.protected(1, "OTHERS"))
	return strings.ReplaceAll(text, "{result}", result)
}

// drawCode returns DDL for two functions, and for the triggers of table wishes. Some seeds have a BEFORE trigger, and some a role and settings.
func drawCode(seed uint64) string {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	code := fmt.Sprintf(`CREATE OR REPLACE FUNCTION drawn(a int, int) RETURNS int LANGUAGE plpgsql AS $$ %s $$;
			CREATE OR REPLACE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$ %s $$;
			CREATE OR REPLACE TRIGGER fired AFTER INSERT OR UPDATE ON wishes FOR EACH ROW EXECUTE FUNCTION fired()`,
		g.body("a", "$2", "x + y"), g.body("NEW.good", "NEW.quantity", "NULL"))
	returns := strings.NewReplacer("INSERT INTO log (entry) VALUES (concat(x, ' ', y, ' ', FOUND));", "RETURN NEXT x;",
		"PERFORM FROM goods JOIN stock ON good = id WHERE id > x;", "RETURN QUERY SELECT id FROM goods JOIN stock ON good = id WHERE id > x ORDER BY id;")
	options := g.oneOf("", "SECURITY DEFINER SET search_path = public", "SET app.reason = 'drawn'")
	code += fmt.Sprintf(`; CREATE OR REPLACE FUNCTION listed(a int, int) RETURNS SETOF int LANGUAGE plpgsql %s AS $$ %s $$; DROP TRIGGER IF EXISTS ahead ON wishes`,
		options, returns.Replace(g.body("a", "$2", "")))
	if seed%2 == 1 {
		code += fmt.Sprintf(`; CREATE OR REPLACE FUNCTION ahead() RETURNS trigger LANGUAGE plpgsql %s AS $$ %s $$;
			CREATE TRIGGER ahead BEFORE INSERT OR UPDATE ON wishes FOR EACH ROW EXECUTE FUNCTION ahead()`,
			options, g.body("NEW.good", "NEW.quantity", "CASE WHEN x <> 2 THEN ROW(NEW.id, x, y)::wishes END"))
	}
	return code
}

// rows returns an insert's source. A row may fail as it is made, in a trigger, as it is stored, or at a key's check.
func (g *generator) rows(columns ...func() string) string {
	var list []string
	for range 2 + g.IntN(3) {
		var values []string
		for _, column := range columns {
			values = append(values, column())
		}
		list = append(list, "("+strings.Join(values, ", ")+", "+g.oneOf("0", "2", "3", "6", "6", "6", "6", "6", "-6")+")")
	}
	names := []string{"a", "b", "c"}[:len(columns)]
	return fmt.Sprintf("SELECT %[1]s, 6 / z FROM (VALUES %[2]s) v (%[1]s, z)", strings.Join(names, ", "), strings.Join(list, ", "))
}

// playFailingRows sends inserts in which several rows may fail, each in its own way: by themselves, and under a function's handler.
func (p *pair) playFailingRows(seed uint64) {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 1))}
	id := func() string { return strconv.Itoa(1 + g.IntN(12)) }
	good := func() string { return g.oneOf("1", "2", "3", "4", "1", "3", "9") }
	order := func() string { return g.oneOf("1", "1", "1", "77") }
	var handled strings.Builder
	for range 3 {
		for _, draw := range []func() string{
			func() string { return "INSERT INTO wishes " + g.rows(id, good) },
			func() string { return "INSERT INTO lines " + g.rows(id, order, good) },
		} {
			p.same(draw())
			fmt.Fprintf(&handled, "BEGIN %s; {handler} ", draw())
		}
		fmt.Fprintf(&handled, "BEGIN INSERT INTO turn %s RETURNING id INTO x; {handler} ", g.rows(good))
	}
	const handler = "EXCEPTION WHEN OTHERS THEN INSERT INTO log (entry) VALUES (concat_ws(' ', SQLSTATE, SQLERRM, FOUND, x)); END;"
	p.must("CREATE OR REPLACE FUNCTION handled() RETURNS void LANGUAGE plpgsql AS $$ DECLARE x int; BEGIN " + strings.ReplaceAll(handled.String(), "{handler}", handler) + " END $$")
	p.same("SELECT handled()")
}

func TestGeneratedCode(t *testing.T) {
	p := newPair(t)
	p.split()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		code := drawCode(seed)
		p.must(code)
		p.must(`INSERT INTO orders (id) VALUES (1)`)
		if seed%12 == 6 {
			p.cluster.Run("reverse", "west")
		} else if seed%12 == 9 && seed >= *firstSeed+3 {
			p.cluster.Run("flip", "west")
		}
		p.routed.extended, p.plain.extended = seed%2 == 0, seed%2 == 0
		for _, sql := range []string{
			`SELECT drawn(1, 2)`, `SELECT drawn(4, 1)`, `INSERT INTO lines VALUES (1, 1, 3, 1), (2, 1, 1, 0)`, `INSERT INTO wishes VALUES (1, 3, 1), (2, 1, 0)`,
			`BEGIN`, `SAVEPOINT s`, `SELECT drawn(3, NULL)`, `ROLLBACK TO s`, `SELECT * FROM drawn(2, 3)`, `COMMIT`,
			`SELECT * FROM listed(1, 2)`, `UPDATE wishes SET quantity = 2 WHERE id = 1 RETURNING *`,
		} {
			p.same(sql)
		}
		p.playFailingRows(seed)
		p.sameRows()
		require.False(t, t.Failed(), "seed %d\n%s", seed, code)
	}
}
