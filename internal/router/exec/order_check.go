package exec

import (
	"slices"

	"cleave/internal/commit/xact"
	"cleave/internal/router/state"
	"cleave/internal/router/strategy"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/store"
)

// orderCheck is how a statement at READ COMMITTED is kept from finding one cross-store commit without an earlier one.
type orderCheck int

const (
	onCut          orderCheck = iota // it begins on a cut, which is right for any write
	byStartingOver                   // it is judged after its run, and may run again
	atBind                           // its snapshot is taken, and taken again, before it runs
	byKeys                           // it locks a list of keys, and needs atBind only if it misses one
	needless                         // it reads no crossed table, or one row, whose writers wait for each other
	inBlock                          // it has none: it holds locks that the commits at a gate may be waiting for
	inUtility                        // nor has a statement that PostgreSQL runs in several steps, such as CALL, COPY and DDL
)

// orderOf gives every statement its check, the crossed tables that it reads, and how many rows it names by key, or 0.
// The README's known issues name the last two verdicts, and volatile functions' own queries.
func (x *Executor) orderOf(p *txn.Participant, r *state.Request) (_ orderCheck, tables []string, keys int) {
	marks := p.Store.Last().State
	if tables = crossedTables(marks, r.Statement); tables == nil || r.Blind || x.Tx.KeepsSnapshot() { // see keepInOrder
		return needless, nil, 0
	}
	keys, named := x.keysNamed(r)
	switch query := isQuery(r.Statement); {
	case named && keys <= 1:
		return needless, nil, 0
	case query && x.scanned(marks, r.Statement) != nil:
		return atBind, tables, 0
	case query && named:
		return byKeys, tables, keys
	case query:
		return needless, nil, 0
	case r.Kind > analyze.Merge && r.Kind != analyze.Declare || r.Kind == analyze.Other:
		return inUtility, nil, 0
	case !x.beginsAlone(r) && x.recordOf(r.Statement).readsAtBind:
		return atBind, tables, 0
	case !x.beginsAlone(r):
		return inBlock, nil, 0
	case strategy.Transparent(r.Plan) && !r.State.SetsSequences && x.Untouched([]*store.Store{p.Store}):
		return byStartingOver, tables, keys
	}
	return onCut, tables, keys
}

func isQuery(st analyze.Statement) bool {
	return (st.Kind == analyze.Select || st.Kind == analyze.Declare) && len(st.Writes) == 0
}

// beginsAlone says whether a write that is about to run has nothing before it, and no block or other write that is known to follow.
func (x *Executor) beginsAlone(r *state.Request) bool {
	if r.Kind == analyze.Declare || r.Portal.BindOnly || x.Tx.State == state.Explicit || r.Followers != nil {
		return false
	}
	return r.Alone || !slices.ContainsFunc(x.Tx.Participants(), func(p *txn.Participant) bool { return p.Begun() && (p.Writer || p.Locker) })
}

// ShowsOrder returns the crossed tables in which a query's snapshot could show one commit without an earlier one.
func (x *Executor) ShowsOrder(marks *store.State, st analyze.Statement) []string {
	if x.Tx.KeepsSnapshot() {
		return nil
	}
	return x.scanned(marks, st)
}

func (x *Executor) scanned(marks *store.State, st analyze.Statement) []string {
	if !isQuery(st) {
		return nil
	}
	tables := crossedTables(marks, st)
	if tables == nil || x.pointMemoOf(st).byKey || len(st.Locks) > 0 && !x.recordOf(st).locksByScan {
		return nil
	}
	return tables
}

func crossedTables(marks *store.State, st analyze.Statement) (tables []string) {
	for _, rel := range st.Reads {
		if name := rel.Root.Qualified; xact.Crossed(marks, name) {
			tables = append(tables, name)
		}
	}
	return tables
}
