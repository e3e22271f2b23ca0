package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/catalog"
)

// Border is what the traffic between the group and one other would pay for the move, each second.
type Border struct {
	Group      string  `json:"group"` // empty for the tables that are in none
	Commits    float64 `json:"commits"`
	Statements float64 `json:"statements"`
	KeyChecks  float64 `json:"key_checks"`
}

func (b Border) total() float64 { return b.Commits + b.Statements + b.KeyChecks }

func (b Border) String() string {
	with := "the tables in no group"
	if b.Group != "" {
		with = "group " + b.Group
	}
	return fmt.Sprintf("With %s, each second: %.4g commits and %.4g statements across stores, and %.4g key checks.", with, b.Commits, b.Statements, b.KeyChecks)
}

// priceBorders adds up the findings' rates, the dearest border first.
func (m *move) priceBorders() {
	byGroup := map[int]Border{}
	for _, f := range m.report.Findings {
		others := map[int]bool{}
		for _, table := range f.across {
			others[table.Group] = m.storeOf(table) != m.target && f.PerSecond > 0
		}
		for id, apart := range others {
			if !apart {
				continue
			}
			b := byGroup[id]
			switch b.Group = m.Groups[id]; f.Kind {
			case "transaction":
				b.Commits += f.PerSecond
			case "statement":
				b.Statements += f.PerSecond
			default:
				b.KeyChecks += f.PerSecond
			}
			byGroup[id] = b
		}
	}
	m.report.Borders = slices.AppendSeq([]Border{}, maps.Values(byGroup))
	slices.SortFunc(m.report.Borders, func(a, b Border) int { return cmp.Or(cmp.Compare(b.total(), a.total()), cmp.Compare(a.Group, b.Group)) })
}

// isolationKind is of a finding that concerns the flip, and crosses no border.
const isolationKind = "isolation"

// judgeRepeatable names an application that keeps a snapshot of the group.
func (m *move) judgeRepeatable(p traffic.Pattern) Finding {
	if !p.Repeatable || !slices.ContainsFunc(m.named(p.Writes, p.Reads), m.moves) {
		return Finding{}
	}
	return Finding{
		Verdict: Costs, Kind: isolationKind, Subject: "REPEATABLE READ",
		Detail: "Such a transaction gets SQLSTATE 40001 if it uses the group after a flip that has followed its snapshot.",
		Action: "Make sure that the application runs it again.",
	}
}

// reachedFunctions returns the names of those that the group's triggers call, or the statements that have used its tables.
func (m *move) reachedFunctions(seen []traffic.Seen) (names []string) {
	for _, table := range slices.DeleteFunc(slices.Clone(m.Relations), func(r *catalog.Relation) bool { return !m.moves(r) }) {
		for _, t := range table.Triggers {
			names = append(names, m.analyzer.Routine(t.Function, m.path).Stored...)
		}
	}
	for _, s := range seen {
		if s.Shape != "" && slices.ContainsFunc(m.named(s.Writes, s.Reads, s.Hidden), m.moves) {
			if statement, ok := m.revive(s.Pattern); ok {
				names = append(names, statement.Stored...)
			}
		}
	}
	return names
}
