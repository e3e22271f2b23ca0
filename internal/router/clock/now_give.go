package clock

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/txtime"
	"cleave/internal/store"
)

// giveTime brings the transaction's time to the text of a statement that runs in another store than the time is from.
func (c *Clock) giveTime(r *state.Request, t *analyze.Time, home *store.Store) error {
	switch {
	case t.Block && !r.OwnTime:
		return c.shareWithBlock(r, c.Tx.Participant(home))
	case !t.InText || r.Kind == analyze.DDL || !state.ParamsFit(r): // which fails, or is only explained
		return nil
	case r.Kind < analyze.Select || r.Kind > analyze.Merge || strategy.ReturnsRuleRows(r.Plan, r.Simple) || len(r.Query.Params) >= analyze.MaxParams:
		return c.writeTimeIn(r, home, t.Defaults)
	}
	return c.passTime(r, home, t.Defaults)
}

// shareWithBlock has the store replace a DO block's keywords, as it does a function's. The block's plan stays true.
func (c *Clock) shareWithBlock(r *state.Request, p *txn.Participant) error {
	tree, err := r.Tree()
	if err = cmp.Or(err, c.Tx.BeforeSnapshot(p)); err != nil {
		return err
	}
	for _, arg := range tree.GetDoStmt().GetArgs() {
		if source := arg.GetDefElem().GetArg().GetString_(); arg.GetDefElem().GetDefname() == "as" {
			results, err := c.Tx.Exec(p, wire.Text(`SELECT cleave.shared(cleave.shared_executes($1), ids => false)`, source.GetSval()))
			if err != nil {
				return err
			}
			if source.Sval, err = wire.Decode(string(results[0].Rows[0][0]), c.Env.Encoding); err != nil {
				return err
			}
		}
	}
	r.Query.SQL, err = analyze.Print(tree)
	r.Query.Once, r.Rewritten = true, true
	return err
}

// passTime rewrites a statement to take the time as one more parameter.
func (c *Clock) passTime(r *state.Request, home *store.Store, defaults bool) error {
	q, ok := state.Parameterized(r)
	if !ok {
		return nil
	}
	memo, key := c.timeMemoOf(r.Plan), q.SQL
	if defaults {
		key += "\x00" + home.Name
	}
	timed, known := memo.rewritten.Get(key)
	if !known {
		var err error
		if timed, err = c.timedSQL(r, home, defaults, q.SQL, txtime.Parameter(len(q.Params)+1)); err != nil {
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
	if r.OwnTime = false; q.Reusable != "" {
		q.Reusable = timed.SQL
	}
	return c.useTimed(r, home, q, timed)
}

// writeTimeIn is passTime for statements that may take no parameter.
func (c *Clock) writeTimeIn(r *state.Request, home *store.Store, defaults bool) error {
	q := r.Query
	moment := time.UnixMicro(int64(binary.BigEndian.Uint64(c.now)) + postgresEpoch)
	timed, err := c.timedSQL(r, home, defaults, q.SQL, txtime.Constant(moment))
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

func (c *Clock) timedSQL(r *state.Request, home *store.Store, defaults bool, sql, now string) (timed txtime.Timed, err error) {
	if !defaults {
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
	if r.Kind != analyze.DDL || !r.Time.InText && !analyze.TimeKeyword.MatchString(r.SQL) {
		return q, nil
	}
	tree, err := r.Tree()
	if err == nil && (r.Time.InText || tree.GetCreateStmt().GetPartbound() != nil) && txtime.Share(tree) { // a partition may repeat its parent's check
		q.SQL, err = analyze.Print(tree)
	}
	return q, err
}
