package exec

import (
	"cmp"
	"errors"
	"time"

	"cleave/internal/router/state"
)

// AgainError ends a try that has left nothing in the way of the next, and of which the client has been sent nothing.
type AgainError struct {
	Cause error // is the statement's, if there is no time for another try

	AsSent bool // the next try begins with the statement that the client sent, and not with what its steps made of it
	Waits  bool // the cause takes a while to pass, as a flip or a failover does
}

func (e *AgainError) Error() string { return e.Cause.Error() }

// Retry is the loop in which a statement runs again. Each try has the plan of the latest catalog. Steps, which may be nil,
// come before the first, and before each that begins as the client sent it.
func (x *Executor) Retry(r *state.Request, steps func(*state.Request) error, try func(*state.Request) (string, error)) (string, error) {
	asSent := *r
	var failedAt time.Time
	for fresh := true; ; {
		if fresh && steps != nil {
			if err := steps(r); err != nil {
				return "", err
			}
		}
		start := x.Out.Mark()
		tag, err := try(r)
		again, ok := errors.AsType[*AgainError](err)
		if !ok {
			return tag, err
		}
		x.Out.Retract(start)
		if failedAt = cmp.Or(failedAt, time.Now()); again.Waits && !x.Tx.PauseSince(failedAt) {
			return "", again.Cause
		}
		if fresh, r.Convoy = again.AsSent, nil; fresh {
			*r = asSent
		}
		r.Query.Reusable = "" // it was judged by its first plan
		wrote := r.SeenToWrite.Load()
		if r.Statement, err = x.AnalyzeAgain(r.Statement); err != nil {
			return "", err
		}
		if wrote {
			r.SeenToWrite.Store(true)
		}
		if err := x.Clock.ShareAgain(r); err != nil {
			return "", err
		}
	}
}

// Run runs a statement that is a piece of another, and so retries by itself.
func (x *Executor) Run(r *state.Request) (string, error) { return x.Retry(r, nil, x.Try) }
