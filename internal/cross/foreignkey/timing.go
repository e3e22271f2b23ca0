package foreignkey

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// timing is the deferred checks and what SET CONSTRAINTS has said. Savepoints share it, so only its ends ever change.
type timing struct {
	deferred []check
	waiting  int             // keys in deferred
	all      *bool           // whether all keys are deferred; nil until SET CONSTRAINTS ALL
	named    map[uint32]bool // the same for the keys that have been named since
	said     []setting       // of any constraint
}

// setting is a SET CONSTRAINTS of one name, or of all.
type setting struct {
	analyze.Timing
	Unsure bool // it is a function's, which may not have run
}

// check is a deferred check: of new children, or of parents removed from a relation.
type check struct {
	id       int
	tokens   []string
	relation string // empty for children

	partitions []string // as in written
}

type savepoint struct {
	name string
	timing
}

func (t *timing) isDeferred(key *catalog.ForeignKey) bool {
	deferred, named := t.named[key.OID]
	switch {
	case !key.Deferrable:
		return false
	case named:
		return deferred
	case t.all != nil:
		return *t.all
	}
	return key.Deferred
}

func (t *timing) postpone(c check) {
	t.deferred = append(t.deferred, c)
	t.waiting += len(c.tokens)
}

// Deferred says whether checks are waiting for the commit.
func (e *Enforcer) Deferred() bool { return len(e.deferred) > 0 }

// runDeferred runs the checks that are due, with one query for each stretch of like ones.
func (e *Enforcer) runDeferred(ctx context.Context, due func(*catalog.ForeignKey) bool) error {
	type kind struct {
		id       int
		relation string
	}
	var merged []*check
	last := map[kind]*check{}
	checks := e.deferred
	e.deferred, e.waiting = nil, 0
	for _, c := range checks {
		key, k := e.key(c.id), kind{c.id, c.relation}
		switch {
		case key == nil:
			return errKeyChanged()
		case !due(key):
			e.postpone(c)
		case last[k] != nil && len(last[k].tokens)+len(c.tokens) <= batch:
			last[k].tokens = append(last[k].tokens, c.tokens...)
		default:
			c.tokens = slices.Clip(c.tokens)
			last[k], merged = &c, append(merged, &c)
		}
	}
	for _, c := range merged {
		if err := e.runCheck(ctx, c); err != nil {
			return err
		}
	}
	return nil
}

func (e *Enforcer) runCheck(ctx context.Context, c *check) error {
	if c.relation != "" {
		return e.checkParents(ctx, e.key(c.id), c.relation, c.tokens)
	}
	_, err := e.checkChildren(ctx, e.key(c.id), c.tokens)
	return err
}

// SetConstraints follows a SET CONSTRAINTS that the stores have accepted, and runs the checks that it makes due.
func (e *Enforcer) SetConstraints(ctx context.Context, stmt *pg.ConstraintsSetStmt, path []string) error {
	if err := e.AfterStatement(ctx); err != nil {
		return err
	}
	named := map[uint32]bool{}
	if len(stmt.Constraints) == 0 {
		e.all, e.said = &stmt.Deferred, nil
	} else {
		maps.Copy(named, e.named)
	}
	for _, t := range analyze.TimingsOf(stmt, path) {
		s := setting{Timing: t}
		e.said = append(e.said, s)
		for _, key := range e.keysNamed(s) {
			named[key.OID] = stmt.Deferred
		}
	}
	e.named = named
	return e.runDeferred(ctx, func(key *catalog.ForeignKey) bool { return !e.isDeferred(key) })
}

// MayHaveSet notes a SET CONSTRAINTS in a function.
func (e *Enforcer) MayHaveSet(t analyze.Timing) {
	e.said = append(slices.DeleteFunc(slices.Clone(e.said), func(s setting) bool { return s.Unsure && s.Name == t.Name && slices.Equal(s.Path, t.Path) }), setting{t, true})
}

// keysNamed returns the foreign keys of that name in the first schema that has any.
func (e *Enforcer) keysNamed(s setting) (keys []*catalog.ForeignKey) {
	for _, schema := range s.Path {
		for _, key := range e.tx.Catalog().ForeignKeys {
			if key.Name == s.Name && key.Child.Schema == schema {
				keys = append(keys, key)
			}
		}
		if len(keys) > 0 {
			break
		}
	}
	return keys
}

// FireDeferred returns the query that fires a store's deferred triggers as its commit would.
func (e *Enforcer) FireDeferred() wire.Query {
	said, _ := json.Marshal(append([]setting{}, e.said...)) // strings cannot fail
	return wire.Text(`SELECT cleave.fire_deferred_triggers($1)`, string(said))
}

// BeforeTriggers runs the deferred checks ahead of deferred triggers. If one finds a violation, they all wait again.
func (e *Enforcer) BeforeTriggers(ctx context.Context) (found *pgconn.PgError, _ error) {
	before := e.timing
	err := e.BeforeCommit(ctx)
	if found = violation(err); found == nil {
		return nil, err
	}
	e.timing = before
	return found, nil
}

// ErrMended is for such a violation that has gone since. PostgreSQL finds it only if its check comes before that trigger.
func ErrMended(found *pgconn.PgError) error {
	return refusal(unsupported.KeyTrigger, "Write the row before the commit, or put the key's tables in one group.",
		"the outcome depends on whether a deferred trigger fires before foreign key %q between stores is checked", found.ConstraintName)
}

// Savepoint follows a SAVEPOINT.
func (e *Enforcer) Savepoint(name string) {
	e.savepoints = append(e.savepoints, savepoint{name, e.timing})
}

// Release follows a RELEASE SAVEPOINT.
func (e *Enforcer) Release(name string) {
	if i := e.findSavepoint(name); i >= 0 {
		e.savepoints = e.savepoints[:i]
	}
}

// RollbackTo follows a ROLLBACK TO SAVEPOINT, which gives up locks as well as writes.
func (e *Enforcer) RollbackTo(name string) {
	if i := e.findSavepoint(name); i >= 0 {
		e.timing, e.savepoints = e.savepoints[i].timing, e.savepoints[:i+1]
		e.noted, e.changed, e.count, e.failure, e.functions, e.queue = nil, nil, 0, nil, functions{}, queue{}
		clear(e.known)
	}
}

func (e *Enforcer) findSavepoint(name string) int {
	for i, s := range slices.Backward(e.savepoints) {
		if s.name == name {
			return i
		}
	}
	return -1
}
