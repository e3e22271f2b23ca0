package queue

import (
	"slices"
	"strconv"
	"time"
)

// This file has what the simulation's clients and batches do about loans.

// borrowSome takes one row or two, in an order that cannot deadlock. It turns holder if a loan is denied.
func (c *client) borrowSome() bool {
	c.updateSome()
	rows := slices.Sorted(slices.Values(c.rows))
	c.saw = map[string]int{}
	for i, name := range rows {
		if c.likely = nil; i == 0 {
			c.likely = slices.Concat(rows[1:], []string{c.sim.pick()})
		}
		if c.rows = rows[:i+1]; !c.tryAhead(name) && !c.borrow(name) {
			return false
		}
	}
	return true
}

// tryAhead guesses the next row. It is true if that was right, and the client now has the row.
func (c *client) tryAhead(name string) bool {
	s, guess := c.sim, name
	if len(c.saw) == 0 || !c.granted.IsZero() || c.chance(30) {
		return false
	}
	if c.chance(30) {
		guess = s.pick()
	}
	began, early, locked := c.now, c.row(name).value, len(c.row(name).lockers) > 0
	call := c.ask(Request{Want: Hold, Rows: []string{guess}, Sole: true, Borrows: true, Further: true, Try: 1}, nil)
	switch {
	case call.verdict != Granted:
		return false
	case guess != name:
		s.post(func() { s.queue.Undo(c.id, 1) })
		return false
	case call.loans[0].Value != nil:
		c.see(name, call.loans[0])
	case call.loans[0].Stored != nil:
		c.saw[name], _ = strconv.Atoi(string(call.loans[0].Stored[0]))
	case call.loans[0].Idle > c.now.Sub(began) && !locked:
		c.saw[name] = early
	default:
		return false
	}
	return true
}

func (c *client) see(name string, l Loan) {
	c.saw[name], _ = strconv.Atoi(string(l.Value[0]))
	c.sim.sights = append(c.sim.sights, sight{&c.history, c.saw[name]})
}

func (c *client) borrow(name string) bool {
	for taken := false; c.granted.IsZero(); taken = true {
		began, early, locked := c.now, c.row(name).value, len(c.row(name).lockers) > 0
		call := c.ask(Request{Want: Hold, Rows: []string{name}, Sole: true, Borrows: true, Further: len(c.saw) > 0, Taken: taken, Likely: c.likely}, nil)
		switch {
		case call.verdict != Granted:
			return call.verdict == Denied && c.lockLoans()
		case call.loans[0].Value != nil:
			c.see(name, call.loans[0])
			return c.pause(c.sim.hop())
		case !locked && call.loans[0].Idle > c.now.Sub(began):
			c.saw[name] = early
			return true
		}
		c.sleep(c.sim.hop())
		if c.saw[name] = c.row(name).value; taken || len(c.row(name).lockers) == 0 {
			return true
		}
	}
	return c.hold(false)
}

// lockLoans makes a borrower a holder: first of the rows that it has seen, and then of any other.
func (c *client) lockLoans() bool {
	rows := c.rows
	c.rows = rows[:len(c.saw)]
	holds := len(c.rows) == 0 || c.awaitLenders() && c.hold(false)
	if c.rows = rows; !holds {
		return false
	}
	for name, value := range c.saw {
		if value != c.row(name).value && c.sim.planted != "a holder checks no value" {
			return false
		}
	}
	return len(c.saw) == len(rows) || c.hold(false)
}

func (c *client) awaitLenders() bool {
	return !c.granted.IsZero() || c.sim.planted == "a holder asks nothing of its lenders" || c.ask(Request{Want: Settle}, nil).verdict == Granted
}

// sight is a value that a borrower was shown while it was undecided.
type sight struct {
	by    *history
	value int
}

// miss notes the sights that someone who comes after them finds untrue. Their borrowers must fail.
func (s *sim) miss(sights []sight) {
	for _, seen := range sights {
		seen.by.missed = seen.by.missed || !s.existed[seen.value]
	}
}

// watch is a statement that runs at once, and reads every row.
func (c *client) watch() bool {
	s := c.sim
	earlier := s.sights
	var number uint64
	if c.sleep(s.hop()); s.planted != "a statement waits for nothing" {
		s.post(func() { number = s.queue.Await(s.now) })
	}
	for s.repaid < number {
		c.sleep(poll)
	}
	s.miss(earlier)
	return true
}

// revoke takes the queue's licence for a while, as a statement does that has had no answer.
func (c *client) revoke() bool {
	s := c.sim
	s.licence++
	s.miss(s.sights)
	c.sleep(s.about(10 * time.Millisecond))
	s.post(s.noticeRevocation)
	return true
}

func (s *sim) noticeRevocation() {
	if s.held != s.licence {
		s.queue.Unlicense("a")
		s.queue.Unlicense("b")
		s.held = s.licence
	}
}

func (c *client) valuesLeft() (values []Value) {
	for _, name := range c.rows[:len(c.saw)] {
		values = append(values, Value{0: []byte(strconv.Itoa(c.next(c.saw[name])))})
	}
	return values
}

// quit rolls back, and tells a customer what it has seen.
func (c *client) quit() bool {
	if c.granted.IsZero() && c.sim.planted != "a borrower leaves at once" && c.ask(Request{Want: Settle, Last: true}, nil).verdict != Granted {
		return false
	}
	c.require(!c.missed, "a missed order: %s has left after it was shown one", c.name)
	for name, value := range c.saw {
		c.require(c.existed[value], "a false value: %s has left with one of row %s", c.name, name)
	}
	return true
}

// checkValues refuses the members that would find a row otherwise than they have seen it.
func (r *run) checkValues() bool {
	values := map[string]int{}
	for _, name := range r.rows {
		values[name] = r.row(name).value
	}
	for _, c := range r.members {
		for _, name := range c.rows {
			if value, shown := c.saw[name]; shown && value != values[name] && r.sim.planted != "a batch checks no value" {
				r.outcome.Refused = append(r.outcome.Refused, c.id)
				r.sim.belied++
			}
			values[name] = c.next(values[name])
		}
	}
	r.outcome.Belied = r.outcome.Refused
	return r.outcome.Refused == nil
}

// waitedLong says whether anyone may have run out of patience, and gone ahead of a loan.
func (s *sim) waitedLong() bool {
	return slices.ContainsFunc(s.results, func(r result) bool { return r.took > holderPatience })
}
