package foreignkey

import (
	"context"
	"errors"
	"strconv"

	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// OrphanBefore follows a client's statement that a store has refused, and returns the violation that PostgreSQL would have
// found first, or else err. A child's note stands where its check would, so the notes so far are of checks that came before the error.
func (e *Enforcer) OrphanBefore(ctx context.Context, err error) error {
	if !sqlstate.IsRefusal(err) {
		return err
	}
	for _, w := range e.noted {
		if w.nested || e.isDeferred(w.key) || !e.apart(ctx, w.key) {
			continue
		}
		missing, probeErr := e.missingParents(ctx, w.key, w.tokens)
		switch {
		case probeErr != nil:
			return probeErr
		case len(missing) > 0:
			return e.refuse(w.key, missing, e.orphanAside(ctx, w.key, missing[0]))
		}
	}
	return err
}

// orphans are the children that a violation is for.
type orphans struct {
	violation error
	notes     []string
}

func (e *Enforcer) refuse(key *catalog.ForeignKey, tokens []string, violation error) error {
	e.orphans = orphans{violation: violation}
	for _, token := range tokens {
		e.orphans.notes = append(e.orphans.notes, "child "+strconv.Itoa(key.StandInID)+" "+token)
	}
	return violation
}

// Orphans returns the notes of the children that have no parent, if that is what an error says.
func (e *Enforcer) Orphans(err error) []string {
	if !errors.Is(err, e.orphans.violation) {
		return nil
	}
	return e.orphans.notes
}

// apart says whether a key's parents can be looked for although the transaction has failed in the child's store.
func (e *Enforcer) apart(ctx context.Context, key *catalog.ForeignKey) bool {
	child, errChild := e.tx.Owner(ctx, key.Child)
	parent, errParent := e.tx.Owner(ctx, key.Parent)
	return errChild == nil && errParent == nil && child != parent
}

// orphanAside is orphanError on another connection. The row is gone, so a partitioned table stands for its partition.
func (e *Enforcer) orphanAside(ctx context.Context, key *catalog.ForeignKey, token string) error {
	owner, err := e.tx.Owner(ctx, key.Child)
	if err != nil {
		return err
	}
	rows, err := e.prober.query(ctx, e.tx.Client(), owner, wire.Text(
		`SELECT * FROM cleave.describe_key($1, 'children', $2, $3::pg_catalog.regclass, $4, $5)`,
		strconv.Itoa(key.StandInID), token, key.Child.Qualified, columnTokens(key.ChildColumns), declaredToken(key)))
	if err != nil {
		return err
	}
	d, err := descriptionOf(rows[0], key.ChildColumns)
	if err != nil {
		return err
	}
	return d.orphan(key, token)
}
