package analyze

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// Reaction is a trigger's function that does nothing but test, assign and run plain statements, and then lets its row through.
type Reaction struct {
	Statements []*pg.Node // an expression is there as a SELECT
	Sets       []string   // the columns of NEW that it may assign
}

// ReadReaction returns nil for any other function, such as one that raises, loops, catches an error or runs dynamic SQL.
// Before says that what it returns matters.
func ReadReaction(f *catalog.Function, before bool) *Reaction {
	if f.Language != "plpgsql" || f.Drifted {
		return nil
	}
	r, b, names := &Reaction{}, parseBody(f), namesOf(f.Source)
	functions, _ := parsePLpgSQL(f).([]any)
	if b.opaque || len(functions) != 1 || !alwaysReturns(field(field(functions[0], "PLpgSQL_function"), "action")) || !r.collect(functions) {
		return nil
	}
	for i, name := range names {
		if name == "alias" || before && name == "return" && !slices.Equal(names[i+1:min(i+3, len(names))], []string{"new", ";"}) {
			return nil
		}
	}
	r.Statements = b.statements
	return r
}

// namesOf returns a text's tokens, with each name as PostgreSQL folds it.
func namesOf(text string) (names []string) {
	for t := next(text, 0); t.kind != endToken; t = next(text, t.end) {
		if word := text[t.start:t.end]; t.kind == wordToken || word[0] == '"' {
			names = append(names, catalog.SplitName(word)...)
		} else {
			names = append(names, word)
		}
	}
	return names
}

// collect notes the assignments in a part of the function's tree, and says whether all there is plain.
func (r *Reaction) collect(node any) bool {
	if items, ok := node.([]any); ok {
		return !slices.ContainsFunc(items, func(item any) bool { return !r.collect(item) })
	}
	fields, _ := node.(map[string]any)
	for key, value := range fields {
		var plain bool
		switch kind, isStatement := strings.CutPrefix(key, "PLpgSQL_stmt_"); {
		case !isStatement, kind == "block", kind == "if", kind == "return":
			plain = key != "exceptions"
		case kind == "case":
			plain = field(value, "have_else") == true
		case kind == "execsql":
			text, _ := field(field(field(value, "sqlstmt"), "PLpgSQL_expr"), "query").(string)
			plain = field(value, "into") != true && slices.Index(namesOf(text), "insert") == 0 // a query would have no place for its rows
		case kind == "assign":
			text, _ := field(field(field(value, "expr"), "PLpgSQL_expr"), "query").(string)
			plain = r.assign(namesOf(text))
		default:
			plain = false
		}
		if !plain || !r.collect(value) {
			return false
		}
	}
	return true
}

// assign is false for an assignment to the whole of NEW.
func (r *Reaction) assign(names []string) bool {
	target := names[:max(slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, "=") }), 0)]
	at := slices.Index(target, "new")
	if at >= 0 && at+2 < len(target) && target[at+1] == "." {
		r.Sets = append(r.Sets, target[at+2])
		return true
	}
	return at < 0 && len(target) > 0
}

// alwaysReturns says whether a statement, or a list of them, is sure to end the function. A trigger that runs past its end raises.
func alwaysReturns(node any) bool {
	if items, ok := node.([]any); ok {
		return slices.ContainsFunc(items, alwaysReturns)
	}
	if test := field(node, "PLpgSQL_stmt_if"); test != nil {
		others, _ := field(test, "elsif_list").([]any)
		return alwaysReturns(field(test, "then_body")) && alwaysReturns(field(test, "else_body")) &&
			!slices.ContainsFunc(others, func(other any) bool { return !alwaysReturns(field(field(other, "PLpgSQL_if_elsif"), "stmts")) })
	}
	if block := field(node, "PLpgSQL_stmt_block"); block != nil {
		return alwaysReturns(field(block, "body"))
	}
	return field(field(node, "PLpgSQL_stmt_return"), "lineno") != nil // the parser may add one of its own, which has none
}
