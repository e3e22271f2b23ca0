package check

import (
	"context"
	"fmt"
	"io"
	"slices"

	"cleave/internal/move/traffic"
	"cleave/internal/sql/analyze"
)

// hotHeading stands in for a verdict: how a statement gets its rows never stops a move.
const hotHeading Verdict = "hot statements"

const longestHotHeadline = 80 // characters

func (m *move) checkHot(ctx context.Context) error {
	all, err := traffic.Standings(ctx, m.stores, traffic.Keep)
	m.report.Hot = slices.DeleteFunc(all, func(s traffic.Standing) bool { return !slices.ContainsFunc(m.named(s.Writes), m.moves) })
	return err
}

// PrintHot writes where hot statements stand: all of them, or the costliest in a screen.
func PrintHot(w io.Writer, standings []traffic.Standing, all bool) {
	if len(standings) == 0 {
		fmt.Fprintln(w, "The routers have recorded no statement on a hot row.")
		return
	}
	fmt.Fprintln(w, "These statements have met on the same rows. The slowest come first.")
	if all {
		printEach(w, hotFindings(standings))
	} else {
		printSome(w, hotFindings(standings), screenRows-frameRows/2)
	}
}

func hotFindings(standings []traffic.Standing) (findings []Finding) {
	for _, s := range standings {
		findings = append(findings, Finding{
			Verdict: hotHeading, Kind: string(s.Way), Subject: s.Statement, headline: analyze.Abridge(s.Statement, longestHotHeadline),
			Application: s.Application, Action: s.Change,
			Detail: fmt.Sprintf("%s That is step %d of 3.\n    Why: %s (%d times, last on %s).", s.Limit(), s.Step, s.Why, s.Count, s.LastSeen.Format("2006-01-02 15:04")),
		})
	}
	return findings
}
