package analyze

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/sql/catalog"
)

// The parser of PL/pgSQL has no catalog, so it does not know which variables have fields, nor any argument's type. What it lacks
// is declared in blocks around the source. None of that changes the SQL in it.

const maxFields = 2000

var (
	rowType       = regexp.MustCompile(`(?i)[\w."]+\s*%\s*rowtype`)
	typedArgument = regexp.MustCompile(`(?:^|, |TABLE\()(?:(?:IN|OUT|INOUT|VARIADIC) )?("[^"]+"|[a-z_][a-z_0-9]*) (refcursor\b|(?:"[^"]+"|\w+)\.)`)
	unknownField  = regexp.MustCompile(`^"(.+)" is not a known variable`)
)

// parsePLpgSQL returns a function's tree, or nil.
func parsePLpgSQL(f *catalog.Function) (tree any) {
	if tooDeep(f.Source) || nesting(f.Source) > maxDepth {
		return nil
	}
	header := fmt.Sprintf("FUNCTION f(%s) RETURNS %s", f.Arguments, f.Result)
	if f.Result == "" {
		header = fmt.Sprintf("PROCEDURE f(%s)", f.Arguments)
	}
	var arguments strings.Builder
	for _, m := range typedArgument.FindAllStringSubmatch(f.Arguments+", "+f.Result, -1) {
		if m[2] != "refcursor" {
			m[2] = "text" // a type with a schema would be taken for a row's
		}
		arguments.WriteString(`"` + strings.Trim(m[1], `"`) + `" ` + m[2] + "; ")
	}
	block := Respell(keepInitialValues(rowType.ReplaceAllString(outerBlock(f.Source), "record")))
	if arguments.Len() > 0 {
		block = "DECLARE " + arguments.String() + "BEGIN " + block + "; END"
	}
	var fields [][]string
	for range maxFields {
		text, err := pg.ParsePlPgSqlToJSON("CREATE " + Respell(header) + " LANGUAGE plpgsql AS '" + strings.ReplaceAll(withFields(block, fields), "'", "''") + "'")
		if err == nil {
			if json.Unmarshal([]byte(text), &tree) != nil {
				return nil
			}
			return tree
		}
		m := unknownField.FindStringSubmatch(err.Error())
		if m == nil {
			return nil
		}
		field := strings.Split(m[1], ".")
		if len(field) < 2 || slices.ContainsFunc(fields, func(known []string) bool { return slices.Equal(known, field) }) {
			return nil
		}
		fields = append(fields, field)
	}
	return nil
}

// withFields has each a.b be a variable b in a block with the label a, and each a.b.c a field of such a one.
func withFields(block string, fields [][]string) string {
	declarations := map[string][]string{}
	var labels []string
	for _, field := range fields {
		label, declaration := pgx.Identifier{field[0]}.Sanitize(), pgx.Identifier{field[1]}.Sanitize()+" text;"
		if len(field) > 2 {
			declaration = pgx.Identifier{field[1]}.Sanitize() + " record;"
		}
		if !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
		declarations[label] = append(slices.DeleteFunc(declarations[label], func(earlier string) bool {
			return strings.HasPrefix(earlier, pgx.Identifier{field[1]}.Sanitize()+" ")
		}), declaration)
	}
	for _, label := range labels {
		block = "<<" + label + ">> DECLARE " + strings.Join(declarations[label], " ") + " BEGIN " + block + "; END"
	}
	return block
}

// outerBlock returns a source without the options before it, and the semicolon and comments after it.
func outerBlock(source string) string {
	first := next(source, 0)
	for at(source, first.start) == '#' {
		for range 3 {
			first = next(source, first.end)
		}
	}
	end := first.start
	for t := first; t.kind != endToken; t = next(source, t.end) {
		if source[t.start] != ';' {
			end = t.end
		}
	}
	return source[first.start:end]
}

// keepInitialValues declares the records that have one as scalars, since the tree shows only those's.
func keepInitialValues(source string) string {
	var out strings.Builder
	copied, place := 0, -1 // of a token in its declaration, or -1 outside those
	for t := next(source, 0); t.kind != endToken; t = next(source, t.end) {
		switch word := strings.ToLower(source[t.start:t.end]); {
		case word == "declare":
			place = 0
		case place < 0 || place == 1 && word == "constant":
		case place == 0 && word == "begin":
			place = -1
		case word == ";":
			place = 0
		default:
			// The parser takes any start of that word for it.
			if place == 1 && strings.HasPrefix("record", word) && at(source, next(source, t.end).start) != ';' && at(source, t.end) != '.' { //nolint:gocritic // that order is meant
				out.WriteString(source[copied:t.start] + "text")
				copied = t.end
			}
			place++
		}
	}
	return out.String() + source[copied:]
}

// nesting bounds how deep the blocks of a PL/pgSQL body go.
func nesting(source string) (n int) {
	for t := next(source, 0); t.kind != endToken; t = next(source, t.end) {
		switch strings.ToLower(source[t.start:t.end]) {
		case "begin", "if", "loop", "case":
			n++
		}
	}
	return n
}
