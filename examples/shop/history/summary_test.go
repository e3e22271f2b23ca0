package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const ms = Time(time.Millisecond)

// steady is one second of checkouts, due every 10 ms, sent 4 ms late and answered 1 ms after that.
func steady() *Record {
	r := &Record{End: 1000 * ms}
	for due := Time(0); due < r.End; due += 10 * ms {
		r.Ops = append(r.Ops, Op{Kind: Checkout, Load: "flash", Outcome: Done, Due: due, Start: due + 4*ms, End: due + 5*ms})
	}
	return r
}

func TestLatencyCountsFromTheDueTimeAndRatesAddUp(t *testing.T) {
	t.Parallel()
	f := Summarize(500*time.Millisecond, steady(), steady()).Of("flash")
	assert.Equal(t, 5*time.Millisecond, f.P99)
	assert.Equal(t, 100, f.Outcomes[Done])
	assert.InDelta(t, 200, f.Goodput, 0.01)
}

func TestFailuresAreInfinitelySlowAndSoldOutIsNoGoodput(t *testing.T) {
	t.Parallel()
	r := steady()
	r.Ops[0].Outcome, r.Ops[1].Outcome = Failed, Declined
	assert.Equal(t, 5*time.Millisecond, Summarize(0, r).Of("flash").P99)
	r.Ops[2].Outcome = Unknown
	f := Summarize(0, r).Of("flash")
	assert.Equal(t, Never, f.P99)
	assert.InDelta(t, 97, f.Goodput, 0.01)
}

func TestARetryIsNoFailureOnlyUnderADeleteOfItsCustomer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change   func(checkout, remove *Op)
		failures int
	}{
		"under it":         {func(_, _ *Op) {}, 0},
		"another error":    {func(checkout, _ *Op) { checkout.Code = "40P01" }, 1},
		"another customer": {func(_, remove *Op) { remove.Customer++ }, 1},
		"a refused delete": {func(_, remove *Op) { remove.Outcome = Declined }, 1},
		"an earlier one":   {func(_, remove *Op) { remove.Start, remove.End = 0, 9*ms }, 1},
		"a later one":      {func(_, remove *Op) { remove.Start, remove.End = 21*ms, 30*ms }, 1},
		"the delete's own": {func(_, remove *Op) { remove.Outcome, remove.Code = Failed, "40001" }, 2},
	} {
		ops := []Op{
			{Kind: Checkout, Customer: 7, Outcome: Failed, Code: "40001", Start: 10 * ms, End: 20 * ms},
			{Kind: DeleteCustomer, Customer: 7, Outcome: Done, Start: 12 * ms, End: 25 * ms},
			{Kind: Checkout, Customer: 7, Outcome: Declined, Code: ForeignKeyViolation, Start: 30 * ms, End: 35 * ms},
		}
		c.change(&ops[0], &ops[1])
		assert.Len(t, (&Record{Ops: ops}).Failures(), c.failures, name)
		assert.NotEmpty(t, (&Record{Ops: ops[:2]}).Failures(), "%s, and never refused", name)
	}
}

func TestStallCountsHeldAndRefusedCheckoutsAlike(t *testing.T) {
	t.Parallel()
	r := steady()
	for i := 10; i < 20; i++ {
		r.Ops[i].End = 205 * ms
	}
	for i := 50; i < 80; i++ {
		r.Ops[i].Outcome = Failed
	}
	r.Ops[90].End = 5000 * ms // others pass it
	waits := r.Waits()
	assert.Equal(t, 105*time.Millisecond, Stall(waits, Event{Start: 150 * ms, End: 160 * ms}).Length())
	assert.Equal(t, 305*time.Millisecond, Stall(waits, Event{Start: 600 * ms, End: 610 * ms}).Length())
	assert.Equal(t, 15*time.Millisecond, Stall(waits, Event{Start: 850 * ms, End: 1000 * ms}).Length())
}

func TestSoldOutEndsNoOtherCheckoutsWait(t *testing.T) {
	t.Parallel()
	r := steady()
	for i := 10; i < 50; i++ {
		r.Ops[i].Outcome = []Outcome{Failed, Declined}[i%2]
	}
	for i := 70; i < 100; i++ {
		r.Ops[i].Outcome = Declined
	}
	r.Ops[80].Outcome = Failed
	waits := r.Waits()
	assert.Equal(t, 405*time.Millisecond, Stall(waits, Event{Start: 200 * ms, End: 210 * ms}).Length())
	assert.Equal(t, 5*time.Millisecond, Stall(waits, Event{Start: 700 * ms, End: 1000 * ms}).Length(), "a sale that has sold out is no stall")
}
