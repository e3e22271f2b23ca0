package analyze

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"
	"google.golang.org/protobuf/proto"

	"cleave/internal/pg/sqlstate"
)

// maxDepth keeps the parser, which recurses on the C stack and ends the process if that runs out, well inside it.
const maxDepth = 3000

// Parse is PostgreSQL's parser behind guards on size and depth, with the keywords of the first store's version. Its errors are *pgconn.PgError.
func Parse(sql string) ([]*pg.RawStmt, error) {
	work, err := workOn(sql)
	if err != nil {
		return nil, err
	}
	defer makeRoom(work, 1)()
	return parse(sql)
}

func parse(sql string) ([]*pg.RawStmt, error) {
	if tooDeep(sql) {
		err := sqlstate.Errorf(sqlstate.TooComplex, "statement is nested more than %d levels deep", maxDepth)
		err.Hint = "Split long chains of operators, joins or set operations into parts."
		return nil, err
	}
	text := respell(sql)
	tree, err := pg.Parse(withoutCommentsInStrings(text.sql))
	if syntax, ok := errors.AsType[*parser.Error](err); ok {
		err := sqlstate.Errorf(sqlstate.SyntaxError, "%s", syntax.Message)
		err.Position = int32(syntax.Cursorpos)
		text.restoreError(sql, err)
		return nil, err
	} else if err != nil {
		return nil, sqlstate.Errorf(sqlstate.TooComplex, "statement is too complex: %v", err)
	}
	text.restore(tree)
	return tree.Stmts, nil
}

func tooDeep(sql string) bool { return depth(sql) > maxDepth || rescans(sql) > maxDepth*maxDepth }

// rescans bounds the scanner's wasted work: at each "/*" it reads to the end of the run of operator characters.
func rescans(sql string) (n int) {
	opened := 0
	for i := range len(sql) {
		if strings.IndexByte("~!@#^&|`?+-*/%<>=", sql[i]) < 0 {
			opened = 0
		} else if n += opened; sql[i] == '/' && at(sql, i+1) == '*' {
			opened++
		}
	}
	return n
}

// level is the text inside one pair of brackets, or between CASE and END.
type level struct {
	isCase  bool
	between int // BETWEENs that wait for their AND
	links   int // joins, set operations and the like, which chain across the items
	run     int // tokens of the current item that may each add a level
	inner   int // depth of the current item's deepest brackets
	items   int // depth of the deepest finished item
}

func (l *level) endItem() {
	l.items = max(l.items, l.run+l.inner)
	l.run, l.inner = 0, 0
}

// depth bounds from above how deep the parse tree of sql is, up to a small factor.
func depth(sql string) int {
	stack := []level{{}}
	pop := func() {
		top := &stack[len(stack)-1]
		top.endItem()
		outer := &stack[len(stack)-2]
		outer.inner = max(outer.inner, 1+top.links+top.items)
		stack = stack[:len(stack)-1]
	}
	previous := ""
	for t := next(sql, 0); t.kind != endToken && len(stack) <= maxDepth; t = next(sql, t.end) {
		top := &stack[len(stack)-1]
		text := ""
		if !t.isLiteral() && (t.kind != wordToken || previous != ".") {
			text = strings.ToLower(sql[t.start:t.end])
		}
		previous = text
		switch {
		case text == "":
		case text == "(" || text == "[" || text == "case":
			stack = append(stack, level{isCase: text == "case"})
		case (text == ")" || text == "]") && len(stack) > 1, text == "end" && top.isCase:
			pop()
		case text == ";":
			top.endItem()
			top.items, top.links = max(top.items, top.links), 0
		case text == "and" && top.between > 0:
			top.between--
		case text == "," || text == "and" || text == "or" || text == "when":
			top.endItem()
		case text == "union" || text == "intersect" || text == "except" || text == "join":
			top.links++
			top.endItem()
		case text == "between":
			top.between++
			top.run++
		default:
			top.run++
		}
	}
	for len(stack) > 1 {
		pop()
	}
	stack[0].endItem()
	return stack[0].links + stack[0].items
}

// Walk calls visit for m and, whenever visit returns true, for the messages inside it.
func Walk(m proto.Message, visit func(proto.Message) bool) {
	if m.ProtoReflect().IsValid() && visit(m) {
		Children(m, func(child proto.Message) { Walk(child, visit) })
	}
}

// Unwrap returns the message that a node holds, or nil.
func Unwrap(n *pg.Node) (m proto.Message) {
	if n != nil {
		Children(n, func(child proto.Message) { m = child })
	}
	return m
}

// SplitName returns the last two parts of a dotted name. The first is empty if there is only one.
func SplitName(parts []*pg.Node) (qualifier, name string) {
	for _, p := range parts {
		qualifier, name = name, p.GetString_().GetSval()
	}
	return qualifier, name
}
