package mover

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/move/replicate"
)

// recheckAfter is how long a group must be without a new doubt, since migrations come in series.
const recheckAfter = 3 * time.Second

// recheck compares what schema changes have touched, while the move has nothing else to do. A difference is the verdict from then on.
func (l *leg) recheck(ctx context.Context) error {
	var seen int64
	var failures replicate.Streak
	for sleep.For(ctx, recheckAfter) {
		job := l.current()
		idle := func(j Job) bool {
			return job.sameRound(j) && j.Verdict.isCurrent() && j.Verdict.Equal && !j.Paused && !j.Flip.Pending
		}
		if !idle(job) || !l.stream.Progress().Copied {
			continue
		}
		tables, state, err := l.stream.Doubted(ctx)
		if state != seen {
			seen, failures = state, replicate.Streak{}
			continue
		} else if err != nil || len(tables) == 0 || failures.Fault() != "" { // a flip or a verification would meet it too
			continue
		}
		quiet, stop := l.while(ctx, idle)
		l.sayAside(rechecking(tables))
		report, err := l.stream.Recheck(quiet)
		if l.sayAside(""); quiet.Err() == nil && failures.Note(err) {
			slog.Info("could not check a copy after a schema change", "group", l.name, "error", err)
		}
		stop()
		if err == nil && report.Differing > 0 {
			if err := l.update(ctx, job.sameRound, func(j *Job) { j.Verdict = &Verdict{Report: *report, Proof: proof} }); err != nil {
				return err
			}
		}
	}
	return context.Cause(ctx)
}

func rechecking(tables []string) string {
	if len(tables) > 1 {
		return fmt.Sprintf("checking %s and %d more after a change", tables[0], len(tables)-1)
	}
	return "checking " + tables[0] + " after a change"
}

// sayAside sets what the status shows if there is nothing else to say.
func (w *worker) sayAside(detail string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.aside = detail
}
