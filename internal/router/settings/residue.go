package settings

import (
	"context"
	"regexp"
	"strconv"

	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
)

// residueQueries are for a participant whose transaction has ended.
func (k *Keeper) residueQueries(p *txn.Participant) []wire.Query {
	if !k.changed.Of(p).opaque {
		return nil
	}
	return []wire.Query{
		wire.Text(`SELECT cleave.holds_statement() OR cleave.holds_cursor() OR pg_catalog.pg_my_temp_schema() <> 0
			OR CASE WHEN $1 THEN cleave.holds_lock($2) ELSE false END`, strconv.FormatBool(k.changed.Of(p).unread), state.RoutersLock),
		wire.Text(`SELECT pg_catalog.pg_listening_channels()`),
	}
}

// takeResidue takes the results of residueQueries. The router listens for the session, in place of the connection.
func (k *Keeper) takeResidue(p *txn.Participant, results []wire.Result) {
	if k.changed.Of(p).opaque = false; len(results) == 0 {
		return
	}
	for _, row := range results[1].Rows {
		k.Tx.Log = append(k.Tx.Log, state.Logged{Subscription: &state.Subscription{Channel: string(row[0]), Listen: true}})
	}
	k.changed.Of(p).spoilt = state.IsTrue(results[0].Rows[0][0]) && !p.Conn().Pinned()
	if results[1].Rows != nil {
		if _, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `UNLISTEN *`}); err != nil {
			k.changed.Of(p).spoilt = true
		}
	}
}

// forgetDeallocated comes before and after a statement, whose dynamic SQL may drop the router's prepared statements.
func forgetDeallocated(p *txn.Participant, r *state.Request) {
	if deallocates(r) {
		p.Conn().ForgetPrepared()
	}
}

func deallocates(r *state.Request) bool {
	return r.State.Deallocates || r.State.FreeSQL && state.Mentions(r, deallocation)
}

var deallocation = regexp.MustCompile(`(?i)\bdeallocate\b`)
