package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	promise = 2 * time.Second
	// slack is what the timers must leave for the work itself: sealing, promotion, streaming, logins and the write.
	slack = 450 * time.Millisecond
)

// failover is the timers' share of the time from the loss of a primary until routers follow the next. The log's last growth
// comes after lastLog, and the standbys suspect the primary after noticed.
func failover(lastLog, noticed time.Duration) time.Duration {
	election := noticed + StepEvery + 3*AskUrgently // a round each to move to the term, to vote and to count
	leases := lastLog + ReadEvery + LeaseWait + StepEvery
	return max(election, leases) + AskUrgently + SearchEvery
}

func TestTimersLeaveSlackUnderThePromise(t *testing.T) {
	flip := FlipDeadline + 2*RescueEvery
	for loss, stall := range map[string]time.Duration{
		"a primary is killed":                 failover(0, 0),
		"a primary falls silent":              failover(0, ReadEvery+Absence),
		"a primary cannot hear":               failover(Heartbeat, Heartbeat+ReadEvery+Absence),
		"its PostgreSQL is stopped":           failover(0, Heartbeat+FrozenLimit),
		"a primary commits nothing":           failover(Heartbeat, ReadEvery+StuckLimit+Heartbeat),
		"a primary shuts down":                failover(ResignLimit, ResignLimit),
		"a router has a transaction open":     2*WatchEvery + SilenceLimit,
		"a router has a participant prepared": 2*WatchEvery + max(SilenceLimit, DoubtAfter) + WatchEvery,
		"a coordinator falls silent":          (2 + MostUnanswered) * PingEvery,
		"a router falls silent with a ticket": (1 + RouterSilence) * PingEvery,
	} {
		t.Logf("%s: %v, and %v at the end of a flip", loss, stall, flip+stall)
		assert.LessOrEqual(t, stall, promise/2, loss)
		assert.LessOrEqual(t, flip+stall, promise-slack, loss)
	}
	assert.LessOrEqual(t, flip+failover(0, ReadEvery+Patience), promise-slack/2, "PostgreSQL hangs under a supervisor that answers")
}

func TestTimersKeepTheirOrder(t *testing.T) {
	assert.GreaterOrEqual(t, SilenceLimit, LeaseWait, "a lease is removed only when it has run out")
	assert.Less(t, SearchAfter, Absence/2, "logins to the standbys end before the election begins")
	assert.GreaterOrEqual(t, Absence, 5*Heartbeat, "a few late heartbeats cause no election")
	assert.Greater(t, StallGrace, RenewEvery+WatchEvery, "a live router's renewal is seen within the grace")
}
