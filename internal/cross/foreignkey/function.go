package foreignkey

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/unsupported"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// functions is what the application's functions, triggers and DO blocks have done to keys during the running statement.
//
// PostgreSQL checks and cascades after each statement inside a function, and a router only after the client's. The
// outcome is the same unless the function could have seen the violation, repaired it, or seen the cascade. Then the
// statement is refused.
type functions struct {
	wrote   bool // some function wrote a key
	deep    bool // and was called by another
	catches bool // a handler may have been waiting for a violation

	added   map[parent]struct{}
	removed map[int]map[string]struct{} // by stand-in: parents that must be left with no child
	removes []*catalog.ForeignKey       // those of them since the last call of Ran
	remover string                      // a token of the role that removed the first
}

// toldParents is how many new parents the stand-ins tell a transaction of.
const toldParents = 256

// frame begins the line that a function of any procedural language has in a notice's context.
const frame = "PL/"

var actionFrame = regexp.MustCompile(`cleave\.key_\d+_act`)

// depth counts the application's functions between a note's stand-in and the statement of the client or of an action.
// It is exact only in being zero or not.
func depth(n *pgconn.Notice) int {
	if isDirect(n) {
		return 0
	}
	if at := actionFrame.FindStringIndex(n.Where); at != nil {
		return max(strings.Count(n.Where[:at[0]], frame)-2, 0)
	}
	return max(strings.Count(n.Where, frame)-1, 1)
}

func (f *functions) noteAdded(p parent) {
	if f.added == nil {
		f.added = map[parent]struct{}{}
	}
	if len(f.added) < maxKnown {
		f.added[p] = struct{}{}
	}
}

func (e *Enforcer) noteRemoved(key *catalog.ForeignKey, token, role string) {
	f := &e.functions
	if !slices.Contains(f.removes, key) {
		f.removes = append(f.removes, key)
	}
	if f.removed == nil {
		f.removed, f.remover = map[int]map[string]struct{}{}, role
	}
	if f.removed[key.StandInID] == nil {
		f.removed[key.StandInID] = map[string]struct{}{}
	}
	if e.hasRoom(key.Parent) {
		f.removed[key.StandInID][token] = struct{}{}
		e.count++
	}
}

// Ran follows each statement that can have sent notes, before AfterStatement.
func (e *Enforcer) Ran(ctx context.Context, plan *analyze.Plan) error {
	if len(e.changed) > 0 || e.queue.schedule != nil {
		e.queue.ran(plan)
	}
	f := &e.functions
	f.catches = f.catches || f.wrote && (plan.Catches || plan.Opaque && f.deep)
	if e.hiddenTiming = e.hiddenTiming || plan.HiddenTiming; e.hiddenTiming && e.deferrable != nil {
		return refusal(unsupported.SetConstraints, "Send SET CONSTRAINTS as a statement of its own.",
			"SET CONSTRAINTS inside a function cannot reach foreign key %q between stores", e.deferrable.Name)
	}
	for _, w := range e.noted {
		if w.early && !e.isDeferred(w.key) && (w.overtaken || e.parentNotes >= toldParents && e.mayUse(ctx, plan, plan.Writes, w.key.Parent, w.key.Child)) {
			return errInFunction(w.key, "writes %s and then %s", w.key.Child, w.key.Parent)
		}
	}
	removes := f.removes
	f.removes = nil
	for _, key := range removes {
		for _, table := range e.affected(key, nil) {
			if e.mayUse(ctx, plan, slices.Concat(plan.Reads, plan.Writes), table, key.Parent) {
				return errInFunction(key, "removes keys of %s and uses %s", key.Parent, table)
			}
		}
	}
	return nil
}

// affected adds the tables that PostgreSQL would have checked or changed as soon as a parent was removed.
func (e *Enforcer) affected(key *catalog.ForeignKey, tables []*catalog.Relation) []*catalog.Relation {
	if slices.Contains(tables, key.Child.Root) || e.waitsForCommit(key) {
		return tables
	}
	tables = append(tables, key.Child.Root)
	if changesChildren(key.OnDelete) || changesChildren(key.OnUpdate) {
		for _, next := range key.Child.Root.ReferencedBy {
			tables = e.affected(next, tables)
		}
	}
	return tables
}

func (e *Enforcer) waitsForCommit(key *catalog.ForeignKey) bool {
	return e.isDeferred(key) && key.OnDelete == catalog.NoAction && key.OnUpdate == catalog.NoAction
}

func changesChildren(a catalog.Action) bool { return a != catalog.NoAction && a != catalog.Restrict }

// mayUse says whether a table is among those listed, or within reach of dynamic SQL that wrote another.
func (e *Enforcer) mayUse(ctx context.Context, plan *analyze.Plan, listed []*catalog.Relation, table, written *catalog.Relation) bool {
	if slices.ContainsFunc(listed, func(r *catalog.Relation) bool { return r.OID == table.Root.OID }) {
		return true
	}
	if !plan.Opaque {
		return false
	}
	there, errThere := e.tx.Owner(ctx, table)
	here, errHere := e.tx.Owner(ctx, written)
	return there == here || errThere != nil || errHere != nil
}

// checkUndone comes after all checks and actions. A parent that a function removed, and that still has a child, was
// put back or rolled back, and PostgreSQL would have checked or cascaded before that.
func (e *Enforcer) checkUndone(ctx context.Context) error {
	for _, id := range slices.Sorted(maps.Keys(e.functions.removed)) {
		key := e.key(id)
		if key == nil {
			return errKeyChanged()
		}
		if e.waitsForCommit(key) {
			continue
		}
		for tokens := range slices.Chunk(slices.Collect(maps.Keys(e.functions.removed[id])), batch) {
			rows, err := e.exec(ctx, key.Child, Lock, e.call(key, "referenced", tokens))
			if err != nil {
				return err
			}
			if len(rows) > 0 {
				return errInFunction(key, "removes a key of %s that %s refers to, and brings it back", key.Parent, key.Child)
			}
		}
	}
	return nil
}

// explain replaces a violation that PostgreSQL might have given to a function's handler.
func (f *functions) explain(err error) error {
	v, _ := errors.AsType[*pgconn.PgError](err)
	if v == nil || !f.catches || v.Code != sqlstate.ForeignKeyViolation && v.Code != sqlstate.RestrictViolation {
		return err
	}
	return refusal(unsupported.KeyHandler, "Handle the error in the application, or put the key's tables in one group.",
		"an EXCEPTION block cannot catch the violation of a foreign key between stores: %s", v.Message)
}

func errInFunction(key *catalog.ForeignKey, did string, tables ...any) error {
	return refusal(unsupported.KeyInFunction, "Send the statements one at a time, or put the key's tables in one group.",
		"foreign key %q between stores is checked only when the client's statement ends, and a function "+did, append([]any{key.Name}, tables...)...)
}
