package analyze

import "strings"

// SplitComments returns a statement with a space for each of its comments, and those as text that can follow any other statement.
func SplitComments(sql string) (bare, comments string) {
	if !strings.Contains(sql, "/*") && !strings.Contains(sql, "--") {
		return sql, ""
	}
	var rest, found strings.Builder
	for end := 0; end < len(sql); {
		t := next(sql, end)
		if t.kind == badToken {
			return sql, ""
		}
		if gap := sql[end:t.start]; strings.ContainsAny(gap, "/-") {
			found.WriteString(" " + strings.TrimSpace(gap) + "\n")
			rest.WriteByte(' ')
		} else {
			rest.WriteString(gap)
		}
		rest.WriteString(sql[t.start:t.end])
		end = t.end
	}
	return rest.String(), found.String()
}

// withoutCommentsInStrings puts newlines in place of the comments between the parts of a string, which PostgreSQL takes and pg_query does not.
func withoutCommentsInStrings(sql string) string {
	if !strings.Contains(sql, "--") {
		return sql
	}
	text := []byte(sql)
	for t := next(sql, 0); t.kind != endToken && t.kind != badToken; t = next(sql, t.end) {
		prefix, _, quoted := strings.Cut(sql[t.start:t.end], "'")
		if !quoted || len(prefix) > len("u&") || strings.ContainsAny(prefix, `$"`) {
			continue
		}
		escapes := strings.EqualFold(prefix, "e")
		for end := scanQuoted(sql, t.start+len(prefix), escapes); end < t.end; {
			part, _ := skipBlank(sql, end)
			copy(text[end:part], strings.Repeat("\n", part-end))
			end = scanQuoted(sql, part, escapes)
		}
	}
	return string(text)
}
