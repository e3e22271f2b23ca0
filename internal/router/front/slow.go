package front

import (
	"log/slog"
	"regexp"
	"time"

	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

const longestLogged = 1000 // characters of a statement

// traceParent is all of a statement's comments that is logged, since the rest may have values.
var traceParent = regexp.MustCompile(`traceparent\W+([0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2})`)

// settingValue follows the name in a SET, which takes a bare word for a value too.
var settingValue = regexp.MustCompile(`(?is)^(\s*set\b.*?(?:=|\bto\b)).*`)

// trace follows a statement, unless it is part of another, and returns what logs it if it has been slow. It shows no value.
func (s *session) trace(shape, sql string) (end func()) {
	t, began := txn.NewTrace(), time.Now()
	if !s.Tx.Trace.CompareAndSwap(nil, t) {
		return func() {}
	}
	return func() {
		s.Tx.Trace.Store(nil)
		took := time.Since(began)
		if took < s.Cluster.LogSlow {
			return
		}
		log := slog.With("took", took.Round(time.Millisecond), "application", s.Application(), "pid", s.PID)
		_, comments := analyze.SplitComments(sql)
		if m := traceParent.FindStringSubmatch(comments); m != nil {
			log = log.With("traceparent", m[1])
		}
		log.Warn("a slow statement", "", t, "statement", analyze.Abridge(settingValue.ReplaceAllString(shape, "$1 ?"), longestLogged))
	}
}
