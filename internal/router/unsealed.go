package router

import (
	"cleave/internal/pg/wire"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
)

// No seal or guard sees a sequence, a large object, LOCK or COPY TO. So where a statement may use what it does not name, its
// store counts those uses before and after it, in the same pipeline, and refuses any of what is another store's.

// hidesUses is also true of a later fetch from such a statement's cursor. A temporary view can hide a function that reads a
// table through its flip.
func (x *executor) hidesUses(p *txn.Participant, r *request) bool {
	if r.Kind >= analyze.Select && r.Kind <= analyze.Merge && x.usesTemporary(r.Plan) && x.tx.View.AnyMoving() && x.tx.Frozen == nil {
		return true
	}
	return len(x.tx.View.Seeded) > 1 && !r.NoTransaction && (r.Opaque || r.HiddenDDL || r.Kind == analyze.Fetch && x.conns.of(p).ranOpaque)
}

// queueBeforeUses goes ahead of a statement.
func (x *executor) queueBeforeUses(p *txn.Participant, r *request) {
	if r.Notifies || passes(r, analyze.QuotesNotify) {
		p.MustDecide, *x.tx.notifies.of(p) = true, true // or its commit would leave no receipt, and might be repeated
	}
	if x.ddl.hidesFromTeams(r) && (!r.Commits || !r.alone) {
		p.Conn().QueueSilent(new(wire.Text(`SELECT cleave.note_teams($1)`, x.token)))
	}
	switch {
	case x.hidesUses(p, r) && r.Commits && r.alone: // the counts must outlast a commit, so they start from nothing
		if !x.conns.of(p).ranOpaque { // runSelfCommitting sends this in a pipeline of its own, and nothing may precede the statement in the next
			p.Conn().QueueSilent(&wire.Query{SQL: `SELECT pg_catalog.pg_stat_force_next_flush()`})
		}
		x.conns.of(p).ranOpaque = true
	case x.hidesUses(p, r):
		count := x.countUses(r.HiddenLock || passes(r, analyze.QuotesLock))
		p.Conn().QueueSilent(&count)
		x.conns.of(p).ranOpaque = true
	}
	if r.Kind == analyze.CopyOut && r.Inner == 0 && len(r.Reads) > 0 && r.Reads[0].Group != 0 {
		tree, _ := r.Tree() // it has been parsed before
		name := tree.GetCopyStmt().GetRelation()
		// This passes the seal, and takes the lock that keeps a copy from being emptied.
		p.Conn().QueueSilent(&wire.Query{SQL: `SELECT FROM ONLY ` + quotedName(name) + ` LIMIT 0`, Once: true})
	}
}

// queueAfterUses follows it.
func (x *executor) queueAfterUses(p *txn.Participant, r *request) {
	if queueGuardWaitAfter(p, r); r.Kind == analyze.CopyIn || !x.hidesUses(p, r) {
		return
	}
	if !p.Begun() && len(r.Writes) > 0 { // it commits in this pipeline
		p.Conn().QueueSilent(&fireDeferred)
	}
	if r.State.Resets || r.State.FreeSQL {
		p.HideToken()
	}
	confirm := x.confirmUses()
	p.Conn().QueueSilent(&confirm)
}

// confirmCopy is queueAfterUses for COPY FROM, which ends its pipeline.
func (x *executor) confirmCopy(r *request) (err error) {
	if r.Kind == analyze.CopyIn && x.hidesUses(r.ranAt, r) {
		_, err = x.tx.Exec(r.ranAt, x.confirmUses())
	}
	return err
}
