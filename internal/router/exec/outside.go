package exec

import (
	"bytes"
	"cmp"
	"context"
	"regexp"
	"slices"
	"strings"

	"cleave/internal/base/sleep"
	"cleave/internal/base/timing"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// Some work is no part of its transaction: that of dblink, and on slots and replication origins. No rollback undoes it, no commit waits
// for the standbys to have it, and an origin moves with the first store's commit alone.

// outside counts the session's statements that may have done such work, with the pieces that the router has run for them.
type outside struct {
	count int
	last  string
}

// noteOutside comes just before a statement is sent.
func (x *Executor) noteOutside(p *txn.Participant, r *state.Request) {
	what := x.Tx.View.Analyzer.Outside(r.Statement, r.Query.Params)
	if what == "" && r.State.FreeSQL && r.State.ComputesSQL && p.Store.Last().State.Feeds {
		what = "dynamic SQL that may read a slot"
	}
	if what != "" {
		x.outside = outside{x.outside.count + 1, what}
	}
}

// refuseSecondRun fails a try that may have done such work since an earlier count.
func (x *Executor) refuseSecondRun(since int, cause error) error {
	if x.outside.count == since {
		return nil
	}
	e := sqlstate.Errorf(sqlstate.Retry, "the statement was rolled back, and is not run again because it uses %s, which acts outside the transaction", x.outside.last)
	e.Detail, e.Hint = cause.Error(), "Find out whether that has had its effect before you retry."
	return e
}

// readyOutside comes before a statement runs. A client that missed its slot on a new primary would make another, and skip events.
func (x *Executor) readyOutside(r *state.Request, homes []*store.Store) error {
	if x.HasOrigin() && (r.Commits && r.Alone || r.State.AsksOrigin) && homes[0].Index != 0 {
		return unsupported.Origin.Errorf("the statement runs in store %s, and the session's replication origin is in the first", homes[0].Name)
	}
	if !r.State.UsesSlots && !r.State.ReadsSlot && !r.State.ListsSlots {
		return nil
	}
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.HoldLimit)
	defer cancel()
	for {
		g, err := homes[0].Await(ctx)
		if err == nil {
			err = g.AwaitSlots(ctx)
		}
		if err == nil {
			return nil
		} else if ctx.Err() != nil || !sleep.For(ctx, timing.StepEvery) {
			return cmp.Or(x.Tx.Interruption(), error(sqlstate.Errorf(sqlstate.Retry, "store %s has yet to make the slots of its last primary: %v", homes[0].Name, err)))
		}
	}
}

var slotName = regexp.MustCompile(`[a-z0-9_]+`)

// keepSlots returns once a failover would keep the slots and origins as a statement has left or seen them. A read leaves its slot's position
// to the node's next look, since the next read would return any write that noted it, and none would ever be empty.
func (x *Executor) keepSlots(r *state.Request) error {
	if !r.State.UsesSlots && !r.State.ReadsSlot || r.RanAt == nil || r.RanAt.Conn() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(x.Tx.Context(), store.HoldLimit)
	defer cancel()
	at := r.RanAt.Conn().Primary
	var err error
	if r.State.UsesSlots {
		err = at.KeepSlots(ctx)
	}
	if r.State.ReadsSlot && err == nil {
		err = at.VouchForSlots(ctx, slotName.FindAllString(r.SQL+" "+string(bytes.Join(r.Query.Params, []byte{' '})), -1))
	}
	if err != nil {
		return cmp.Or(x.Tx.Interruption(), error(sqlstate.Errorf(sqlstate.Retry, "a failover may undo what the statement has done to a slot or an origin: %v", err)))
	}
	return nil
}

// followOrigin asks whether a statement has left the session an origin. After one that fails, it may have.
func (x *Executor) followOrigin(r *state.Request) error {
	if !r.State.SetsOrigin || r.RanAt == nil || r.RanAt.Store.Index != 0 || r.Commits || r.Kind == analyze.Declare || r.Portal.MaxRows > 0 {
		return nil
	}
	results, err := x.Tx.Exec(r.RanAt, wire.Text(`SELECT cleave.has_origin($1)`, x.Token()))
	if err == nil && !state.IsTrue(results[0].Rows[0][0]) {
		x.ForgetOrigin()
	}
	return err
}

// publishedSQL finds a publication of any of some tables, whose readers may go by a change's origin.
const publishedSQL = `SELECT pubname FROM pg_catalog.pg_publication_tables, pg_catalog.to_regclass(pg_catalog.format('%I.%I', schemaname, tablename)) t,
	pg_catalog.unnest(pg_catalog.string_to_array($1, pg_catalog.chr(10))) written
	WHERE CASE WHEN written OPERATOR(pg_catalog.=) '` + store.AllTables + `' THEN true
		ELSE pg_catalog.to_regclass(written) OPERATOR(pg_catalog.=) ANY (ARRAY[t, pg_catalog.pg_partition_root(t)]) END LIMIT 1`

// carryOrigin has the first store decide a transaction that writes any, so that its origin moves if and only if that commits. A prepared
// store would move it at once. Such a session is pinned, and so has deferred nothing by now.
func (x *Executor) carryOrigin() error {
	if !x.HasOrigin() {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(x.Tx.Participants()), func(p *txn.Participant) bool { return p.Store.Index == 0 || !p.Begun() || !p.Writer && !p.Locker })
	if len(others) == 0 {
		return nil
	}
	for _, p := range others {
		if !p.Store.Last().State.CanPrepare {
			return unsupported.Origin.Errorf("store %s cannot prepare a transaction, so it cannot commit with the replication origin in the first", p.Store.Name)
		}
		wrote := slices.DeleteFunc(slices.Clone(p.Wrote), func(table string) bool { return table == store.AllTables && x.Tx.ChangedSchema })
		published, err := x.Tx.Exec(p, wire.Text(publishedSQL, strings.Join(wrote, "\n")))
		if err != nil {
			return err
		} else if len(published[0].Rows) > 0 {
			return unsupported.Origin.Errorf("publication %s of store %s would send the transaction without its replication origin", published[0].Rows[0][0], p.Store.Name)
		}
	}
	first := x.Tx.Participant(x.Stores.First())
	_, err := x.Tx.Exec(first, wire.Query{SQL: `SELECT pg_catalog.pg_current_xact_id()`})
	first.Writer, first.MustDecide = true, true
	return err
}
