package checkouts_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// compare repeats the trial's events on one PostgreSQL, and expects the same answers and then the same rows.
func (t *trial) compare(plain *site) {
	var got, want []*attempt
	for _, e := range t.events {
		expected := e.play(plain)
		if e.got == nil {
			continue
		}
		if difference := differ(e.got.answers(), expected.answers()); difference != "" {
			t.reportIn(e.name, answers, "in %s, %s\n%s", e.name, difference, transcript(e.got))
		}
		if e.got.committed != expected.committed {
			return // the two no longer have the same rows
		}
		got, want = append(got, e.got), append(want, expected)
	}
	rows, expected := t.dump(), plain.dump()
	for i, a := range got { // with the answers, so that what was returned must be what was stored
		if a.committed && differ(a.answers(), want[i].answers()) == "" {
			id := strconv.Itoa(a.attempt)
			if difference := differ(append(a.answers(), rows[id]...), append(want[i].answers(), expected[id]...)); difference != "" {
				t.report(stored, "%s\n%s", difference, transcript(a))
			}
		}
	}
	all := maps.Clone(expected)
	maps.Copy(all, rows)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if difference := differ(rows[name], expected[name]); difference != "" {
			t.report(stored, "in the rows of %s, %s", name, difference)
		}
	}
}

// dump returns each attempt's rows by its number, and the other tables' by their names. It reads one store at a time.
func (s *site) dump() map[string][]string {
	rows, attemptOf := map[string][]string{}, map[string]string{}
	for _, row := range s.must("SELECT attempt, id, * FROM @purchase").rows {
		attemptOf[row[1]] = row[0]
		rows[row[0]] = append(rows[row[0]], fmt.Sprint("purchase ", row[2:]))
	}
	for _, from := range []string{"@line ORDER BY product", "@reservation ORDER BY product", "@invoice"} {
		for _, row := range s.must("SELECT purchase, * FROM " + from).rows {
			rows[attemptOf[row[0]]] = append(rows[attemptOf[row[0]]], fmt.Sprint(strings.Fields(from)[0][1:], " ", row[1:]))
		}
	}
	for name, sql := range map[string]string{
		"stock":                          "SELECT product, available, reserved, version, changed_at IS NULL FROM @stock ORDER BY 1",
		"product":                        "SELECT * FROM @product ORDER BY 1",
		"ledger":                         "SELECT product, change::bigint, who, tenant, zone, count(*) FROM @ledger GROUP BY 1, 2, 3, 4, 5 ORDER BY 1, 2, 3, 4, 5",
		"ledger, out of its row's order": `SELECT count(*) FROM (SELECT was <> lag(was + change) OVER (PARTITION BY product ORDER BY id) AS leaps FROM @ledger) l WHERE leaps`,
		"ledger, with another time than its order": `SELECT count(*) FROM @reservation r WHERE EXISTS (TABLE @ledger)
			AND NOT EXISTS (SELECT FROM @ledger l WHERE (l.product, l.made_at) = (r.product, r.made_at))`,
	} {
		for _, row := range s.must(sql).rows {
			rows[name] = append(rows[name], fmt.Sprint(row))
		}
	}
	return rows
}

// answers has a line for each statement. It leaves out what depends on when the attempt ran, unless its commit fixes that.
func (a *attempt) answers() []string {
	var lines []string
	for _, st := range a.statements {
		rows := st.rows
		if st.racy || st.sees != 0 && !a.committed {
			rows = nil
		}
		if st.code != "" {
			lines = append(lines, fmt.Sprintf("%s -> error %s", st.sql, st.code))
		} else {
			lines = append(lines, fmt.Sprintf("%s -> %s %s%v", st.sql, st.tag, st.columns, rows))
		}
	}
	return lines
}

// generated matches the values that differ from one server to the next: times, random uuids and ids.
var generated = regexp.MustCompile(`\d{4}-\d\d-\d\d [\d:.]+[-+][\d:]+|[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f-]{21}|\b\d{10}\b`)

// symbolic numbers the generated values as they first appear, so that only which of them are equal is left.
func symbolic(lines []string) []string {
	var seen, result []string
	for _, line := range lines {
		result = append(result, generated.ReplaceAllStringFunc(line, func(value string) string {
			for _, zone := range []string{"-07", "-07:00"} {
				if at, err := time.Parse(time.DateTime+zone, value); err == nil {
					value = at.UTC().String()
				}
			}
			if !slices.Contains(seen, value) {
				seen = append(seen, value)
			}
			return fmt.Sprintf("<%d>", slices.Index(seen, value))
		}))
	}
	return result
}

// differ describes the first difference, if there is one.
func differ(got, want []string) string {
	got, want = append(symbolic(got), "nothing more"), append(symbolic(want), "nothing more")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Sprintf("there was\n      %s\n    where one PostgreSQL has\n      %s", got[i], want[i])
		}
	}
	return ""
}

// transcript shows an attempt to people.
func transcript(a *attempt) string {
	var text strings.Builder
	for _, st := range a.statements {
		fmt.Fprintf(&text, "        %s -> %s%s %s", strings.Join(strings.Fields(literals(st.sql, st.args)), " "), st.tag, st.code, st.detail)
		if len(st.rows) > 0 {
			fmt.Fprint(&text, st.rows)
		}
		text.WriteString("\n")
	}
	return text.String()
}
