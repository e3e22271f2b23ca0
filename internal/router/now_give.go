package router

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/wire"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// giveTime brings the transaction's time to a statement that runs in another store than the time is from.
func (c *clock) giveTime(r *request) error {
	t := r.Time
	if !t.Any() {
		return nil
	}
	if err := c.readClock(); err != nil {
		return err
	}
	if t.Stored || t.Cascades != nil || c.tx.ChangedSchema || c.spellsNoDefaults(r) || r.Kind == analyze.DDL {
		c.told = true
		for _, p := range c.tx.Participants() { // a rollback to a savepoint, or RESET ALL, may have taken it away
			c.notes(p).toldTime = false
		}
	}
	switch {
	case !t.InText || r.Kind == analyze.DDL:
		return nil
	case r.Kind < analyze.Select || r.Kind > analyze.Merge || strategy.ReturnsRuleRows(r.Plan, r.simple) || len(r.query.Params) >= analyze.MaxParams:
		return c.writeTimeIn(r)
	}
	return c.passTime(r)
}

// passTime rewrites a statement to take the time as one more parameter.
func (c *clock) passTime(r *request) error {
	q, ok := parameterized(r)
	if !ok {
		return nil
	}
	memo := c.timeMemoOf(r.Plan)
	sql, known := memo.rewritten.Get(q.SQL)
	if !known {
		var err error
		if sql, err = c.timedSQL(r, q.SQL, txtime.Parameter(len(q.Params)+1)); err != nil {
			return err
		}
		if !c.tx.ChangedSchema {
			memo.rewritten.Add(q.SQL, sql)
		}
	}
	if sql == "" {
		return nil
	}
	q = q.Extensible(1)
	q.Append(c.now, pgtype.TimestamptzOID, pgtype.BinaryFormatCode)
	q.SQL, r.ownTime = sql, false
	return c.rewrite(r, q)
}

// writeTimeIn is passTime for statements that may take no parameter.
func (c *clock) writeTimeIn(r *request) (err error) {
	q := r.query
	moment := time.UnixMicro(int64(binary.BigEndian.Uint64(c.now)) + postgresEpoch)
	if q.SQL, err = c.timedSQL(r, q.SQL, txtime.Constant(moment)); q.SQL == "" {
		return err
	}
	q.Once = true
	return c.rewrite(r, q)
}

func (c *clock) timedSQL(r *request, sql, now string) (string, error) {
	if c.tx.ChangedSchema || c.spellsNoDefaults(r) {
		return txtime.Rewrite(sql, now)
	}
	ctx, cancel := context.WithTimeout(c.tx.Context(), store.HoldLimit)
	defer cancel()
	db, err := c.tracker.AnyStore().Pool(ctx)
	if err != nil {
		return "", err
	}
	return txtime.RewriteWithDefaults(ctx, sql, now, r.Path, c.tx.View.Catalog, db)
}

// ddlElsewhere returns DDL as the stores other than the first run it.
func ddlElsewhere(r *request) (wire.Query, error) {
	q := r.query
	if !r.Time.InText || r.Kind != analyze.DDL {
		return q, nil
	}
	tree, err := r.Tree()
	if err == nil && txtime.Share(tree) {
		q.SQL, err = analyze.Print(tree)
	}
	return q, err
}

// queueTime goes ahead of a participant's statements.
func (c *clock) queueTime(p *txn.Participant) {
	if c.told && !c.notes(p).toldTime && c.from != p {
		c.notes(p).toldTime = true
		p.Conn().QueueSilent(c.setTime())
	}
}

func (c *clock) setTime() *wire.Query {
	now := c.now
	if now == nil {
		now = binaryTime(c.tx.Started)
	}
	return &wire.Query{
		SQL: `SELECT cleave.set_time($1, $2)`, Params: [][]byte{[]byte(c.token), now}, ParamFormats: []int16{0, pgtype.BinaryFormatCode},
	}
}
