package election

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"cleave/internal/node/wal"
	"cleave/internal/store"
)

const tick = 20 * time.Millisecond

// record is a write in a simulated log. A term's first record is its promotion.
type record struct {
	term uint32
	sent time.Duration
}

type log []*record

func (l log) end() wal.Position {
	if len(l) == 0 {
		return wal.Position{}
	}
	return wal.Position{Timeline: l[len(l)-1].term, LSN: wal.LSN(len(l))}
}

func (l log) covers(other log) bool {
	return len(other) == 0 || len(l) >= len(other) && l[len(other)-1] == other[len(other)-1]
}

// machine is a supervisor, an idealized PostgreSQL and a disk.
type machine struct {
	node            *Node // nil while the machine is down
	started         time.Duration
	pausedUntil     time.Duration // the supervisor alone
	asking          []bool
	run             string
	witnesses       []Witness
	goal, doing     Goal // what the election wants, and what PostgreSQL does
	local           Local
	disk, snapshot  log
	founder, spared bool
	lastWritten     time.Duration
	acknowledged    []int // on a primary, how much of its log each node has
}

// flaw is a planted fault that the simulation must catch.
type flaw int

const (
	sound           flaw = iota
	trustsItsDisk        // a restarted node votes at once
	forgetsTheTerm       // a restarted node streams without asking the others
	sealsInNameOnly      // a node reports its position and goes on acknowledging
	ignoresLeases        // a node claims to have been quiet for long
	keepsFarewells       // a peer gives one to every later run
)

type event struct {
	at  time.Duration
	run func()
}

// world is a store, its network and its clock, all driven by one seed.
type world struct {
	*rand.Rand
	flaw      flaw
	now       time.Duration
	machines  []*machine
	cutUntil  map[[2]int]time.Duration
	events    []event
	boots     int
	farewells bool // nodes stop on purpose every other time
	jitter    bool // messages are sometimes very slow

	committed  log                      // the longest log that a client was told of
	promotedAt map[uint32]time.Duration // by term
	leasedTo   map[uint32]time.Duration // by term
	violation  error
}

func newWorld(seed uint64, size int, f flaw) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), flaw: f, cutUntil: map[[2]int]time.Duration{},
		promotedAt: map[uint32]time.Duration{}, leasedTo: map[uint32]time.Duration{},
	}
	for range size {
		w.machines = append(w.machines, &machine{})
	}
	for i := range size {
		w.boot(i)
	}
	return w
}

func (w *world) failf(format string, args ...any) {
	w.violation = cmp.Or(w.violation, fmt.Errorf("at %v: "+format, append([]any{w.now}, args...)...))
}

func (w *world) boot(i int) {
	m, size := w.machines[i], len(w.machines)
	w.boots++
	*m = machine{
		node: New(i, size, m.disk.end().Timeline), started: w.now, lastWritten: w.now, asking: make([]bool, size),
		disk: m.disk, snapshot: m.snapshot, founder: m.founder, spared: m.spared,
		run: fmt.Sprint(w.boots), witnesses: make([]Witness, size),
	}
	m.node.voter = w.flaw == trustsItsDisk && w.now > 0
	m.node.informed = w.flaw == forgetsTheTerm && w.now > 0
}

func (w *world) crash(i int) { w.machines[i].node, w.machines[i].doing = nil, Goal{} }

// takeLeave comes just before a crash. The node may later come back with the disk of that moment.
func (w *world) takeLeave(i, peer int) {
	m, other := w.machines[i], w.machines[peer]
	m.node.Step(w.now-m.started, m.local)
	f, ok := m.node.Farewell(Disk{End: m.disk.end(), System: 1})
	if run := m.run; ok {
		w.send(i, peer, func() { other.witnesses[i].Keep(run, f) })
	}
	if w.IntN(2) == 0 {
		m.snapshot = slices.Clip(m.disk)
	}
}

func (w *world) after(d time.Duration, run func()) {
	w.events = append(w.events, event{w.now + d, run})
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.Int64N(int64(d))) }

func (w *world) connected(from, to int) bool { return w.cutUntil[[2]int{from, to}] <= w.now }

// send delivers a message after a delay, or after a cut has healed.
func (w *world) send(from, to int, deliver func()) {
	delay := max(0, w.cutUntil[[2]int{from, to}]-w.now) + w.upTo(2*tick)
	if w.jitter && w.IntN(30) == 0 {
		delay += w.upTo(2 * time.Second)
	}
	w.after(delay, deliver)
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end && w.violation == nil; w.now += tick {
		waiting := w.events
		w.events = nil
		for _, e := range waiting {
			if e.at <= w.now {
				e.run()
			} else {
				w.events = append(w.events, e)
			}
		}
		for _, i := range w.Perm(len(w.machines)) {
			if m := w.machines[i]; m.node != nil {
				w.runPostgres(i)
				if m.pausedUntil <= w.now {
					w.runSupervisor(i)
				}
			}
		}
	}
}

func (w *world) runSupervisor(i int) {
	m := w.machines[i]
	m.local.Answers++
	m.local.Reading.Number++
	m.local.Reading.Position = wal.Position{}
	if m.doing.Task != Seal {
		m.local.Reading.Position = m.disk.end()
	}
	m.goal = m.node.Step(w.now-m.started, m.local)
	if m.local.Reached != m.goal && m.local.Failed != m.goal && w.IntN(3) == 0 {
		w.pursue(i)
	}
	for peer := range w.machines {
		if peer != i && !m.asking[peer] {
			w.ask(i, peer)
		}
	}
}

func (w *world) ask(i, peer int) {
	m, other := w.machines[i], w.machines[peer]
	node, run, asked := m.node, m.run, w.now-m.started
	answer := func(hear func()) {
		w.send(peer, i, func() {
			w.after(max(0, m.pausedUntil-w.now), func() {
				if m.node == node {
					m.asking[peer] = false
					hear()
				}
			})
		})
	}
	m.asking[peer] = true
	w.send(i, peer, func() {
		switch {
		case other.node == nil:
			answer(func() { node.Refused(peer) })
		case other.pausedUntil > w.now:
			answer(func() {})
		default:
			report, farewell := other.node.Report(), other.witnesses[i].Asked(run)
			if witness := other.witnesses[i]; w.flaw == keepsFarewells && witness.leftBy != 0 {
				farewell = &witness.farewell
			}
			answer(func() {
				if farewell != nil {
					node.Recall(*farewell)
				}
				node.Hear(peer, report, asked, w.now-m.started)
			})
		}
	})
}

// pursue takes one step towards a machine's goal, as the agent does.
func (w *world) pursue(i int) {
	m := w.machines[i]
	if m.goal.Task != Seal || w.flaw != sealsInNameOnly {
		m.doing = Goal{}
	}
	switch m.goal.Task {
	case Seal:
		m.local.Disk = Disk{End: m.disk.end(), Spared: m.spared, Trusted: m.founder, Warm: w.IntN(4) > 0}
		if len(m.disk) > 0 || m.spared {
			m.local.Disk.System = 1
		}
		if m.local.QuietSince = m.lastWritten - m.started; w.flaw == ignoresLeases {
			m.local.QuietSince -= time.Hour
		}
	case Follow:
		if !w.align(i) {
			return
		}
		m.doing = m.goal
	case Lead:
		w.promote(i)
	}
	m.local.Reached = m.goal
}

// align decides by positions alone, as the agent does, whether the disk can follow the leader. A rewind takes two
// steps, and leaves the disk empty in between.
func (w *world) align(i int) bool {
	m, leader := w.machines[i], w.machines[w.machines[i].goal.Leader]
	if leader.doing != (Goal{Lead, m.goal.Term, m.goal.Leader}) || !w.connected(i, m.goal.Leader) || len(m.disk) > 0 && m.disk.end().Timeline > m.goal.Term {
		return false
	}
	switch size := len(m.disk); {
	case size == 0:
		m.local.Rebuilds++
		m.disk, m.founder, m.spared = slices.Clip(leader.disk), false, false
	case size > len(leader.disk) || leader.disk[:size].end() != m.disk.end():
		m.local.Rebuilds++
		if m.spared = w.replicatedWithout(i, leader); m.spared {
			m.disk = nil
			return false
		}
		m.disk, m.founder = slices.Clip(leader.disk), false
	case !leader.disk.covers(m.disk):
		w.failf("two different logs end at %v", m.disk.end())
	}
	return true
}

func (w *world) replicatedWithout(i int, leader *machine) bool {
	var copies int
	for _, m := range w.machines {
		if m != w.machines[i] && m.disk.covers(leader.disk) {
			copies++
		}
	}
	return copies > len(w.machines)/2
}

func (w *world) promote(i int) {
	m, term := w.machines[i], w.machines[i].goal.Term
	for _, other := range w.machines {
		if other.disk.end().Timeline == term {
			w.failf("term %d has two primaries", term)
		}
	}
	m.founder = m.founder || len(m.disk) == 0
	m.disk = append(slices.Clip(m.disk), &record{term, w.now})
	m.doing, m.acknowledged, m.lastWritten = m.goal, make([]int, len(w.machines)), w.now
	if !m.disk.covers(w.committed) && term > w.committed.end().Timeline {
		w.failf("term %d lacks an acknowledged write", term)
	}
	w.promotedAt[term] = w.now
	w.checkLeases()
}

func (w *world) runPostgres(i int) {
	switch m := w.machines[i]; m.doing.Task {
	case Lead:
		if w.IntN(4) == 0 {
			m.disk, m.lastWritten = append(m.disk, &record{m.doing.Term, w.now}), w.now
			w.acknowledge(i, i, len(m.disk))
		}
	case Follow:
		from := m.doing.Leader
		leader, leading := w.machines[from], Goal{Lead, m.doing.Term, from}
		if leader.doing != leading || !w.connected(from, i) || len(leader.disk) <= len(m.disk) || w.IntN(2) == 0 {
			return
		}
		size := len(m.disk) + 1 + w.IntN(len(leader.disk)-len(m.disk))
		m.disk, m.lastWritten = leader.disk[:size:size], w.now
		w.send(i, from, func() {
			if leader.doing == leading {
				w.acknowledge(from, i, size)
			}
		})
	}
}

// acknowledge tells a primary that a node has some of its log, and checks what it then confirms to clients.
func (w *world) acknowledge(primary, by, size int) {
	m := w.machines[primary]
	m.acknowledged[by] = max(m.acknowledged[by], size)
	confirmed := m.disk[:slices.Sorted(slices.Values(m.acknowledged))[len(w.machines)/2]]
	if confirmed.end().Timeline != m.doing.Term {
		return
	}
	m.founder = false
	if confirmed.covers(w.committed) {
		w.committed = slices.Clip(confirmed)
	} else if !w.committed.covers(confirmed) {
		w.failf("term %d acknowledged writes that fork from those of term %d", m.doing.Term, w.committed.end().Timeline)
	}
	w.leasedTo[m.doing.Term] = confirmed[len(confirmed)-1].sent + store.Lease
	w.checkLeases()
}

func (w *world) checkLeases() {
	for old, until := range w.leasedTo {
		for term, at := range w.promotedAt {
			if term > old && at < until && w.leasedTo[term] > 0 {
				w.failf("term %d began while a lease of term %d still ran", term, old)
			}
		}
	}
}
