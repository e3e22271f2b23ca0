package check

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"cleave/internal/sql/catalog"
)

// A bond shows the advisory locks that a table's own code takes. Its dynamic SQL can also reach one, and then every such write would be refused.

var computesCall = regexp.MustCompile(`(?i)\b(select|call)\s+(\*\s+from\s+)?([\w".]*%(\d+\$)?[Is]\s*[.(]|[\w".]*'\s*\|\|)`)

// checkDispatchedLocks looks at the triggers of the tables that would leave the first store, which has the advisory locks.
func (m *move) checkDispatchedLocks(ctx context.Context) error {
	if m.target.Index == 0 {
		return nil
	}
	db, err := m.stores.First().Pool(ctx)
	if err != nil {
		return err
	}
	var table uint32
	var name, arguments string
	rows, _ := db.Query(ctx, `SELECT tgrelid, tgname, replace(encode(tgargs, 'escape'), '\000', ''' ''') FROM pg_trigger
		WHERE NOT tgisinternal AND tgparentid = 0 ORDER BY 1, 2`)
	_, err = pgx.ForEachRow(rows, []any{&table, &name, &arguments}, func() error {
		r := m.Relation(table)
		if r == nil || !slices.ContainsFunc(m.rowsOf(r), m.moves) {
			return nil
		}
		for _, t := range r.Triggers {
			if t.Name != name {
				continue
			}
			if lock := m.dispatchedLock(t.Function, "'"+arguments+"'"); lock != "" {
				m.add(Finding{
					Verdict: BlocksMove, Kind: "trigger", Subject: name + " on " + r.Qualified,
					Detail: "Its dynamic SQL may call " + lock + ", which takes an advisory lock. Those stay in the first store, so each such write would fail.",
					Action: "Lock a row instead, or take the lock in a statement of its own. If it never calls that, name its functions in plain SQL.",
				})
			}
		}
		return nil
	})
	return err
}

// dispatchedLock names a function that takes an advisory lock, if a trigger's dynamic SQL may call one that its own text does not.
func (s *schema) dispatchedLock(trigger *catalog.Function, arguments string) string {
	plan := s.analyzer.Routine(trigger, s.path)
	if !plan.Opaque || plan.Advisory {
		return ""
	} else if strings.Contains(strings.ToLower(arguments), "_advisory_") {
		return "what its arguments name"
	}
	texts, rest := []string{arguments, trigger.Source}, s.routines()
	locks := func(f *catalog.Function) bool { return s.analyzer.Routine(f, s.path).Advisory }
	for i := 0; i < len(texts); i++ {
		text, anyCall := strings.ToLower(texts[i]), computesCall.MatchString(texts[i])
		for j, f := range rest {
			if f == nil {
				continue
			}
			named := strings.Contains(text, strings.ToLower(f.Name)) && regexp.MustCompile(`(?i)(^|\W)`+regexp.QuoteMeta(f.Name)+`"?(\s*\(|')`).MatchString(text)
			if (named || anyCall) && locks(f) {
				return signature(f)
			} else if named {
				texts, rest[j] = append(texts, f.Source), nil
			}
		}
	}
	return ""
}
