package queue

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// This file has the simulation's clients. Each treats the queue as a router's session does.

type client struct {
	*actor
	history
	sim      *sim
	id       ID
	late     bool
	falters  bool
	ticketed bool
	covered  []string
	drew     bool
	turns    int
	hidden   []givenID
	fires    []string // its trigger draws from sequence 1, or does nothing
	claims   []string
	version  uint32
	found    []uint32

	asked, granted time.Time // of a holder, by the queue's clock
}

// kinds has what each kind of client does. It is false if the transaction is refused.
var kinds = map[string]func(*client) bool{
	"blind":  func(c *client) bool { return c.updateSome() && c.commit() },
	"hidden": func(c *client) bool { return c.updateSome() && c.hide() && c.commit() },
	"shown":  func(c *client) bool { return c.updateSome() && c.show(0, "1") && c.show(1) && c.commit() },
	"basket": func(c *client) bool {
		return c.update() && c.show(0, "1") && c.update() && c.show(1) && c.commit()
	},
	"greedy": func(c *client) bool { // it draws more than its habit had foretold
		return c.update() && c.show(0) && c.show(0) && c.update() && c.show(1) && c.commit()
	},
	"early": func(c *client) bool { return c.updateSome() && c.extend(Request{}, nil) && c.hide() && c.commit() },
	"rival": func(c *client) bool { // it takes its ticket before it needs ids
		return c.update() && (c.chance(50) || c.show(0)) && c.extend(Request{}, nil) && c.update() && c.extend(Request{}, nil) &&
			(c.chance(50) || c.show(1)) && c.commit()
	},
	"laggard": func(c *client) bool {
		return c.update() && c.show(0, "1") && c.pause(c.about(time.Second)) && c.show(1) && c.commit()
	},
	"branch": func(c *client) bool { return c.updateSome() && c.reserve("0") && c.drawLive(0) && c.commit() },
	"branches": func(c *client) bool {
		return c.updateSome() && c.reserve("0", "1") && c.drawLive(0, "1") && c.drawLive(1) && c.commit()
	},
	"mixed": func(c *client) bool { // it is shown an id, updates a further row, and then draws for itself
		return c.update() && c.show(0, "1") && c.update() && c.extend(Request{}, nil) && c.drawLive(1) && c.commit()
	},
	"stray": func(c *client) bool {
		return c.updateSome() && c.reserve() && c.drawLive(c.rand.IntN(sequences)) && c.commit()
	},
	"ledger": func(c *client) bool { return c.updateSome() && c.fire() && c.commit() },
	"reader": func(c *client) bool { return c.updateSome() && c.query() && c.hide() && c.commit() },
	"writer": func(c *client) bool {
		c.writes = true
		return c.update() && (c.chance(50) || c.query()) && c.commit()
	},
	"editor": func(c *client) bool {
		c.writes = true
		return c.update() && c.hold(false) && c.finish()
	},
	"claimer": func(c *client) bool { return c.claim() && (c.chance(90) || c.claim()) && c.update() && c.commit() },
	"timid": func(c *client) bool {
		return c.update() && c.ask(Request{Want: Free, Rows: c.rows}, nil).verdict == Granted && c.commit()
	},
	"holder": func(c *client) bool { return c.update() && c.hold(false) && c.work() },
	"wide":   func(c *client) bool { return c.update() && c.updateSome() && c.hold(false) && c.work() },
	"roamer": func(c *client) bool { return c.update() && c.hold(false) && c.update() && c.hold(false) && c.work() },
	"climber": func(c *client) bool { // a roamer that cannot deadlock on one PostgreSQL
		c.update()
		c.update()
		rows := slices.Sorted(slices.Values(c.rows))
		c.rows = rows[:1]
		first := c.hold(false)
		c.rows = rows
		return first && c.hold(false) && c.work()
	},
	"sleeper": func(c *client) bool {
		c.rows = []string{"0"}
		return c.hold(false) && c.pause(3*time.Second) && c.work()
	},
	"turner": func(c *client) bool {
		return c.update() && c.show(0) && c.hold(false) && c.work()
	},
	"falterer": func(c *client) bool {
		c.falters = true
		return c.updateSome() && c.show(0) && c.hold(false) && c.use() && (c.chance(80) || c.finish())
	},
	"last": func(c *client) bool {
		return c.updateSome() && c.show(0, "1") && c.show(1) && c.hold(true) && c.finish()
	},
	"auditor": func(c *client) bool { // its ticket has no ids, and it commits by itself
		return c.updateSome() && c.extend(Request{}, nil) && c.hold(true) && c.finish()
	},
	"sole": func(c *client) bool {
		return c.update() && c.ask(Request{Want: Hold, Rows: c.rows, Sole: true}, nil).verdict == Granted &&
			c.pause(c.sim.hop()) && (c.chance(50) && c.hide() || c.show(0)) && c.commit()
	},
	"guest": func(c *client) bool { return c.updateSome() && c.visit() && c.finish() },
	"fickle": func(c *client) bool { // a guest that draws after all
		return c.update() && c.visit() && c.ask(Request{Want: Hold, Rows: c.rows, Guest: true, Sequences: []string{"0", "1"}}, nil).verdict == Granted && c.work()
	},
	"foreigner": func(c *client) bool { return c.update() && c.lockAll() && c.work() },
	"restock": func(c *client) bool { // its statement names no row
		c.update()
		granted := c.ask(Request{Want: Roam, Rows: []string{""}}, nil).verdict == Granted && c.lockAll()
		c.sleep(c.sim.hop())
		c.end()
		return granted && c.work()
	},
	"squatter": func(c *client) bool {
		c.rows = []string{"0"}
		return c.lockAll() && c.pause(3*time.Second) && c.work()
	},
	"locker": func(c *client) bool { return c.update() && c.lockAll() && c.use() && c.confess() },
}

// result is how a transaction went.
type result struct {
	kind           string
	rows           []string
	committed      bool
	asked, granted time.Time
	took           time.Duration
}

func (s *sim) begin(kind string) {
	s.lastID++
	c := &client{sim: s, id: s.lastID, late: s.chance(s.late), history: history{name: fmt.Sprint(kind, s.lastID)}}
	s.spawn(func(a *actor) {
		c.actor = a
		began := s.now
		script := kinds[kind]
		if script == nil {
			script = saleKinds[kind]
		}
		committed := script(c)
		s.results = append(s.results, result{kind: kind, rows: c.rows, committed: committed, asked: c.asked, granted: c.granted, took: s.now.Sub(began)})
		c.unlock(c.rows)
		c.sleep(s.hop())
		c.end()
	})
}

func (c *client) end() {
	c.dropClaims()
	if b := c.sim.queue.Ahead(c.id); b != nil && c.found != nil {
		c.sim.runs[b].followers = append(c.sim.runs[b].followers, c)
		return
	}
	for i, version := range c.found {
		if r := c.sim.queue.rows[c.rows[i]]; c.sim.planted == "a guest hides the version that it found" && r != nil {
			version = r.version
		}
		stay := Stay{Row: c.rows[i], Found: version, Trace: Trace{Own: c.xid()}}
		stay.Changed = c.row(stay.Row).version == c.xid() != c.chance(c.sim.failures)
		c.sim.queue.Stayed(c.now, c.id, stay)
	}
	c.found = nil
	c.sim.post(func() { c.sim.queue.End(c.now, c.id) })
}

func (c *client) pause(d time.Duration) bool {
	c.sleep(d)
	return true
}

func (c *client) ask(r Request, draws *[sequences]int) *call {
	s, call := c.sim, &call{client: c, early: map[int]int{}}
	if draws != nil {
		call.draws = *draws
	}
	c.sleep(s.hop())
	r.Rows, r.Late = slices.Clone(r.Rows), c.late
	s.calls[c.id], call.asked = call, s.now
	s.post(func() { s.queue.Ask(s.now, c.id, r) })
	if s.chance(s.withdrawals) {
		s.after(s.about(2*time.Millisecond), func() {
			if !call.answered {
				c.end()
			}
		})
	}
	c.suspend()
	return call
}

func (c *client) update() bool {
	c.rows = union(c.rows, []string{c.sim.pick()})
	return c.pause(c.sim.hop())
}

func (c *client) updateSome() bool { return c.update() && (c.chance(70) || c.update()) }

func (c *client) hide() bool {
	for sequence := range sequences {
		c.hidden = append(c.hidden, givenID{sequence: sequence, under: len(c.rows)})
	}
	return true
}

func (c *client) fire() bool {
	c.fires = []string{"1"}
	return true
}

func (c *client) extend(r Request, draws *[sequences]int) bool {
	r.Want, r.Rows, r.IDs, r.Ticketed = Ticket, c.rows, draws != nil, c.ticketed
	for sequence := range sequences {
		if draws != nil && draws[sequence] > 0 {
			r.Sequences = append(r.Sequences, strconv.Itoa(sequence))
		}
	}
	call := c.ask(r, draws)
	if call.verdict != Granted {
		return false
	}
	c.ticketed, c.covered, c.drew = true, slices.Clone(c.rows), c.drew || draws != nil
	c.take(call)
	return true
}

func (c *client) take(call *call) {
	for sequence, ids := range call.drawn {
		for _, id := range ids {
			c.give(sequence, id)
		}
	}
}

// show gives the client an id. Later are the sequences that it expects to need afterwards.
func (c *client) show(sequence int, later ...string) bool {
	var draws [sequences]int
	if draws[sequence] = 1; !c.drew {
		return c.extend(Request{Later: later}, &draws) && c.pause(c.sim.hop())
	}
	if len(c.covered) < len(c.rows) && !c.extend(Request{}, nil) {
		return false
	}
	c.turns++
	call := c.ask(Request{Want: Draw, Ticketed: true, Sequences: []string{strconv.Itoa(sequence)}, Later: later}, &draws)
	c.take(call)
	return call.verdict == Granted && c.pause(c.sim.hop())
}

// reserve takes a ticket with no ids, for statements that will draw from these sequences themselves.
func (c *client) reserve(later ...string) bool {
	return c.extend(Request{Later: later}, new([sequences]int))
}

func (c *client) drawLive(sequence int, later ...string) bool {
	s := c.sim
	baton := len(s.batons)
	s.batons = append(s.batons, true)
	defer func() { s.batons[baton] = false }()
	call := c.ask(Request{Want: Draw, Ticketed: true, Sequences: []string{strconv.Itoa(sequence)}, Later: later, Baton: int64(baton) + 1}, nil)
	if call.verdict != Granted {
		return false
	}
	if c.sleep(s.hop()); c.chance(s.failures) { // before it has waited
		return false
	}
	c.awaitBatons(call)
	c.give(sequence, c.nextval(sequence))
	c.turns++
	turn := c.turns
	s.after(s.hop(), func() { s.post(func() { s.queue.Drawn(c.id, turn, false) }) })
	return true
}

func (c *client) awaitBatons(call *call) {
	for c.sim.planted != "a statement waits for no baton" && slices.ContainsFunc(call.batons, func(b int64) bool { return c.sim.batons[b-1] }) {
		c.sleep(poll)
	}
}

func (c *client) query() bool {
	c.read = append(c.read, c.table)
	return c.pause(c.sim.hop())
}

func (c *client) claim() bool {
	s, key := c.sim, fmt.Sprint("key", c.rand.IntN(20))
	if v := c.ask(Request{Want: Claim, Rows: []string{key}}, nil).verdict; v != Granted && v != Recheck {
		return false
	}
	s.require(s.owners[key] == 0 || s.owners[key] == c.id, "two owners: %d and %d have %s", s.owners[key], c.id, key)
	s.owners[key], c.claims = c.id, append(c.claims, key)
	return true
}

func (c *client) dropClaims() {
	for _, key := range c.claims {
		delete(c.sim.owners, key)
	}
	c.claims = nil
}

func (c *client) commit() bool {
	var hidden []string
	for _, id := range c.hidden {
		hidden = append(hidden, strconv.Itoa(id.sequence))
	}
	lane := "a"
	if c.chance(c.sim.otherLane) {
		lane = "b"
	}
	r := Request{Want: Commit, Rows: c.rows, IDs: hidden != nil, Sequences: hidden, Lane: lane, Ticketed: c.ticketed, DrawsEarly: true}
	if c.sim.planted != "the queue hears of no trigger" {
		r.Fires = c.fires
	}
	if c.writes {
		r.Does = []string{"table"}
	}
	if c.read != nil && c.sim.planted != "a reader shares a writer's batch" {
		r.Shuns = []string{"table"}
	}
	return c.ask(r, nil).verdict == Granted
}

func (c *client) lockAll() bool {
	c.sleep(c.sim.hop())
	return c.lockRows()
}

func (c *client) lockRows() bool {
	return !slices.ContainsFunc(c.rows, func(row string) bool { return !c.lock(row, 4*time.Second) })
}

// hold makes the client a holder. What its ticket has vouched for must still be so under its locks.
func (c *client) hold(last bool) bool {
	r := Request{Want: Hold, Rows: c.rows, Last: last, Falters: c.falters, Ticketed: c.ticketed, Further: !c.granted.IsZero()}
	call := c.ask(r, nil)
	if c.asked, c.granted = call.asked, call.at; call.verdict != Granted || !c.lockAll() {
		return false
	}
	if !c.ticketed {
		c.sim.post(func() { c.sim.queue.Locked(c.id) })
		return true
	}
	c.ticketed, r.Leaves = false, make([]uint32, len(c.rows))
	for i, name := range c.covered {
		if r.Leaves[i] = c.xid(); c.row(name).version != call.versions[i] && c.sim.planted != "a holder checks no version" {
			return false
		}
	}
	return c.sim.planted == "a holder does not ask again" || c.ask(r, nil).verdict == Granted
}

// visit makes the client a guest. It tells the queue of the rows' versions as it ends.
func (c *client) visit() bool {
	call := c.ask(Request{Want: Hold, Rows: c.rows, Guest: true}, nil)
	if c.granted = call.at; call.verdict != Granted {
		return false
	}
	c.sleep(c.sim.hop())
	if c.awaitBatons(call); !c.lockRows() {
		return false
	}
	for _, name := range c.rows {
		c.found = append(c.found, c.row(name).version)
	}
	return true
}

func (c *client) xid() uint32 {
	if c.version == 0 {
		c.xids++
		c.version = c.xids
	}
	return c.version
}

// use draws under true locks.
func (c *client) use() bool {
	for sequence := range sequences {
		c.sleep(c.sim.hop())
		c.give(sequence, c.nextval(sequence))
	}
	return true
}

func (c *client) work() bool { return c.use() && c.finish() }

func (c *client) finish() bool {
	c.sleep(c.sim.hop())
	switch {
	case c.chance(c.sim.failures): // it rolls back
	case !c.granted.IsZero() && (!c.falters || c.sim.planted == "one that falters only locks") && c.chance(c.sim.onlyLocks):
		c.world.commit(&c.history, 0)
	default:
		c.world.commit(&c.history, c.xid())
	}
	return true
}

// confess commits a foreigner that leaves no trace in its rows.
func (c *client) confess() bool {
	s := c.sim
	var turned []*Batch
	if c.sleep(s.hop()); s.planted != "a locker tells nobody" {
		s.post(func() { turned = s.queue.Overtaken(s.now, func(string) bool { return true }) })
	}
	for s.planted != "a locker waits for no batch" && slices.ContainsFunc(turned, func(b *Batch) bool { return s.runs[b] != nil }) {
		c.sleep(poll)
	}
	c.sleep(s.hop())
	c.world.commit(&c.history, 0)
	return true
}
