package join

import (
	"cmp"
	"slices"

	"cleave/internal/sql/catalog"
)

const (
	// selective is the most rows that count as few. A guessed top goes after any filter that leaves fewer, as that filter
	// would spoil the guess. A plan that expects more is made again for other values.
	selective = 5000
	// A fetch that has this many times the rows that were expected gives up, if another order might narrow it.
	surprise = 8
	// trifle is so few rows that it is not worth a round trip to fetch fewer.
	trifle = 100
	// rowCost is what it costs to fetch a row, in the planner's units.
	rowCost = 0.1
)

// lesson is a fetch that has given up. It is an error, after which the statement is planned again.
type lesson struct {
	scan    int
	drivers []int
	rows    float64 // that it is now taken to have
	factor  int
}

func (*lesson) Error() string { return "a fetch has many more rows than were expected" }

type lessons []*lesson

func (l lessons) factor() int {
	if len(l) == 0 {
		return firstFactor
	}
	return l[len(l)-1].factor
}

// schedule decides which scans are fetched, in what order and by whose keys, and returns the home.
func (c *compiler) schedule(home int) int {
	order := c.smallestFirst()
	if home == Anywhere {
		if home = c.largestStore(); c.Optimistic != nil {
			home = c.openStore(home)
		}
	}
	// Under READ COMMITTED the final statement has a later snapshot than the cut, so it reads the home's rows as
	// fetched too.
	for _, s := range slices.Backward(order) {
		s.shipped = s.store != home || c.Cut != nil || c.Optimistic != nil || s.top != nil || s.summary || s.within != nil || s.fenced
		s.fetched = s.fetched || s.shipped
		if s.fetched && s.table.Kind == catalog.View && !s.live {
			s.shipped = true // it may give other rows when read again
		}
		s.shipped = s.shipped || s.leavesOthersShort()
		for _, l := range s.links {
			if s.fetched && slices.Contains(s.drivers, l.from) {
				l.from.fetched = true
				for _, key := range l.keys {
					l.from.keys[key] = true
				}
			}
		}
	}
	for _, s := range c.scans { // a sealed view comes after the scans within it
		if s.definition != nil {
			s.store, s.fetched, s.shipped = home, true, true
		}
		if s.within != nil {
			s.within.step = max(s.within.step, s.step+1)
		}
	}
	return home
}

// smallestFirst orders the scans, and gives each its drivers from those before it.
func (c *compiler) smallestFirst() (order []*scan) {
	todo := c.tableScans()
	// Of two with as many rows, one that a key finds is the surer.
	slices.SortStableFunc(todo, func(a, b *scan) int { return cmp.Compare(b.keyCount(nil), a.keyCount(nil)) })
	for len(todo) > 0 {
		next := slices.MinFunc(todo, func(a, b *scan) int { return cmp.Compare(c.rank(a, order), c.rank(b, order)) })
		c.drive(next, order)
		order = append(order, next)
		todo = slices.DeleteFunc(todo, func(s *scan) bool { return s == next })
	}
	return order
}

// rank says how soon a scan should be fetched after these others.
func (c *compiler) rank(s *scan, before []*scan) float64 {
	rows := c.narrowed(s, before)
	switch t := s.top; {
	case t == nil || t.per != nil || t.guess != nil && t.order == nil:
		return rows
	case t.guess != nil && slices.ContainsFunc(c.scans, func(other *scan) bool { return other != s && other.filters != nil }):
		return min(rows, max(t.rows, selective))
	default:
		return min(rows, t.rows)
	}
}

// narrowed estimates a scan's rows, given the keys of these others.
func (c *compiler) narrowed(s *scan, drivers []*scan) float64 {
	rows := s.rows
	var linked []int
	for _, driver := range drivers {
		if fan := s.fanOuts[driver]; fan != nil {
			rows, linked = min(rows, driver.rows*fan.rows), append(linked, driver.index)
			if s.takesTops(driver) {
				rows = min(rows, driver.rows*fan.topRows)
			}
		}
	}
	for _, l := range c.lessons {
		if l.scan == s.index && containsAll(l.drivers, linked) {
			rows = max(rows, l.rows)
		}
	}
	return rows
}

// takesTops says whether it pays to ask for the first rows of each of a driver's keys in turn.
func (s *scan) takesTops(driver *scan) bool {
	fan := s.fanOuts[driver]
	return fan.topRows > 0 && fan.rows > surprise*fan.topRows && driver.rows*fan.topCost < s.cost+min(s.rows, driver.rows*fan.rows)*rowCost
}

// drive chooses a scan's drivers, and settles its rows and its step.
func (c *compiler) drive(s *scan, before []*scan) {
	own := c.narrowed(s, nil)
	for _, driver := range before {
		links := s.linksFrom(driver)
		if links == nil {
			continue
		}
		s.parents = append(s.parents, driver)
		valued := every(links, func(l link) bool { return l.exact && driver.values[l.keys[0]] != "" })
		equal := slices.ContainsFunc(links, func(l link) bool { return l.to != nil })
		switch {
		case valued && (c.Optimistic != nil || own <= trifle): // a filter does as well, and need not wait
		case equal && (driver.rows < own || s.top != nil && s.top.per == nil), c.narrowed(s, []*scan{driver}) < own/2:
			s.drivers = append(s.drivers, driver)
		}
	}
	s.dropLateDrivers(c)
	for _, driver := range s.drivers {
		if s.step = max(s.step, driver.step+1); s.takesTops(driver) {
			s.top.driver = driver
		}
	}
	s.rows = c.narrowed(s, s.drivers)
	switch {
	case s.top == nil:
	case s.top.per == nil:
		s.rows = min(s.rows, s.top.rows)
	case s.top.driver == nil:
		s.top = nil
	}
}

// dropLateDrivers does without the drivers of the last steps, if earlier ones leave as few rows.
func (s *scan) dropLateDrivers(c *compiler) {
	best := c.narrowed(s, s.drivers)
	for _, last := range s.drivers {
		early := slices.DeleteFunc(slices.Clone(s.drivers), func(driver *scan) bool { return driver.step > last.step })
		if len(early) > 0 && c.narrowed(s, early) <= min(2*best, trifle) {
			s.drivers = early
		}
	}
}

// patience returns the rows at which a scan's fetch gives up, or 0 if no other order could narrow it.
func (s *scan) patience() int64 {
	if s.top != nil && s.top.per == nil || s.summary || every(s.links, func(l link) bool { return slices.Contains(s.drivers, l.from) }) {
		return 0
	}
	return int64(min(max(selective, surprise*s.rows), 1e12))
}

// largestStore returns the store whose rows would cost the most to fetch.
func (c *compiler) largestStore() int {
	best, cells := c.anyStore(), map[int]float64{}
	for _, s := range c.tableScans() {
		if s.top == nil {
			cells[s.store] += s.rows * float64(1+len(s.used))
		}
		if s.repeated { // fetched rows have no index
			cells[s.store] += s.rows * s.rows * rowCost
		}
		if cells[s.store] > cells[best] {
			best = s.store
		}
	}
	return best
}
