package traffic

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"cleave/examples/shop/history"
)

// viewRests is how long a refreshed view is left before it is read, so that it may change stores meanwhile.
const viewRests = 3 * time.Second

// counters are the ways to ask how many units of a bin are sold.
var counters = map[string]string{
	"{bins}":         "SELECT held FROM {bins} WHERE id = $1",
	"{holds}":        "SELECT coalesce(sum(units), 0) FROM {holds} WHERE bin = $1",
	"purchase_lines": "SELECT coalesce(sum(units), 0) FROM purchase_lines WHERE bin = $1",
	"bills":          "SELECT coalesce(sum(units), 0) FROM bills WHERE bin = $1",
}

// watch counts a bin's units just after a buyer has seen it, when a reader is likeliest to miss what that buyer saw.
func (c *client) watch() {
	bin, tables := 2*c.act(), slices.Sorted(maps.Keys(counters))
	c.rand.Shuffle(len(tables), func(i, j int) { tables[i], tables[j] = tables[j], tables[i] })
	tables = tables[:2]
	inTurn := func(s *session) error {
		for _, table := range tables {
			sql := counters[table]
			if table == "bills" && c.rand.IntN(2) == 0 {
				sql = "SELECT billed($1)"
			}
			if _, err := c.count(s, bin, sql, []string{table}); err != nil {
				return err
			}
		}
		return nil
	}
	select {
	case <-c.day.shown:
	case <-time.After(c.config.Patience/2 - c.Now().Sub(c.due)):
	}
	inFunction := func(kind history.Kind, name string) {
		c.do(&history.Op{Kind: kind, Label: history.InFunction}, func(s *session) error {
			_, err := c.count(s, bin, "SELECT * FROM {bins}_"+name+"($1)", []string{"{bins}", "bills"})
			return err
		})
	}
	switch c.rand.IntN(10) {
	case 0:
		c.do(&history.Op{Kind: history.Tally}, func(s *session) error {
			_, err := c.count(s, bin, "SELECT ("+strings.Join([]string{counters[tables[0]], counters[tables[1]]}, "), (")+")", tables)
			return err
		})
	case 1:
		c.do(&history.Op{Kind: history.Tally, Label: history.RepeatableRead}, func(s *session) error {
			err := pgx.BeginTxFunc(context.Background(), s.conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(pgx.Tx) error { return inTurn(s) })
			for i := range s.op.Counts {
				s.op.Counts[i].Start = s.op.Counts[0].Start // of the snapshot
			}
			return err
		})
	case 2:
		inFunction(history.Tally, "at_once")
	case 3:
		inFunction(history.Watch, "in_turn")
	default:
		c.do(&history.Op{Kind: history.Watch}, inTurn)
	}
}

// refresh must be the only client that refreshes the views.
func (c *client) refresh() {
	op, counted := &history.Op{Kind: history.Refresh, Table: "billed_units"}, []string{"bills", "bills"}
	if c.rand.IntN(2) == 0 {
		op.Table, counted[1] = "matched_units", "purchase_lines"
	}
	c.do(op, func(s *session) error {
		if err := s.exec("REFRESH MATERIALIZED VIEW " + op.Table); err != nil {
			return err
		}
		end := c.Now()
		time.Sleep(viewRests)
		_, err := c.count(s, 2*c.act(), "SELECT coalesce(sum(units), 0), coalesce(sum(also), 0) FROM "+op.Table+" WHERE bin = $1", counted)
		for i := range op.Counts {
			op.Counts[i].Start, op.Counts[i].End = op.Start, end
		}
		return err
	})
}
