package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/move/traffic"
)

func TestASummaryFitsAScreenAndLeadsWithWhatMatters(t *testing.T) {
	r := &Report{Group: "g", From: "a", To: "b"}
	detail := strings.Repeat("detail ", 20)
	for i := range 300 {
		r.Findings = append(r.Findings,
			Finding{Verdict: Costs, Kind: "statement", Subject: fmt.Sprint("number ", i), Detail: detail, PerSecond: float64(i)},
			Finding{Verdict: Kept, Kind: "transaction", Subject: "harmless"},
			Finding{Verdict: BlocksMove, Kind: "trigger", Subject: "one of many", Detail: detail, Action: "Act."})
	}
	r.Findings = append(r.Findings, Finding{Verdict: BlocksFlip, Kind: "direct client", Subject: "cron", Detail: detail})
	r.Hot = slices.Repeat([]traffic.Standing{{Hot: traffic.Hot{Way: traffic.Holder}, Statement: detail, HeldMS: 4, Allows: 250, Why: detail, Change: detail}}, 50)
	r.sort()

	var summary, all strings.Builder
	r.Print(&summary)
	assert.LessOrEqual(t, height(summary.String()), screenRows)
	assert.Regexp(t, `(?s)^Group g cannot move.*MOVE \(300\)\n  trigger.*Not shown: trigger 297.*direct client cron.*for 4.0 ms, which allows at most 250 `, summary.String())
	kept := &Report{Findings: r.With(Costs), Hot: r.Hot}
	summary.Reset()
	kept.Print(&summary)
	assert.LessOrEqual(t, height(summary.String()), screenRows)
	assert.Regexp(t, `(?s)HOT STATEMENTS \(50\).*Not shown: holder 47.*number 299 .*number 298 `, summary.String())
	assert.NotContains(t, summary.String(), "harmless")
	r.PrintAll(&all)
	assert.Equal(t, 300, strings.Count(all.String(), "harmless"))
}
