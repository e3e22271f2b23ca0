package exec

import (
	"bytes"
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/cross/join"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/router/keys"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// A statement that locks parents FOR UPDATE needs two locks for each: the row's, and its key's in the children's store.
// Applications write a child and update its parent in either order, so holding one of those while waiting for the other would
// deadlock with them. A statement that can be run again therefore gives back its rows, waits for the keys, and starts over.

var (
	beforeLocks = wire.Query{SQL: "SAVEPOINT cleave_locks"}
	undoLocks   = wire.Query{SQL: "ROLLBACK TO cleave_locks"}
	keepLocks   = wire.Query{SQL: "RELEASE cleave_locks"}
)

// How often a statement may meet a new child, for 50 ms each time, before it fails.
const (
	skipLockedTries = 20
	asideTries      = 200 // see awaitsSnapshot
)

// yieldTries is how often a remover starts over. After that it keeps its place, or a stream of children would starve it.
const yieldTries = 3

// excludingChildren runs a statement, and keeps children in other stores off the parents that it has locked.
func (x *Executor) excludingChildren(homes []*store.Store, r *state.Request, run func() (string, error)) (string, error) {
	if delete(x.portals, portalName(r)); !excludesChildren(r) {
		return x.yieldingToChildren(homes, r, run)
	}
	stores, err := x.lockStores(homes, r)
	if err != nil {
		return "", err
	}
	var skipped foreignkey.Skipped
	defer skipped.Release(x.Tx.Context())
	for start, try := x.Out.Mark(), 1; ; try++ {
		var saved []*txn.Participant
		for _, p := range x.Tx.Begun() {
			if slices.Contains(stores, p.Store) && onlyLocks(r) {
				p.Owe(beforeLocks)
				saved = append(saved, p)
			}
		}
		tag, err := run()
		if err != nil {
			return "", err
		}
		busy, err := x.tryExclusions(homes, r, true)
		again := busy != nil && onlyLocks(r) && x.Out.Unsent(start)
		if again {
			err = x.awaitChildren(r, busy[0], try, stores, saved)
			if err == nil && waitPolicy(r) == pg.LockWaitPolicy_LockWaitSkip && skipped.Add(x.Tx.Context(), x.Keys.Enforcer(), busy[0]) != nil {
				skipped.Release(x.Tx.Context()) // the next try begins anew
			}
		} else if err == nil {
			err = x.exclude(r, busy)
		}
		if again || err != nil {
			x.Out.Retract(start)
		}
		if err != nil {
			return "", x.Keys.AfterKeyChecks(err)
		}
		for _, p := range saved {
			p.Owe(keepLocks)
		}
		if !again {
			x.noteLockingPortal(homes, r)
			return tag, x.Keys.AfterKeyChecks(nil)
		}
	}
}

// yieldingToChildren runs a statement. If that has removed a parent whose child is under way, it gives back its rows, waits, and
// starts over. One that leaves rows and is the first in its store begins there again, so that it needs no savepoint, and they keep their xmin.
func (x *Executor) yieldingToChildren(homes []*store.Store, r *state.Request, run func() (string, error)) (string, error) {
	if !r.Notes || len(homes) > 1 || x.Tx.KeepsSnapshot() || !slices.ContainsFunc(slices.Concat(r.Changes, r.Actions), keys.NamesParents) || !x.Repeatable(r) {
		return run()
	}
	nests := onlyDeletes(r.Plan) || !x.Untouched(homes)
	if nests && !x.MayNest(r.Plan) {
		return run()
	}
	p, start := x.Tx.Participant(homes[0]), x.Out.Mark()
	for r.Yields < yieldTries {
		if nests {
			p.Owe(beforeLocks)
		}
		tag, err := run()
		if err != nil {
			return "", err
		}
		keys := x.Keys.Enforcer()
		busy, err := keys.BusyRemoved(x.Tx.Context())
		if err == nil && (busy == nil || !x.Out.Unsent(start)) {
			if nests {
				p.Owe(keepLocks)
			}
			return tag, nil
		}
		if r.Yields++; x.Out.Unsent(start) {
			x.Out.Retract(start)
		}
		if err == nil {
			err = x.giveBack(p, nests)
		}
		if err == nil {
			keys.Abandon()
			err = keys.AwaitChildren(x.Tx.Context(), busy)
		}
		if err = x.Keys.AfterKeyChecks(err); err != nil {
			return "", err
		} else if !nests {
			return "", &AgainError{Cause: errYielded}
		}
	}
	return run()
}

var errYielded = sqlstate.Errorf(sqlstate.Retry, "the statement has given way to a new row that refers to its own; run it again")

// giveBack undoes that statement.
func (x *Executor) giveBack(p *txn.Participant, nested bool) error {
	if !nested {
		x.Tx.Drop(p)
		return nil
	}
	if err := x.Tx.RollBackTo(p, undoLocks); err != nil {
		return err
	}
	p.Owe(keepLocks)
	x.Clock.Undone(p)
	return nil
}

// exclude waits for keys' locks, and keeps the rows meanwhile.
func (x *Executor) exclude(r *state.Request, busy []*foreignkey.Held) error {
	for _, held := range busy {
		if err := refuseToWait(r, held, 1); err != nil {
			return err
		}
		if err := x.Keys.Enforcer().Exclude(x.Tx.Context(), held); err != nil {
			return err
		}
	}
	return nil
}

// lockingPortal is a portal or cursor that locks more parents as it is read.
type lockingPortal struct {
	homes []*store.Store
	state.Request
	reads int
}

// exactReads is how often a portal's locked rows are looked for. After that it counts for all its rows, unless it skips some.
const exactReads = 4

// portalName returns the name that a store has for what a statement leaves open, or "".
func portalName(r *state.Request) string {
	if r.Kind == analyze.Declare {
		return r.Name
	}
	return r.Portal.Name
}

func (x *Executor) noteLockingPortal(homes []*store.Store, r *state.Request) {
	if portalName(r) == "" {
		return
	}
	if x.portals == nil {
		x.portals = map[string]*lockingPortal{}
	}
	portal := &lockingPortal{homes: slices.Clone(homes), Request: state.Request{Statement: r.Statement, Query: r.Query}}
	portal.Query.Params = nil
	for _, value := range r.Query.Params {
		portal.Query.Params = append(portal.Query.Params, bytes.Clone(value))
	}
	x.portals[portalName(r)] = portal
}

// ExcludeForPortal follows each later read of a portal.
func (x *Executor) ExcludeForPortal(name string) error {
	portal := x.portals[name]
	if portal == nil {
		return nil
	}
	portal.reads++
	exact := portal.reads < exactReads || portal.State.TriesLocks
	if !exact {
		delete(x.portals, name)
	}
	busy, err := x.tryExclusions(portal.homes, &portal.Request, exact)
	if err == nil {
		err = x.exclude(&portal.Request, busy)
	}
	return x.Keys.AfterKeyChecks(err)
}

// onlyLocks says whether a statement can be undone and run again unseen.
func onlyLocks(r *state.Request) bool {
	return (r.Kind == analyze.Select || r.Kind == analyze.Lock) && !r.MayWrite && !r.Advisory && !r.Notifies && len(r.Sequences) == 0 && r.Outside == ""
}

// excludesChildren says whether a statement may lock parents of another store's rows, and still have those locks when it ends.
func excludesChildren(r *state.Request) bool {
	return (!r.Alone || !r.Commits && !r.NoTransaction && r.Kind != analyze.Lock) &&
		slices.ContainsFunc(r.Exclusions, func(lock analyze.Exclusion) bool { return len(foreignkey.StandInsTo(lock.Table)) > 0 })
}

// lockStores returns the stores in which a statement that only locks would have to be undone.
func (x *Executor) lockStores(homes []*store.Store, r *state.Request) ([]*store.Store, error) {
	if !onlyLocks(r) {
		return nil, nil
	}
	stores := slices.Clone(homes)
	for _, lock := range r.Exclusions {
		for _, key := range foreignkey.StandInsTo(lock.Table) {
			at, err := x.Tx.Locate(key.Child, true)
			if err != nil {
				return nil, err
			}
			stores = append(stores, at)
		}
	}
	return stores, nil
}

// tryExclusions takes the keys' locks for the parents that a statement has locked or else will, and returns those that are not free.
func (x *Executor) tryExclusions(homes []*store.Store, r *state.Request, locked bool) (busy []*foreignkey.Held, _ error) {
	ctx, keys := x.Tx.Context(), x.Keys.Enforcer()
	for _, lock := range r.Exclusions {
		standIns := foreignkey.StandInsTo(lock.Table)
		if len(standIns) == 0 || lock.Guess && !slices.Contains(homes, x.Tx.View.Place(lock.Table.Group).Store) {
			continue
		}
		places, err := x.lockedPlaces(homes, r, lock, locked)
		for _, key := range standIns {
			held, free := &foreignkey.Held{Key: key}, true
			if err == nil && !lock.Whole {
				held, err = keys.FindHeld(ctx, key, places, locked)
			}
			if err == nil && x.awaitsSnapshot() {
				free, err = keys.AreFree(ctx, held)
			} else if err == nil && held != nil {
				free, err = keys.TryExclude(ctx, held)
			}
			if err != nil {
				return nil, err
			} else if !free {
				busy = append(busy, held)
			}
		}
	}
	return busy, nil
}

// awaitsSnapshot says that the statement is a LOCK ahead of its transaction's one snapshot, which any query would take. New
// children wait for that lock itself, so it need only see that none is under way.
func (x *Executor) awaitsSnapshot() bool { return x.Tx.KeepsSnapshot() && !x.Tx.Queried }

// lockedPlaces is join.Places, for a statement whose own filters can tell.
func (x *Executor) lockedPlaces(homes []*store.Store, r *state.Request, lock analyze.Exclusion, locked bool) ([]byte, error) {
	if lock.Whole || lock.Hidden || slices.Contains(r.Writes, lock.Table) {
		return nil, nil
	}
	a, err := x.newAcross(slices.Clone(homes), r)
	if err != nil {
		return nil, err
	}
	return join.Places(x.Tx.Context(), a.request(a.cache, r), lock.Table, locked)
}

// refuseToWait returns the error of a statement that has NOWAIT or SKIP LOCKED, and has met a new child.
func refuseToWait(r *state.Request, busy *foreignkey.Held, try int) error {
	switch policy := waitPolicy(r); {
	case policy == pg.LockWaitPolicy_LockWaitError && r.Kind == analyze.Lock:
		return sqlstate.Errorf(sqlstate.LockNotAvailable, "could not obtain lock on relation %q", busy.Key.Parent.Name)
	case policy == pg.LockWaitPolicy_LockWaitError:
		return sqlstate.Errorf(sqlstate.LockNotAvailable, "could not obtain lock on row in relation %q", busy.Key.Parent.Name)
	case policy == pg.LockWaitPolicy_LockWaitSkip && try == skipLockedTries:
		return sqlstate.Errorf(sqlstate.Retry, "could not skip a row of %s that a new row of %s refers to", busy.Key.Parent, busy.Key.Child)
	}
	return nil
}

func waitPolicy(r *state.Request) (policy pg.LockWaitPolicy) {
	tree, err := r.Tree()
	if err != nil {
		return pg.LockWaitPolicy_LockWaitBlock
	} else if tree.GetLockStmt().GetNowait() {
		return pg.LockWaitPolicy_LockWaitError
	}
	for _, clause := range analyze.Find[*pg.LockingClause](tree) {
		policy = max(policy, clause.WaitPolicy)
	}
	return policy
}

// awaitChildren gives back a statement's locks, and returns once some parents have had no child under way.
func (x *Executor) awaitChildren(r *state.Request, busy *foreignkey.Held, try int, stores []*store.Store, saved []*txn.Participant) error {
	undo := func() error {
		for _, p := range x.Tx.Begun() {
			if slices.Contains(saved, p) {
				if err := x.Tx.RollBackTo(p, undoLocks); err != nil {
					return err
				}
				x.Clock.Undone(p)
			} else if slices.Contains(stores, p.Store) {
				x.Tx.Drop(p)
			}
		}
		return nil
	}
	if err := cmp.Or(undo(), refuseToWait(r, busy, try)); err != nil || waitPolicy(r) == pg.LockWaitPolicy_LockWaitSkip {
		return err
	}
	if x.awaitsSnapshot() && try < asideTries {
		return x.Tx.Interruption()
	} else if x.awaitsSnapshot() { // no deadlock detector sees this wait
		return sqlstate.Errorf(sqlstate.Retry, "could not lock %s while a new row of %s refers to it", busy.Key.Parent, busy.Key.Child)
	}
	if err := x.Keys.Enforcer().Exclude(x.Tx.Context(), busy); err != nil {
		return err
	}
	return undo()
}
