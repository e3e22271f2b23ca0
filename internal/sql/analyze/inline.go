package analyze

import "strings"

// Inline returns sql with a text in place of one of its parameters.
func Inline(sql string, number int, text string) string {
	var out strings.Builder
	copied := 0
	for t := next(sql, 0); t.kind != endToken; t = next(sql, t.end) {
		if !isParam(sql, t) {
			continue
		}
		if v, _ := valueOf(sql, t); v.Param == number {
			out.WriteString(sql[copied:t.start] + text)
			copied = t.end
		}
	}
	return out.String() + sql[copied:]
}
