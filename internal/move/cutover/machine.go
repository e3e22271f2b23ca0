package cutover

import (
	"fmt"
	"time"
)

// A Step is one piece of work that a Flip asks for.
type Step string

// The steps, in the order of a flip that meets no trouble. Writers wait from Hold until TakeOver or Settle.
const (
	Check    Step = "check"     // everything that can be known or done ahead of the stall
	Measure  Step = "measure"   // look for slow writers, and time a drain
	Hold     Step = "hold"      // owner -> holding
	Await    Step = "await"     // until every router holds the group
	Evict    Step = "evict"     // only if asked, and as a last resort: fail the writers that are still open
	Fence    Step = "fence"     // holding -> fenced
	Drain    Step = "drain"     // until the target has every row
	HandOver Step = "hand-over" // fenced -> handed
	TakeOver Step = "take-over" // the target opens
	Settle   Step = "settle"    // after any doubt: reopen the source, or if it is too late open the target
	Retire   Step = "retire"    // guard the old copy against reads, and wait until every router knows
	Done     Step = "done"
	Refused  Step = "refused"
)

const (
	// A flip first asks for a short stall, and settles for a longer one as it waits or backs off.
	firstDrainBudget = 60 * time.Millisecond
	lastDrainBudget  = 300 * time.Millisecond
	firstPatience    = 200 * time.Millisecond // for open writers
	lastPatience     = 400 * time.Millisecond

	// The writes that a failover has held must not meet a flip's hold too. A store that keeps faltering delays each attempt only so long.
	backlogLasts = time.Second
	awaitCalmFor = 3 * time.Second

	// A flip waits for the slow writers that it finds. But if others keep taking their place, or it keeps backing off for writers,
	// one that may evict gives them a short grace and then fails them.
	evictAfterRelays   = 2
	evictAfterWaiting  = 5 * time.Second
	evictAfterBackOffs = 4
	evictionGrace      = 100 * time.Millisecond

	// A flip gives up, and says why, rather than wait without end.
	giveUpOnWriter   = 30 * time.Second
	giveUpOnChanges  = time.Minute // that keep coming between its check and its stall
	giveUpOnAttempts = 50

	stallLimit   = Deadline - 50*time.Millisecond // so that the mover gives up before a router steps in
	checkLasts   = 2 * time.Second
	measureLimit = time.Second
	pollEvery    = 100 * time.Millisecond
	longestPause = 5 * time.Second
)

// GiveUpOnDrain is how long a flip waits for a relay that is held up, or never quick enough though there is no backlog.
const GiveUpOnDrain = 5 * time.Minute

const evictAdvice = "ask again when such writers pause, or add --evict to roll them back"

// Action asks for a step, after a pause and within a limit. A zero limit is none.
type Action struct {
	Step  Step
	Pause time.Duration
	Limit time.Duration
}

// Event is how the last action ended.
type Event struct {
	At      time.Duration // since the flip was asked for
	Err     error
	Refusal bool          // Check: waiting will not help
	Blocker string        // Measure: a writer that has been open for longer than any stall may last
	Relayed bool          // Measure: the blockers that were last waited for have all ended
	Shaken  string        // Measure: a store that is failing over, or has just done so
	Drain   time.Duration // Measure: how long the drain took, or would take if Backlog
	Backlog bool          // Measure: the drain did not end within the limit
	Moved   bool          // Settle: the hand-over had won
}

// Flip decides what a flip does next. It does no I/O and has no clock.
//
// Safety does not rest on it: the stores refuse a step out of order. It keeps the stall short, by starting one only
// when a fresh measurement says that it will fit, and by settling at the first doubt. The one thing that the stores
// cannot check is that HandOver follows a Drain that began after this attempt's Fence.
type Flip struct {
	Step     Step
	Attempts int           // stalls begun
	Stall    time.Duration // of the last attempt
	Longest  time.Duration // of any attempt
	Dragged  time.Duration // how long it has waited for a quick drain in all
	Waiting  string        // why the flip has not gone through, for the operator

	checked time.Duration // when Check last passed
	began   time.Duration // when the current stall began

	blocked  time.Duration // how long it has waited for slow writers without a break
	shaken   time.Duration // how long this attempt has waited for failovers
	measured time.Duration // when it last looked

	unmeasured       int // how often a look has failed, as it does after DDL
	relays, backOffs int // for slow writers
	mayEvict         bool
	evicts           bool // in this attempt
}

// Start returns a new flip and its first action. Unless it may evict, it fails no client's transaction.
func Start(mayEvict bool) (Flip, Action) { return Flip{mayEvict: mayEvict}.ask(Action{Step: Check}) }

// Next returns the flip's next state and action.
func (f Flip) Next(ev Event) (Flip, Action) {
	switch f.Step {
	case Check:
		return f.afterCheck(ev)
	case Measure:
		return f.afterMeasure(ev)
	case Hold, Await, Evict, Fence, Drain, HandOver, TakeOver:
		return f.inStall(ev)
	case Settle:
		return f.afterSettle(ev)
	case Retire:
		if ev.Err != nil {
			return f.retry(ev)
		}
		return f.ask(Action{Step: Done})
	default:
		return f.ask(Action{Step: f.Step})
	}
}

func (f Flip) ask(a Action) (Flip, Action) {
	f.Step = a.Step
	return f, a
}

func (f Flip) retry(ev Event) (Flip, Action) {
	f.Waiting = fmt.Sprintf("%s: %v", f.Step, ev.Err)
	return f.ask(Action{Step: f.Step, Pause: pollEvery / 4})
}

func (f Flip) afterCheck(ev Event) (Flip, Action) {
	switch {
	case ev.Refusal:
		return f.ask(Action{Step: Refused})
	case ev.Err != nil:
		f.Waiting = ev.Err.Error()
		return f.ask(Action{Step: Check, Pause: 5 * pollEvery})
	}
	f.checked, f.measured = ev.At, ev.At
	return f.ask(Action{Step: Measure, Limit: measureLimit})
}

func (f Flip) afterMeasure(ev Event) (Flip, Action) {
	budget := min(firstDrainBudget+ev.At/20, lastDrainBudget)
	if ev.Relayed {
		f.relays++
	}
	crowded := f.mayEvict && f.relays >= evictAfterRelays && ev.At >= evictAfterWaiting
	waited := ev.At - f.measured
	f.measured, f.blocked = ev.At, f.blocked+waited
	if ev.Blocker == "" || ev.Relayed && f.mayEvict {
		f.blocked = 0
	}
	switch {
	case ev.Err != nil && f.unmeasured >= giveUpOnAttempts && ev.At >= giveUpOnChanges:
		return f.giveUp(fmt.Sprintf("it has had to begin again %d times, last because %v; put that right or hold it back, and ask again", f.unmeasured, ev.Err))
	case ev.Err != nil:
		f.unmeasured++
		f.Waiting = ev.Err.Error()
		return f.ask(Action{Step: Check, Pause: pollEvery})
	case f.blocked >= giveUpOnWriter && f.relays > 0 && !f.mayEvict:
		return f.giveUp(fmt.Sprintf("for %v the group was never without a slow writer, such as %s; %s", giveUpOnWriter, ev.Blocker, evictAdvice))
	case f.blocked >= giveUpOnWriter && !crowded:
		return f.giveUp(fmt.Sprintf("it has waited %v for %s; end that or let it end, and ask again", giveUpOnWriter, ev.Blocker))
	case f.Dragged >= GiveUpOnDrain:
		return f.giveUp(fmt.Sprintf("no drain took under %v in %v; give a key to any busy table that has none, or ask again under less load", budget, GiveUpOnDrain))
	case ev.Blocker != "" && !crowded:
		f.Waiting = "waiting for " + ev.Blocker
	case ev.Backlog:
		f.Waiting = "waiting for the relay to catch up"
		if ev.Drain > measureLimit {
			f.Waiting += fmt.Sprintf(", in about %v", ev.Drain.Round(time.Second))
		}
	case ev.Drain > budget:
		f.Dragged += waited
		f.Waiting = fmt.Sprintf("waiting for a drain under %v; the last took %v", budget.Round(time.Millisecond), ev.Drain.Round(time.Millisecond))
	case ev.Shaken != "" && f.shaken < awaitCalmFor:
		f.shaken += waited
		f.Waiting = "waiting for store " + ev.Shaken + " to recover"
	case ev.At-f.checked > checkLasts:
		return f.ask(Action{Step: Check})
	default:
		f.Attempts++
		f.shaken = 0
		f.began, f.evicts = ev.At, crowded || f.mayEvict && f.backOffs >= evictAfterBackOffs
		return f.ask(Action{Step: Hold, Limit: f.patience()})
	}
	return f.ask(Action{Step: Measure, Pause: pollEvery, Limit: measureLimit})
}

func (f Flip) giveUp(why string) (Flip, Action) {
	f.Waiting = why
	return f.ask(Action{Step: Refused})
}

func (f Flip) patience() time.Duration {
	if f.evicts {
		return lastPatience
	}
	return min(time.Duration(f.Attempts)*firstPatience, lastPatience)
}

var successor = map[Step]Step{Hold: Await, Await: Fence, Evict: Fence, Fence: Drain, Drain: HandOver, HandOver: TakeOver}

func (f Flip) stalledUntil(at time.Duration) Flip {
	f.Stall = at - f.began
	f.Longest = max(f.Longest, f.Stall)
	return f
}

func (f Flip) inStall(ev Event) (Flip, Action) {
	f = f.stalledUntil(ev.At)
	if f.evicts && f.Step == Await && f.Stall < f.patience() {
		return f.ask(Action{Step: Evict, Limit: f.patience() - f.Stall})
	}
	if ev.Err != nil {
		if f.Step == Await || f.Step == Fence {
			f.backOffs++
		}
		f.Waiting = fmt.Sprintf("backed off at %s: %v", f.Step, ev.Err)
		return f.ask(Action{Step: Settle})
	}
	next := successor[f.Step]
	limit := stallLimit - f.Stall
	switch next {
	case "":
		return f.ask(Action{Step: Retire})
	case TakeOver:
		return f.ask(Action{Step: TakeOver})
	case Await, Fence:
		if limit = f.patience() - f.Stall; f.evicts && next == Await {
			limit = min(limit, evictionGrace)
		}
	default:
	}
	if limit <= 0 {
		f.Waiting = fmt.Sprintf("backed off after %s: out of time", f.Step)
		return f.ask(Action{Step: Settle})
	}
	return f.ask(Action{Step: next, Limit: limit})
}

func (f Flip) afterSettle(ev Event) (Flip, Action) {
	if ev.Err != nil {
		return f.retry(ev)
	}
	if f = f.stalledUntil(ev.At); ev.Moved {
		return f.ask(Action{Step: Retire})
	}
	switch {
	case f.backOffs >= giveUpOnAttempts/2 && !f.mayEvict:
		return f.giveUp(fmt.Sprintf("it has backed off %d times for writers that were still open; %s", f.backOffs, evictAdvice))
	case f.Attempts >= giveUpOnAttempts:
		return f.giveUp(fmt.Sprintf("it was tried %d times, and last %s; ask again under less load", f.Attempts, f.Waiting))
	}
	// Writers get several times as long to run as they were held.
	return f.ask(Action{Step: Check, Pause: min(time.Duration(f.Attempts+1)*f.patience(), longestPause)})
}
