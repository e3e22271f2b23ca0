package differential_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// Every generated table, view and subquery has the columns id, a and b, which are numbers, and s, which is text.
// Values are few and often NULL, so that rows match, repeat and go missing. No statement's answer depends on its plan.
var numberColumns = []string{"id", "a", "b"}

const (
	tableCount = 6
	viewCount  = 3
)

type generator struct {
	*rand.Rand
	relations []string // that a query may read
	aliases   int
	literal   bool // no parameters may be used
}

func (g *generator) pick(choices ...string) string { return choices[g.IntN(len(choices))] }

// either calls one of the choices.
func (g *generator) either(choices ...func() string) string { return choices[g.IntN(len(choices))]() }

func (g *generator) sometimes(percent int, text func() string) string {
	if g.IntN(100) < percent {
		return text()
	}
	return ""
}

func (g *generator) alias() string {
	g.aliases++
	return fmt.Sprint("x", g.aliases)
}

func (g *generator) schema() string {
	var script strings.Builder
	for i := range tableCount {
		name := fmt.Sprint("t", i)
		key := g.pick(", PRIMARY KEY (id)", ", PRIMARY KEY (id)", ", UNIQUE (id)", "")
		fmt.Fprintf(&script, "CREATE TABLE %s (id %s, a %s, s %s, b %s%s)", name, g.pick("int", "bigint"),
			g.pick("int", "smallint", "bigint"), g.pick("text", "varchar(9)"), g.pick("int", "bigint", "numeric(9)"), key)
		g.endTable(&script, name)
		fmt.Fprintf(&script, "; %s; ANALYZE %s;\n", g.fill(name), name)
	}
	g.literal = true
	for i := range viewCount {
		fmt.Fprintf(&script, "CREATE VIEW v%d AS %s;\n", i, g.query(1, nil))
		g.relations = append(g.relations, fmt.Sprint("v", i))
	}
	g.literal = false
	return script.String()
}

// endTable may partition the table that the script is creating.
func (g *generator) endTable(script *strings.Builder, name string) {
	if g.IntN(4) == 0 {
		fmt.Fprintf(script, ` PARTITION BY RANGE (id); CREATE TABLE %[1]s_low PARTITION OF %[1]s FOR VALUES FROM (0) TO (5);
			CREATE TABLE %[1]s_rest PARTITION OF %[1]s DEFAULT`, name)
	}
	g.relations = append(g.relations, name)
}

// roles gives the views to owners from whom row security hides some rows, and leaves the session as a third role.
func (g *generator) roles() string {
	script := "CREATE ROLE ann; CREATE ROLE bob; CREATE ROLE caller; GRANT ALL ON ALL TABLES IN SCHEMA public TO ann, bob, caller;"
	for _, table := range g.relations[:tableCount] {
		script += fmt.Sprintf(`ALTER TABLE %s ENABLE ROW LEVEL SECURITY; CREATE POLICY caller ON %[1]s TO caller USING (true);
			CREATE POLICY ann ON %[1]s TO ann USING (id <> 3); CREATE POLICY bob ON %[1]s TO bob USING (id <> length(current_user));`, table)
	}
	for _, view := range g.relations[tableCount:] {
		script += fmt.Sprintf("ALTER VIEW %s OWNER TO %s, SET (security_barrier = %s);", view, g.pick("ann", "bob"), g.pick("on", "off"))
	}
	return script + "SET ROLE caller"
}

func (g *generator) fill(table string) string {
	var rows []string
	value := func() string { return g.pick("NULL", "0", "1", "2", "3", "4", "5", "7", "9") }
	for _, id := range g.Perm(14)[:7+g.IntN(8)] {
		rows = append(rows, fmt.Sprintf("(%d, %s, %s, %s)", id, value(), g.pick("NULL", "'p'", "'q'", "'r'", "'P'"), value()))
	}
	return fmt.Sprintf("INSERT INTO %s VALUES %s", table, strings.Join(rows, ", "))
}

func (g *generator) constant() string {
	n := fmt.Sprint(g.IntN(10))
	if g.literal || g.IntN(3) > 0 {
		return n
	}
	return "{" + n + "}"
}

var parameter = regexp.MustCompile(`{\d}`)

// bound turns the constants in braces into parameters.
func bound(sql string) (s statement) {
	s.sql = parameter.ReplaceAllStringFunc(sql, func(constant string) string {
		s.params = append(s.params, constant[1:2])
		return fmt.Sprintf("$%d::int", len(s.params))
	})
	return s
}

func (g *generator) column(from []string) string {
	return g.pick(from...) + "." + g.pick(numberColumns...)
}

func (g *generator) number(from []string) string {
	switch g.IntN(10) {
	case 0:
		return "coalesce(" + g.column(from) + ", " + g.constant() + ")"
	case 1:
		return "(" + g.column(from) + " + " + g.constant() + ")"
	}
	return g.column(from)
}

// match compares something of one side with something of the other.
func (g *generator) match(left, right []string) string {
	if g.IntN(8) == 0 {
		return g.pick(left...) + ".s = " + g.pick(right...) + ".s"
	}
	return g.number(left) + " = " + g.number(right)
}

// condition tests the rows of from, inside a query over outer.
func (g *generator) condition(depth int, from, outer []string) string {
	all := slices.Concat(from, outer)
	compare := func() string { return g.number(from) + g.pick(" = ", " < ", " >= ", " <> ", " > ") + g.constant() }
	choices := []func() string{
		compare, compare,
		func() string { return g.match(from, all) },
		func() string {
			return g.column(all) + g.pick(" IS NULL", " IS NOT NULL", " IN (1, 2, 5)", " NOT IN (0, 3)", " BETWEEN 2 AND 7")
		},
		func() string { return g.pick(from...) + ".s " + g.pick("= 'p'", "ILIKE 'p%'", "IS DISTINCT FROM 'q'") },
		func() string { return g.column(from) + g.pick(" < ", " IS NOT DISTINCT FROM ") + g.column(all) },
		func() string {
			return "(" + g.condition(0, from, outer) + g.pick(" OR ", " AND ") + g.condition(depth, from, outer) + ")"
		},
		func() string {
			return "(" + g.condition(depth, from, outer) + ")" + g.pick(" IS NOT TRUE", " = false", " IS TRUE")
		},
		func() string { return g.either(func() string { return g.rare(from, all) }, compare) },
	}
	if depth > 0 {
		choices = append(choices,
			func() string {
				return g.pick("", "", "NOT ") + "EXISTS (" + g.subquery(depth-1, all, g.pick("1", "*", "count(*)")) + ")"
			},
			func() string {
				return g.number(all) + g.pick(" IN", " IN", " NOT IN", " > ANY") + " (SELECT a FROM (" + g.query(depth-1, all) + ") q)"
			},
			func() string { return g.number(all) + " IN (" + g.subquery(depth-1, all, "%s.id") + ")" },
			func() string {
				return "(" + g.column(from) + ", " + g.column(all) + ") IN (" + g.subquery(depth-1, all, "%s.a, %s.b") + ")"
			},
			func() string {
				return g.number(from) + g.pick(" = (", " = (", " < (") + g.subquery(depth-1, all, "max(%s.a)") + ")"
			})
	}
	return g.either(choices...)
}

// rare returns one of the less usual conditions that can narrow a table.
func (g *generator) rare(from, all []string) string {
	a, b, c := g.column(from), g.column(all), g.column(all)
	return g.pick("1 = 1", "0 = 1", g.constant()+" < 7", "NOT ("+a+" IS NULL)", "NOT ("+a+" > 3)",
		"("+a+", "+b+") "+g.pick("> (2, 3)", "<> (2, 3)", "= ("+c+", 3)", "IN ((1, 1), (2, 2), (3, 4))"),
		a+" IN ("+b+", "+c+")", a+" BETWEEN "+b+" AND "+c+" + 2", a+" = coalesce("+b+", "+c+", 1)",
		a+" IN (VALUES (1), (2), (NULL), ("+g.constant()+"))", a+" IN (SELECT unnest(ARRAY[0, 3, 4]))")
}

// subquery is mostly correlated. In results, %s stands for one of its tables.
func (g *generator) subquery(depth int, outer []string, results string) string {
	clause, from := g.from(depth, outer, 1+g.IntN(2))
	where := g.sometimes(75, func() string { return g.match(from, outer) + " AND " }) + g.conditions(depth, from, outer)
	return "SELECT " + strings.ReplaceAll(results, "%s", g.pick(from...)) + " FROM " + clause + " WHERE " + where
}

func (g *generator) conditions(depth int, from, outer []string) string {
	parts := []string{"true"}
	for range g.IntN(3) {
		parts = append(parts, g.condition(depth, from, outer))
	}
	return strings.Join(parts[min(1, len(parts)-1):], " AND ")
}

// from joins n things, and returns their aliases.
func (g *generator) from(depth int, outer []string, n int) (string, []string) {
	if n == 1 {
		alias := g.alias()
		if depth > 0 && g.IntN(4) == 0 {
			return "LATERAL (" + g.query(depth-1, outer) + ") " + alias, []string{alias}
		}
		return g.pick(g.relations...) + " " + alias, []string{alias}
	}
	kind := g.pick("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL")
	split := 1 + g.IntN(n-1)
	left, lefts := g.from(depth, outer, split)
	lateral := outer
	if kind == "INNER" || kind == "LEFT" {
		lateral = slices.Concat(outer, lefts)
	}
	right, rights := g.from(depth, lateral, n-split)
	both := slices.Concat(lefts, rights)
	on := g.match(lefts, rights) + g.sometimes(35, func() string { return " AND " + g.condition(0, both, nil) })
	if n == 2 && g.IntN(6) == 0 {
		return fmt.Sprintf("(%s %s JOIN %s USING (%s))", left, kind, right, g.pick("id", "a", "b, s")), both
	}
	return fmt.Sprintf("(%s %s JOIN %s ON %s)", left, kind, right, on), both
}

func (g *generator) query(depth int, outer []string) string {
	switch choice := g.IntN(12); {
	case choice == 0:
		operation := g.pick("UNION", "UNION ALL", "INTERSECT", "EXCEPT", "EXCEPT ALL")
		return "(" + g.simple(depth, outer) + ") " + operation + " (" + g.simple(depth, outer) + ")"
	case choice == 1 && depth > 0:
		name := g.alias()
		with := "WITH " + name + " AS " + g.pick("", "MATERIALIZED ") + "(" + g.query(depth-1, outer) + ") "
		before := g.relations
		defer func() { g.relations = before }()
		g.relations = slices.Concat(before, slices.Repeat([]string{name}, len(before)/2))
		return with + g.simple(depth, outer)
	}
	return g.simple(depth, outer)
}

func (g *generator) simple(depth int, outer []string) string {
	clause, from := g.from(depth, outer, 1+g.IntN(2+min(depth, 1)))
	id, a, b, s := g.column(from), g.column(from), g.number(from), g.pick(from...)+".s"
	body := " FROM " + clause + " WHERE " + g.conditions(depth, from, outer)
	if outer != nil && g.IntN(2) == 0 {
		body += " AND " + g.match(from, outer)
	}
	distinct := ""
	switch choice := g.IntN(10); {
	case choice == 0:
		distinct = "DISTINCT "
	case choice == 1:
		b, s, body = "sum("+b+")", "max("+s+")", body+" GROUP BY "+g.pick(id+", "+a, id+", "+a, "ROLLUP ("+id+", "+a+")")
	case choice == 2:
		b += " + count(*) OVER (PARTITION BY " + a + ")"
	case choice == 3 && depth > 0:
		b += " + (" + g.subquery(depth-1, from, "count(%s.b)") + ")"
	}
	return fmt.Sprintf("SELECT %s%s AS id, %s AS a, %s AS s, %s AS b%s", distinct, id, a, s, b, body) + g.sometimes(25, g.limit)
}

// limit orders by every column, so that it does not matter which of two equal rows is kept.
func (g *generator) limit() string {
	var keys []string
	for _, i := range g.Perm(4) {
		keys = append(keys, g.pick(fmt.Sprint(i+1), []string{"id", "a", "s", "b"}[i])+g.pick("", "", " DESC", " NULLS FIRST"))
	}
	return " ORDER BY " + strings.Join(keys, ", ") + " LIMIT " + g.constant() + g.sometimes(30, func() string { return " OFFSET 2" })
}

func (g *generator) read() statement {
	sql := g.query(1+g.IntN(2), nil)
	return bound(sql)
}

// write returns a statement that changes or locks rows of the table.
func (g *generator) write(table string) statement {
	target := []string{"w"}
	joined := func(keyword string) string {
		clause, from := g.from(1, nil, 1+g.IntN(2))
		return " " + keyword + " " + clause + " WHERE " + g.match(target, from) + " AND " + g.conditions(1, append(from, "w"), nil)
	}
	where := func() string { return " WHERE " + g.conditions(2, target, nil) }
	returning := g.pick("", " RETURNING w.*")
	sql := g.either(
		func() string {
			return "INSERT INTO " + table + " AS w SELECT id + 3, a % 10, s, b % 10 FROM (" + g.query(1, nil) +
				") q WHERE id < 20 ORDER BY 1, 2, 3, 4 LIMIT 2" + g.pick("", " ON CONFLICT DO NOTHING") + returning
		},
		func() string { return "UPDATE " + table + " w SET a = (w.a + 1) % 10" + joined("FROM") + returning },
		func() string {
			return "UPDATE " + table + " w SET b = (" + g.subquery(1, target, "count(%s.a) % 10") + ")" + where() + returning
		},
		func() string { return "DELETE FROM " + table + " w" + joined("USING") + returning },
		func() string { return "DELETE FROM " + table + " w" + where() + returning },
		func() string { return "SELECT w.* FROM " + table + " w" + joined(",") + " FOR UPDATE OF w" })
	return bound(sql)
}
