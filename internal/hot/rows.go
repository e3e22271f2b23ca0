package hot

import (
	"slices"

	"cleave/internal/pg/wire"
)

// row is the updates of one row in a flight, in their parts' order.
type row []*Step

func (r row) last() *Step { return r[len(r)-1] }

// rowsOf returns the rows that steps update, in groups whose last steps can share a statement.
func rowsOf(steps []*Step) (groups [][]row) {
	var rows []row
	at := map[string]int{}
	for _, s := range steps {
		if i, known := at[s.Row]; known {
			rows[i] = append(rows[i], s)
		} else if s.Row != "" {
			at[s.Row], rows = len(rows), append(rows, row{s})
		}
	}
	for _, r := range rows {
		i := slices.IndexFunc(groups, func(g []row) bool { return alike(g[0].last(), r.last()) })
		if i < 0 {
			i, groups = len(groups), append(groups, nil)
		}
		groups[i] = append(groups[i], r)
	}
	return groups
}

func alike(a, b *Step) bool {
	return a.Recipe == b.Recipe && slices.Equal(a.ParamFormats, b.ParamFormats)
}

// await adds the call that waits for one of the steps' rows, if they have that row.
func (f *flight) await(steps []*Step, name string) {
	if same := row(slices.DeleteFunc(slices.Clone(steps), func(s *Step) bool { return s.Row != name })); name != "" && len(same) > 0 {
		r := readRecipe(same.last().Recipe)
		f.calls = append(f.calls, call{query: byRow(r.Await, []row{same}, r.Key), steps: same, kind: awaiting})
	}
}

// lock adds the calls that lock those of the steps' rows that are free.
func (f *flight) lock(steps []*Step) {
	for _, rows := range rowsOf(steps) {
		r := readRecipe(rows[0].last().Recipe)
		f.calls = append(f.calls, call{query: byRow(r.Lock, rows, r.Key), rows: rows, kind: locking})
	}
}

// sum adds the calls that update rows by the sums of their steps, and returns the steps that are left.
func (f *flight) sum(steps []*Step) []*Step {
	summed := map[string]bool{}
	for _, rows := range rowsOf(steps) {
		r := readRecipe(rows[0].last().Recipe)
		s := sums{recipe: r, totals: make([][]int64, len(r.Deltas)), steps: make([][]int64, len(r.Varying)+len(r.Deltas))}
		if rows = slices.DeleteFunc(rows, func(steps row) bool { return !s.add(steps) }); len(rows) == 0 {
			continue
		}
		q := byRow(r.Sum, rows, r.Last)
		for _, numbers := range slices.Concat(s.totals, [][]int64{s.firsts, s.lasts}, s.steps) {
			appendWholeNumbers(q, numbers)
		}
		f.add(q)
		for _, steps := range rows {
			summed[steps[0].Row] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(steps), func(s *Step) bool { return summed[s.Row] })
}

// sums gathers the numbers that a recipe's Sum takes.
type sums struct {
	*recipe
	totals, steps [][]int64
	firsts, lasts []int64
}

// add takes a row, unless its steps must run one by one.
func (s *sums) add(steps row) bool {
	const limit = 1 << 48 // far from any overflow
	total, numbers := make([]int64, len(s.Deltas)), make([]int64, 0, len(steps)*len(s.steps))
	for _, step := range steps {
		if s.Sum == "" || step.Answered != "UPDATE 1" || step.owner.apart || step.SetTime != nil || !alike(step, steps.last()) ||
			slices.ContainsFunc(step.Params, func(value []byte) bool { return value == nil }) {
			return false
		}
		for _, param := range s.Varying {
			n, ok := step.number(param)
			if !ok {
				return false
			}
			numbers = append(numbers, n)
		}
		numbers = append(numbers, total...)
		for i, d := range s.Deltas {
			n, ok := step.number(d.Param)
			// A counter that moves one way fits its column throughout if it does at the end.
			if n *= d.Factor; !ok || n <= -limit || n >= limit || n > 0 && total[i] < 0 || n < 0 && total[i] > 0 {
				return false
			}
			total[i] += n
		}
	}
	s.firsts = append(s.firsts, int64(len(s.steps[0])+1))
	for i, n := range numbers {
		s.steps[i%len(s.steps)] = append(s.steps[i%len(s.steps)], n)
	}
	s.lasts = append(s.lasts, int64(len(s.steps[0])))
	for i, n := range total {
		s.totals[i] = append(s.totals[i], n)
	}
	return true
}

// number returns a parameter that is a whole number, or 1 for none.
func (s *Step) number(param int) (n int64, ok bool) {
	if param < 0 {
		return 1, true
	}
	return wholeNumberOf(&s.Query, param, s.ParamOIDs[param])
}

// byRow returns a query that takes each of params as an array, of its values in the rows' last steps.
func byRow(sql string, rows []row, params []int) *wire.Query {
	q := &wire.Query{SQL: sql}
	for _, param := range params {
		a := rows[0].last().arrayFor(param)
		for _, r := range rows {
			a.add(r.last().Params[param])
		}
		a.appendTo(q)
	}
	return q
}
