package exec

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"cleave/internal/cross/foreignkey"
	"cleave/internal/pg/literal"
	"cleave/internal/pg/unsupported"
	"cleave/internal/pg/wire"
	"cleave/internal/router/state"
	"cleave/internal/router/txn"
	"cleave/internal/sql/analyze"
	"cleave/internal/sql/catalog"
)

// Cascade runs a foreign key's action as if it were a statement of the client's, with all that it can reach.
func (x *Executor) Cascade(p *txn.Participant, table *catalog.Relation, access foreignkey.Access, queries []wire.Query) error {
	if at := x.Tx.SerialAt; at != nil && at != p.Store {
		return unsupported.Serializable.Errorf("a SERIALIZABLE transaction cannot cascade from store %s to %s in store %s", at.Name, table, p.Store.Name)
	}
	like, err := x.Tx.View.Analyzer.Get(cascadeLike(table, access), x.Env.Path)
	if err != nil {
		return err
	}
	r := &state.Request{Statement: like[0], Query: wire.Query{SQL: like[0].SQL}}
	homes, err := x.Route(r.Plan, nil)
	if err != nil {
		return err
	}
	if len(homes) > 1 {
		return unsupported.FiredElsewhere.Errorf("a cascade to %s fires triggers that use both store %s and store %s", table, homes[0].Name, homes[1].Name)
	}
	if err := cmp.Or(x.RefuseUnseenTemporary(r), x.RefuseTemporaryElsewhere(r), x.Keeper.RefuseMissedSettings(r), x.guardRecalls(r), x.Keys.FollowTiming(r)); err != nil {
		return err
	}
	if x.Keys.Enforcer().SwapsSettings() && x.missesLaterSetting(r.Plan) {
		return unsupported.KeyTrigger.Errorf("a function's cascade to %s in another store fires a trigger that may read what the parent's AFTER trigger sets", table)
	}
	if err := x.Tx.AwaitBarrier(p, r.Plan); err != nil {
		return err
	}
	x.NoteUse(p, r)
	x.Keys.WatchLateWrites(r.Plan)
	if table.RowSecurity {
		queries = append([]wire.Query{x.requireActorUnseen(table, r.Plan)}, queries...)
	}
	if err := x.runAction(p, r, queries); err != nil {
		return err
	}
	x.noteLaterCode(r)
	if err := x.keepLeftovers(r); err != nil {
		return err
	}
	return x.Keys.Enforcer().Ran(x.Tx.Context(), r.Plan)
}

// missesLaterSetting is for an action that runs under the settings of its parents' removal. PostgreSQL fires its AFTER triggers behind the parent's.
func (x *Executor) missesLaterSetting(action *analyze.Plan) bool {
	return x.Attempt.Plan != nil && action.AfterTriggers != nil && slices.ContainsFunc(x.Attempt.Plan.AfterTriggers, func(t analyze.Trigger) bool {
		does, reads := &x.Tx.View.Analyzer.Routine(t.Function, x.Env.Path).State, &action.State
		return slices.ContainsFunc(does.Assignments, func(a analyze.Assignment) bool {
			return reads.ComputesRead || slices.Contains(reads.ReadsSettings, a.Name) || reads.AsksSetting && does.HidesSetting
		})
	})
}

// guardRecalls keeps an action's triggers from taking a currval that their connection lacks for one that the session lacks.
func (x *Executor) guardRecalls(r *state.Request) error {
	if r.LastValue {
		if err := x.Sequences.SupplySequences(r); err != nil {
			return err
		}
	}
	return x.Sequences.GuardRecalls(r)
}

// runAction is RunInside for the queries that r stands for.
func (x *Executor) runAction(p *txn.Participant, r *state.Request, queries []wire.Query) error {
	if err := x.Tx.Open(p); err != nil {
		return err
	}
	defer func(last *txn.Participant, outplanned bool) { x.Tx.Last, x.Attempt.Outplanned = last, outplanned }(x.Tx.Last, x.Attempt.Outplanned)
	if x.QueueAhead(p, r); x.Attempt.Plan != nil {
		x.noteDefines(p, x.Attempt.Plan) // whose SET clauses the action may run under
	}
	for i := range queries {
		p.Conn().QueueSilent(&queries[i])
	}
	x.queueAfterUses(p, r)
	x.QueueSchemaCheck(p, r)
	x.Attempt.Outplanned = false
	err := x.Tx.Send(p, &x.relay)
	if err = x.Tx.Confirm(txn.Run{At: p.Store, Routed: x.Tx.View, Plan: r.Plan}, x.confirmScans(err)); err != nil {
		x.NoteFailed(p, r)
		return err
	}
	if x.Attempt.Outplanned {
		return x.CatchUp(p, []*state.Request{r}, r)
	}
	return nil
}

// requireActorUnseen fails a cascade that cannot run as its table's owner, if the triggers in its plan could tell.
func (x *Executor) requireActorUnseen(table *catalog.Relation, plan *analyze.Plan) wire.Query {
	var reached []string
	for _, rel := range slices.Concat(plan.Reads, plan.Writes) {
		reached = append(reached, rel.Qualified)
	}
	return wire.Text(`SELECT cleave.require_actor_unseen($1, $2, $3, $4)`, x.Token(), table.Qualified, literal.Array(reached), strconv.FormatBool(plan.Opaque))
}

// cascadeLike returns a statement that can do all that an action on the table can.
func cascadeLike(table *catalog.Relation, access foreignkey.Access) string {
	if access == foreignkey.Delete {
		return "DELETE FROM " + table.Qualified
	}
	var sets []string
	for _, key := range table.ForeignKeys {
		for _, c := range key.ChildColumns {
			sets = append(sets, c.Quoted+" = DEFAULT")
		}
	}
	return "UPDATE " + table.Qualified + " SET " + strings.Join(sets, ", ")
}
