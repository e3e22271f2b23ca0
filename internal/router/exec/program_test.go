package exec

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"cleave/internal/router/state"
)

func idleExecutor() *Executor {
	x := &Executor{Session: &state.Session{}}
	x.replies = &x.between
	return x
}

func TestOnlyTheStagesAheadOfTheOutcomeAreLeft(t *testing.T) {
	var trace []string
	refusal := errors.New("refused")
	traced := func(name string, err error) Stage[*Call] {
		return Stage[*Call]{
			Enter: func(c *Call) { trace, c.Err = append(trace, "enter "+name), err },
			Leave: func(*Call) { trace = append(trace, "leave "+name) },
		}
	}
	call := &Call{Request: &state.Request{}}
	_, err := Run(idleExecutor(), call, call, func(*Call) Program[*Call] {
		return Program[*Call]{traced("a", nil), traced("b", nil), traced("c", refusal), traced("d", nil)}
	})
	assert.Equal(t, refusal, err)
	assert.Equal(t, []string{"enter a", "enter b", "enter c", "leave b", "leave a"}, trace)
}

func TestATryRepeatsNoLessThanItMust(t *testing.T) {
	for again, want := range map[AgainError][]bool{
		{}:                 {false, true, true, true},
		{AsSent: true}:     {false, true, true, false},
		{RolledBack: true}: {false, true, false, false},
	} {
		assert.Equal(t, want, []bool{again.allows(0), again.allows(AtBegin), again.allows(AtSteps), again.allows(AtRouting)}, "%#v", again)
	}
}

func TestACallWithinAnotherLeavesThatAsItWas(t *testing.T) {
	x, outer, inner := idleExecutor(), &Call{Request: &state.Request{}}, &Call{Request: &state.Request{}}
	x.Enter(outer)
	x.relay.simple, x.answer.withheld, x.Attempt.Told = true, true, true
	waiting := &x.relay

	x.Enter(inner)
	assert.NotSame(t, waiting, &x.relay)
	assert.False(t, x.relay.simple || x.answer.withheld)
	x.Attempt = state.Attempt{Outplanned: true}
	x.Leave(inner)

	assert.Same(t, waiting, &x.relay)
	assert.True(t, x.relay.simple && x.answer.withheld)
	assert.Equal(t, state.Attempt{Told: true}, x.Attempt)
}
