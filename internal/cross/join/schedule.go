package join

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

const (
	// fanOut is a guess at how many rows match a key that is not unique.
	fanOut = 10
	// A guessed top goes after any filter that leaves fewer rows than this, as that filter would spoil the guess.
	selective = 5000
)

// estimate asks each store how many rows pass each scan's own filters.
func (c *compiler) estimate(ctx context.Context) error {
	r := &runner{Request: c.Request, factor: firstFactor, clock: []byte(time.Now().Format(time.RFC3339))}
	flights := map[int]*flight{}
	for _, s := range c.tableScans() {
		sql := "EXPLAIN (FORMAT JSON) SELECT" + s.selection(nil) + s.top.clause()
		explain := c.statement(sql)
		if s.within != nil {
			explain = c.asOwner(s, "", sql, nil)
		}
		flightTo(flights, s.store).add(r.bind(explain, nil), func(result wire.Result) error {
			var explained []struct{ Plan planNode }
			if err := json.Unmarshal(result.Rows[0][0], &explained); err != nil {
				return fmt.Errorf("read the estimate for %s: %w", s.table, err)
			}
			root := explained[0].Plan
			s.rows = root.Rows
			othersFilter := slices.ContainsFunc(c.scans, func(o *scan) bool { return o != s && o.filters != nil })
			if s.top != nil && s.top.guess && othersFilter && root.Plans != nil {
				s.rows = min(root.Plans[len(root.Plans)-1].Rows, max(s.rows, selective))
			}
			return nil
		})
	}
	return r.fly(ctx, flights)
}

// tableScans leaves out the sealed views.
func (c *compiler) tableScans() []*scan {
	return slices.DeleteFunc(slices.Clone(c.scans), func(s *scan) bool { return s.definition != nil })
}

type planNode struct {
	Rows  float64 `json:"Plan Rows"`
	Plans []planNode
}

// schedule decides which scans are fetched, in what order and by whose keys, and returns the home.
func (c *compiler) schedule(home int) int {
	order := smallestFirst(c.tableScans())
	for _, s := range order {
		if c.Looks != nil {
			s.passValues()
		}
	}
	if home == Anywhere {
		if home = c.largestStore(); c.Looks != nil {
			home = c.openStore(home)
		}
	}
	// Under READ COMMITTED the final statement has a later snapshot than the cut, so it reads the home's rows as
	// fetched too.
	for _, s := range slices.Backward(order) {
		s.shipped = s.store != home || c.Cut != nil || c.Looks != nil || s.top != nil || s.summary || s.within != nil
		s.fetched = s.fetched || s.shipped
		if s.fetched && s.table.Kind == catalog.View && !s.live {
			s.shipped = true // it may give other rows when read again
		}
		for _, l := range s.links {
			if s.fetched && slices.Contains(s.drivers, l.from.scan) {
				l.from.scan.fetched, l.from.scan.keys[l.from.column] = true, true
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

// smallestFirst orders the scans, and gives each as drivers the smaller scans that it is linked to.
func smallestFirst(scans []*scan) (order []*scan) {
	todo := slices.Clone(scans)
	for len(todo) > 0 {
		next := slices.MinFunc(todo, func(a, b *scan) int { return cmp.Compare(a.narrowed(order), b.narrowed(order)) })
		for _, driver := range order {
			if columns := next.linkedTo(driver); columns != nil && (driver.rows < next.rows || next.top != nil) {
				next.drivers = append(next.drivers, driver)
				next.step = max(next.step, driver.step+1)
			}
		}
		next.rows = next.narrowed(order)
		order = append(order, next)
		todo = slices.DeleteFunc(todo, func(s *scan) bool { return s == next })
	}
	return order
}

// linkedTo returns the columns that a driver's keys would be matched with.
func (s *scan) linkedTo(driver *scan) (columns []*catalog.Column) {
	for _, l := range s.links {
		if l.from.scan == driver {
			columns = append(columns, l.to)
		}
	}
	return columns
}

// narrowed estimates the scan's rows, given the keys of these others.
func (s *scan) narrowed(drivers []*scan) float64 {
	rows := s.rows
	for _, driver := range drivers {
		columns := s.linkedTo(driver)
		unique := slices.ContainsFunc(s.table.UniqueKeys, func(k *catalog.UniqueKey) bool {
			return k.Plain && containsAll(columns, k.Columns)
		})
		if unique {
			rows = min(rows, driver.rows)
		} else if columns != nil {
			rows = min(rows, driver.rows*fanOut)
		}
	}
	return rows
}

func containsAll(set, columns []*catalog.Column) bool {
	return !slices.ContainsFunc(columns, func(c *catalog.Column) bool { return !slices.Contains(set, c) })
}

// largestStore returns the store whose rows would cost the most to fetch.
func (c *compiler) largestStore() int {
	best, cells := c.anyStore(), map[int]float64{}
	for _, s := range c.tableScans() {
		if s.top == nil {
			cells[s.store] += s.rows * float64(1+len(s.used))
		}
		if s.repeated { // fetched rows have no index
			cells[s.store] += s.rows * s.rows / fanOut
		}
		if cells[s.store] > cells[best] {
			best = s.store
		}
	}
	return best
}
