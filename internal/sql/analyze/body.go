package analyze

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// body is the SQL in a function. An expression is there as a SELECT.
type body struct {
	source     string // if it is in PL/pgSQL
	statements []*pg.Node
	opaque     bool // it has dynamic SQL, or a part that could not be parsed
	commits    bool
	catches    bool       // it has a handler for the violation of a foreign key
	freeSQL    bool       // some of its dynamic SQL starts with no constant
	pieces     pieces     // what that may be made of
	strings    []string   // its string constants, with their quotes, and what is unread
	unread     []string   // the parts that could not be parsed
	dynamic    []*pg.Node // the expressions that give its dynamic SQL
	variables  *variables
}

func (c *Cache) body(f *catalog.Function) body {
	if b, ok := c.bodies.Load(f); ok {
		return b.(body)
	}
	b := parseBody(f)
	c.bodies.Store(f, b)
	return b
}

// UnreadNames returns the words and quoted names in those parts of a function that could not be parsed, such as newer syntax.
func (c *Cache) UnreadNames(f *catalog.Function) (names []string) {
	if f.Language != "sql" && f.Language != "plpgsql" {
		return nil
	}
	for _, text := range c.body(f).unread {
		names = append(names, namesIn(text)...)
	}
	return names
}

func namesIn(text string) (names []string) {
	for t := next(text, 0); t.kind != endToken; t = next(text, t.end) {
		if t.kind == wordToken || text[t.start] == '"' {
			names = append(names, catalog.SplitName(text[t.start:t.end])...)
		}
	}
	return names
}

func parseBody(f *catalog.Function) (b body) {
	b.variables = &variables{parameters: parametersOf(f)}
	if f.Language == "sql" {
		b.add(f.Source)
		return b
	}
	b.source, b.catches = f.Source, catchesViolation(f.Source)
	if tree := parsePLpgSQL(f); tree != nil {
		b.collect(f, tree)
		b.variables.declare(tree)
	} else {
		b.leaveUnread(f.Source)
		b.freeSQL, b.commits = runsDynamicSQL.MatchString(f.Source), endsTransaction.MatchString(f.Source)
	}
	b.strings = append(b.strings, stringsOf(f.Source)...)
	return b
}

var (
	runsDynamicSQL  = regexp.MustCompile(`(?i)\bexecute\b`)
	endsTransaction = regexp.MustCompile(`(?i)\b(commit|rollback)(\s+and\s+(no\s+)?chain)?\s*;`)
)

// leaveUnread has a text that cannot be parsed searched as dynamic SQL is.
func (b *body) leaveUnread(text string) {
	b.opaque, b.unread, b.strings = true, append(b.unread, text), append(b.strings, text)
}

var violationConditions = []string{
	"others", "integrity_constraint_violation", "'23000'", "foreign_key_violation", "'23503'", "restrict_violation", "'23001'",
}

// catchesViolation says whether a PL/pgSQL body has a handler for the violation of a foreign key.
func catchesViolation(source string) bool {
	inHandlers, inCondition, previous := false, false, ""
	for t := next(source, 0); t.kind != endToken; t = next(source, t.end) {
		word := strings.ToLower(source[t.start:t.end])
		switch {
		case word == "when":
			inHandlers = inHandlers || previous == "exception"
			inCondition = inHandlers
		case word == "then":
			inCondition = false
		case inCondition && slices.Contains(violationConditions, word):
			return true
		}
		previous = word
	}
	return false
}

func (b *body) add(sql string) {
	trees, err := Parse(sql)
	if err != nil {
		b.leaveUnread(sql)
	}
	for _, tree := range trees {
		b.statements = append(b.statements, tree.Stmt)
	}
}

// The values of PostgreSQL's RawParseMode. The rest are assignments.
const (
	parseStatement  = 0
	parseExpression = 2
)

// sqlOf makes a statement of an expression in a PL/pgSQL tree.
func sqlOf(expression any) string {
	query, _ := field(expression, "query").(string)
	switch mode, _ := field(expression, "parseMode").(float64); mode {
	case parseStatement:
		return query
	case parseExpression:
		return "SELECT " + query
	}
	return "SELECT " + assignedValue(query)
}

func (b *body) collect(f *catalog.Function, node any) {
	switch n := node.(type) {
	case []any:
		for _, item := range n {
			b.collect(f, item)
		}
	case map[string]any:
		if _, ok := n["query"].(string); ok {
			b.add(sqlOf(n))
		}
		for _, key := range slices.Sorted(maps.Keys(n)) {
			if key == "dynquery" {
				b.addDynamic(f, n[key])
			} else if strings.HasPrefix(key, "PLpgSQL_stmt_dyn") {
				b.addDynamic(f, field(n[key], "query"))
			}
			b.commits = b.commits || key == "PLpgSQL_stmt_commit" || key == "PLpgSQL_stmt_rollback"
			b.collect(f, n[key])
		}
	}
}

func (b *body) addDynamic(f *catalog.Function, expression any) {
	b.opaque, b.freeSQL, b.pieces = true, b.freeSQL || isFree(expression), max(b.pieces, piecesIn(f, expression))
	trees, _ := Parse(sqlOf(field(expression, "PLpgSQL_expr"))) // or else it is left unread
	for _, tree := range trees {
		b.dynamic = append(b.dynamic, tree.Stmt)
	}
}

// assignedValue returns the right side of "target := value", after any subscripts of the left.
func assignedValue(assignment string) string {
	brackets, opened, subscripts := 0, 0, ""
	for t := next(assignment, 0); t.kind != endToken; t = next(assignment, t.end) {
		switch c := assignment[t.start]; {
		case c == '[':
			if brackets++; brackets == 1 {
				opened = t.start
			}
		case c == ']':
			if brackets--; brackets == 0 {
				subscripts += "target" + assignment[opened:t.end] + ", "
			}
		case c == '=' && brackets == 0:
			return subscripts + assignment[t.end:]
		}
	}
	return assignment
}
