package checkouts_test

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/testkit/clustertest"
)

// The properties.
const (
	answers  = "answers"  // each statement's answer is one PostgreSQL's
	stored   = "stored"   // and so is what ends up in the tables
	serial   = "serial"   // what checkouts saw under a row's lock fits one order of them
	sums     = "sums"     // nobody sees a counter without its rows, or the reverse
	later    = "later"    // whoever begins after a checkout was shown an order sees that order
	idOrder  = "id-order" // ids that were drawn under a row's lock appear in their order
	promises = "promises" // what a checkout was told stays true, or it fails with 40001
	retries  = "retries"  // few checkouts are told to run again, and none that runs alone
	holds    = "holds"    // a blind checkout does not hold the hot row while its client thinks
)

const (
	crowdSize   = 8
	staysHot    = time.Second // after a crowd, for sure
	shortWait   = 300 * time.Millisecond
	mostRetried = 0.1
)

// target is a database, or a cluster.
type target struct {
	dsns  []string               // the superuser's, for each router
	store func(*checkout) string // reaches the PostgreSQL that has the checkout's stock
	naive bool                   // see attempt.naive
}

// finding is a property that did not hold.
type finding struct{ property, scene, text string }

// site is a checkout on a target.
type site struct {
	*checkout
	target
	sessions map[int]*session // by client; the first crowdSize are the crowd's
}

// connect panics on an error, which ends the trial.
func connect(dsn, role, protocol string) *session {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		panic(err)
	}
	if config.RuntimeParams["timezone"] = "UTC"; role != "" {
		config.User, config.Password = role, role
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		panic(err)
	}
	return &session{conn, protocol, map[string]*pgconn.StatementDescription{}}
}

// open connects as the application's nth client does, but as another role if one is given.
func (s *site) open(n int, role string) *session {
	if role == "" {
		role = s.pick("role", "", map[string]string{"clerk": "clerk0", "policy": "clerk0", "many": fmt.Sprint("clerk", n%3)})
	}
	opened := connect(clustertest.Without(s.off, s.dsns[n%len(s.dsns)]), role, s.chosen["protocol"])
	if s.is("settings", "session") {
		opened.run(fmt.Sprintf("SET shop.tenant = 'client%d'", n))
		opened.run("SET TIME ZONE 'Pacific/Chatham'")
	}
	return opened
}

// admin is the client that is the superuser, on the last router.
const admin = -1

func (s *site) client(n int) *session {
	switch {
	case s.sessions[n] != nil:
	case n == admin:
		s.sessions[n] = s.openAdmin()
	default:
		s.sessions[n] = s.open(n, "")
	}
	return s.sessions[n]
}

func (s *site) openAdmin() *session { return connect(s.dsns[len(s.dsns)-1], "", "unnamed") }

// must runs a statement as the superuser, and panics if it fails.
func (s *site) must(sql string, args ...any) *statement {
	st := s.client(admin).run(s.own(sql), args...)
	if st.code != "" {
		panic(fmt.Errorf("%s: %s %s", st.sql, st.code, st.detail))
	}
	return st
}

func (s *site) close() {
	for _, open := range s.sessions {
		open.close()
	}
}

func (s *site) place(on *session, o order, think func(*statement)) *attempt {
	a := &attempt{checkout: s.checkout, order: o, session: on, think: think, naive: s.naive}
	a.play()
	return a
}

// scene is something that one client does while no other acts. It returns its checkout, if it has one.
type scene func(*site) *attempt

// event is a scene and what came of it on the subject. A trial's events are in an order that one PostgreSQL can repeat.
type event struct {
	name string
	play scene
	got  *attempt
}

// trial puts one checkout to the test on a subject, and then repeats what happened on one PostgreSQL.
type trial struct {
	*site
	random   *rand.Rand
	orders   int
	events   []event
	heatedAt time.Time

	mu       sync.Mutex
	findings []finding
}

func try(c *checkout, subject, reference target) []finding {
	return conduct(c, subject, reference, (*trial).playAll)
}

func conduct(c *checkout, subject, reference target, scenes func(t *trial, plain *site)) (findings []finding) {
	t := &trial{site: &site{c, subject, map[int]*session{}}, random: rand.New(rand.NewPCG(uint64(crc32.ChecksumIEEE([]byte(c.name))), 0))}
	plain := &site{c, reference, map[int]*session{}}
	defer func() {
		t.close()
		plain.close()
		if failure := recover(); failure != nil {
			t.report(answers, "the trial broke off: %v", failure)
		}
		findings = t.findings
	}()
	scenes(t, plain)
	return nil
}

func (t *trial) playAll(plain *site) {
	t.heat()
	holding := t.checkHolds("at first")
	t.troubledCrowd()
	t.mishapsAlone()
	holding = holding || t.checkHolds("after other checkouts' errors")
	t.behindAHolder()
	t.sellOut()
	t.compare(plain)
	t.interfere(!holding)
}

func (t *trial) report(property, format string, args ...any) {
	t.reportIn("", property, format, args...)
}

// reportIn keeps a scene's first finding for each property, since later ones tend to follow from it.
func (t *trial) reportIn(scene, property, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.ContainsFunc(t.findings, func(f finding) bool { return f.property == property && f.scene == scene }) {
		t.findings = append(t.findings, finding{property, scene, fmt.Sprintf(format, args...)})
	}
}

// newOrder always wants the first product, and often another.
func (t *trial) newOrder() order {
	t.orders++
	o := order{attempt: t.orders, key: t.orders, customer: 1 + t.random.IntN(customers), amount: 500, items: []item{{1, 1 + t.random.IntN(2)}}}
	if other := 1 + t.random.IntN(hotProducts); other > 1 {
		o.items = append(o.items, item{other, 1 + t.random.IntN(2)})
	}
	return o
}

// mishap is a way in which an order goes wrong by itself.
type mishap struct {
	name  string
	spoil func(*order)
}

var mishaps = []mishap{
	{"an unknown customer", func(o *order) { o.customer = 999 }},
	{"an unknown product", func(o *order) { o.items = append(o.items, item{999, 1}) }},
	{"more than there is", func(o *order) { o.items[len(o.items)-1].quantity = plenty + 1 }},
	{"a negative amount", func(o *order) { o.amount = -1 }},
	{"a change of mind", func(o *order) { o.abandon = true }},
	{"a key that is taken", func(o *order) { o.key = 0 }},
}

// alone plays a scene while the rows are hot.
func (t *trial) alone(name string, play scene) {
	t.keepHot()
	got := play(t.site)
	if got != nil && got.retryable() {
		t.reportIn(name, retries, "%s, with no other client at work:\n%s", name, transcript(got))
		return
	}
	t.events = append(t.events, event{name, play, got})
}

func (t *trial) keepHot() {
	if time.Since(t.heatedAt) > staysHot {
		t.heat()
	}
}

func (t *trial) mishapsAlone() {
	o := t.newOrder()
	t.alone("an order and then its stock", func(s *site) *attempt {
		a := s.place(s.client(0), o, nil)
		if a.committed {
			a.statements = append(a.statements, s.must("SELECT * FROM @stock WHERE product = 1"))
		}
		return a
	})
	for _, odd := range []struct{ name, role, setting string }{
		{"a read-only session", "", "SET default_transaction_read_only = on"},
		{"a role that may not update", "no_update", "RESET ROLE"},
		{"a role that may not invoice", "no_invoice", "RESET ROLE"},
	} {
		o := t.newOrder()
		t.alone(odd.name, func(s *site) *attempt {
			on := s.open(0, odd.role)
			defer on.close()
			on.run(odd.setting)
			return s.place(on, o, nil)
		})
	}
	for _, m := range mishaps {
		o := t.newOrder()
		m.spoil(&o)
		t.alone(m.name, func(s *site) *attempt { return s.place(s.client(0), o, nil) })
	}
}

// behindAHolder has a checkout run out of time, or be cancelled, while another client has updated the row and not committed.
func (t *trial) behindAHolder() {
	for _, limit := range []string{"lock_timeout", "statement_timeout", "cancel"} {
		o := t.newOrder()
		if limit != "cancel" {
			o.prelude = fmt.Sprintf("SET LOCAL %s = %d", limit, shortWait.Milliseconds())
		} else if t.flight() {
			continue
		}
		t.alone(limit+" behind a holder", func(s *site) *attempt {
			s.must("BEGIN")
			defer s.must("ROLLBACK")
			s.must("UPDATE @stock SET available = available WHERE product = 1 RETURNING available")
			return s.placeBehindHolder(o, limit == "cancel")
		})
	}
}

// placeBehindHolder lets the holder go if the checkout gets as far as its COMMIT, which would otherwise wait for good.
func (s *site) placeBehindHolder(o order, cancel bool) *attempt {
	on := s.open(0, "") // its own, so that a late cancel can hit nothing else
	defer on.close()
	canceller := time.AfterFunc(patience, func() { _ = on.conn.CancelRequest(context.Background()) })
	defer canceller.Stop()
	return s.place(on, o, func(next *statement) {
		if canceller.Stop(); cancel && strings.Contains(next.sql, "UPDATE") {
			canceller.Reset(shortWait)
		}
		if next.sql == "COMMIT" {
			s.must("ROLLBACK")
		}
	})
}

// sellOut has a crowd want three times what is left.
func (t *trial) sellOut() {
	restock := func(units int) scene {
		return func(s *site) *attempt {
			s.must("UPDATE @stock SET available = $1 WHERE product = 1", units)
			return nil
		}
	}
	t.alone("little is left", restock(crowdSize))
	orders := make([]order, 3*crowdSize)
	for i := range orders {
		orders[i] = t.newOrder()
		orders[i].items, orders[i].scarce = []item{{1, 1}}, true
	}
	t.crowd("selling out", orders)
	t.alone("a restock", restock(plenty))
}
