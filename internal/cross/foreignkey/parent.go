package foreignkey

import (
	"context"
	"slices"
	"strconv"

	"cleave/internal/cross/foreignkey/keyorder"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/sqlstate"
	"cleave/internal/pg/wire"
	"cleave/internal/sql/catalog"
)

// removal is a run of parents that were all deleted or all given another key.
type removal struct {
	keyorder.Event
	relation string // the OID, in the parent's store, of the first one's table or partition
	settings string // that they were removed under, if those were watched
	old      []string
	new      []string            // nil for deletes
	involved map[string]struct{} // both lists, for updates
}

// accepts says whether one statement can serve the run and this change, as if it ran a key at a time.
func (r *removal) accepts(relation, old string, updated []byte) bool {
	_, oldInvolved := r.involved[old]
	_, newInvolved := r.involved[string(updated)]
	switch action := r.Action(); {
	case oldInvolved || newInvolved:
		return false
	case action == catalog.Cascade || action == catalog.SetNull:
		return true
	case action == catalog.SetDefault && r.new == nil && len(r.Key.DeleteSets)%len(r.Key.ChildColumns) != 0:
		return false // each child has a default key of its own
	}
	return r.relation == relation // which a violation names
}

func (r *removal) add(old string, updated []byte) {
	r.old = append(r.old, old)
	if updated != nil {
		r.new = append(r.new, string(updated))
		r.involved[old], r.involved[string(updated)] = struct{}{}, struct{}{}
	}
}

// removals groups rows of cleave.key_changes into runs, keeping the order within each key and between keys that meet.
type removals struct {
	runs []*removal
	open []*removal // those that may yet grow
}

func (rs *removals) add(key *catalog.ForeignKey, settings, relation, old string, updated []byte) {
	event := keyorder.Event{Key: key, Cause: keyorder.ParentUpdated}
	if updated == nil {
		event.Cause = keyorder.ParentDeleted
	}
	i := slices.IndexFunc(rs.open, func(r *removal) bool { return r.Event == event })
	if i < 0 || rs.open[i].settings != settings || !rs.open[i].accepts(relation, old, updated) {
		rs.open = slices.DeleteFunc(rs.open, func(r *removal) bool { return r.Key == key || keyorder.Meet(r.Event, event) })
		r := &removal{Event: event, relation: relation, settings: settings, involved: map[string]struct{}{}}
		i, rs.open, rs.runs = len(rs.open), append(rs.open, r), append(rs.runs, r)
	}
	rs.open[i].add(old, updated)
}

// takeChanges queues the parents that the transaction has removed in a table's store. If there are many, and their order
// does not matter, it serves them a batch at a time.
func (e *Enforcer) takeChanges(ctx context.Context, table *catalog.Relation) error {
	var taken removals
	for after := "0"; ; {
		rows, err := e.exec(ctx, table, Lock, wire.Text(
			`SELECT seq, stand_in, relation, old_key, new_key, moving, settings FROM cleave.take_key_changes($1, $2, $3)`,
			e.prober.token(), after, strconv.Itoa(batch)))
		if err == nil {
			err = e.addRemovals(&taken, rows)
		}
		if err != nil {
			return err
		}
		if len(rows) < batch {
			e.enqueue(taken.runs)
			return nil
		}
		if after = string(rows[batch-1][0]); e.orderMatters(ctx, table) {
			if e.count += batch; !e.hasRoom(table) {
				return e.failure
			}
			continue
		}
		for _, r := range taken.runs {
			if err := e.serve(ctx, r); err != nil {
				return err
			}
		}
		taken = removals{}
	}
}

func (e *Enforcer) addRemovals(to *removals, rows [][][]byte) error {
	for _, row := range rows {
		id, _ := strconv.Atoi(string(row[1]))
		key := e.key(id)
		if key == nil {
			return errKeyChanged()
		}
		if skipped := isTrue(row[5]); !skipped { // by a trigger
			to.add(key, string(row[6]), string(row[2]), string(row[3]), row[4])
		}
	}
	return nil
}

func (e *Enforcer) enqueue(runs []*removal) {
	for _, r := range runs {
		scattered := len(e.functions.removed[r.Key.StandInID]) > 1
		e.schedule().Add(r.Event, func(ctx context.Context) error {
			if scattered { // PostgreSQL may have had a statement for each
				e.queue.earlier = append(e.queue.earlier, operationsOf(e.queue.schedule.Reach())...)
			}
			return e.serve(ctx, r)
		}, len(r.old), scattered)
	}
}

func (e *Enforcer) serve(ctx context.Context, r *removal) error {
	key := r.Key
	e.queue.key = key
	switch action := r.Action(); {
	case action == catalog.Restrict:
		return e.refuseIfReferenced(ctx, key, r.relation, r.old, action)
	case action == catalog.NoAction && e.isDeferred(key):
		e.postpone(check{id: key.StandInID, tokens: r.old, relation: r.relation})
		_, err := e.exec(ctx, key.Child, Lock, e.call(key, "exclude", r.old))
		return err
	case action == catalog.NoAction:
		return e.checkParents(ctx, key, r.relation, r.old)
	case action == catalog.SetDefault:
		return e.setDefault(ctx, r)
	}
	return e.act(ctx, r)
}

func (e *Enforcer) act(ctx context.Context, r *removal) error {
	key, access := r.Key, Update
	if err := e.refuseIfDepthShows(ctx, r); err != nil {
		return err
	}
	act := wire.Text(`SELECT cleave.act_on_children($1, $2, $3, $4, $5)`,
		e.prober.token(), strconv.Itoa(key.StandInID), literal.Array(r.old), literal.Array(r.new), e.functions.remover)
	if r.new == nil {
		act.Params[3] = nil
	}
	if r.new == nil && r.Action() == catalog.Cascade {
		access = Delete
	}
	for _, token := range r.old {
		delete(e.functions.removed[key.StandInID], token)
	}
	if _, err := e.exec(ctx, key.Child, access, append([]wire.Query{e.call(key, "exclude", r.old)}, e.underSettings(r.settings, act)...)...); err != nil {
		return err
	}
	if unseen, _, err := e.unseenChild(ctx, key, r.old); err != nil || unseen != "" {
		return orConcurrentUpdate(err)
	}
	return nil
}

// setDefault also checks that the default is not a key that has gone. PostgreSQL does so after each parent, so a parent
// passes if it comes before the first that has children. Their own check, which may be deferred, catches that case.
func (e *Enforcer) setDefault(ctx context.Context, r *removal) error {
	suspects := r.old
	if len(r.old) > 1 {
		first, err := e.firstReferenced(ctx, r.Key, r.old)
		if err != nil {
			return err
		}
		if len(first) > 0 {
			suspects = r.old[max(slices.Index(r.old, string(first[0][0])), 0):]
		}
	}
	if err := e.act(ctx, r); err != nil {
		return err
	}
	return e.checkParents(ctx, r.Key, r.relation, suspects)
}

// checkParents fails if one of these keys has a child and no parent.
func (e *Enforcer) checkParents(ctx context.Context, key *catalog.ForeignKey, relation string, tokens []string) error {
	gone, err := e.exec(ctx, key.Parent, Lock, e.call(key, "gone", tokens))
	if err != nil || len(gone) == 0 {
		return err
	}
	return e.refuseIfReferenced(ctx, key, relation, firstColumn(gone), catalog.NoAction)
}

// firstReferenced shuts out new children of these parents, and returns a row with the first that has one.
// A commit that gives a child to another parent holds no lock that this waits for, so a child counts only after a barrier.
func (e *Enforcer) firstReferenced(ctx context.Context, key *catalog.ForeignKey, tokens []string) ([][][]byte, error) {
	referenced := e.call(key, "referenced", tokens)
	rows, err := e.exec(ctx, key.Child, Lock, e.call(key, "exclude", tokens), referenced)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	if err := e.passBarrier(ctx, key.Child); err != nil {
		return nil, err
	}
	return e.exec(ctx, key.Child, Lock, referenced)
}

func (e *Enforcer) passBarrier(ctx context.Context, table *catalog.Relation) error {
	owner, err := e.tx.Owner(ctx, table)
	if err != nil {
		return err
	}
	return e.tx.Barrier(ctx, owner, table)
}

func (e *Enforcer) refuseIfReferenced(ctx context.Context, key *catalog.ForeignKey, relation string, tokens []string, action catalog.Action) error {
	rows, err := e.firstReferenced(ctx, key, tokens)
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
	rows, err = e.prober.query(ctx, e.tx.Client(), owner, wire.Query{SQL: "BEGIN READ WRITE"}.To(wire.Ignore), // it may lock a row
		e.call(key, "unseen", tokens, string(rows[0][0]), string(rows[0][1])), wire.Query{SQL: "COMMIT"}.To(wire.Ignore))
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
