package foreignkey

import (
	"context"
	"strconv"

	"cleave/internal/catalog"
	"cleave/internal/sqlstate"
	"cleave/internal/wire"
)

// removal is a run of parents, of one table or partition, that were all deleted or all given another key.
type removal struct {
	id       int
	relation string // its OID in the parent's store
	old      []string
	new      []string            // nil for deletes
	involved map[string]struct{} // both lists, for updates
}

// accepts says whether one statement can serve the run and this change, as if it ran a key at a time.
func (r *removal) accepts(relation, old string, updated []byte) bool {
	_, oldInvolved := r.involved[old]
	_, newInvolved := r.involved[string(updated)]
	return r.relation == relation && (r.new == nil) == (updated == nil) && !oldInvolved && !newInvolved
}

func (r *removal) add(old string, updated []byte) {
	r.old = append(r.old, old)
	if updated != nil {
		r.new = append(r.new, string(updated))
		r.involved[old], r.involved[string(updated)] = struct{}{}, struct{}{}
	}
}

// removals groups rows of cleave.key_changes into runs, keeping the order within each foreign key.
func removals(rows [][][]byte) (runs []*removal) {
	last := map[int]*removal{}
	for _, row := range rows {
		id, _ := strconv.Atoi(string(row[1]))
		relation, old, updated := string(row[2]), string(row[3]), row[4]
		if isTrue(row[5]) { // an update that a trigger skipped
			continue
		}
		if r := last[id]; r == nil || !r.accepts(relation, old, updated) {
			last[id] = &removal{id: id, relation: relation, involved: map[string]struct{}{}}
			runs = append(runs, last[id])
		}
		last[id].add(old, updated)
	}
	return runs
}

// takeChanges serves the parents that the transaction has removed in a table's store.
func (e *Enforcer) takeChanges(ctx context.Context, table *catalog.Relation) error {
	for after := "0"; ; {
		rows, err := e.exec(ctx, table, Lock, wire.Text(
			`SELECT seq, stand_in, relation, old_key, new_key, moving FROM cleave.take_key_changes($1, $2, $3)`,
			e.prober.token, after, strconv.Itoa(batch)))
		if err != nil {
			return err
		}
		for _, r := range removals(rows) {
			if err := e.serve(ctx, r); err != nil {
				return err
			}
		}
		if len(rows) < batch {
			return nil
		}
		after = string(rows[batch-1][0])
	}
}

func (e *Enforcer) serve(ctx context.Context, r *removal) error {
	key := e.key(r.id)
	if key == nil {
		return errKeyChanged()
	}
	action, access := key.OnUpdate, Update
	if r.new == nil {
		action = key.OnDelete
	}
	if r.new == nil && action == catalog.Cascade {
		access = Delete
	}
	exclude := e.call(key, "exclude", r.old)
	switch {
	case action == catalog.Restrict:
		return e.refuseIfReferenced(ctx, key, r.relation, r.old, action)
	case action == catalog.NoAction && e.isDeferred(key):
		e.postpone(check{id: r.id, tokens: r.old, relation: r.relation})
		_, err := e.exec(ctx, key.Child, Lock, exclude)
		return err
	case action == catalog.NoAction:
		return e.checkParents(ctx, key, r.relation, r.old)
	}
	act := wire.Text(`SELECT cleave.act_on_children($1, $2, $3, $4, $5)`,
		e.prober.token, strconv.Itoa(r.id), array(r.old), array(r.new), e.functions.remover)
	if r.new == nil {
		act.Params[3] = nil
	}
	for _, token := range r.old {
		delete(e.functions.removed[r.id], token)
	}
	if _, err := e.exec(ctx, key.Child, access, exclude, act); err != nil {
		return err
	}
	if unseen, _, err := e.unseenChild(ctx, key, r.old); err != nil || unseen != "" {
		return orConcurrentUpdate(err)
	}
	if action == catalog.SetDefault { // the default may be the key that has gone
		return e.checkParents(ctx, key, r.relation, r.old)
	}
	return nil
}

// checkParents fails if one of these keys has a child and no parent.
func (e *Enforcer) checkParents(ctx context.Context, key *catalog.ForeignKey, relation string, tokens []string) error {
	gone, err := e.exec(ctx, key.Parent, Lock, e.call(key, "gone", tokens))
	if err != nil || len(gone) == 0 {
		return err
	}
	return e.refuseIfReferenced(ctx, key, relation, firstColumn(gone), catalog.NoAction)
}

func (e *Enforcer) refuseIfReferenced(ctx context.Context, key *catalog.ForeignKey, relation string, tokens []string, action catalog.Action) error {
	rows, err := e.exec(ctx, key.Child, Lock, e.call(key, "exclude", tokens), e.call(key, "referenced", tokens))
	if err != nil {
		return err
	}
	if len(rows) > 0 {
		return e.referencedError(ctx, key, string(rows[0][0]), relation, action)
	}
	switch unseen, certain, err := e.unseenChild(ctx, key, tokens); {
	case certain:
		return e.referencedError(ctx, key, unseen, relation, action)
	case err != nil || unseen != "":
		return orConcurrentUpdate(err)
	}
	return nil
}

// unseenChild looks past a REPEATABLE READ transaction's snapshot, in which these parents have no child left. It
// returns the key of a child that may be newer than the snapshot, and whether it certainly is.
func (e *Enforcer) unseenChild(ctx context.Context, key *catalog.ForeignKey, tokens []string) (token string, certain bool, err error) {
	if !e.tx.RepeatableRead() {
		return "", false, nil
	}
	rows, err := e.exec(ctx, key.Child, Lock, wire.Text(
		`SELECT pg_catalog.xid(pg_catalog.pg_current_xact_id()), pg_catalog.xid(pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot()))`))
	if err != nil {
		return "", false, err
	}
	owner, err := e.tx.Owner(ctx, key.Child)
	if err != nil {
		return "", false, err
	}
	rows, err = e.prober.query(ctx, e.tx.Client(), owner, e.call(key, "unseen", tokens, string(rows[0][0]), string(rows[0][1])))
	if err != nil {
		return "", false, sqlstate.Errorf(sqlstate.Retry, "could not look for new rows of %s: %v", key.Child, err)
	}
	if len(rows) == 0 {
		return "", false, nil
	}
	return string(rows[0][0]), isTrue(rows[0][1]), nil
}

func orConcurrentUpdate(err error) error {
	if err != nil {
		return err
	}
	return sqlstate.Errorf(sqlstate.Retry, "could not serialize access due to concurrent update")
}
