package traffic

import (
	"fmt"
	"time"

	"cleave/examples/shop/history"
)

// These loads stand for the rest of a large application. They use the padding tables.

const longestThought = 300 * time.Millisecond

// pair returns two neighbouring padding tables, which are in different groups. Their balances add up to zero.
func (c *client) pair() (string, string) {
	first := (c.index*tablesPerClient + c.rand.IntN(tablesPerClient)) % len(c.padding) &^ 1
	return c.padding[first], c.padding[min(first+1, len(c.padding)-1)]
}

func (c *client) transfer() {
	op, amount := c.paddingOp(history.Revise), 1+c.rand.IntN(100)
	from, to := c.pair()
	op.Table = from
	c.do(op, func(s *session) error {
		return s.transaction(func() error {
			if err := s.change(1, "UPDATE "+from+" SET revision = revision + 1, balance = balance - $1 WHERE id = $2", amount, op.Row); err != nil {
				return err
			}
			return s.change(1, "UPDATE "+to+" SET balance = balance + $1 WHERE id = $2", amount, op.Row)
		})
	})
}

// audit adds up a pair's balances, under one snapshot.
func (c *client) audit() {
	from, to := c.pair()
	op := &history.Op{Kind: history.Audit, Table: from}
	c.do(op, func(s *session) error {
		if err := s.exec("BEGIN ISOLATION LEVEL REPEATABLE READ"); err != nil {
			return err
		}
		for _, table := range []string{from, to} {
			var sum int64
			if err := s.row("SELECT sum(balance)::bigint FROM " + table).Scan(&sum); err != nil {
				return err
			}
			op.Balance += sum
		}
		return s.exec("COMMIT")
	})
}

// job takes the next row that no other worker has, as a job queue does.
func (c *client) job() {
	op := c.paddingOp(history.Revise)
	op.Table = c.padding[c.rand.IntN(min(len(c.padding), tablesPerClient))]
	c.do(op, func(s *session) error {
		return s.transaction(func() error {
			if err := s.row("SELECT id FROM " + op.Table + " ORDER BY revision LIMIT 1 FOR UPDATE SKIP LOCKED").Scan(&op.Row); err != nil {
				return err
			}
			return s.change(1, reviseSQL(op.Table), op.Row)
		})
	})
}

// slow keeps its transaction open after its write, as a call to another service would.
func (c *client) slow() {
	op, thought := c.paddingOp(history.Revise), time.Duration(c.rand.Int64N(int64(longestThought)))
	c.do(op, func(s *session) error {
		return s.transaction(func() error {
			defer time.Sleep(thought)
			return s.change(1, reviseSQL(op.Table), op.Row)
		})
	})
}

func (c *client) migrate() {
	op := &history.Op{Kind: history.Migrate, Table: c.padding[c.rand.IntN(len(c.padding))], Ref: c.newRef()}
	c.do(op, func(s *session) error {
		s.beginCommit()
		return s.exec(fmt.Sprintf("ALTER TABLE %s ADD COLUMN added_%d int", op.Table, op.Ref))
	})
}
