package analyze

import (
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Timing is what a SET CONSTRAINTS may say of one name, or with none of all.
type Timing struct {
	Name                string
	Path                []string
	Deferred, Immediate bool // both, if that is computed
}

// TimingsOf returns a statement's.
func TimingsOf(stmt *pg.ConstraintsSetStmt, path []string) (all []Timing) {
	if len(stmt.Constraints) == 0 {
		return []Timing{{Deferred: stmt.Deferred, Immediate: !stmt.Deferred}}
	}
	for _, node := range stmt.Constraints {
		t := Timing{node.GetRangeVar().Relname, path, stmt.Deferred, !stmt.Deferred}
		if schema := node.GetRangeVar().Schemaname; schema != "" {
			t.Path = []string{schema}
		}
		all = append(all, t)
	}
	return all
}

var quotedTiming = regexp.MustCompile(`(?i)\bset\s+constraints\b(?:[^;]*?\b(deferred|immediate)\b)?`)

// QuotedTimings returns those of a text that may become dynamic SQL, in which they may be of any name.
func QuotedTimings(text string) (all []Timing) {
	for _, m := range quotedTiming.FindAllStringSubmatch(text, -1) {
		all = append(all, Timing{Deferred: !strings.EqualFold(m[1], "immediate"), Immediate: !strings.EqualFold(m[1], "deferred")})
	}
	return all
}

func (a *analysis) hidesTimings(timings []Timing) {
	a.plan.State.Timings = append(a.plan.State.Timings, timings...)
	a.plan.HiddenTiming = a.plan.State.Timings != nil
}
