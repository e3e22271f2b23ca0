package analyze

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// beforeStatement are the tokens that one can follow.
var beforeStatement = []string{";", "begin", "then", "else", "loop"}

// AsBlock returns a Reaction's source as a statement that can run in a DO, where it stores nothing and tells nothing.
// Each RETURN ends that statement, each notice is an error, and instead gives what stands for each INSERT.
func AsBlock(source string, instead func(insert *pg.InsertStmt) string) string {
	var out strings.Builder
	copied, previous := 0, ""
	for t := next(source, 0); t.kind != endToken; t = next(source, t.end) {
		word, start, other := strings.ToLower(source[t.start:t.end]), t.start, ""
		if (word == "return" || word == "insert") && slices.Contains(beforeStatement, previous) {
			for t.kind != endToken && source[t.start] != ';' {
				t = next(source, t.end)
			}
			other = "EXIT cleave_trigger;"
			if word == "insert" {
				tree, _ := Statement{SQL: source[start:t.start]}.Tree() // it has been parsed before
				other = instead(tree.GetInsertStmt())
			}
			word = ";"
		} else if previous == "raise" && slices.Contains([]string{"debug", "log", "info", "notice", "warning"}, word) {
			other = "EXCEPTION"
		}
		if previous = word; other != "" {
			out.WriteString(source[copied:start] + other)
			copied = t.end
		}
	}
	if out.WriteString(source[copied:] + "\n"); previous != ";" {
		out.WriteString(";")
	}
	return "<<cleave_trigger>> BEGIN " + out.String() + " END;"
}

// WithToldTime has code call cleave's functions in place of CURRENT_TIMESTAMP and its like.
func WithToldTime(code string) string {
	var out strings.Builder
	copied, previous := 0, ""
	for t := next(code, 0); t.kind != endToken; t = next(code, t.end) {
		word := strings.ToLower(code[t.start:t.end])
		if t.kind == wordToken && TimeKeyword.FindString(word) == word && previous != "." && previous != "as" {
			out.WriteString(code[copied:t.start] + `cleave."` + word + `"`)
			if copied = t.end; at(code, next(code, t.end).start) != '(' {
				out.WriteString("()")
			}
		}
		previous = word
	}
	return out.String() + code[copied:]
}

// ReadsField says whether a trigger's code may read a column of its new row.
func ReadsField(code, column string) bool {
	names := slices.Concat([]string{""}, namesOf(code), []string{"", "", "", ""})
	hasCase := slices.Contains(names, "case") // whose THEN can come before a comparison
	for i, name := range names {
		if name != "new" {
			continue
		}
		assigns := names[i+3] == ":" && names[i+4] == "=" || names[i+3] == "=" && !hasCase && slices.Contains(beforeStatement, names[i-1])
		if names[i+1] != "." || names[i+2] == "*" || names[i+2] == column && !assigns {
			return true
		}
	}
	return false
}
