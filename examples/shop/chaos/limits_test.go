package chaos

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
)

func TestPlantedBreachesOfTheLimitsAreCaught(t *testing.T) {
	t.Parallel()
	const second = history.Time(time.Second)
	fault := func(name, target string) history.Event {
		return history.Event{Kind: history.Loss, Name: name, Target: target, End: second}
	}
	lost, other, full := fault("mute router", "a"), fault("kill mover", "m"), fault("full-disk primary", "n")
	stalled := history.Op{Kind: history.Checkout, Outcome: history.Done, End: 3 * second}
	slow := history.Op{Kind: history.Pay, Outcome: history.Done, Via: 1, End: 3 * second}
	slowAtTheLost := history.Op{Kind: history.Pay, Outcome: history.Done, End: 3 * second}
	failed := func(code string) history.Op {
		return history.Op{Kind: history.Pay, Outcome: history.Failed, Code: code}
	}
	complaint := func(text string) history.Op {
		return history.Op{Kind: history.Pay, Outcome: history.Unknown, Error: text}
	}
	refused := history.Op{Kind: history.Pay, Outcome: history.Failed, Code: "57P03", Error: "failed to connect"}
	for name, c := range map[string]struct {
		op     history.Op
		faults []history.Event
		says   string
	}{
		"a stall after one loss":          {stalled, []history.Event{other}, "no checkout was committed"},
		"a stall after two":               {stalled, []history.Event{other, lost}, ""},
		"a wait for a lost router's lock": {slow, []history.Event{lost}, "through b took"},
		"a wait at the lost router":       {slowAtTheLost, []history.Event{lost}, ""},
		"an internal error":               {failed("XX000"), []history.Event{lost}, "not listed"},
		"a full disk":                     {failed("53100"), []history.Event{full}, ""},
		"a full disk that is not":         {failed("53100"), []history.Event{lost}, "not listed"},
		"a lost connection":               {complaint("conn closed"), []history.Event{lost}, ""},
		"an answer that makes no sense":   {complaint("COMMIT answered ROLLBACK"), []history.Event{lost}, "not listed"},
		"doubt without a fault":           {failed("08007"), nil, "not listed"},
		"a refused login":                 {refused, []history.Event{lost}, ""},
		"a refused login with no fault":   {refused, nil, "not listed"},
		"that error for a statement":      {failed("57P03"), []history.Event{lost}, "not listed"},
	} {
		err := checkLimits(&history.Record{Ops: []history.Op{c.op}, Events: c.faults}, []string{"a", "b"})
		if c.says == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, c.says, name)
		}
	}
}

func TestOnlyAFaultExcusesAFailedCommand(t *testing.T) {
	t.Parallel()
	record := &history.Record{Events: []history.Event{{Kind: history.Loss, Start: 10, End: 20}, {Kind: history.Cutover, Start: 30, End: 40}}}
	judged := func(text string, start history.Time) error {
		return (&mover{failures: []failure{{errors.New(text), start, start + 5}}}).unexcused(record)
	}
	require.NoError(t, judged("the store has no primary", 8))
	require.Error(t, judged("the store has no primary", 32))
	require.Error(t, judged("direct client shop", 8))
}
