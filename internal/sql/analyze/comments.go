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
