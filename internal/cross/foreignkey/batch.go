package foreignkey

import (
	"context"
	"time"

	"cleave/internal/base/sleep"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// A batch of deferred inserts fires no stand-in. It takes its children's locks itself, and then looks for their parents.

// Keys is a set of the keys of one foreign key's children.
type Keys struct{ written }

// Token returns the name by which Keys knows a key, given the text of each of its columns.
func Token(values []string) string { return tokenOf(values) }

// Add takes a Token, and says whether it is new.
func (k *Keys) Add(token string) bool { return k.add(token) }

// Tokens returns what has been added.
func (k *Keys) Tokens() []string { return k.tokens }

// Share returns the query that takes the locks of new children, in their store. It returns the tokens whose locks are not free.
func (p *Prober) Share(key *catalog.ForeignKey, children *Keys) wire.Query {
	return wire.Text(callSQL(key, "share", 2), p.token(), literal.Array(children.tokens))
}

// Missing returns the tokens that have no parent in its owner. Barrier is as in Tx. The answer lasts only if the
// children's locks are held.
func (p *Prober) Missing(ctx context.Context, c Client, owner *store.Store, key *catalog.ForeignKey, tokens []string, barrier func() error) ([]string, error) {
	d, err := p.probe(ctx, c, owner, key, tokens)
	if err != nil || len(d.keys) == 0 || d.settled {
		return d.where(false), err
	}
	if err := barrier(); err != nil {
		return nil, err
	}
	d, err = p.probe(ctx, c, owner, key, append(d.where(false), d.where(true)...))
	return d.where(false), err
}

// peekEvery is how often Peek asks a store that has no primary.
const peekEvery = 25 * time.Millisecond

// Peek starts to look for a parent, and secures nothing. The function that it returns waits, and says whether it is there.
// It outwaits a failover, or every order under way would be taken to lack its parent, and would commit by itself.
func (p *Prober) Peek(ctx context.Context, c Client, owner *store.Store, key *catalog.ForeignKey, values []string, hurried bool) (present func() bool) {
	tokens := []string{tokenOf(values)}
	shared := p.join(c, owner, key, tokens, hurried)
	return func() bool {
		start := time.Now()
		d, err := shared.await(ctx, tokens)
		for isOutage(err) && time.Since(start) < probeTimeout && sleep.For(ctx, peekEvery) {
			d, err = p.probe(ctx, c, owner, key, tokens)
		}
		return err == nil && len(d.where(false)) == 0
	}
}

// isOutage says whether a probe has failed for want of a primary.
func isOutage(err error) bool {
	code := sqlstate.Of(err)
	return err != nil && (code == "" || code == sqlstate.Retry)
}
