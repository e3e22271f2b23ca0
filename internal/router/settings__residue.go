package router

import (
	"context"
	"regexp"
	"strconv"

	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
)

// residueQueries are for a participant whose transaction has ended.
func (k *settingsKeeper) residueQueries(p *txn.Participant) []wire.Query {
	if !k.changed.of(p).opaque {
		return nil
	}
	return []wire.Query{
		wire.Text(`SELECT cleave.holds_statement() OR cleave.holds_cursor() OR pg_catalog.pg_my_temp_schema() <> 0
			OR CASE WHEN $1 THEN cleave.holds_lock($2) ELSE false END`, strconv.FormatBool(k.changed.of(p).unread), routersLock),
		wire.Text(`SELECT pg_catalog.pg_listening_channels()`),
	}
}

// takeResidue takes the results of residueQueries. The router listens for the session, in place of the connection.
func (k *settingsKeeper) takeResidue(p *txn.Participant, results []wire.Result) {
	if k.changed.of(p).opaque = false; len(results) == 0 {
		return
	}
	for _, row := range results[1].Rows {
		k.tx.log = append(k.tx.log, logged{subscription: &subscription{string(row[0]), true}})
	}
	k.changed.of(p).spoilt = isTrue(results[0].Rows[0][0]) && !p.Conn().Pinned()
	if results[1].Rows != nil {
		if _, err := p.Conn().Exec(context.Background(), wire.Query{SQL: `UNLISTEN *`}); err != nil {
			k.changed.of(p).spoilt = true
		}
	}
}

// forgetDeallocated comes before and after a statement, whose dynamic SQL may drop the router's prepared statements.
func forgetDeallocated(p *txn.Participant, r *request) {
	if r.State.Deallocates || r.State.FreeSQL && mentions(r, deallocation) {
		p.Conn().ForgetPrepared()
	}
}

var deallocation = regexp.MustCompile(`(?i)\bdeallocate\b`)
