package routines_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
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
		"UPDATE stock SET free = free - 1 WHERE good "+g.oneOf("=", "=", ">")+" x RETURNING free INTO y;",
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

func TestGeneratedCode(t *testing.T) {
	p := newPair(t)
	p.split()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
		code := fmt.Sprintf(`CREATE OR REPLACE FUNCTION drawn(a int, int) RETURNS int LANGUAGE plpgsql AS $$ %s $$;
			CREATE OR REPLACE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$ %s $$;
			CREATE OR REPLACE TRIGGER fired AFTER INSERT OR UPDATE ON wishes FOR EACH ROW EXECUTE FUNCTION fired()`,
			g.body("a", "$2", "x + y"), g.body("NEW.good", "NEW.quantity", "NULL"))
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
		} {
			p.same(sql)
		}
		p.sameRows()
		require.False(t, t.Failed(), "seed %d\n%s", seed, code)
	}
}
