package status

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/failures"
	"cleave/internal/serve"
)

const (
	// tolerableRetries is the share of transactions that may be told to run again before that is a problem.
	tolerableRetries = 0.01
	errorsShown      = 5 // as problems, and again as warnings
	// faultShownSeconds is how long an error that has stopped stays a warning. A refusal stays, since it will come again.
	faultShownSeconds = 30
	flippedPhase      = "flipped"
)

// ClientError is a kind of error that cleave has lately caused, over all routers.
type ClientError struct {
	failures.Failure
	SinceFlipOf []string `json:"since_flip_of,omitempty"` // the flipped groups that it uses, if it was not seen just before their flips
}

func (src Source) failures(ctx context.Context) (reports []failures.Report) {
	for _, page := range serve.AskRouters(ctx, src.Cluster, failures.Page) {
		var r failures.Report
		if json.Unmarshal(page, &r) == nil {
			reports = append(reports, r)
		}
	}
	return reports
}

// addErrors sums the routers' reports, the most frequent first.
func (s *Status) addErrors(reports []failures.Report) {
	s.Errors = []ClientError{}
	index := map[failures.Kind]int{}
	for _, r := range reports {
		s.commitsPerSecond += r.CommitsPerSecond
		for _, f := range r.Failures {
			if i, ok := index[f.Kind]; ok {
				s.Errors[i].Merge(f)
			} else {
				index[f.Kind], s.Errors = len(s.Errors), append(s.Errors, ClientError{Failure: f})
			}
		}
	}
	for i, e := range s.Errors {
		for _, g := range s.Groups {
			if g.Phase == flippedPhase && e.BeganIn(g.Name, g.Epoch) {
				s.Errors[i].SinceFlipOf = append(s.Errors[i].SinceFlipOf, g.Name)
			}
		}
	}
	slices.SortFunc(s.Errors, func(a, b ClientError) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(b.Count, a.Count), cmp.Compare(a.Statement, b.Statement))
	})
}

// judgeErrors makes problems of the errors that go on, and warnings of those that have stopped. A few retries are
// neither: applications are built for them.
func (s *Status) judgeErrors() (problems, warnings []string) {
	var retries float64
	for _, e := range s.Errors {
		if e.SQLState == sqlstate.Retry {
			retries += e.PerSecond
		}
	}
	manyRetries := retries > tolerableRetries*(retries+s.commitsPerSecond)
	var reversible []string
	for _, e := range s.Errors {
		switch retry := e.SQLState == sqlstate.Retry; {
		case e.PerSecond > 0 && (!retry || manyRetries):
			problems = append(problems, s.describe(e, fmt.Sprintf("clients get SQLSTATE %s, %s a second", e.SQLState, rate(e.PerSecond))))
		case !retry && (e.AgoSeconds <= faultShownSeconds || strings.HasPrefix(e.SQLState, "0A") || strings.HasPrefix(e.SQLState, "54")):
			ago := time.Duration(e.AgoSeconds) * time.Second
			warnings = append(warnings, s.describe(e, fmt.Sprintf("a client last got SQLSTATE %s %v ago, %d in all", e.SQLState, ago, e.Count)))
		default:
			continue
		}
		reversible = append(reversible, e.SinceFlipOf...)
	}
	problems, warnings = foremost(problems), foremost(warnings)
	if len(problems) > 0 {
		return append(problems, s.wayBack(reversible)...), warnings
	}
	return nil, append(warnings, s.wayBack(reversible)...)
}

func (s *Status) describe(e ClientError, lead string) string {
	text := fmt.Sprintf("%s, caused by cleave: %s", lead, e.Message)
	if down := slices.IndexFunc(e.Outage, s.isDown); down >= 0 {
		text = fmt.Sprintf("%s, because store %s has no primary", lead, e.Outage[down])
	} else if e.Outage != nil {
		text = fmt.Sprintf("%s, because of a failover or restart of store %s", lead, strings.Join(e.Outage, " or "))
	}
	if e.Statement != "" {
		text += fmt.Sprintf("\n%s sends: %s", e.Application, e.Statement)
	}
	return text
}

// wayBack blames the groups' flips, unless a store that is down explains the errors.
func (s *Status) wayBack(groups []string) (advice []string) {
	if slices.ContainsFunc(s.Stores, func(st Store) bool { return st.Primary == "" }) {
		return nil
	}
	for _, g := range s.Groups {
		if slices.Contains(groups, g.Name) {
			advice = append(advice, fmt.Sprintf("errors on group %s have begun since its flip to store %s; `cleave reverse %[1]s` puts it back in %[3]s", g.Name, g.Store, g.Peer))
		}
	}
	return advice
}

func foremost(sentences []string) []string {
	if more := len(sentences) - errorsShown; more > 0 {
		return append(sentences[:errorsShown], fmt.Sprintf("%d more kinds of error are in `cleave status --json`", more))
	}
	return sentences
}

func rate(perSecond float64) string {
	if perSecond < 10 {
		return fmt.Sprintf("%.1f", perSecond)
	}
	return fmt.Sprintf("%.0f", perSecond)
}
