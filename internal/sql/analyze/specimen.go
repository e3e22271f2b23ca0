package analyze

import (
	"slices"
	"strings"

	"cleave/internal/sql/catalog"
)

// Specimen is the statement without its comments, and with a dummy of the same kind for each value. Unlike its shape, it can always be parsed.
// What names its sequences stays.
func (s Statement) Specimen() string {
	var text strings.Builder
	naming := false
	for end, t := 0, next(s.SQL, 0); t.kind != endToken && t.kind != badToken; end, t = t.end, next(s.SQL, t.end) {
		if t.start > end {
			text.WriteByte(' ')
		}
		word := s.SQL[t.start:t.end]
		names := func(r *catalog.Relation) bool {
			bare := strings.NewReplacer(`'`, "", `"`, "").Replace(word)
			return strings.EqualFold(bare, r.Name) || strings.EqualFold(bare, r.Schema+"."+r.Name)
		}
		naming = strings.EqualFold(word, "pg_get_serial_sequence") || naming && word != ")"
		if t.isLiteral() && !naming && !slices.ContainsFunc(s.Sequences, names) {
			word = [...]string{integerToken: "1", numberToken: "1.0", stringToken: "'0'"}[t.kind]
		}
		text.WriteString(word)
	}
	return withoutUnusualConstants(text.String(), "'0'")
}
