package clock

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// giveTime brings the transaction's time to a statement that runs in another store than the time is from.
func (c *Clock) giveTime(r *state.Request, home *store.Store) error {
	t := r.Time
	if !t.Any() {
		return nil
	}
	if err := c.readClock(); err != nil {
		return err
	}
	if t.Stored || t.Cascades != nil || c.Tx.ChangedSchema || c.spellsNoDefaults(r) || r.Kind == analyze.DDL {
		c.tellStores()
	}
	switch {
	case !t.InText || r.Kind == analyze.DDL:
		return nil
	case r.Kind < analyze.Select || r.Kind > analyze.Merge || strategy.ReturnsRuleRows(r.Plan, r.Simple) || len(r.Query.Params) >= analyze.MaxParams:
		return c.writeTimeIn(r, home)
	}
	return c.passTime(r, home)
}

func (c *Clock) tellStores() {
	c.told = true
	for _, p := range c.Tx.Participants() { // a rollback to a savepoint, or RESET ALL, may have taken it away
		*c.toldTime.Of(p) = false
	}
}

// shareWithBlock rewrites a DO block whose store's own time can no longer be the transaction's. Whatever that misses still counts
// as reading the store's own.
func (c *Clock) shareWithBlock(r *state.Request) error {
	if r.Kind != analyze.Do || !r.Time.Own || len(r.Hidden) > 0 {
		return nil
	}
	home, err := c.MainHome(r)
	if err != nil {
		return err
	}
	p := c.Tx.Participant(home)
	if !c.tooLateFor(p) || home.Index == 0 && r.Opaque && c.schemaReadsTime() { // no plan shows what dynamic SQL reaches there
		return nil
	}
	if err := c.readClock(); err != nil {
		return err
	}
	c.read, c.loose = true, false
	c.tellStores()
	if err := c.Tx.BeforeSnapshot(p); err != nil {
		return err
	}
	return c.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		return txtime.ShareBlock(tree, func(code string) (string, error) {
			results, err := c.Tx.Exec(p, wire.Text(`SELECT cleave.shared($1)`, code))
			if err != nil {
				return "", err
			}
			return string(results[0].Rows[0][0]), nil
		})
	})
}

// shareWithDynamicSQL is for the stored code and defaults that it may reach, which no plan shows. Mostly it reaches none, so this
// guess refuses nothing. If it is too late for the first store's time, only later transactions of its kind take that.
func (c *Clock) shareWithDynamicSQL(r *state.Request) error {
	if !r.Opaque || r.Kind == analyze.DDL || r.Time.Own || len(c.Tx.View.Seeded) < 2 || !c.schemaReadsTime() {
		return nil
	}
	home, err := c.MainHome(r)
	if err != nil {
		return err
	}
	p := c.Tx.Participant(home)
	free := !c.own && (c.habit.ownTime.Load() == home || c.habit.left.Load() <= 0) // of a real need for another store's
	if home.Index == 0 && free {
		c.habit.ownTime.Store(home)
		c.habit.left.Store(habitLength)
	}
	switch {
	case c.from == p:
	case home.Index == 0:
		if free && !c.tooLateFor(p) {
			c.from, c.now = p, nil
		}
	case c.from == nil && c.now == nil:
		c.from = p
	default:
		if err := c.readClock(); err != nil {
			return err
		}
		c.read, c.loose = true, false
		c.tellStores()
	}
	return nil
}

// equateStatementTime is for a simple query that is a whole transaction and reads both times. On PostgreSQL they are equal, and clients
// tell by that whether they are in a block. In a store it follows the router's BEGIN. A write is left alone, so that its text and its
// table's defaults agree.
func (c *Clock) equateStatementTime(r *state.Request) error {
	const function = "statement_timestamp"
	if !r.Simple || !r.Alone || !r.Time.Clock || !r.Time.InText || r.Kind != analyze.Select || len(r.Writes) > 0 {
		return nil
	}
	return c.RewriteTree(r, func(tree *pg.Node) (bool, error) {
		return analyze.ReplaceCalls(tree, func(n *pg.Node) (string, string) {
			call := n.GetFuncCall()
			if schema, name := analyze.SplitName(call.GetFuncname()); name != function || schema != "" && schema != "pg_catalog" || call.Args != nil {
				return "", ""
			}
			return function, "CURRENT_TIMESTAMP"
		}), nil
	})
}

func (c *Clock) schemaReadsTime() bool {
	timed := func(column *catalog.Column) bool {
		return column.Default != nil && column.Default.Clock != catalog.NoClock
	}
	return c.Tx.ChangedSchema || c.HasTemporary() || c.Tx.View.Analyzer.StoresTime() ||
		slices.ContainsFunc(c.Tx.View.Catalog.Relations, func(table *catalog.Relation) bool { return slices.ContainsFunc(table.Columns, timed) })
}

// passTime rewrites a statement to take the time as one more parameter.
func (c *Clock) passTime(r *state.Request, home *store.Store) error {
	q, ok := state.Parameterized(r)
	if !ok {
		return nil
	}
	memo, key := c.timeMemoOf(r.Plan), q.SQL
	if r.Kind == analyze.Insert && !c.spellsNoDefaults(r) {
		key += "\x00" + home.Name
	}
	timed, known := memo.rewritten.Get(key)
	if !known {
		var err error
		if timed, err = c.timedSQL(r, home, q.SQL, txtime.Parameter(len(q.Params)+1)); err != nil {
			return err
		}
		if !c.Tx.ChangedSchema {
			memo.rewritten.Add(key, timed)
		}
	}
	if timed.SQL == "" {
		return nil
	}
	q = q.Extensible(1)
	q.Append(c.now, pgtype.TimestamptzOID, pgtype.BinaryFormatCode)
	r.OwnTime = false
	return c.useTimed(r, home, q, timed)
}

// writeTimeIn is passTime for statements that may take no parameter.
func (c *Clock) writeTimeIn(r *state.Request, home *store.Store) error {
	q := r.Query
	moment := time.UnixMicro(int64(binary.BigEndian.Uint64(c.now)) + postgresEpoch)
	timed, err := c.timedSQL(r, home, q.SQL, txtime.Constant(moment))
	if err != nil || timed.SQL == "" {
		return err
	}
	q.Once = true
	return c.useTimed(r, home, q, timed)
}

func (c *Clock) useTimed(r *state.Request, home *store.Store, q wire.Query, timed txtime.Timed) error {
	if q.SQL = timed.SQL; timed.Table != nil {
		c.Tx.Participant(home).OweOnce(wire.Text(`SELECT cleave.require_defaults($1, $2)`, timed.Table.Qualified, literal.Array(timed.Defaults)))
	}
	return c.Rewrite(r, q)
}

func (c *Clock) timedSQL(r *state.Request, home *store.Store, sql, now string) (timed txtime.Timed, err error) {
	if r.Kind != analyze.Insert || c.spellsNoDefaults(r) {
		timed.SQL, err = txtime.Rewrite(sql, now, cmp.Or(c.Tx.Analyzer, c.Tx.View.Analyzer))
		return timed, err
	}
	ctx, cancel := context.WithTimeout(c.Tx.Context(), store.HoldLimit)
	defer cancel()
	db, err := home.Pool(ctx)
	if err != nil {
		return timed, err
	}
	return txtime.RewriteWithDefaults(ctx, sql, now, r.Path, c.Tx.View.Analyzer, db)
}

// DdlElsewhere returns DDL as the stores other than the first run it.
func DdlElsewhere(r *state.Request) (wire.Query, error) {
	q := r.Query
	if !r.Time.InText || r.Kind != analyze.DDL {
		return q, nil
	}
	tree, err := r.Tree()
	if err == nil && txtime.Share(tree) {
		q.SQL, err = analyze.Print(tree)
	}
	return q, err
}

// QueueTime goes ahead of a participant's statements.
func (c *Clock) QueueTime(p *txn.Participant) {
	if c.told && !*c.toldTime.Of(p) && c.from != p {
		*c.toldTime.Of(p) = true
		p.Conn().QueueSilent(c.setTime())
	}
}

func (c *Clock) setTime() *wire.Query {
	now := c.now
	if now == nil {
		now = binaryTime(c.Tx.Started)
	}
	return &wire.Query{
		SQL: `SELECT cleave.set_time($1, $2)`, Params: [][]byte{[]byte(c.Token), now}, ParamFormats: []int16{0, pgtype.BinaryFormatCode},
	}
}
