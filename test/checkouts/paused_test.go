package checkouts_test

import (
	"slices"
	"strings"
	"time"
)

const (
	heatRounds   = 3               // a cluster may take this many crowds to find the rows hot
	overtakeTime = 5 * time.Second // for a checkout to pass one that is paused
)

// checkHolds tries to lock the rows, straight in their PostgreSQL, between each two statements of a checkout.
// It allows the share lock of a foreign key, which holds up no other checkout.
func (t *trial) checkHolds(when string) (holding bool) {
	if !t.mustNotHold() {
		return false
	}
	direct := connect(t.store(t.checkout), "", "unnamed")
	defer direct.close()
	direct.run("SET lock_timeout = '300ms'") // the last commit may still be letting go
	var held *statement
	for round := range heatRounds {
		if round > 0 {
			t.heat()
		}
		held = nil
		o := t.newOrder()
		t.alone("a checkout that thinks", func(s *site) *attempt {
			return s.place(s.client(0), o, func(next *statement) {
				if s == t.site && held == nil && t.locked(direct) {
					held = next
				}
			})
		})
		if held == nil {
			return false
		}
	}
	t.report(holds, "%s, the row was locked while the client had yet to send %s", when, held.sql)
	return true
}

func (t *trial) locked(direct *session) bool {
	st := direct.run(t.own("SELECT FROM @stock WHERE product = 1 FOR NO KEY UPDATE"))
	if st.code != "55P03" && st.affected() != 1 {
		panic("the store did not let the row be locked: " + st.code + " " + st.detail)
	}
	return st.code != ""
}

func beforeCommit(do func()) func(*statement) {
	return func(next *statement) {
		if next.sql == "COMMIT" {
			do()
		}
	}
}

// interfere has another client do, just before a checkout's COMMIT, what one PostgreSQL would make wait for it.
// Either that client waits, or the checkout fails with 40001. Its outcomes vary, so it comes after the comparison.
func (t *trial) interfere(overtake bool) {
	if t.flight() {
		return
	}
	if overtake && t.mustNotHold() {
		t.overtake()
	}
	for _, table := range []string{"@stock", "@reservation", "@invoice"} {
		t.interfereWith(t.newOrder(), "LOCK TABLE "+table+" IN SHARE MODE")
	}
	o := t.newOrder()
	t.interfereWith(o, literals("INSERT INTO @purchase (id, attempt, key, customer, amount) VALUES ("+
		t.pick("ids", "DEFAULT", map[string]string{"client": "1"})+", 0, $1, 1, 0)", []any{key(o.key)}))
	if o = t.newOrder(); t.is("keys", "immediate", "cascade") {
		o.customer = customers + 1
		t.interfereWith(o, literals("DELETE FROM @customer WHERE id = $1", []any{o.customer}))
	}
	// A checkout that read the old value came before this client, which must then see its update.
	const lock = "SELECT reserved FROM @stock WHERE product = 1 FOR NO KEY UPDATE"
	if t.is("reads", "catalogue-after", "join") {
		t.interfereWith(t.newOrder(), lock, "UPDATE @product SET price = price + 1 WHERE id = 1")
	}
	if t.is("reads", "absence") {
		t.interfereWith(t.newOrder(), lock, literals("INSERT INTO @customer VALUES ($1)", []any{stranger}))
	}
	t.interfereWith(t.newOrder(), "UPDATE @stock SET available = 0 WHERE product = 1 RETURNING available")
}

func (t *trial) interfereWith(o order, statements ...string) {
	sql := t.own(strings.Join(statements, "; "))
	t.keepHot()
	var rival *statement
	a := t.place(t.client(0), o, beforeCommit(func() {
		t.must("BEGIN")
		t.must("SET LOCAL lock_timeout = '100ms'")
		for _, next := range append(statements, "COMMIT") {
			if rival = t.client(admin).run(t.own(next)); rival.code != "" {
				t.must("ROLLBACK")
				break
			}
		}
	}))
	switch kept := t.must("SELECT FROM @purchase WHERE attempt = $1", o.attempt).affected() == 1; {
	case !a.committed && !a.retryable() || kept != a.committed:
		t.reportIn(sql, promises, "a checkout that met %s ended like this, and was stored: %t\n%s", sql, kept, transcript(a))
	case rival == nil:
	case rival.code == "" && a.committed:
		t.reportIn(sql, promises, "%s did not wait for a checkout that had sent all but its COMMIT, which then succeeded", sql)
	case !slices.Contains([]string{"", "55P03", "40001", "40P01"}, rival.code):
		t.reportIn(sql, promises, "%s got %s %s from a checkout that had not committed", sql, rival.code, rival.detail)
	}
}

// overtake finds a row that is held in some way that its PostgreSQL does not show.
func (t *trial) overtake() {
	t.keepHot()
	first, second, other := t.newOrder(), t.newOrder(), t.client(1)
	passed := make(chan *attempt, 1)
	a := t.place(t.client(0), first, beforeCommit(func() {
		go func() { passed <- t.place(other, second, nil) }()
		select {
		case b := <-passed:
			passed <- b
		case <-time.After(overtakeTime):
			t.report(holds, "a checkout waited %s for one whose client had yet to send COMMIT", overtakeTime)
		}
	}))
	if !strings.HasPrefix(a.statements[len(a.statements)-1].sql, "COMMIT") {
		return
	}
	for _, each := range []*attempt{a, <-passed} {
		if !each.committed && !each.retryable() {
			t.report(answers, "one checkout passed another, and then:\n%s", transcript(each))
		}
	}
}
