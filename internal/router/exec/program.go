package exec

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"cleave/internal/base/contain"
	"cleave/internal/router/reply"
	"cleave/internal/router/state"
)

// A Program is all that is done for a statement. Its stages are entered in order, until one gives a tag or an error. The earlier ones are
// then left, in reverse. It has no state, and is shared by all sessions. C has the Call, and whatever else the stages need.
type Program[C any] []Stage[C]

// A Stage is what one mechanism does around the rest of its program. Either function may be nil.
type Stage[C any] struct {
	Name         string
	Enter, Leave func(C)
	Restart      Restart // if another try can begin here
}

// Restart is a place at which another try can begin. Each repeats less than the one before.
type Restart int

// The places.
const (
	AtBegin   Restart = iota + 1 // of a statement that is a whole transaction, which has been rolled back
	AtSteps                      // with the statement that the client sent
	AtRouting                    // with what its steps have made of that
)

// AgainError ends a try that has left nothing in the way of the next, and of which the client has been sent nothing.
type AgainError struct {
	Cause error // is the statement's, if there is no time for another try

	RolledBack bool // its whole transaction begins again
	AsSent     bool // the next try begins with the statement that the client sent, and not with what its steps made of it
	Waits      bool // the cause takes a while to pass, as a flip or a failover does
}

func (e *AgainError) Error() string { return e.Cause.Error() }

// allows says whether a try that began at a place would repeat enough.
func (e *AgainError) allows(at Restart) bool {
	return at == AtBegin || !e.RolledBack && (at == AtSteps || at == AtRouting && !e.AsSent)
}

// Call is one run of a program.
type Call struct {
	*state.Request
	Tag string // these two are its outcome so far
	Err error

	own     replies
	waiting *replies      // of the call that it runs within, or else the session's
	attempt state.Attempt // of that call
}

// replies are what a call knows of those that its stores are sending. A pipeline keeps its relay, whichever call runs meanwhile.
type replies struct {
	relay       relay
	answer      answer
	scans       *scans // of the statement that is on its way
	failedScans *scans // of the last, if it has failed
}

// Enter makes a call the session's present one, until Leave. Another may be waiting for its store.
func (x *Executor) Enter(call *Call) {
	call.own.relay = relay{x: x, of: &call.own}
	x.replies, call.waiting, call.attempt = &call.own, x.replies, x.Attempt
}

// Leave goes back to the call that has waited. If there is none, the statement's error is still to be blamed on its Attempt.
func (x *Executor) Leave(call *Call) {
	if x.replies = call.waiting; x.replies != &x.between {
		x.Attempt = call.attempt
	}
}

// try is what the next one goes back to.
type try struct {
	request  state.Request
	output   reply.Mark
	outside  int       // see noteOutside
	failedAt time.Time // of the first that had to wait
}

// tries are the latest of a statement's transaction, and of the statement itself.
type tries struct{ transaction, statement try }

// Run is the loop in which every statement runs, and runs again. It asks for the program at first, and whenever the transaction begins again.
func Run[C any](x *Executor, call *Call, c C, choose func(C) Program[C]) (string, error) {
	var last tries
	program, at := choose(c), 0
	defer func() {
		if at >= 0 { // a panic; the stages that have been entered have timers, and places among other sessions
			unwind(x, call, c, program[:at])
		}
	}()
	for {
		switch program[at].Restart {
		case AtBegin:
			last.transaction.request, last.transaction.output, last.statement.failedAt = *call.Request, x.Out.Mark(), time.Time{}
			last.transaction.outside = x.outside.count
		case AtSteps:
			last.statement.request, last.statement.outside = *call.Request, x.outside.count
			fallthrough
		case AtRouting:
			last.statement.output = x.Out.Mark()
		}
		if enter := program[at].Enter; enter != nil {
			enter(c)
		}
		if call.Tag == "" && call.Err == nil && at < len(program)-1 {
			at++
			continue
		}
		for call.Err == nil || !x.restarts(call, &last, program[at].Restart) {
			if at--; at < 0 {
				return call.Tag, call.Err
			}
			if leave := program[at].Leave; leave != nil {
				leave(c)
			}
		}
		if program[at].Restart == AtBegin {
			program, at = choose(c), 0
		}
	}
}

func unwind[C any](x *Executor, call *Call, c C, entered Program[C]) {
	x.Abandon()
	for _, stage := range slices.Backward(entered) {
		if call.Tag, call.Err = "", state.ErrFault; stage.Leave != nil {
			_ = contain.Call(func() error { stage.Leave(c); return nil })
		}
	}
}

// restarts says whether a call that has failed has been readied for another try at a place.
func (x *Executor) restarts(call *Call, last *tries, at Restart) bool {
	again, ok := errors.AsType[*AgainError](call.Err)
	if !ok || !again.allows(at) {
		return false
	}
	from := &last.statement
	if at == AtBegin {
		from = &last.transaction
	}
	call.Tag, call.Err = "", x.goBack(call.Request, from, again, at)
	return call.Err == nil
}

// goBack takes back a try's output, waits, and gives the statement the plan of the latest catalog.
func (x *Executor) goBack(r *state.Request, last *try, again *AgainError, to Restart) (err error) {
	x.Out.Retract(last.output)
	if err := x.refuseSecondRun(last.outside, again.Cause); err != nil {
		return err
	}
	if again.Waits {
		if last.failedAt = cmp.Or(last.failedAt, time.Now()); !x.Tx.PauseSince(last.failedAt) {
			return again.Cause
		}
	}
	if r.Followers = nil; to != AtRouting {
		*r = last.request
	}
	r.Query.Reusable = "" // it was judged by its first plan
	wrote := r.SeenToWrite.Load()
	if r.Statement, err = x.AnalyzeAgain(r.Statement); err != nil {
		return err
	}
	if wrote {
		r.SeenToWrite.Store(true)
	}
	return x.Clock.ShareAgain(r)
}

// piece is a statement that the router runs for another, whose call it shares.
type piece struct {
	Call
	x *Executor
}

func (*piece) program() Program[*piece] {
	return Program[*piece]{
		{Name: "no steps", Restart: AtSteps},
		{Name: "stores", Restart: AtRouting, Enter: func(p *piece) { p.Tag, p.Err = p.x.Try(p.Request) }},
	}
}

// Run runs a statement that is a piece of another, and so retries by itself.
func (x *Executor) Run(r *state.Request) (string, error) {
	p := &piece{Call{Request: r}, x}
	return Run(x, &p.Call, p, (*piece).program)
}
