package keyorder

import (
	"cmp"
	"slices"

	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Doubt is two keys whose order decides a statement's outcome, and may not have been PostgreSQL's.
type Doubt [2]*catalog.ForeignKey

// Schedule holds the jobs of one statement. A job serves one stand-in's event for some rows.
type Schedule[Job any] struct {
	deferred func(*catalog.ForeignKey) bool
	tangled  bool

	waiting []*step[Job]
	running *step[Job] // at first the client's statement
	reports int
	added   int
	done    []firing
	idle    []firing // actions that found no row
}

// step is the jobs of one event that one earlier job set off.
type step[Job any] struct {
	head   firing
	cause  int // the report that it came in
	report int // numbers what its latest job has set off
	served int
	jobs   []queued[Job]
	mixed  bool // its rows may belong to different rounds

	own      []firing // the head, unless it is deferred, and then what the store's own keys make of it
	frontier []firing // the stand-ins that this can set off
	beyond   []firing // those, and all that follows from them
}

// keptApart is how many of a step's jobs have reports of their own. The rest share one, whose order is not relied on, so
// that the number of steps does not grow with the rows.
const keptApart = 4

type queued[Job any] struct {
	job   Job
	place int
}

// New returns the schedule of a statement that has made these changes.
func New[Job any](changes []analyze.Change, deferred func(*catalog.ForeignKey) bool) *Schedule[Job] {
	s := &Schedule[Job]{deferred: deferred, running: &step[Job]{report: 1}, reports: 1}
	var events []Event
	for _, c := range changes {
		events = append(events, causedBy(c.Table, c.Deleted, c.Columns, false)...)
	}
	s.explore(s.running, events, rounds{})
	all := slices.Concat(s.running.own, s.running.beyond)
	s.tangled = len(all) == 0 || find(all, all, func(a, b firing) bool { return spoils(a.Event, b.Event) }) != nil
	return s
}

// Tangled says whether any two of the events that the statement can set off may meet.
func (s *Schedule[Job]) Tangled() bool { return s.tangled }

func (s *Schedule[Job]) waits(f firing) bool {
	return f.Action() == catalog.NoAction && s.deferred(f.Key)
}

func (s *Schedule[Job]) explore(st *step[Job], events []Event, start rounds) {
	var starts []firing
	for _, e := range events {
		starts = append(starts, firing{Event: e, rounds: start})
	}
	for _, f := range spread(starts, func(e Event) bool { return !e.Key.StandIn }) {
		if f.Key.StandIn {
			st.frontier = append(st.frontier, f)
		} else {
			st.own = append(st.own, f)
		}
	}
	st.beyond = spread(st.frontier, func(Event) bool { return true })
	st.own, st.beyond = slices.DeleteFunc(st.own, s.waits), slices.DeleteFunc(st.beyond, s.waits)
}

// Add queues a job that the running one has set off. Jobs for parents must come in the order of the store's report.
// Scattered says that the rows may come from several of a function's statements, each of which has its own queue.
func (s *Schedule[Job]) Add(e Event, job Job, rows int, scattered bool) {
	i := slices.IndexFunc(s.waiting, func(st *step[Job]) bool { return st.cause == s.running.report && st.head.is(e) })
	if i < 0 {
		i, s.waiting = len(s.waiting), append(s.waiting, s.newStep(e, scattered))
	}
	st := s.waiting[i]
	s.added++
	st.jobs = append(st.jobs, queued[Job]{job, s.added})
	st.mixed = st.mixed || rows > 1 && st.head.first != st.head.last
}

func (s *Schedule[Job]) newStep(e Event, scattered bool) *step[Job] {
	head := firing{Event: e, rounds: rounds{0, endless}}
	if i := slices.IndexFunc(s.running.frontier, func(f firing) bool { return f.is(e) }); i >= 0 && !scattered {
		head.rounds = s.running.frontier[i].rounds
	}
	if e.Cause != ChildWritten && s.running.served <= keptApart {
		head.among = s.running.report
	}
	st := &step[Job]{head: head, cause: s.running.report, own: []firing{head}}
	s.explore(st, e.next(), rounds{head.first + 1, head.last + 1})
	return st
}

// Waiting says whether there are jobs.
func (s *Schedule[Job]) Waiting() bool { return len(s.waiting) > 0 }

// Next takes the first job in PostgreSQL's order whose store would not get ahead of another job, or else the first of all.
func (s *Schedule[Job]) Next() Job {
	slices.SortStableFunc(s.waiting, func(a, b *step[Job]) int {
		return cmp.Or(cmp.Compare(a.head.first, b.head.first), catalog.CompareKeys(a.head.Key.OID, b.head.Key.OID))
	})
	ready := slices.DeleteFunc(slices.Clone(s.waiting), func(st *step[Job]) bool { return slices.ContainsFunc(s.waiting, st.follows) })
	i := slices.IndexFunc(ready, func(st *step[Job]) bool { return !slices.ContainsFunc(s.waiting, st.overtakes) })
	st := ready[max(i, 0)]
	job := st.jobs[0].job
	st.jobs = st.jobs[1:]
	s.waiting = slices.DeleteFunc(s.waiting, func(st *step[Job]) bool { return len(st.jobs) == 0 })
	s.running = st
	if st.served++; st.served <= keptApart+1 {
		s.reports++
		st.report = s.reports
	}
	return job
}

// follows says whether a store has reported the other's next job ahead of this one's, and the two meet.
func (st *step[Job]) follows(other *step[Job]) bool {
	return st.head.among != 0 && st.head.among == other.head.among && other.jobs[0].place < st.jobs[0].place &&
		Meet(st.head.Event, other.head.Event)
}

func (st *step[Job]) overtakes(other *step[Job]) bool {
	return other != st && find(st.own, slices.Concat(other.own, other.beyond), func(a, b firing) bool {
		return !inTurn(a, b) && spoils(a.Event, b.Event) || b.precedes(a) && repairs(b.Event, a.Event)
	}) != nil
}

// Reach returns the events of the running job that its store serves.
func (s *Schedule[Job]) Reach() (events []Event) {
	for _, f := range s.running.own {
		events = append(events, f.Event)
	}
	return events
}

// Succeeded follows the running job, which may have changed rows. It returns nil if PostgreSQL would have come as far.
func (s *Schedule[Job]) Succeeded(changed bool) *Doubt {
	st := s.running
	ran, record := st.own, &s.done
	if !changed && st.head.Acts() {
		ran, record = ran[:1], &s.idle
	}
	spoilt := outOfTurn(spoils)
	doubt := cmp.Or(find(s.done, ran, spoilt), find(s.idle, ran, outOfTurn(clash)))
	if st.mixed {
		doubt = cmp.Or(doubt, find(ran, ran, spoilt))
	}
	for _, f := range ran {
		if !slices.Contains(*record, f) {
			*record = append(*record, f)
		}
	}
	return doubt
}

// Failed follows a violation in the running job, which one of the suspects found. It returns nil if PostgreSQL would
// have found a violation too.
func (s *Schedule[Job]) Failed(suspect func(Event) bool) *Doubt {
	st := s.running
	earlier, later := slices.Concat(s.done, s.idle), slices.Clone(st.beyond)
	for _, other := range s.waiting {
		later = slices.Concat(later, other.own, other.beyond)
	}
	if st.mixed {
		earlier, later = append(earlier, st.own...), append(later, st.own...)
	}
	return cmp.Or(
		find(st.own, later, outOfTurn(func(a, b Event) bool { return suspect(a) && repairs(b, a) || clash(a, b) })),
		find(earlier, st.own, outOfTurn(func(a, b Event) bool { return suspect(b) && breaks(a, b) || clash(a, b) })),
		find(s.done, later, outOfTurn(clash)))
}

func outOfTurn(matters func(a, b Event) bool) func(a, b firing) bool {
	return func(a, b firing) bool { return !inTurn(a, b) && matters(a.Event, b.Event) }
}

func find(as, bs []firing, matches func(a, b firing) bool) *Doubt {
	for _, a := range as {
		for _, b := range bs {
			if matches(a, b) {
				return &Doubt{a.Key, b.Key}
			}
		}
	}
	return nil
}
