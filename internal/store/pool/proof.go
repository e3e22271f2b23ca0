package pool

import (
	"context"
	"crypto/sha256"
	"fmt"

	"cleave/internal/pg/wire"
)

// greet opens a new connection's session, and makes the statement that satisfies cleave.is_router there. The key is
// not sent, since the user's default settings could have the server log it.
func (ps *Pools) greet(ctx context.Context, c *Conn) error {
	results, err := c.Exec(ctx, ps.greeting, wire.Query{SQL: `SELECT cleave.connection_name()`, Once: true}, defaultsQuery, markPooled)
	if err != nil {
		return err
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s", results[1].Rows[0][0], c.Primary.Store.Key()))
	c.proof = wire.Query{SQL: fmt.Sprintf("SET cleave.router = '%x'", digest), Once: true}
	c.Defaults = readDefaults(results[2])
	return nil
}

// markPooled lets the connection open placeholders, as it must to describe a statement. No RESET takes a custom setting away.
var markPooled = wire.Query{SQL: `SET cleave.pooled = on`, Once: true}

// QueueProof tells the store that the connection is a router's. It must follow any RESET ALL.
func (c *Conn) QueueProof() { c.QueueSilent(&c.proof) }

// HideParameters keeps the token out of the store's log. It follows the proof, and takes a snapshot.
var HideParameters = wire.Query{SQL: `SELECT cleave.hide_parameters()`}
