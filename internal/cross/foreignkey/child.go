package foreignkey

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"cleave/internal/sql/catalog"
)

// checkNoted checks the children of the running statement, or defers them.
func (e *Enforcer) checkNoted(ctx context.Context) error {
	noted := e.noted
	e.noted, e.count = nil, 0
	e.startProbes(ctx, noted)
	for _, w := range noted {
		if err := e.checkWritten(ctx, w); err != nil {
			return err
		}
	}
	return nil
}

// startProbes looks for the parents of all keys but the first, which is about to be checked, so that they share its wait.
func (e *Enforcer) startProbes(ctx context.Context, keys []*written) {
	if len(keys) < 2 || e.tx.RepeatableRead() {
		return
	}
	for _, w := range keys[1:] {
		if e.isDeferred(w.key) || len(w.tokens) == 0 || len(w.tokens) > maxShared {
			continue
		}
		if owner, err := e.tx.Owner(ctx, w.key.Parent); err != nil {
			return // the key's own check will meet it
		} else if !e.tx.Wrote(owner) {
			w.probe = e.prober.join(e.tx.Client(), owner, w.key, w.tokens, true)
		}
	}
}

// hasParents says whether startProbes has found every parent, beyond doubt.
func (w *written) hasParents(ctx context.Context) bool {
	if w.probe == nil {
		return false
	}
	d, err := w.probe.await(ctx, w.tokens)
	return err == nil && len(d.keys) == 0
}

func (e *Enforcer) checkWritten(ctx context.Context, w *written) error {
	if e.isDeferred(w.key) {
		e.postpone(check{id: w.key.StandInID, tokens: w.tokens, partitions: w.partitions})
		return nil
	}
	allFound := w.hasParents(ctx)
	if !allFound {
		var err error
		if allFound, err = e.checkChildren(ctx, w.key, w.tokens); err != nil {
			return err
		}
	}
	if !allFound && w.early {
		return errInFunction(w.key, "writes a row of %s that has no parent, and takes it back", w.key.Child)
	}
	if allFound && !w.nested && len(w.tokens) <= maxKnown {
		for _, token := range w.tokens {
			e.remember(parent{w.key.StandInID, token}, found)
		}
	}
	return nil
}

// checkChildren fails if a row still has one of these keys, and the key has no parent.
func (e *Enforcer) checkChildren(ctx context.Context, key *catalog.ForeignKey, tokens []string) (allFound bool, err error) {
	allFound = true
	for chunk := range slices.Chunk(tokens, batch) {
		missing, err := e.missingParents(ctx, key, chunk)
		if err != nil {
			return false, err
		}
		if len(missing) == 0 {
			continue
		}
		allFound = false
		rows, err := e.exec(ctx, key.Child, Read, e.call(key, "written", missing, strconv.FormatBool(!key.Validated)))
		if err != nil {
			return false, err
		}
		if len(rows) > 0 {
			return false, e.refuse(key, missing, e.orphanError(ctx, key, string(rows[0][0]), string(rows[0][1])))
		}
	}
	return allFound, nil
}

// missingParents is called with the keys' locks held, so a remover of one of these parents is either decided already
// or will see the child.
func (e *Enforcer) missingParents(ctx context.Context, key *catalog.ForeignKey, tokens []string) ([]string, error) {
	if e.tx.RepeatableRead() {
		return e.missingFromSnapshot(ctx, key, tokens)
	}
	return e.missingNow(ctx, key, tokens, e.anyProbe)
}

type probeFunc func(ctx context.Context, key *catalog.ForeignKey, tokens []string) (doubts, error)

func (e *Enforcer) missingNow(ctx context.Context, key *catalog.ForeignKey, tokens []string, probe probeFunc) ([]string, error) {
	d, err := probe(ctx, key, tokens)
	if err != nil || len(d.keys) == 0 || d.settled {
		return d.where(false), err
	}
	if err := e.passBarrier(ctx, key.Parent); err != nil {
		return nil, err
	}
	d, err = probe(ctx, key, append(d.where(false), d.where(true)...))
	return d.where(false), err
}

// missingFromSnapshot also fails, as PostgreSQL does, for a parent that the snapshot shows and that has since gone.
func (e *Enforcer) missingFromSnapshot(ctx context.Context, key *catalog.ForeignKey, tokens []string) ([]string, error) {
	d, err := e.ownProbe(ctx, key, tokens)
	missing, touched := d.where(false), d.where(true)
	if err != nil || len(touched) == 0 {
		return missing, err
	}
	// PostgreSQL's own row lock tells which it is. It is asked only about parents that are not there now, because it
	// would wait for a remover that is waiting for this transaction.
	if gone, err := e.missingNow(ctx, key, touched, e.sharedProbe); err == nil {
		touched = gone
	}
	if len(touched) == 0 {
		return missing, nil
	}
	rows, err := e.exec(ctx, key.Parent, Lock, e.call(key, "pin", touched))
	return append(missing, firstColumn(rows)...), err
}

// anyProbe shares a query with other transactions, unless it has to see this one's writes.
func (e *Enforcer) anyProbe(ctx context.Context, key *catalog.ForeignKey, tokens []string) (doubts, error) {
	owner, err := e.tx.Owner(ctx, key.Parent)
	if err != nil {
		return doubts{}, err
	}
	if len(tokens) <= maxShared && !e.tx.Wrote(owner) {
		// After a failure the transaction's own connection gives the right error, or waits where it can be seen to.
		if d, err := e.prober.probe(ctx, e.tx.Client(), owner, key, tokens); err == nil || ctx.Err() != nil {
			return d, err
		}
	}
	return e.ownProbe(ctx, key, tokens)
}

func (e *Enforcer) sharedProbe(ctx context.Context, key *catalog.ForeignKey, tokens []string) (doubts, error) {
	owner, err := e.tx.Owner(ctx, key.Parent)
	if err != nil {
		return doubts{}, err
	}
	return e.prober.probe(ctx, e.tx.Client(), owner, key, tokens)
}

func (e *Enforcer) ownProbe(ctx context.Context, key *catalog.ForeignKey, tokens []string) (doubts, error) {
	probes.WithLabelValues("own").Inc()
	owner, err := e.tx.Owner(ctx, key.Parent)
	if err != nil {
		return doubts{}, err
	}
	before := owner.Last()
	rows, err := e.exec(ctx, key.Parent, Read, e.call(key, "probe", tokens, "false", before.State.Replicated))
	if err == nil {
		rows, err = awaitYoungParents(ctx, owner, before, rows)
	}
	var d doubts
	for _, row := range rows {
		d.keys, d.settled = append(d.keys, doubt{string(row[0]), isTrue(row[1])}), isTrue(row[2])
	}
	return d, err
}

// ErrCannotPin says that the insert must run now. Unlike any other error, it leaves the transaction usable.
var ErrCannotPin = errors.New("the parent cannot be secured ahead of the child's insert")

// Pin secures the parent of a child that will be inserted only as the transaction is decided, too late for its note.
// Values has the text of each of the key's columns, none of them NULL.
func (e *Enforcer) Pin(ctx context.Context, key *catalog.ForeignKey, values []string) error {
	if !storeAsWritten(key, values) {
		return ErrCannotPin
	}
	token := tokenOf(values)
	if e.known[parent{key.StandInID, token}] == inserted {
		return nil
	}
	parentStore, err := e.tx.Owner(ctx, key.Parent)
	if err != nil {
		return err
	}
	childStore, err := e.tx.Owner(ctx, key.Child)
	if err != nil {
		return err
	}
	if parentStore == childStore { // the lock would split the store's participant in two
		return ErrCannotPin
	}
	rows, err := e.exec(ctx, key.Parent, Lock, e.call(key, "pin", []string{token}))
	if err == nil && len(rows) > 0 {
		return ErrCannotPin
	}
	return err
}

func storeAsWritten(key *catalog.ForeignKey, values []string) bool {
	return slices.EqualFunc(key.ChildColumns, values, storesAsWritten)
}

// storesAsWritten says whether the value that the column will hold follows from the text alone.
func storesAsWritten(c *catalog.Column, value string) bool {
	switch c.TypeOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.UUIDOID:
		return true
	case pgtype.TextOID, pgtype.VarcharOID:
		return !strings.HasSuffix(value, " ") && !strings.ContainsFunc(value, func(r rune) bool { return r > 127 })
	}
	return false
}
