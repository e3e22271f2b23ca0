package txn

import (
	"fmt"
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/pg/wire"
	"cleave/internal/store"
	"cleave/internal/store/pool"
)

// keepingSQL writes to the log unless a sequence's ceiling is one that is known to be replicated.
const keepingSQL = `SELECT ceiling, CASE WHEN ceiling IS NULL OR ceiling OPERATOR(pg_catalog.<>) $4 THEN pg_catalog.pg_logical_emit_message(true, 'cleave', '') END
	FROM pg_catalog.textcat($3, cleave.draw_ceiling($1, $2, $5)) ceiling`

// QueueKeeping does the work of KeepDrawsOf at the end of a pipeline that draws outside any transaction, by that pipeline's own commit.
// It returns a function to call if that succeeds, which says whether the draws are kept.
func (tx *Tx) QueueKeeping(at *store.Store, conn *pool.Conn, sequences []string) func() bool {
	if len(sequences) == 0 {
		return func() bool { return false }
	}
	c, run := tx.cluster.ceilings.Of(at), fmt.Sprint(conn.Primary.Run(), " ")
	sequences = slices.Compact(slices.Sorted(slices.Values(sequences)))
	ceilings, commit := make([]wire.Result, len(sequences)), new(wire.Result)
	for i, name := range sequences {
		kept, _ := c.kept.Load(name)
		conn.Queue(new(wire.Text(keepingSQL, tx.cluster.token(), name, run, fmt.Sprint(kept), c.known(conn.Primary.Run(), name))), &ceilings[i])
	}
	conn.QueueSilent(new(tx.cluster.committer.BeforeCommit(false)))
	conn.QueueSilent(&wire.Query{SQL: "BEGIN"}) // so that a cancelled wait for the standbys has a result to warn in
	conn.Queue(&wire.Query{SQL: "COMMIT"}, commit)
	return func() bool {
		if xact.CheckCommit(*commit, nil) != nil {
			return false
		}
		for i, name := range sequences {
			if ceiling := ceilings[i].Rows[0][0]; ceiling != nil {
				c.kept.Store(name, string(ceiling))
			}
		}
		return true
	}
}
