package traffic

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
	"cleave/examples/shop/schema"
)

// A sale day is a series of acts. Each sells two new bins to waves of buyers, who write their checkouts in that act's ways.
const (
	actTime  = 6 * time.Second
	waveSize = 8
	staff    = "staff" // the tenant of a session

	takeUnit = "UPDATE {bins} SET held = held + 1 WHERE id = $1 AND held < on_hand"
)

// acts has a length with no factor in common with the cycles of habits and of scarce bins, so that all meet.
var acts = [][]string{
	{"for-update"},
	{"blind", "blind", "branch"},
	{"returning"},
	{"for-update", "returning", "read-back", "blind"},
	{"blind", "blind", "blind", "blind", "blind", "mutex"},
	{"read-back"},
	{"for-update", "for-update", "returning", "returning", "returning", "mutex"},
	{history.ByAfterTrigger},
	{"function", history.ByBeforeTrigger, "returning"},
	{history.ByAfterTrigger, history.ByAfterTrigger, "blind", alone},
	{history.ByAfterTrigger, history.ByBeforeTrigger, "function", alone, "for-update", "branch"},
}

var errChangedMind = fmt.Errorf("%s: %w", history.ChangedMind, errNoRow)

// DayLoads returns the loads of a sale day with so many purchases a second. They need a shop that has its tables.
func DayLoads(rate float64) []Load {
	return []Load{
		{Name: "purchase", Rate: rate / waveSize, Conns: waveSize}, {Name: "amend", Rate: rate / 40}, {Name: "restock", Rate: rate / 80},
		{Name: "watch", Rate: rate / 3, Conns: 8}, {Name: "watch-standby", Rate: rate / 8},
		{Name: "refresh", Rate: 0.05, Conns: 1}, {Name: "alter", Rate: 0.04, Conns: 1},
	}
}

var dayLoads = map[string]func(*client){
	"purchase": (*client).purchase, "amend": (*client).amend, "restock": (*client).restock,
	"watch": (*client).watch, "watch-standby": (*client).watch, "refresh": (*client).refresh, "alter": (*client).alter,
}

// day is what the clients of a sale day tell each other.
type day struct {
	amendable atomic.Pointer[history.Op]
	shown     chan struct{} // a buyer has just been shown a bin, or has sent COMMIT
}

func dayLogin(load string, target *pgx.ConnConfig) {
	if dayLoads[load] == nil || load == "refresh" || load == "alter" {
		return
	}
	target.User, target.RuntimeParams["shop.tenant"] = schema.Clerk, staff
	if load == "watch-standby" {
		target.RuntimeParams["cleave.standby"] = "on"
	}
}

func (d *day) wakeWatcher() {
	select {
	case d.shown <- struct{}{}:
	default:
	}
}

func (c *client) act() int64 { return int64(c.due.Sub(c.record.Start)/actTime) % (schema.Bins / 2) }

// at names a bin's tables in a statement.
func at(bin int64, sql string) string {
	return strings.NewReplacer("{habit}", schema.Habit(bin), "{bins}", schema.Habit(bin)+"_bins", "{holds}", schema.Habit(bin)+"_holds").Replace(sql)
}

// count runs a statement that returns a bin's sold units, once for each table. No row tells a buyer that it has sold out, and a reader that none is sold.
func (c *client) count(s *session, bin int64, sql string, tables []string, more ...any) (last int64, _ error) {
	start, locked := c.Now(), !s.op.Kind.Reads()
	counts, units := make([]history.Count, len(tables)), make([]any, len(tables))
	for i := range counts {
		units[i] = &counts[i].Units
	}
	err := s.row(at(bin, sql), append([]any{bin}, more...)...).Scan(units...)
	soldOut := locked && errors.Is(err, pgx.ErrNoRows)
	switch {
	case soldOut:
		counts[0].Units, err = schema.OnHand(bin), errNoRow
	case errors.Is(err, pgx.ErrNoRows):
		err = nil
	case err != nil:
		return 0, err
	}
	end := c.Now()
	for i, table := range tables {
		last = counts[i].Units
		s.op.Counts = append(s.op.Counts, history.Count{Bin: bin, Table: at(bin, table), Units: last, OrMore: soldOut, Start: start, End: end})
	}
	if locked && c.rand.IntN(4) == 0 {
		c.day.wakeWatcher()
	}
	return last, err
}

var inBin = []string{"{bins}"}

func (c *client) take(s *session, style string, bin int64) (err error) {
	switch style {
	case "returning":
		_, err = c.count(s, bin, takeUnit+" RETURNING held - 1", inBin)
		return err
	case "for-update":
		held, err := c.count(s, bin, "SELECT held FROM {bins} WHERE id = $1 FOR UPDATE", inBin)
		if err != nil {
			return err
		}
		if held >= schema.OnHand(bin) {
			return errNoRow
		}
		return s.change(1, at(bin, "UPDATE {bins} SET held = $2 WHERE id = $1"), bin, held+1)
	}
	switch err = s.change(1, at(bin, takeUnit), bin); {
	case err == nil && style == "read-back":
		_, err = c.count(s, bin, "SELECT held FROM {bins} WHERE id = $1", inBin)
		if err == nil {
			s.op.Counts[len(s.op.Counts)-1].Units--
		}
	case err == nil && style == "mutex":
		_, err = c.count(s, bin, counters["{holds}"], []string{"{holds}"})
	case errors.Is(err, errNoRow):
		c.soldOut(s, bin)
	}
	return err
}

// sell runs a transaction of a tenant. What a transaction was shown stands only if its ROLLBACK succeeds too.
func (s *session) sell(body func() error) error {
	err := s.transaction(func() error {
		if err := s.exec("SET LOCAL shop.tenant = " + s.op.Label); err != nil {
			return err
		}
		return body()
	})
	if errors.Is(err, errNoRow) {
		if err := s.exec("ROLLBACK"); err != nil {
			return err
		}
	}
	return err
}

func (c *client) purchase() {
	act := c.act()
	styles := acts[act%int64(len(acts))]
	op := &history.Op{
		Kind: history.Purchase, Ref: c.newRef(), Customer: 1 + c.rand.Int64N(int64(c.size.Customers)),
		Label: []string{"north", "south"}[c.rand.IntN(2)], Table: styles[c.rand.IntN(len(styles))], Lines: []history.Line{{Product: 2 * act}},
	}
	buy := func(s *session) error { return s.sell(func() error { return c.buy(s, op) }) }
	if op.Table == alone {
		op.Label, buy = staff, c.buyAlone
	} else if c.rand.IntN(4) == 0 {
		op.Lines = append(op.Lines, history.Line{Product: 2*act + 1})
	}
	if c.do(op, buy) {
		c.day.amendable.Store(op)
	}
}

func (c *client) buy(s *session, op *history.Op) error {
	err := s.row("INSERT INTO purchases (ref, customer_id) VALUES ($1, $2) RETURNING id", op.Ref, op.Customer).Scan(&op.Order)
	each := func(do func(bin int64) error) {
		for _, l := range op.Lines {
			if err == nil {
				err = do(l.Product)
			}
		}
	}
	insert := func(table, source string) {
		each(func(bin int64) error {
			return s.change(1, at(bin, "INSERT INTO "+table+" (purchase_id, bin) "+source), op.Order, bin)
		})
	}
	insert("purchase_lines", "VALUES ($1, $2)")
	if storedWays[op.Table] != "" {
		each(func(bin int64) error { return c.takeByStoredCode(s, bin) })
	} else {
		each(func(bin int64) error { return c.take(s, op.Table, bin) })
		insert("{holds}", []string{"VALUES ($1, $2)", "VALUES ($1, $2) RETURNING id"}[c.act()%2])
		if op.Table == "branch" {
			insert("bills", "SELECT $1, $2")
		} else {
			insert("bills", "VALUES ($1, $2)")
		}
	}
	if err == nil && c.rand.IntN(25) == 0 {
		return errChangedMind
	}
	if c.rand.IntN(8) == 0 {
		c.day.wakeWatcher()
	}
	return err
}

func (c *client) amend() {
	first := c.day.amendable.Swap(nil)
	if first == nil {
		return
	}
	op := &history.Op{Kind: history.Amend, Ref: c.newRef(), Order: first.Order, Label: first.Label, Lines: first.Lines[:1]}
	bin := op.Lines[0].Product
	c.do(op, func(s *session) error {
		return s.sell(func() error {
			err := s.change(1, "UPDATE purchases SET amended_by = $2 WHERE id = $1", op.Order, op.Ref)
			for _, table := range []string{"purchase_lines", "{holds}", "{bins}", "bills"} {
				if err == nil && table == "{bins}" {
					err = c.take(s, "returning", bin)
				} else if err == nil {
					err = s.change(1, at(bin, "UPDATE "+table+" SET units = units + 1 WHERE purchase_id = $1 AND bin = $2"), op.Order, bin)
				}
			}
			return err
		})
	})
}

func (c *client) restock() {
	op := &history.Op{Kind: history.Restock, Ref: c.newRef(), Row: 2 * c.act()}
	c.do(op, func(s *session) error {
		s.beginCommit()
		_, err := c.count(s, op.Row, "UPDATE {bins} SET on_hand = on_hand + 1, deliveries = deliveries || $2::bigint WHERE id = $1 RETURNING held", inBin, op.Ref)
		return err
	})
}

func (c *client) alter() {
	group := schema.DayTables[c.rand.IntN(len(schema.DayTables))]
	op := &history.Op{Kind: history.Alter, Table: group[c.rand.IntN(len(group))], Label: fmt.Sprint("added_", c.newRef())}
	var then string
	switch c.rand.IntN(3) {
	case 1:
		then = "CREATE INDEX ON %[1]s (%[2]s)"
	case 2:
		then, op.Label = "ALTER TABLE %[1]s ALTER %[2]s TYPE bigint", op.Label+history.Rewrites
	}
	c.do(op, func(s *session) error {
		return s.transaction(func() error {
			return s.exec(fmt.Sprintf("ALTER TABLE %[1]s ADD %[2]s int NOT NULL DEFAULT 7;"+then, op.Table, op.Label))
		})
	})
}
