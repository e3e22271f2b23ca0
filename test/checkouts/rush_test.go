package checkouts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cleave/internal/testkit/clustertest"
)

// rushSize clients are a rush for each router.
const rushSize = 3 * crowdSize

// rush is a large crowd. Each time that a checkout has been shown the first product's stock, another connection looks for the orders
// ahead of it. Midway runs once, while it is under way.
func (t *trial) rush(midway func()) {
	orders := make([]order, 3*rushSize)
	for i := range orders {
		orders[i] = t.newOrder()
		orders[i].abandon = t.random.IntN(10) == 0
	}
	t.rushWith(orders, midway)
}

// sellOutInARush begins with enough for the first to be deferred.
func (t *trial) sellOutInARush() {
	t.alone("little is left", func(s *site) *attempt {
		s.must("UPDATE @stock SET available = $1 WHERE product = 1", 8*rushSize)
		return nil
	})
	orders := make([]order, 14*rushSize)
	for i := range orders {
		orders[i] = t.newOrder()
		orders[i].items, orders[i].scarce = []item{{1, 1}}, true
	}
	t.rushWith(orders, nil)
}

func (t *trial) rushWith(orders []order, midway func()) {
	witnesses := make([]*session, rushSize)
	for n := range witnesses {
		witnesses[n] = t.client(rushSize + 1 + n)
	}
	missed := make([]float64, len(orders))
	attempts := t.deal(orders, rushSize, func(i int, last *statement) {
		if i == rushSize && last.sql == "" && midway != nil {
			midway()
		}
		if last.sees != 1 || i%2 == 0 {
			return
		}
		found := witnesses[i%rushSize].run(t.own("SELECT coalesce(sum(quantity), 0) AS witnessed FROM @line WHERE product = 1"))
		if missed[i] = last.number() - found.number(); found.code != "" {
			missed[i] = 0
		} else if !t.is("kind", "for-update") {
			missed[i] -= float64(orders[i].items[0].quantity)
		}
	})
	for i, a := range attempts {
		if t.resolve(a); missed[i] > 0 {
			t.report(later, "another client then missed %v units of the orders ahead of:\n%s", missed[i], transcript(a))
		}
	}
	if t.record("a rush", orders, attempts); midway == nil {
		t.limitRetries("a rush", attempts)
	}
}

// resolve finds out what has become of a checkout whose router was lost.
func (t *trial) resolve(a *attempt) {
	last := a.statements[len(a.statements)-1]
	if last.code != "lost" && last.code != "08007" {
		return
	}
	t.close()
	clear(t.sessions)
	for t.client(admin).run(t.own("SELECT FROM @stock FOR UPDATE")).retryable() { // which outwaits a commit in doubt
	}
	if *last = (statement{sql: last.sql, code: "40001"}); t.must("SELECT count(*) FROM @purchase WHERE attempt = $1", a.attempt).number() > 0 {
		last.code, last.tag, a.committed = "", "COMMIT", true
	}
}

func TestRushesThroughFaults(t *testing.T) {
	var checkouts []*checkout
	for i, with := range []string{"kind=returning,inserts=multi-row", "kind=for-update,trigger=touch", "kind=read-back,protocol=binary", "kind=blind"} {
		chosen, err := parseChoices(with + ",order=stock-middle,sales-in=first")
		require.NoError(t, err)
		checkouts = append(checkouts, newCheckout(fmt.Sprint("rush", i), chosen))
	}
	cluster := clustertest.Start(t, clustertest.Options{Stores: []string{"shared", "west"}, Routers: 2, Nodes: 3})
	subject, reference, router := fill(t, cluster, checkouts), newPlain(t, 1, checkouts)[0], cluster.Dev.Config.Routers[0].Name
	victims := []string{cluster.Dev.Config.Routers[1].Name, cluster.Dev.Config.Coordinators[0].Name, "", ""}
	for i, c := range checkouts {
		for _, f := range conduct(c, subject, reference, func(tr *trial, plain *site) {
			metric := c.own(c.pick("kind", `cleave_hot_slow_total\{.*`, map[string]string{"blind": `cleave_hot_deferred_total\{`}) + `table="public.@stock"\}`)
			before, deadline := cluster.Metric(router, metric), time.Now().Add(2*time.Minute)
			for tr.rush(nil); cluster.Metric(router, metric) == before; {
				require.True(t, time.Now().Before(deadline), "%s: no rush has raised %s", c, metric)
				tr.rush(nil)
			}
			if victims[i] == "" {
				victims[i] = cluster.Primary("west").Name
			}
			tr.rush(func() {
				cluster.Kill(victims[i])
				cluster.Heal()
			})
			tr.sellOutInARush()
			tr.compare(plain)
		}) {
			t.Errorf("%s: %s: %s", c, f.property, f.text)
		}
	}
}

func TestAnOrderThatALaterReaderMissesIsCaught(t *testing.T) {
	t.Parallel()
	chosen, err := parseChoices("kind=returning,role=clerk")
	require.NoError(t, err)
	c := newCheckout("missed", chosen)
	plain := newPlain(t, 1, []*checkout{c})[0]
	execute(t, plain.dsns[0], c.own(`ALTER TABLE @line ENABLE ROW LEVEL SECURITY;
		CREATE POLICY hide ON @line USING (current_query() NOT LIKE '%witnessed%' OR purchase % 16 <> 0)`))
	found := conduct(c, plain, plain, func(tr *trial, _ *site) { tr.rush(nil) })
	require.Len(t, found, 1)
	assert.Equal(t, later, found[0].property)
}
