package judge_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/examples/shop/history"
	"cleave/examples/shop/judge"
	"cleave/examples/shop/schema"
	"cleave/examples/shop/traffic"
)

// playDay runs a sale day until it has done each kind of operation that the planted faults need.
func playDay(t *testing.T, dsn string) *history.Record {
	t.Helper()
	loads := traffic.DayLoads(80)
	for i := range loads {
		loads[i].Rate = max(loads[i].Rate, 1)
	}
	var mu sync.Mutex
	wanted := map[history.Kind]int{history.Purchase: 30, history.Amend: 1, history.Restock: 1, history.Alter: 1, history.Tally: 1}
	g, err := traffic.Start(t.Context(), traffic.Config{Routers: []string{dsn}, Loads: loads, Patience: 250 * time.Millisecond, Timeout: time.Hour, Watch: func(op *history.Op) {
		mu.Lock()
		defer mu.Unlock()
		if op.Outcome == history.Done {
			if wanted[op.Kind]--; wanted[op.Kind] <= 0 {
				delete(wanted, op.Kind)
			}
		}
	}})
	require.NoError(t, err)
	assert.Eventually(t, func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(wanted) == 0
	}, 5*time.Minute, 10*time.Millisecond)
	return g.Stop()
}

func TestPlantedFaultsOfASaleDayAreCaught(t *testing.T) {
	t.Parallel()
	size := small
	size.Day = true
	dsn := newShop(t, size)
	played := playDay(t, dsn)
	var purchases []history.Op
	for _, op := range slices.SortedFunc(slices.Values(played.Ops), func(a, b history.Op) int { return cmp.Compare(a.End, b.End) }) {
		if op.Kind == history.Purchase && op.Outcome == history.Done {
			purchases, played.Feed = append(purchases, op), append(played.Feed, op.Ref)
		}
	}
	spoil := func(plant func(scene)) (scene, *judge.Verdict) {
		data, err := judge.ReadData(t.Context(), dsn, nil)
		require.NoError(t, err)
		record := *played
		record.Ops, record.Feed = slices.Clone(played.Ops), slices.Clone(played.Feed)
		s := scene{t, data, &record}
		plant(s)
		return s, judge.Judge(data, &record)
	}
	first, late := purchases[0], played.End+history.Time(time.Hour)
	item := judge.Item{Purchase: first.Order, Bin: first.Lines[0].Product}

	// sell adds the nth purchase of a bin that has a ledger, after the run. It is under way from late+10n to late+100.
	const bin = schema.Bins - 2
	sell := func(s scene, n, turn int64) {
		id, at := 1<<40+n, late+history.Time(10*n)
		s.add(history.Op{
			Kind: history.Purchase, Outcome: history.Done, Order: id, Ref: id, Lines: []history.Line{{Product: bin}}, Start: at, Commit: at + 2, End: late + 100,
			Counts: []history.Count{{Bin: bin, Units: turn, Start: at, End: at + 1}},
		})
		d := s.data.Day
		d.Purchases[id], d.Bins[bin] = judge.Purchase{Ref: id, Events: 1}, judge.Bin{OnHand: schema.OnHand(bin), Held: n + 1}
		d.Ledger[bin], s.record.Feed = append(d.Ledger[bin], judge.Movement{Was: n}), append(s.record.Feed, id)
		for _, parts := range d.Parts {
			parts[judge.Item{Purchase: id, Bin: bin}] = judge.Part{ID: id, Units: 1}
		}
	}
	sellTwo := func(s scene) judge.Day { sell(s, 0, 0); sell(s, 1, 1); return s.data.Day }
	counts := func(kind history.Kind, at history.Time, units ...int64) func(scene) {
		return func(s scene) {
			op := history.Op{Kind: kind, Outcome: history.Done}
			for _, n := range units {
				op.Counts = append(op.Counts, history.Count{Bin: bin, Units: n, Start: late + at, End: late + at})
			}
			sellTwo(s)
			s.add(op)
		}
	}

	right, verdict := spoil(counts(history.Tally, 20, 1, 1))
	verdict.Restored(right.data, right.record, late+200, late+300)
	require.NoError(t, verdict.Err(), text(verdict))

	for complaint, plant := range map[string]func(scene){
		"purchase .* is not in the final data": func(s scene) { delete(s.data.Day.Purchases, first.Order) },
		"amend .* is in the final data":        func(s scene) { s.find(history.Amend).Outcome = history.Failed },
		"restock .* is not in the final data":  func(s scene) { s.find(history.Restock).Ref++ },
		"alter .* is not in the final data":    func(s scene) { clear(s.data.Day.Columns) },
		"is stored as":                         func(s scene) { s.find(history.Purchase).Label = "west" },
		"and clients made":                     func(s scene) { s.data.Day.Purchases[-1] = judge.Purchase{Events: 1} },
		"has 0 units in bills":                 func(s scene) { delete(s.data.Day.Parts["bills"], item) },
		"was never bought":                     func(s scene) { s.data.Day.Parts["holds"][judge.Item{Purchase: -1}] = judge.Part{} },
		"units were sold":                      func(s scene) { s.data.Day.Bins[item.Bin] = judge.Bin{} },
		"has 0 movements":                      func(s scene) { delete(sellTwo(s).Ledger, bin) },
		"movement 1 of bin .* began at 0":      func(s scene) { sellTwo(s).Ledger[bin][1].Was = 0 },
		"another tenant":                       func(s scene) { sellTwo(s).Ledger[bin][1].Tenant = "west" },
		"came after hold": func(s scene) {
			sellTwo(s).Parts["holds"][judge.Item{Purchase: 1<<40 + 1, Bin: bin}] = judge.Part{ID: 1, Units: 1}
		},
		"the same turn":                    func(s scene) { sell(s, 0, 0); sell(s, 1, 0) },
		"only 1 could have been committed": counts(history.Watch, 5, 2),
		"after 2 were acknowledged":        counts(history.Watch, 101, 1),
		"0 units .* after 1 units":         counts(history.Watch, 12, 0),
		"one moment had":                   counts(history.Tally, 20, 1, 2),
		"a function saw 2 .* and then 1": func(s scene) {
			counts(history.Watch, 20, 2, 1)(s)
			s.record.Ops[len(s.record.Ops)-1].Label = history.InFunction
		},
		"which has 0 rows": func(s scene) {
			sellTwo(s)
			s.record.Ops[len(s.record.Ops)-1].Table = history.ByAfterTrigger
		},
		"its trigger has sold nothing":    func(s scene) { s.data.Day.Triggers[judge.Trigger{Table: history.ByBeforeTrigger}] = 1 },
		"has the id of":                   func(s scene) { s.add(history.Op{Kind: history.Purchase, Outcome: history.Failed, Order: first.Order}) },
		"declined for no reason":          func(s scene) { s.add(history.Op{Kind: history.Amend, Outcome: history.Declined, Ref: -1}) },
		"the feed lacks":                  func(s scene) { s.record.Feed = s.record.Feed[1:] },
		"ref -1, which was not committed": func(s scene) { s.record.Feed = append(s.record.Feed, -1) },
		"after a commit that was sent":    func(s scene) { sellTwo(s); slices.Reverse(s.record.Feed) },
		"0 units of bin .* in bills": func(s scene) { // with no rewrite meanwhile
			sellTwo(s)
			s.data.Day.Columns[history.Rewrites] = true
			s.add(history.Op{Kind: history.Alter, Outcome: history.Done, Table: "bills", Label: history.Rewrites, Commit: late, End: late + 100})
			s.add(history.Op{Kind: history.Tally, Label: history.RepeatableRead, Counts: []history.Count{{Bin: bin, Table: "bills", Start: late + 101, End: late + 102}}})
		},
		"no checkout was committed": func(s scene) {
			s.add(history.Op{Kind: history.Purchase, Outcome: history.Failed, Ref: 1, Due: late, End: late + history.Time(3*time.Second)})
			s.record.Events = []history.Event{{Kind: history.Cutover, Start: late, End: late}}
		},
	} {
		_, verdict := spoil(plant)
		assert.Regexp(t, complaint, text(verdict))
	}

	verdict.Restored(right.data, right.record, late, late+5)
	assert.Contains(t, text(verdict), "is in the restored data")
	delete(right.data.Day.Purchases, first.Order)
	clear(right.data.Customers)
	verdict.Restored(right.data, right.record, late+200, late+300)
	assert.Contains(t, text(verdict), "is not in the restored data")
	assert.Regexp(t, `P7 .* BROKEN \(5\d of`, text(verdict))
}
