// Package foreignkey keeps foreign keys between stores.
//
// Stand-in triggers replace a key's own, and tell the router of each write in the statement's reply. What must hold is
// that a child and the removal of its parent never both commit. They meet on one lock, in the child's store:
//
//   - A child's writer takes the key's lock shared, and only then looks for the parent. It does not lock the parent, so
//     the parent's store takes no part in its commit.
//   - A parent's remover takes the lock exclusively, and only then looks for children. The child's store takes part in
//     its commit, so it holds the lock until it is decided.
//
// If the writer is first, the remover waits for it and sees the child. If the remover is first, it is decided by the
// time that the writer looks, and a barrier makes the parent's store show it.
package foreignkey

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
	"cleave/internal/store"
)

// Access is what a transaction is about to do with a table.
type Access int

const (
	// Read leaves nothing behind.
	Read Access = iota
	// Lock takes locks that must last until the transaction is decided, and that a flip must wait for.
	Lock
	// Update changes rows, and whatever triggers and cascades that reaches. It includes Lock.
	Update
	// Delete is Update for a statement that deletes.
	Delete
)

// Tx is a client's transaction, as its router runs it.
type Tx interface {
	Catalog() *catalog.Catalog
	Client() Client
	// RepeatableRead says whether the transaction keeps one snapshot.
	RepeatableRead() bool
	// Owner returns the table's store, under a lease that is valid at some moment of the call.
	Owner(ctx context.Context, table *catalog.Relation) (*store.Store, error)
	// Wrote says whether the transaction may have changed anything in the store.
	Wrote(s *store.Store) bool
	// Exec runs queries in the transaction's own connection to the table's owner, and passes their notes to Note.
	// For Update and Delete it returns no results.
	Exec(ctx context.Context, table *catalog.Relation, access Access, queries ...wire.Query) ([]wire.Result, error)
	// Routine returns what a call of the function can do.
	Routine(f *catalog.Function) *analyze.Plan
	// Barrier returns once the table shows every transaction that was visible anywhere before the call.
	Barrier(ctx context.Context, s *store.Store, table *catalog.Relation) error
}

const (
	batch      = 10_000     // keys in one query
	maxPending = 20_000_000 // distinct parents that one transaction may have waiting for a check
	maxKnown   = 1024       // parents that it remembers
)

// Enforcer keeps the foreign keys of one transaction. Any error that it returns must fail the transaction.
type Enforcer struct {
	// Promised, if set, says whether the transaction's commit will insert a parent that no store has yet.
	Promised func(key *catalog.ForeignKey, token string) bool

	tx     Tx
	prober *Prober

	noted   []*written          // children of the running statement, in order of their keys' first notes
	changed []*catalog.Relation // parents whose stores have changes to take
	count   int                 // of the keys in noted
	failure error               // of a note
	orphans orphans             // the last that were refused

	// known has parents that cannot go away before the transaction ends, other than by its own doing: those that it
	// inserted, and those that it found while it held their lock.
	known     map[parent]provenance
	forgetful bool // it has removed a parent, so it remembers none

	queue        queue
	functions    functions
	parentNotes  int
	watched      []string            // see WatchSettings
	hiddenTiming bool                // a function may have run SET CONSTRAINTS
	deferrable   *catalog.ForeignKey // a deferrable key that has been written

	timing
	savepoints []savepoint
}

type parent struct {
	key   int
	token string
}

type provenance int

const (
	found provenance = iota + 1
	inserted
)

// written is the parents that the new children of one foreign key refer to.
type written struct {
	key        *catalog.ForeignKey
	tokens     []string
	seen       map[string]struct{} // made when tokens is too long to search
	nested     bool                // some note came from inside a function, which may have rolled back its write and lock
	partitions []string            // a token of the name of each that they are in
	probe      *round              // for their parents, if it has begun ahead of their check

	early     bool // an application's function wrote a child whose parent it had not added
	overtaken bool // and the parents changed after that
}

// NewEnforcer returns an Enforcer for a transaction.
func NewEnforcer(tx Tx, prober *Prober) *Enforcer { return &Enforcer{tx: tx, prober: prober} }

// Forget drops all that is known of parents. It must follow anything that removes rows and fires no row trigger.
func (e *Enforcer) Forget() {
	clear(e.known)
	e.forgetful = true
}

// Note takes a notice with SQLSTATE CL002. An application can raise one too, so a note proves nothing unless it comes
// straight from a stand-in.
func (e *Enforcer) Note(n *pgconn.Notice) {
	kind, rest, _ := strings.Cut(n.Message, " ")
	number, token, _ := strings.Cut(rest, " ")
	id, _ := strconv.Atoi(number)
	key := e.key(id)
	if key == nil {
		if kind != "parent" {
			e.failure = errKeyChanged()
		}
		return
	}
	if kind == "acted" {
		e.queue.acted = true
		return
	}
	calls := depth(n)
	if kind != "parent" {
		e.functions.wrote, e.functions.deep = e.functions.wrote || calls > 0, e.functions.deep || calls > 1
		if key.Deferrable {
			e.deferrable = key
		}
	}
	if w := e.writtenOf(key); w != nil && kind != "child" {
		w.overtaken = w.early
	}
	switch {
	case kind == "child" && e.known[parent{id, token}] == 0 && (e.Promised == nil || !e.Promised(key, token)):
		e.noteChild(key, token, n.Detail, !isDirect(n), calls > 0)
	case kind == "parent":
		e.noteParent(key, parent{id, token}, isDirect(n))
	case kind == "changed":
		e.Forget()
		if !slices.Contains(e.changed, key.Parent) {
			e.changed = append(e.changed, key.Parent)
		}
		if old, role, ok := strings.Cut(token, " "); ok && calls > 0 {
			e.noteRemoved(key, old, role)
		}
	}
}

func (e *Enforcer) noteParent(key *catalog.ForeignKey, p parent, direct bool) {
	if e.parentNotes++; !direct {
		e.functions.noteAdded(p)
	} else if tokensTell(key) {
		e.remember(p, inserted)
	}
}

// isDirect says whether a stand-in raised the notice with no function between it and the client's statement. Only
// cleave creates functions in its schema, and any other name that reads like one has to be quoted.
func isDirect(n *pgconn.Notice) bool {
	return strings.Contains(n.Where, " cleave.key_") && !strings.ContainsAny(n.Where, "\"\n")
}

func (e *Enforcer) writtenOf(key *catalog.ForeignKey) *written {
	if i := slices.IndexFunc(e.noted, func(w *written) bool { return w.key == key }); i >= 0 {
		return e.noted[i]
	}
	return nil
}

func (e *Enforcer) noteChild(key *catalog.ForeignKey, token, partition string, nested, inFunction bool) {
	w := e.writtenOf(key)
	if w == nil {
		w = &written{key: key}
		e.noted = append(e.noted, w)
	}
	if key.Deferrable && partition != "" && !slices.Contains(w.partitions, partition) {
		w.partitions = append(w.partitions, partition)
	}
	_, parentFirst := e.functions.added[parent{key.StandInID, token}]
	w.nested, w.early = w.nested || nested, w.early || inFunction && !parentFirst
	if e.hasRoom(key.Child) && w.add(token) {
		e.count++
	}
}

// hasRoom fails the transaction if it cannot remember another key.
func (e *Enforcer) hasRoom(table *catalog.Relation) bool {
	if e.count+e.waiting >= maxPending {
		e.failure = sqlstate.Errorf(sqlstate.TooLarge,
			"more than %d keys are waiting for a check in another store; write %s in smaller pieces", maxPending, table)
	}
	return e.failure == nil
}

func (w *written) add(token string) bool {
	if w.seen == nil && len(w.tokens) == 16 {
		w.seen = map[string]struct{}{}
		for _, t := range w.tokens {
			w.seen[t] = struct{}{}
		}
	}
	if _, ok := w.seen[token]; ok || w.seen == nil && slices.Contains(w.tokens, token) {
		return false
	}
	if w.seen != nil {
		w.seen[token] = struct{}{}
	}
	w.tokens = append(w.tokens, token)
	return true
}

// Inserted says whether the transaction is known to have inserted the parent with these values.
func (e *Enforcer) Inserted(key *catalog.ForeignKey, values []string) bool {
	return key.StandIn && e.known[parent{key.StandInID, tokenOf(values)}] == inserted
}

func (e *Enforcer) remember(p parent, how provenance) {
	if e.known == nil {
		e.known = map[parent]provenance{}
	}
	if !e.forgetful && len(e.known) < maxKnown {
		e.known[p] = max(e.known[p], how)
	}
}

func (e *Enforcer) key(id int) *catalog.ForeignKey { return e.tx.Catalog().StandIn(id) }

// Pending says whether AfterStatement has anything to do.
func (e *Enforcer) Pending() bool { return len(e.noted) > 0 || len(e.changed) > 0 || e.failure != nil }

// AfterStatement runs the actions and checks that the notes so far call for, and those that they call for in turn.
func (e *Enforcer) AfterStatement(ctx context.Context) error {
	err := e.functions.explain(e.serveNotes(ctx))
	if err == nil {
		err = e.checkUndone(ctx)
	}
	e.functions, e.queue, e.count = functions{}, queue{}, 0
	return err
}

func (e *Enforcer) serveNotes(ctx context.Context) error {
	for e.Pending() || e.queue.waiting() {
		var err error
		switch {
		case e.failure != nil:
			return e.failure
		case len(e.changed) > 0:
			table := e.changed[0]
			e.changed = e.changed[1:]
			err = e.takeChanges(ctx, table)
		case e.queue.waiting() || e.queue.schedule != nil && e.queue.schedule.Tangled():
			err = e.runNext(ctx)
		default:
			err = e.checkNoted(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// BeforeCommit runs the checks that were deferred. The stores' own deferred triggers must have fired already, if they
// can write.
func (e *Enforcer) BeforeCommit(ctx context.Context) error {
	if err := e.AfterStatement(ctx); err != nil {
		return err
	}
	return e.runDeferred(ctx, func(*catalog.ForeignKey) bool { return true })
}

// call returns a query for one of a key's functions, which take the router's token and a list of keys.
func (e *Enforcer) call(key *catalog.ForeignKey, function string, tokens []string, more ...string) wire.Query {
	return wire.Text(callSQL(key, function, 2+len(more)), append([]string{e.prober.token(), literal.Array(tokens)}, more...)...)
}

func callSQL(key *catalog.ForeignKey, function string, arguments int) string {
	return fmt.Sprintf("SELECT * FROM cleave.key_%d_%s(%s)", key.StandInID, function, "$1,$2,$3,$4"[:3*arguments-1])
}

// exec runs queries in the transaction, and returns the last one's rows.
func (e *Enforcer) exec(ctx context.Context, table *catalog.Relation, access Access, queries ...wire.Query) ([][][]byte, error) {
	results, err := e.tx.Exec(ctx, table, access, queries...)
	if err != nil || len(results) == 0 {
		return nil, err
	}
	return results[len(results)-1].Rows, nil
}
