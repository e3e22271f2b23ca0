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
	Declares   bool       // it has variables or loops
	Raises     bool
	Compounds  bool // it works a column out from itself by an operator, as in NEW.n := NEW.n + 1

	called, mayFail bool // see ReadRoutine
}

// ReadReaction returns nil for any other function, such as one that loops, catches an error or runs dynamic SQL.
// Before says that what it returns matters. With mayFail it may loop after all, but not ask for FOUND, which is otherwise in a block.
func ReadReaction(f *catalog.Function, before, mayFail bool) *Reaction {
	if f.Language != "plpgsql" || f.Drifted {
		return nil
	}
	r, b, names := &Reaction{mayFail: mayFail}, parseBody(f), namesOf(f.Source)
	functions, _ := parsePLpgSQL(f).([]any)
	if b.opaque || len(functions) != 1 || !alwaysReturns(field(field(functions[0], "PLpgSQL_function"), "action")) || !r.collect(functions) {
		return nil
	}
	for i, name := range names {
		if name == "alias" || name == "found" && mayFail || before && name == "return" && !slices.Equal(names[i+1:min(i+3, len(names))], []string{"new", ";"}) {
			return nil
		}
		if (name == "into" || name == "for" || name == "foreach") && !r.assignInto(names[i+1:]) {
			return nil
		}
	}
	r.Statements, r.Declares = b.statements, slices.Contains(names, "declare") || slices.Contains(names, "loop")
	return r
}

// ReadRoutine is ReadReaction for a function that is called. With mayFail it may also loop and raise errors, but no notices.
func ReadRoutine(f *catalog.Function, mayFail bool) *Reaction {
	if f.Language != "sql" && f.Language != "plpgsql" || f.Drifted || f.ReturnsSet {
		return nil
	}
	b := parseBody(f)
	r := &Reaction{Statements: b.statements, called: true, mayFail: mayFail}
	if f.Language == "plpgsql" {
		functions, _ := parsePLpgSQL(f).([]any)
		b.opaque = b.opaque || len(functions) != 1 || !r.collect(functions) ||
			!mayFail && f.Result != "void" && !alwaysReturns(field(field(functions[0], "PLpgSQL_function"), "action"))
	}
	if b.opaque {
		return nil
	}
	return r
}

// errorLevel is PostgreSQL's ERROR.
const errorLevel = 21.0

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
		case !isStatement, kind == "block", kind == "if", kind == "return", kind == "perform":
			plain = key != "exceptions"
		case kind == "case":
			plain = field(value, "have_else") == true || r.mayFail
		case kind == "raise":
			plain, r.Raises = field(value, "elog_level") == errorLevel && r.mayFail || !r.called, true
		case kind == "fori", kind == "fors", kind == "foreach_a", kind == "while", kind == "loop", kind == "exit":
			plain = r.mayFail
		case kind == "execsql":
			text, _ := field(field(field(value, "sqlstmt"), "PLpgSQL_expr"), "query").(string)
			if plain = r.called || r.mayFail; field(value, "into") != true { // a query would have no place for its rows
				plain = slices.Index(namesOf(text), "insert") == 0
			}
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

// assignInto takes what follows INTO, FOR or FOREACH.
func (r *Reaction) assignInto(names []string) bool {
	if len(names) > 0 && names[0] == "strict" {
		names = names[1:]
	}
	for start, i := 0, 1; i < len(names); i += 2 {
		if names[i] == "." {
			continue
		}
		if plain := r.assign(append(names[start:i:i], "=")); !plain || names[i] != "," {
			return plain
		}
		start = i + 1
	}
	return true
}

// assign is false for an assignment to the whole of NEW.
func (r *Reaction) assign(names []string) bool {
	target := names[:max(slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, "=") }), 0)]
	at := slices.Index(target, "new")
	if at >= 0 && at+2 < len(target) && target[at+1] == "." {
		value := names[len(target)+1:]
		r.Sets = append(r.Sets, target[at+2])
		r.Compounds = r.Compounds || len(value) > 3 && slices.Equal(value[:3], target[at:at+3])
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
