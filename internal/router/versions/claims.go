// Package versions keeps apart the uses of a table's xmin that cannot both be right.
//
// A batch is one transaction, so its rows share an xmin, which shows to whoever compares them. And outside the first store, a row's xmin
// is not the id that its transaction was given. Nor is it under a savepoint of the router's. So the first use of a table claims it, in its store and for good, and the other is not allowed.
package versions

import (
	"context"
	"sync"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/router/lazy"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Use is something that is done to a table, and that excludes its rival.
type Use struct {
	name, rival string
	elder       string // a rival's claim from before the pair was known
	writes      bool
	once        bool
}

// Once has a use need its rival's absence, and leave no claim.
func (u Use) Once(once bool) Use {
	u.once = once
	return u
}

// The pairs of rivals.
var (
	Seen    = Use{name: "seen", rival: "batched"} // a statement reads xmin
	Batched = Use{name: "batched", rival: "seen", writes: true}

	Read       = Use{name: "read", rival: "identified"}               // a statement reads xmin outside the first store
	Identified = Use{name: "identified", rival: "read", writes: true} // a client is told the id of a transaction that writes there

	Compared = Use{name: "compared", rival: "nested"}                              // as Seen
	Nested   = Use{name: "nested", rival: "compared", elder: "seen", writes: true} // a write runs under a savepoint that its client has not made
)

// Claims remembers the outcome of a router's claims, which never changes.
type Claims struct {
	Declared []string // patterns for the tables whose xmin is only a row's version
	outcomes sync.Map // claim -> *lazy.Value[bool]
	entitled sync.Map // its keys are the rights that RequireRight has found
}

type claim struct {
	store *store.Store
	table uint32
	use   Use
}

type right struct {
	table uint32
	user  string
	names bool
}

// Exempts says whether the cluster file allows a table every use.
func (c *Claims) Exempts(table *catalog.Relation) bool { return table.Matches(c.Declared) }

const claimSQL = `SELECT CASE WHEN $4 OR NOT EXISTS (SELECT FROM cleave.xmin_claims WHERE relation = to_regclass($1) AND use = $5)
	THEN cleave.claim_xmin($1, $2, $3, $4) ELSE false END`

// Claim says whether a table may be used so in a store. An exempt table's writers leave their claim all the same, since the cluster file may change.
func (c *Claims) Claim(ctx context.Context, at *store.Store, table *catalog.Relation, use Use) (bool, error) {
	key := claim{at, table.Root.OID, use}
	outcome, known := c.outcomes.Load(key)
	if !known {
		outcome, _ = c.outcomes.LoadOrStore(key, new(lazy.Value[bool]))
	}
	ask := func() (granted bool, _ error) {
		exempt := c.Exempts(table)
		if exempt && !use.writes {
			return true, nil
		}
		db, err := at.Pool(ctx)
		if err != nil {
			return false, err
		}
		if use.once {
			err = db.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM cleave.xmin_claims WHERE relation = to_regclass($1) AND use = $2)`, table.Root.Qualified, use.rival).Scan(&granted)
			return granted, err
		}
		err = db.QueryRow(ctx, claimSQL, table.Root.Qualified, use.name, use.rival, exempt, use.elder).Scan(&granted)
		return granted, err
	}
	if use.once {
		return ask()
	}
	granted, err := outcome.(*lazy.Value[bool]).Get(ask)
	if err == lazy.ErrNotMyTurn { //nolint:errorlint // it is not wrapped
		return ask()
	}
	return granted, err
}

// Has says whether a claim is known to have been granted.
func (c *Claims) Has(at *store.Store, table *catalog.Relation, use Use) bool {
	outcome, known := c.outcomes.Load(claim{at, table.Root.OID, use})
	if !known {
		return false
	}
	granted := outcome.(*lazy.Value[bool]).Value.Load()
	return granted != nil && *granted
}

const mayUseSQL = `SELECT relation IS NULL OR EXISTS (SELECT FROM pg_roles WHERE pg_has_role($2::text::name, oid, 'MEMBER')
	AND (has_column_privilege(oid, relation, 'xmin', 'SELECT')
		OR NOT $3 AND (has_any_column_privilege(oid, relation, 'SELECT, INSERT, UPDATE') OR has_table_privilege(oid, relation, 'DELETE')))) FROM to_regclass($1) relation`

// RequireRight comes before a reader's first claim, so that a user who can do nothing with a table cannot keep it from being batched.
// Names says that the statement itself names the column, and so needs the right to read that.
func (c *Claims) RequireRight(ctx context.Context, at *store.Store, table *catalog.Relation, user string, names bool) error {
	key, allowed := right{table.OID, user, names}, false
	if _, known := c.entitled.Load(key); known {
		return nil
	}
	db, err := at.Pool(ctx)
	if err == nil {
		err = db.QueryRow(ctx, mayUseSQL, table.Qualified, user, names).Scan(&allowed)
	}
	switch {
	case err != nil:
		return sqlstate.Errorf(sqlstate.Retry, "could not ask store %s who may use %s: %v", at.Name, table, err)
	case !allowed:
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege, "permission denied for table %s", table.Name)
	}
	c.entitled.Store(key, true)
	return nil
}
