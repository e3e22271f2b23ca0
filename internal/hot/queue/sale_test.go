package queue

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// saleKinds are the clients of a sale, and further kinds of holder.
var saleKinds = map[string]func(*client) bool{
	"order": func(c *client) bool { c.rows = c.basket(); return c.hide() && c.commit() },
	"other": func(c *client) bool {
		c.rows = []string{strconv.Itoa(1000 + c.rand.IntN(9000))}
		return c.hide() && c.commit()
	},
	"bridge":    func(c *client) bool { c.rows = []string{"0", "1"}; return c.hide() && c.commit() },
	"neighbour": func(c *client) bool { c.rows = []string{"1"}; return c.hide() && c.commit() },
	"latecomer": func(c *client) bool { c.rows = c.basket()[1:]; return c.hold(false) && c.hops(10) && c.work() },
	"orm": func(c *client) bool {
		c.rows = c.basket()
		return c.show(0, "1") && c.hops(8) && c.show(1) && c.hops(6) && c.commit()
	},
	"amendment": func(c *client) bool {
		c.rows = c.basket()[c.rand.IntN(2):][:1]
		return c.visit() && c.hops(14) && c.finish()
	},
	"shopper": func(c *client) bool {
		rows := c.basket()
		c.rows = rows[:1]
		if c.ask(Request{Want: Approach, Rows: c.rows}, nil).verdict != Granted || !c.hops(6) || !c.hold(false) || !c.hops(7) {
			return false
		}
		c.rows = rows
		return c.hold(false) && c.hops(17) && c.work()
	},
	"hasty": func(c *client) bool { // it has been told that all is quiet, and locks its second row before it is granted that
		return c.update() && c.hold(false) && c.update() && c.lockAll() && c.use() &&
			(c.sim.planted == "a further row is not asked for" || c.hold(false)) && c.finish()
	},
}

func (c *client) hops(n int) bool {
	for range n {
		c.sleep(c.sim.hop())
	}
	return true
}

// basket returns two of 300 products, by Zipf's law, in the order in which they are locked.
func (c *client) basket() (rows []string) {
	for len(rows) < 2 {
		const euler = 0.5772
		n := max(math.Ceil(math.Exp(c.rand.Float64()*(math.Log(300.5)+euler)-euler)-0.5), 1)
		rows = union(rows, []string{strconv.Itoa(100 + int(n))})
	}
	slices.Sort(rows)
	return rows
}

// TestSale has a round trip of 3.2 ms, at which the hottest row can serve half of the shoppers.
func TestSale(t *testing.T) {
	t.Parallel()
	s := simulate(*firstSeed, scenario{rates: map[string]int{"order": 1000, "other": 100, "shopper": 100}, slowness: 4, duration: 5 * time.Second})
	require.Empty(t, s.faults)
	for kind, c := range map[string]struct {
		refused float64
		longest time.Duration
	}{"order": {0, 500 * time.Millisecond}, "other": {0, 100 * time.Millisecond}, "shopper": {20, 4 * time.Second}} {
		refused, longest := s.tally(kind)
		assert.LessOrEqual(t, refused, c.refused, kind)
		assert.LessOrEqual(t, longest, c.longest, kind)
	}
}

// TestAmendmentsBesideASale would have orders wait for over 100 ms if the amendments were no guests.
func TestAmendmentsBesideASale(t *testing.T) {
	t.Parallel()
	rates := map[string]int{"order": 3250, "orm": 1750, "amendment": 250}
	s := simulate(*firstSeed, scenario{rates: rates, duration: 2 * time.Second})
	require.Empty(t, s.faults)
	for kind := range rates {
		refused, longest := s.tally(kind)
		assert.Zero(t, refused, kind)
		assert.LessOrEqual(t, longest, 70*time.Millisecond, kind)
	}
}

// TestSaleOnASlowMachine would have orders wait for seconds if tickets and hidden ids took turns.
func TestSaleOnASlowMachine(t *testing.T) {
	t.Parallel()
	rates := map[string]int{"order": 3250, "orm": 1750, "amendment": 200}
	s := simulate(*firstSeed, scenario{rates: rates, slowness: 3, duration: time.Second})
	require.Empty(t, s.faults)
	for kind := range rates {
		refused, longest := s.tally(kind)
		assert.Zero(t, refused, kind)
		assert.LessOrEqual(t, longest, 200*time.Millisecond, kind)
	}
}

// TestGuestsStarveNoHolder has orders that are slow enough to be promoted whenever a holder leaves one of their rows.
func TestGuestsStarveNoHolder(t *testing.T) {
	t.Parallel()
	rates := map[string]int{"order": 2000, "orm": 1100, "amendment": 200, "latecomer": 3}
	s := simulate(2, scenario{rates: rates, slowness: 4, slowHops: 3, duration: 3 * time.Second})
	require.Empty(t, s.faults)
	refused, longest := s.tally("latecomer")
	assert.Zero(t, refused)
	assert.LessOrEqual(t, longest, 700*time.Millisecond)
}

// TestSlowTicketSparesOtherRows has members that share one row with a slow client's ticket, and another with the rest.
func TestSlowTicketSparesOtherRows(t *testing.T) {
	t.Parallel()
	s := simulate(*firstSeed, scenario{rates: map[string]int{"bridge": 200, "neighbour": 200}, once: "laggard", hotRows: 1, duration: time.Second})
	require.Empty(t, s.faults)
	_, waited := s.tally("bridge")
	require.Greater(t, waited, 400*time.Millisecond)
	refused, longest := s.tally("neighbour")
	assert.Zero(t, refused)
	assert.LessOrEqual(t, longest, 100*time.Millisecond)
}

// TestAmendmentsOutnumberTheGaps has more of them come for the hottest row than there are batches.
func TestAmendmentsOutnumberTheGaps(t *testing.T) {
	t.Parallel()
	rates := map[string]int{"order": 650, "orm": 350, "amendment": 110}
	s := simulate(*firstSeed, scenario{rates: rates, slowness: 6, duration: 6 * time.Second})
	require.Empty(t, s.faults)
	for kind := range rates {
		refused, _ := s.tally(kind)
		assert.Zero(t, refused, kind)
	}
}
