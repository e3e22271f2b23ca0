package checkouts_test

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// heat makes the rows hot, as a sale does.
func (t *trial) heat() {
	orders := make([]order, 4*crowdSize)
	for i := range orders {
		orders[i] = t.newOrder()
	}
	t.limitRetries("a crowd", t.crowd("a crowd", orders))
}

func (t *trial) limitRetries(name string, attempts []*attempt) {
	retried := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return !a.retryable() })
	if float64(len(retried)) > mostRetried*float64(len(attempts)) {
		t.report(retries, "%d of %d in %s were told to run again, such as:\n%s", len(retried), len(attempts), name, transcript(retried[0]))
	}
}

// crowd deals the orders out to clients that run side by side.
func (t *trial) crowd(name string, orders []order) []*attempt {
	attempts := t.deal(orders, crowdSize, func(int, *statement) { time.Sleep(time.Millisecond) })
	t.record(name, orders, attempts)
	return attempts
}

// deal calls think between two round trips of an order, with the earlier statement. That is empty for its BEGIN.
func (t *trial) deal(orders []order, size int, think func(order int, last *statement)) []*attempt {
	attempts := make([]*attempt, len(orders))
	var clients sync.WaitGroup
	for n := range size {
		on := t.client(n)
		clients.Go(func() {
			for i := n; i < len(orders); i += size {
				last := &statement{}
				attempts[i] = t.place(on, orders[i], func(next *statement) {
					think(i, last)
					last = next
				})
			}
		})
	}
	clients.Wait()
	t.heatedAt = time.Now()
	return attempts
}

func (t *trial) record(name string, orders []order, attempts []*attempt) {
	for _, i := range t.serialOrder(attempts) {
		t.events = append(t.events, event{name, func(s *site) *attempt { return s.place(s.client(i%crowdSize), orders[i], nil) }, attempts[i]})
	}
}

// serialOrder returns an order in which one PostgreSQL must give the attempts the same answers. Those that committed go
// by what they saw under the rows' locks. Stock only falls and keys stay taken, so the others fail again after them.
func (t *trial) serialOrder(attempts []*attempt) []int {
	var waiting, placed, failed []int
	for i, a := range attempts {
		if a.committed {
			waiting = append(waiting, i)
		} else if !a.retryable() {
			failed = append(failed, i)
		}
	}
	for len(waiting) > 0 {
		next := slices.IndexFunc(waiting, func(i int) bool {
			return !slices.ContainsFunc(waiting, func(j int) bool { return i != j && sawNoMore(attempts[j], attempts[i]) })
		})
		if next < 0 {
			t.report(serial, "two checkouts saw the same under one row's lock, or each came before the other; one of those left:\n%s", transcript(attempts[waiting[0]]))
			next = 0
		}
		placed, waiting = append(placed, waiting[next]), slices.Delete(waiting, next, next+1)
	}
	return append(placed, failed...)
}

// sawNoMore says whether a saw some product's state at or before where b saw it.
func sawNoMore(a, b *attempt) bool {
	for _, x := range a.statements {
		if x.sees != 0 && x.sees <= hotProducts &&
			slices.ContainsFunc(b.statements, func(y *statement) bool { return y.sees == x.sees && x.number() <= y.number() }) {
			return true
		}
	}
	return false
}

// troubledCrowd has orders that go wrong and orders that are sent twice, while other clients lock and audit the row.
func (t *trial) troubledCrowd() {
	orders := make([]order, 8*crowdSize)
	for i := range orders {
		orders[i] = t.newOrder()
		switch luck := t.random.IntN(10); {
		case luck == 0:
			mishaps[t.random.IntN(len(mishaps))].spoil(&orders[i])
		case luck == 1 && i > 0:
			orders[i] = orders[i-1]
			orders[i].attempt = t.orders
		}
	}
	ctx, stop := context.WithCancel(context.Background())
	var watchers sync.WaitGroup
	var rewrites int
	var glimpses []*statement
	watch := func(every time.Duration, look func(*session)) {
		on := t.openAdmin()
		watchers.Go(func() {
			defer on.close()
			for ; ctx.Err() == nil; time.Sleep(every) {
				look(on)
			}
		})
	}
	watch(2*time.Millisecond, t.audit)
	watch(2*time.Millisecond, func(on *session) {
		glimpses = append(glimpses, t.watcherRuns(on, "SELECT count(*), coalesce(max(id), 0) FROM @reservation WHERE product = 1"))
	})
	watch(50*time.Millisecond, func(on *session) {
		if t.lockAndRewrite(on) {
			rewrites++
		}
	})
	attempts := t.crowd("a troubled crowd", orders)
	stop()
	watchers.Wait()
	t.limitRetries("a troubled crowd", attempts)
	t.events = append(t.events, event{name: "the locking client", play: func(s *site) *attempt {
		for range rewrites {
			s.must("UPDATE @stock SET reserved = reserved WHERE product = 1")
		}
		return nil
	}})
	if t.reservesUnderLock() {
		t.checkIDOrder(glimpses)
		t.checkSequencesAgree()
	}
}

// watcherRuns reports any error but one that asks for a retry.
func (t *trial) watcherRuns(on *session, sql string, args ...any) *statement {
	st := on.run(t.own(sql), args...)
	if st.code != "" && !st.retryable() {
		t.report(answers, "beside the crowd, %s got %s %s", st.sql, st.code, st.detail)
	}
	return st
}

func (t *trial) audit(on *session) {
	for _, table := range []string{"@reservation", "@line"} {
		st := t.watcherRuns(on, "SELECT reserved - (SELECT coalesce(sum(quantity), 0) FROM "+table+" WHERE product = 1) FROM @stock WHERE product = 1")
		if st.number() != 0 {
			t.report(sums, "%s gave %s", st.sql, st.value())
		}
	}
}

// lockAndRewrite holds the row, checks that all who had it before are there in full, and writes back what it read.
func (t *trial) lockAndRewrite(on *session) (committed bool) {
	on.run("BEGIN")
	counter := t.watcherRuns(on, "SELECT reserved FROM @stock WHERE product = 1 FOR NO KEY UPDATE")
	if counter.code == "" {
		lines := t.watcherRuns(on, "SELECT coalesce(sum(quantity), 0) FROM @line WHERE product = 1")
		if lines.code == "" && lines.number() != counter.number() {
			t.report(sums, "under the row's lock, %s units were reserved and %s were in lines", counter.value(), lines.value())
		}
		if lines.code == "" {
			t.watcherRuns(on, "UPDATE @stock SET reserved = $1 WHERE product = 1", counter.value())
		}
	}
	return t.watcherRuns(on, "COMMIT").tag == "COMMIT"
}

// checkIDOrder checks that no reservation appeared below an id that had been seen.
func (t *trial) checkIDOrder(glimpses []*statement) {
	ids := t.must("SELECT id FROM @reservation WHERE product = 1 ORDER BY id").rows
	for _, g := range glimpses {
		if g.code != "" {
			continue
		}
		highest := g.rows[0][1]
		at, found := slices.BinarySearchFunc(ids, highest, func(row []string, id string) int { return cmp.Compare(row[0], id) })
		if g.number() > 0 && (!found || at+1 != int(g.number())) {
			t.report(idOrder, "a client saw %s reservations up to id %s, and in the end there were %d", g.value(), highest, at+1)
		}
	}
}

// checkSequencesAgree checks that two sequences, both drawn from under the first product's lock, put the orders in one order.
func (t *trial) checkSequencesAgree() {
	purchases := func(from string) []string {
		return slices.Concat(t.must("SELECT purchase FROM " + from + " ORDER BY id").rows...)
	}
	if !slices.Equal(purchases("@invoice"), purchases("@reservation WHERE product = 1")) {
		t.report(idOrder, "invoices and reservations have their ids in different orders")
	}
}
